"""Without a burst, p99 must stay within 1.5 times its baseline for 30 s, which is the criterion for a recovery."""

from lib.cluster import run_check
from lib.overload import check_targets

run_check(lambda: check_targets("burst-none", {"recovery_seconds": {"max": 30}}, "--seed", "184918933"))
