"""12 connections that SCAN an empty namespace, beside one of 400,000 keys, may about double that one's write latency.

--control sends GET instead.
"""

import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from lib.cluster import IS_CONTROL, Cluster, build_put, require, run_check, send_batch
from lib.redis_connection import RedisConnection, get_sidecar

CONNECTION_COUNT = 12
DURATION_S = 5
MAX_MEDIAN_RATIO = 4


def scan_keys(address: str) -> None:
    connection, deadline = RedisConnection(address, 30), time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        connection.execute_command("GET" if IS_CONTROL else "SCAN", 0)


def measure_median_ms(cluster: Cluster) -> float:
    latencies_ms, deadline = [], time.monotonic() + DURATION_S
    while (sent_at := time.monotonic()) < deadline:
        send_batch(cluster.gateways[0], [build_put("p0")], namespace="large")
        latencies_ms.append(1000 * (time.monotonic() - sent_at))
        time.sleep(0.01)
    return statistics.median(latencies_ms)


def check() -> tuple[bool, str]:
    with Cluster(3, 1, ("--shards", "1")) as cluster, ThreadPoolExecutor(CONNECTION_COUNT) as executor:
        command = ["kvgate", "config", "apply", "--address", cluster.storage_nodes[0]["address"], "-"]
        subprocess.run(command, input=b"namespaces: [default, large]", check=True, stdout=subprocess.DEVNULL)
        for start in range(0, 400_000, 5000):
            puts = [build_put(f"p{index}") for index in range(start, start + 5000)]
            statuses = send_batch(cluster.gateways[0], puts, 30_000, "large")
            require(max(statuses) < 300, f"a put has status={max(statuses)}")
        idle_ms = measure_median_ms(cluster)
        scans = executor.map(scan_keys, [get_sidecar(cluster)["redis_address"]] * CONNECTION_COUNT)
        loaded_ms = measure_median_ms(cluster)
        list(scans)
    return loaded_ms > MAX_MEDIAN_RATIO * idle_ms, f"the median write rose from {idle_ms:.1f} to {loaded_ms:.1f} ms"


run_check(check)
