"""A batch of 5,000 pairs of a scan and a put of one key must finish within the default deadline.

--control sends all scans before the puts.
"""

from lib.cluster import IS_CONTROL, Cluster, build_put, run_check, send_batch

PAIR_COUNT = 5000


def check() -> tuple[bool, str]:
    scan, put = {"op": "scan", "partition_key": "p"}, build_put("p")
    operations = [scan] * PAIR_COUNT + [put] * PAIR_COUNT if IS_CONTROL else [scan, put] * PAIR_COUNT
    with Cluster(3, 1, ("--sidecars", "0")) as cluster:
        success_count = send_batch(cluster.gateways[0], operations).count(200)
    return success_count < len(operations), f"{success_count} of {len(operations)} operations succeeded"


run_check(check)
