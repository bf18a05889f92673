"""A process that restarts beside a dead node, with its witness and its disk, must serve within 5 s.

The node's fdatasync takes 300 ms (needs strace), and it is killed before its eviction. --control adds no delay.
"""

import threading
import time
from pathlib import Path

from lib.cluster import IS_CONTROL, Cluster, build_put, fetch_status, run_check, send_batch

DELAY_US = 0 if IS_CONTROL else 300_000
PUTS = [build_put(f"p{index}") for index in range(30)]
WAIT_S = 15
# The kill must fall between a commit and the leader's own write of that entry.
ATTEMPT_COUNT = 2


def write_keys(cluster: Cluster, stopped: threading.Event) -> None:
    while not stopped.is_set():
        send_batch(cluster.gateways[0], PUTS, timeout_ms=500)


def list_outage_causes() -> list[str]:
    """Return the cause for each problem that keeps shards unavailable WAIT_S after the restart."""
    with Cluster(3, 1, ("--sidecars", "0")) as cluster:
        survivor, restarting, dead = cluster.storage_nodes
        cluster.kill_node(restarting)
        time.sleep(0.5)
        injection = ["-e", "trace=fdatasync", "-e", f"inject=fdatasync:delay_exit={DELAY_US}"]
        tracer = cluster.start_process(
            ["strace", "-f", "--seccomp-bpf", "-o", "/dev/null", *injection, *restarting["command"]]
        )
        time.sleep(20)
        restarting["pid"] = int(Path(f"/proc/{tracer.pid}/task/{tracer.pid}/children").read_text().split()[0])
        stopped = threading.Event()
        for _ in range(8):
            threading.Thread(target=write_keys, args=(cluster, stopped), daemon=True).start()
        time.sleep(0.5)
        cluster.kill_node(restarting)
        time.sleep(1)  # The other two take over.
        stopped.set()
        cluster.kill_node(dead)
        cluster.start_node(restarting)
        time.sleep(WAIT_S)
        return [problem["cause"] for problem in fetch_status(survivor)["problems"] if problem["unavailable"]]


def check() -> tuple[bool, str]:
    for _ in range(ATTEMPT_COUNT):
        if causes := list_outage_causes():
            return True, f"shards are unavailable after {WAIT_S} s: {causes[0]}"
    return False, f"all shards serve in each of {ATTEMPT_COUNT} attempts"


run_check(check)
