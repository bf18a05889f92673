"""With TLS, `kvgate put --timeout 2s` must succeed if one of the storage nodes in --address is paused.

--control pauses no node.
"""

import signal
import subprocess

from lib.cluster import IS_CONTROL, Cluster, run_check


def check() -> tuple[bool, str]:
    with Cluster(3, 1, ("--secure",)) as cluster:
        command = ["kvgate", "put", "a", "b", "c", "--timeout", "2s"]
        command += ["--credentials", str(cluster.directory / "data" / "credentials" / "admin")]
        command += ["--address", ",".join(node["address"] for node in cluster.storage_nodes)]
        if not IS_CONTROL:
            cluster.signal_node(cluster.storage_nodes[0], signal.SIGSTOP)
        exit_codes = [subprocess.call(command) for _ in range(4)]
    return any(exit_codes), f"exit_codes={exit_codes}"


run_check(check)
