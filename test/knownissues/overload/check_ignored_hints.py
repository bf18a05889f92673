"""The fleet must recover from HTTP clients that ignore retry hints."""

from lib.cluster import run_check
from lib.overload import check_targets

run_check(lambda: check_targets("overload-ignored-hints", {"recovery_seconds": {"max": 30}}, "--seed", "32003"))
