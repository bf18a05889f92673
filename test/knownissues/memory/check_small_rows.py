"""A gateway must stay under 256 MiB during one batch of 300 scans over 10,000 rows with empty values.

--control gives the rows values of 1 KiB, so that the response limit ends the batch after fewer rows.
"""

from lib.cluster import IS_CONTROL, Cluster, build_put, read_peak_memory_mib, require, run_check, send_batch

ROW_COUNT = 10_000
LIMIT_MIB = 256


def check() -> tuple[bool, str]:
    value = b"x" * 1024 if IS_CONTROL else b""
    with Cluster(3, 2, ("--sidecars", "0")) as cluster:
        loader, gateway = cluster.gateways
        statuses = set(send_batch(loader, [build_put("set", str(index), value) for index in range(ROW_COUNT)], 30_000))
        require(statuses == {200}, f"the puts have statuses={statuses}")
        send_batch(gateway, [{"op": "scan", "partition_key": "set", "limit": ROW_COUNT}] * 300, 30_000)
        peak_mib = read_peak_memory_mib(gateway)
    return peak_mib > LIMIT_MIB, f"the gateway peaked at {peak_mib} MiB; the limit is {LIMIT_MIB} MiB"


run_check(check)
