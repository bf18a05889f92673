"""The dashboard must show the condition that `kvgate status` gives a node that is stopped for 110 ms of every 125.

--control stops no node.
"""

from lib.cluster import IS_CONTROL, Cluster, build_put, fetch_status, run_check, send_batch, wait_until
from lib.dashboard import pause_nodes, read_page_text, repeat_in_background

PAUSED_COUNT = 0 if IS_CONTROL else 1
PUTS = [build_put(f"p{index}") for index in range(60)]


def list_faulty_conditions(cluster: Cluster) -> list[str]:
    nodes = fetch_status(cluster.storage_nodes[2])["nodes"]
    return [node["condition"] for node in nodes if node["live"] and node["condition"] != "healthy"]


def check() -> tuple[bool, str]:
    with (
        Cluster(3, 3, ("--sidecars", "0")) as cluster,
        repeat_in_background(lambda: pause_nodes(cluster, cluster.storage_nodes[:PAUSED_COUNT], 0.11, 0.015)),
        repeat_in_background(lambda: [send_batch(gateway, PUTS) for gateway in cluster.gateways]),
    ):
        wait_until(lambda: IS_CONTROL or list_faulty_conditions(cluster), 60, "a slow node in the status")
        text = read_page_text(cluster)
        hidden = [condition for condition in list_faulty_conditions(cluster) if f" {condition} " not in text]
    return bool(hidden), f"the page omits the conditions {hidden} of the status"


run_check(check)
