"""A slow disk read that no request waits for must not stop shards that have two live voters.

Clients use only cached keys. One node is killed, and strace delays another's reads by 5 s. --control adds no delay.
"""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from lib.cluster import IS_CONTROL, Cluster, build_key_path, run_check

HOT_PATHS = [build_key_path(f"hot{index}") for index in range(40)]


def send_puts(cluster: Cluster, duration_s: float) -> list[int]:
    statuses, deadline = [], time.monotonic() + duration_s
    while time.monotonic() < deadline:
        statuses.append(cluster.send("PUT", random.choice(HOT_PATHS) + "?timeout=500ms", b"v").status)
        time.sleep(0.02)
    return statuses


def check() -> tuple[bool, str]:
    with Cluster(3, 1, ("--sidecars", "0")) as cluster, ThreadPoolExecutor(4) as executor:
        for node in cluster.storage_nodes:
            cluster.restart_with_cache(node, 128)
            time.sleep(0.5)
            cluster.wait_until_replicated()
        cold_paths = [build_key_path(f"cold{index}") for index in range(600)]
        list(executor.map(lambda path: cluster.put_all([path], os.urandom(300_000)), cold_paths))
        cluster.put_all(HOT_PATHS, b"v")
        cluster.kill_node(cluster.storage_nodes[0])
        send_puts(cluster, 5)
        if not IS_CONTROL:
            injection = ["-e", "trace=pread64", "-e", "inject=pread64:delay_enter=5000000"]
            pid = str(cluster.storage_nodes[2]["pid"])
            cluster.start_process(["strace", "-f", "-q", "-o", "/dev/null", "-p", pid, *injection])
        statuses = send_puts(cluster, 20)
    failed_count = len(statuses) - statuses.count(200)
    return failed_count > 2, f"{failed_count} of {len(statuses)} puts of cached keys failed"


run_check(check)
