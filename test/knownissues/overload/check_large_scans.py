"""A burst of large scans must be refused quickly, and cause no timeouts."""

import json
import tempfile
from pathlib import Path

from lib.cluster import run_check
from lib.overload import check_targets

TARGETS = {"sdk_refusal_p99_ms": {"max": 100}, "timeout_ratio": {"max": 0.01}}
WORKLOAD = {"extends": "chat", "action": {"scans": 10, "scan_limit": 500}, "messages": {"keys": 500}}


def check() -> tuple[bool, str]:
    with tempfile.TemporaryDirectory() as directory:
        workload_path = Path(directory, "workload.yaml")
        workload_path.write_text(json.dumps(WORKLOAD))
        return check_targets(
            "overload", TARGETS, "--users", "200", source={"clients": 48, "workload": str(workload_path)}
        )


run_check(check)
