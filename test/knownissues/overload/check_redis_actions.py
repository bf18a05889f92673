"""Redis clients that name their actions must keep half of the capacity in an overload, and recover from it."""

from lib.cluster import run_check
from lib.overload import check_targets

TARGETS = {"goodput_ratio": {"min": 0.5}, "broken_action_ratio": {"max": 0.01}, "recovery_seconds": {"max": 30}}

run_check(lambda: check_targets("overload-redis-actions", TARGETS, "--rate", "632", "--seed", "1761766168"))
