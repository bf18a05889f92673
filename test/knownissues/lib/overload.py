"""Runs of kvbench scenarios, which need 32 idle cores."""

import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from lib.cluster import IS_CONTROL, require

# With --control the load stays far below the capacity.
CONTROL_BURST = {"baseline_load": 0.2, "load": 0.3, "slowdown": {"gateway_fraction": 0}}


def check_targets(
    scenario: str, targets: dict[str, dict[str, float]], *arguments: str, **burst: Any
) -> tuple[bool, str]:
    """Run scenario with kvbench's arguments and the keys of burst, and return whether it misses one of targets."""
    burst["targets"] = targets
    if IS_CONTROL:
        burst |= {**CONTROL_BURST, "source": {**burst.get("source", {}), "rate": 0}}
    with tempfile.TemporaryDirectory() as directory:
        scenario_path, report_path = Path(directory, "scenario.yaml"), Path(directory, "report.json")
        scenario_path.write_text(json.dumps({"extends": scenario, "burst": burst}))
        subprocess.run(["kvbench", "run", scenario_path, "--output", report_path, *arguments], check=True)
        report = json.loads(report_path.read_text())
    require(report["valid"], f"the run is invalid: {report.get('invalid_reason')}")
    results = [target for target in report["targets"] if target["figure"] in targets]
    figures = ", ".join(f"{target['figure']}={target['value']}" for target in results)
    return not all(target["passed"] for target in results), figures
