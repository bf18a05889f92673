"""The dashboard must count actions as refused while their gets are answered with 503.

--control leaves the storage nodes running.
"""

import time

from lib.cluster import IS_CONTROL, Cluster, build_key_path, run_check
from lib.dashboard import read_page_text, send_gets


def check() -> tuple[bool, str]:
    with Cluster(3, 1, ("--sidecars", "0")) as cluster:
        for node in [] if IS_CONTROL else cluster.storage_nodes[1:]:
            cluster.kill_node(node)
        time.sleep(3)
        with send_gets(cluster, build_key_path("p")) as statuses:
            time.sleep(5)
            shows_none = " 0% refused in 10 s" in read_page_text(cluster)
    return statuses[503] > 0 and shows_none, f"statuses={dict(statuses)}; the page shows 0% refused: {shows_none}"


run_check(check)
