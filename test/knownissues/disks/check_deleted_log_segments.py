"""Nodes whose Raft log segments were deleted must exit, instead of acknowledging writes that a restart loses.

--control also deletes the log's LOCK file.
"""

import time
from pathlib import Path

from lib.cluster import IS_CONTROL, Cluster, build_key_path, is_running, run_check

PATHS = [build_key_path(f"p{index}") for index in range(40)]


def check() -> tuple[bool, str]:
    with Cluster(3, 1, ("--sidecars", "0")) as cluster:
        for node in cluster.storage_nodes:
            for path in Path(node["data_dir"], "node", "log").glob("*" if IS_CONTROL else "*.log"):
                path.unlink()
        time.sleep(5)
        if not any(is_running(node["pid"]) for node in cluster.storage_nodes):
            return False, "the nodes have exited"
        written_paths = [path for path in PATHS if cluster.send("PUT", f"{path}?timeout=500ms", b"v").status == 200]
        for node in cluster.storage_nodes:
            cluster.kill_node(node)
        for node in cluster.storage_nodes:
            cluster.start_node(node)
        time.sleep(7)
        lost_count = sum(cluster.send("GET", f"{path}?timeout=300ms").body != b"v" for path in written_paths)
    return lost_count > 0, f"{lost_count} of {len(written_paths)} acknowledged puts are unreadable after a restart"


run_check(check)
