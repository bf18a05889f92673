"""A tenant's puts to a paused leader must not double the p99 of other tenants on a gateway with one CPU."""

from lib.cluster import run_check
from lib.overload import check_targets

TARGETS: dict[str, dict[str, float]] = {"baseline_traffic_p99_ratio": {"max": 2}}

run_check(lambda: check_targets("overload-paused-leader", TARGETS, "--seed", "33001"))
