"""A storage node that accepts connections but can open none must lose its leaderships within about 2 s.

--control also cuts the connections to it.
"""

import time

from lib.cluster import IS_CONTROL, Cluster, build_put, run_check, send_batch
from lib.network import drop_packets, enter_network_namespace, mark_connections

PUTS = [build_put(f"p{index}") for index in range(60)]
MAX_OUTAGE_S = 3


def measure_outage_s(cluster: Cluster, duration_s: float) -> float:
    """Return the time of the last failed write within duration_s."""
    started_at, outage_s = time.monotonic(), 0.0
    while time.monotonic() - started_at < duration_s:
        if set(send_batch(cluster.gateways[0], PUTS, timeout_ms=700)) != {200}:
            outage_s = time.monotonic() - started_at
        time.sleep(0.05)
    return outage_s


def check() -> tuple[bool, str]:
    with Cluster(3, 1, ("--sidecars", "0", "--shards", "6")) as cluster:
        mark_connections(cluster)
        node, *peers = cluster.storage_nodes
        measure_outage_s(cluster, 3)
        drop_packets([(node, peer) for peer in peers] + [(peer, node) for peer in peers if IS_CONTROL])
        outage_s = measure_outage_s(cluster, 15)
    return outage_s > MAX_OUTAGE_S, f"writes failed for {outage_s:.1f} s after the cut"


enter_network_namespace()
run_check(check)
