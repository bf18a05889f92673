"""The fleet must recover from traffic that nobody has tuned it to, and keep its goodput meanwhile."""

from lib.cluster import run_check
from lib.overload import check_targets

TARGETS = {"recovery_seconds": {"max": 30.0}, "goodput_ratio": {"min": 0.9}}

run_check(lambda: check_targets("overload-random", TARGETS, "--seed", "403"))
