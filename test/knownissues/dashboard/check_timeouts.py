"""The dashboard must show that gets time out, while all storage nodes are stopped for 150 ms of every 175.

--control gives the gets a timeout of 5 s instead of 50 ms.
"""

import re
import time

from lib.cluster import IS_CONTROL, Cluster, build_key_path, run_check
from lib.dashboard import pause_nodes, read_page_text, repeat_in_background, send_gets


def check() -> tuple[bool, str]:
    path = build_key_path("p") + ("?timeout=5s" if IS_CONTROL else "?timeout=50ms")
    with (
        Cluster(3, 1, ("--sidecars", "0")) as cluster,
        repeat_in_background(lambda: pause_nodes(cluster, cluster.storage_nodes, 0.15, 0.025)),
        send_gets(cluster, path) as statuses,
    ):
        time.sleep(5)
        is_shown = re.search("timeout|timed out|deadline", read_page_text(cluster), re.IGNORECASE) is not None
    has_timeouts = statuses[504] > statuses.total() / 10
    return has_timeouts and not is_shown, f"statuses={dict(statuses)}; the page mentions timeouts: {is_shown}"


run_check(check)
