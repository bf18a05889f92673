"""The fleet must recover from a burst of Redis clients that name their actions."""

from lib.cluster import run_check
from lib.overload import check_targets

TARGETS: dict[str, dict[str, float]] = {"recovery_seconds": {"max": 30}}

run_check(lambda: check_targets("overload-redis-actions", TARGETS, "--rate", "632", "--seed", "42001"))
