"""Most admitted actions of plain Redis clients must finish in an overload."""

from lib.cluster import run_check
from lib.overload import check_targets

run_check(lambda: check_targets("overload-redis-pooled", {"broken_action_ratio": {"max": 0.4}}))
