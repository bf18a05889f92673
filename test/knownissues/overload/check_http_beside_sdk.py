"""A burst of one tenant's HTTP clients, which retry at once, must be refused, and spare the SDK's tenants."""

from lib.cluster import run_check
from lib.overload import check_targets

TARGETS = {"timeout_ratio": {"max": 0.01}, "baseline_traffic_success_ratio": {"min": 0.999}}
SOURCE = {"clients": 200, "own_tenant": True, "client_kind": "http"}
HTTP = {"send_action_headers": False, "max_attempts": 3}

run_check(lambda: check_targets("burst", TARGETS, source=SOURCE, http=HTTP))
