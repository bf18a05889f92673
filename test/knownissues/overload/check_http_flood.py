"""9,000 HTTP callers that retry at once must get quick refusals, and add at most half to the others' p99."""

from lib.cluster import run_check
from lib.overload import check_targets

TARGETS: dict[str, dict[str, float]] = {
    "hint_ignoring_refusal_p99_ms": {"max": 50},
    "baseline_traffic_p99_ratio": {"max": 1.5},
}

run_check(lambda: check_targets("overload-http-flood", TARGETS))
