"""A burst of HTTP clients that retry at once must be refused quickly, and break no actions."""

from lib.cluster import run_check
from lib.overload import check_targets

TARGETS = {"broken_action_ratio": {"max": 0.01}, "hint_ignoring_refusal_p99_ms": {"max": 100}}

run_check(lambda: check_targets("burst-http-retries", TARGETS))
