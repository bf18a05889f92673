"""A gateway must stay under 256 MiB while 64 clients send batches that read back their own write of 256 KiB.

Past 16 stages the gateway derives those gets from the write. With --control the batch has 14, so they go to storage.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib.cluster import IS_CONTROL, Cluster, Node, build_put, read_peak_memory_mib, run_check, send_batch

CLIENT_COUNT = 64
PAIR_COUNT = 7 if IS_CONTROL else 9
LIMIT_MIB = 256


def send_batches(gateway: Node, partition_key: str, deadline: float) -> None:
    get = {"op": "get", "partition_key": partition_key}
    operations = [build_put(partition_key, "small"), {**get, "sort_key": "small"}] * PAIR_COUNT
    operations += [build_put(partition_key, "large", b"x" * (256 << 10))] + [{**get, "sort_key": "large"}] * 120
    while time.monotonic() < deadline:
        send_batch(gateway, operations)
        time.sleep(0.1)


def check() -> tuple[bool, str]:
    with Cluster(3, 1, ("--sidecars", "0")) as cluster, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        gateway, deadline = cluster.gateways[0], time.monotonic() + 6
        list(executor.map(lambda index: send_batches(gateway, f"p{index}", deadline), range(CLIENT_COUNT)))
        peak_mib = read_peak_memory_mib(gateway)
    return peak_mib > LIMIT_MIB, f"the gateway peaked at {peak_mib} MiB; the limit is {LIMIT_MIB} MiB"


run_check(check)
