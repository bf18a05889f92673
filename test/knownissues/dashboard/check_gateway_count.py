"""The dashboard must not show 0 gateways if it is opened while every storage node is down.

--control leaves the storage nodes running.
"""

from lib.cluster import IS_CONTROL, Cluster, run_check
from lib.dashboard import read_page_text


def check() -> tuple[bool, str]:
    with Cluster(3, 2, ("--sidecars", "0")) as cluster:
        for node in [] if IS_CONTROL else cluster.storage_nodes:
            cluster.kill_node(node)
        shows_none = " Gateways 0 " in read_page_text(cluster)
    return shows_none, f"2 gateways run; the page shows 0: {shows_none}"


run_check(check)
