"""A storage node that loses 10% of its packets to the other storage nodes must lose its leaderships.

--control gives its links to the gateways the same loss.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib.cluster import IS_CONTROL, Cluster, Node, build_put, fetch_status, run_check, send_batch
from lib.network import drop_packets, enter_network_namespace, mark_connections

PUTS = [build_put(f"p{index}") for index in range(60)]
EVICTION_TIMEOUT_S = 15
DURATION_S = 40


def send_writes(gateway: Node, deadline: float) -> None:
    while time.monotonic() < deadline:
        send_batch(gateway, PUTS)
        time.sleep(0.03)


def check() -> tuple[bool, str]:
    with Cluster(3, 3, ("--sidecars", "0", "--shards", "6")) as cluster, ThreadPoolExecutor() as executor:
        mark_connections(cluster)
        node, *peers = cluster.storage_nodes
        time.sleep(3)
        others = peers + cluster.gateways if IS_CONTROL else peers
        drop_packets([pair for other in others for pair in ((node, other), (other, node))], loss_percent=10)
        deadline = time.monotonic() + DURATION_S
        for gateway in cluster.gateways:
            executor.submit(send_writes, gateway, deadline)
        time.sleep(EVICTION_TIMEOUT_S)
        samples = []
        while time.monotonic() < deadline:
            reports = fetch_status(peers[0])["nodes"]
            samples += [r["leader_count"] > 0 for r in reports if r["name"] == node["name"] and r["live"]]
            time.sleep(0.5)
    share = sum(samples) / len(samples)
    return share > 0.2, f"from {EVICTION_TIMEOUT_S} to {DURATION_S} s the node led shards {share:.0%} of the time"


enter_network_namespace()
run_check(check)
