"""One tenant's burst of HTTP clients must get refusals instead of timeouts, and must not double the others' p99."""

from lib.cluster import run_check
from lib.overload import check_targets

TARGETS: dict[str, dict[str, float]] = {"timeout_ratio": {"max": 0.01}, "baseline_traffic_p99_ratio": {"max": 2}}

run_check(lambda: check_targets("overload-http-tenant", TARGETS, "--rate", "1900", "--seed", "42004"))
