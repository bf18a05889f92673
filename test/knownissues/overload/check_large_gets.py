"""A flood of gets of 1 MB must be refused quickly and cause no timeouts, also after a storage node dies in it."""

from lib.cluster import run_check
from lib.overload import check_targets

TARGETS = {"sdk_refusal_p99_ms": {"max": 100}, "timeout_ratio": {"max": 0.01}}

run_check(lambda: check_targets("overload-large-gets", TARGETS, kill_storage_node=True))
