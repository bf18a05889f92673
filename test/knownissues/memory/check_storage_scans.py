"""A storage node must stay within --cache-size plus 640 MiB during 4 batches of 300 scans over 10,000 small rows.

--control gives the rows values of 1 KiB, so that the response limit ends each batch after fewer rows.
"""

from concurrent.futures import ThreadPoolExecutor

from lib.cluster import IS_CONTROL, Cluster, build_put, read_peak_memory_mib, run_check, send_batch, wait_until

ROW_COUNT = 10_000
CACHE_MIB = 64
LIMIT_MIB = CACHE_MIB + 640


def check() -> tuple[bool, str]:
    puts = [build_put("set", str(index), b"x" * 1024 if IS_CONTROL else b"") for index in range(ROW_COUNT)]
    scans = [{"op": "scan", "partition_key": "set", "limit": ROW_COUNT}] * 300
    with Cluster(3, 4, ("--sidecars", "0")) as cluster, ThreadPoolExecutor(4) as executor:
        for node in cluster.storage_nodes:
            cluster.restart_with_cache(node, CACHE_MIB)
        cluster.wait_until_replicated()
        wait_until(lambda: set(send_batch(cluster.gateways[0], puts, 30_000)) == {200}, 60, "the puts to succeed")
        list(executor.map(lambda gateway: send_batch(gateway, scans, 30_000), cluster.gateways))
        peak_mib = max(map(read_peak_memory_mib, cluster.storage_nodes))
    return peak_mib > LIMIT_MIB, f"a storage node peaked at {peak_mib} MiB; the limit is {LIMIT_MIB} MiB"


run_check(check)
