"""A flood of gets of 1 MB must be refused quickly from its start, and cause no timeouts."""

import json
import tempfile
from pathlib import Path

from lib.cluster import run_check
from lib.overload import check_targets

TARGETS = {"sdk_refusal_p99_ms": {"max": 100}, "timeout_ratio": {"max": 0.01}}
WORKLOAD = {
    "extends": "chat",
    "users": 200,
    "action": {"stages": 1, "write_stages": 1, "gets": 1, "scans": 0, "writes": 0, "tail_fraction": 0},
    "get_mix": {"settings": 1, "sessions": 0, "counters": 0, "absent": 0, "shared": 0},
    "settings": {"keys": 1, "size": {"bytes": 1_000_000, "spread": 0}},
}


def check() -> tuple[bool, str]:
    with tempfile.TemporaryDirectory() as directory:
        workload_path = Path(directory, "workload.yaml")
        workload_path.write_text(json.dumps(WORKLOAD))
        source = {"clients": 48, "own_tenant": True, "rate": 4000, "workload": str(workload_path)}
        return check_targets("overload", TARGETS, "--users", "200", "--rate", "900", source=source)


run_check(check)
