"""A script's math.sin must return what the C library does, as in Valkey. --control uses math.sqrt."""

import math

from lib.cluster import IS_CONTROL, Cluster, run_check
from lib.redis_connection import RedisConnection, get_sidecar

FUNCTION = math.sqrt if IS_CONTROL else math.sin
ARGUMENT_COUNT = 1000
SCRIPT = f"""
local results = {{}}
for index = 1, {ARGUMENT_COUNT} do results[index] = string.format('%.17g', math.{FUNCTION.__name__}(index)) end
return results
"""


def check() -> tuple[bool, str]:
    with Cluster(gateway_count=1) as cluster:
        results = RedisConnection(get_sidecar(cluster)["redis_address"]).execute_command("EVAL", SCRIPT, 0)
    wrong_count = sum(float(result) != FUNCTION(index) for index, result in enumerate(results, 1))
    return wrong_count > 0, f"{wrong_count} of {ARGUMENT_COUNT} results of math.{FUNCTION.__name__} differ"


run_check(check)
