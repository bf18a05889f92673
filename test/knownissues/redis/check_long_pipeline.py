"""One long pipeline of go-redis with default options must apply once on an idle cluster.

--control gives its keys one hash tag, so that it needs few round trips.
"""

import subprocess

from lib.cluster import IS_CONTROL, Cluster, run_check
from lib.redis_connection import get_sidecar


def check() -> tuple[bool, str]:
    with Cluster(gateway_count=2) as cluster:
        prefix = "{visits}:" if IS_CONTROL else "visits:"
        value = int(subprocess.check_output(["longpipeline", get_sidecar(cluster)["redis_address"], prefix]))
    return value != 1, f"a key that was incremented once is {value}"


run_check(check)
