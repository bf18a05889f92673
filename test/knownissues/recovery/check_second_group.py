"""Lost nodes that restart after `node trust-survivors` must serve nothing from their old replicas.

The surviving zone was down first, long enough to be demoted. It is paused while the lost zones restart with their
gateway. --control keeps the surviving zone's first outage shorter than the demotion delay.
"""

import signal
import subprocess
import time

from lib.cluster import IS_CONTROL, Cluster, build_key_path, run_check, send_request

KEY_COUNT = 20
FIRST_OUTAGE_S = 3 if IS_CONTROL else 16


def check() -> tuple[bool, str]:
    with Cluster(6, 2, ("--sidecars", "0", "--shards", "4")) as cluster:
        survivors = [node for node in cluster.storage_nodes if node["zone"] == "zone-0"]
        lost_nodes = [node for node in cluster.storage_nodes if node["zone"] != "zone-0"]
        lost_gateway = cluster.gateways.pop()
        paths = [build_key_path(f"p{index}") for index in range(KEY_COUNT)]
        cluster.put_all(paths, b"before")
        time.sleep(1)
        for node in survivors:
            cluster.kill_node(node)
        time.sleep(FIRST_OUTAGE_S)
        for node in lost_nodes:
            cluster.signal_node(node, signal.SIGSTOP)
        for node in *lost_nodes, lost_gateway:
            cluster.kill_node(node)
        for node in survivors:
            cluster.start_node(node)
        time.sleep(4)
        command = ["kvgate", "node", "trust-survivors", *(node["name"] for node in lost_nodes), "--accept-data-loss"]
        subprocess.run([*command, "--address", survivors[0]["address"]], check=True)
        cluster.put_all(paths, b"after the command")

        for node in survivors:
            cluster.signal_node(node, signal.SIGSTOP)
        for node in *lost_nodes, lost_gateway:
            cluster.start_node(node)
        time.sleep(6)
        address = lost_gateway["http_address"]
        stale_count = sum(send_request(address, "GET", f"{path}?timeout=300ms").body == b"before" for path in paths)
        written_paths = [
            f"{path}-new" for path in paths if send_request(address, "PUT", f"{path}-new?timeout=300ms").status == 200
        ]
        for node in survivors:
            cluster.signal_node(node, signal.SIGCONT)
        lost_count = sum(cluster.send_with_retry("GET", path).status == 404 for path in written_paths)
    summary = f"{stale_count} of {KEY_COUNT} reads were stale; {lost_count} acknowledged writes are lost"
    return stale_count + lost_count > 0, summary


run_check(check)
