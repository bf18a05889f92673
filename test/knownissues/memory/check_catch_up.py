"""A storage node that catches up from the log must stay within --cache-size plus 640 MiB. Needs 3.5 GB of disk.

A node with 128 replicas misses 970 MB of writes and restarts. --control uses 3 shards for the same writes.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from lib.cluster import IS_CONTROL, Cluster, build_key_path, read_peak_memory_mib, run_check

SHARD_COUNT = 3 if IS_CONTROL else 128
CACHE_MIB = 64
LIMIT_MIB = CACHE_MIB + 640


def check() -> tuple[bool, str]:
    with Cluster(3, 1, ("--sidecars", "0", "--shards", str(SHARD_COUNT))) as cluster:
        node = cluster.storage_nodes[2]
        cluster.kill_node(node)
        value = os.urandom(1000) * 900
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(lambda index: cluster.put_all([build_key_path(f"p{index}")], value), range(1080)))
        cluster.restart_with_cache(node, CACHE_MIB)
        time.sleep(1)
        cluster.wait_until_replicated(180)
        peak_mib = read_peak_memory_mib(node)
    return peak_mib > LIMIT_MIB, f"the storage node peaked at {peak_mib} MiB; the limit is {LIMIT_MIB} MiB"


run_check(check)
