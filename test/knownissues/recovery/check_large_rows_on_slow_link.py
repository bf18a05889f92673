"""A replaced disk behind a link of 170 KiB/s must be rebuilt in twice the 72 s that its data needs. Needs tc.

The values have 1 MiB. --control stores the same amount in values of 16 KiB.
"""

import os
import shutil
import subprocess
import time

from lib.cluster import IS_CONTROL, Cluster, build_key_path, fetch_status, run_check
from lib.network import enter_network_namespace

DATA_KIB = 12 << 10
VALUE_KIB = 16 if IS_CONTROL else 1024
WAIT_S = 145


def limit_bandwidth(port: str) -> None:
    for command in (
        "ip link set lo mtu 1500 gso_max_segs 1",
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:1 htb rate 170kibps",
        "tc qdisc add dev lo parent 1:1 bfifo limit 15000",
        f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1",
    ):
        subprocess.run(command.split(), check=True)


def check() -> tuple[bool, str]:
    with Cluster(3, 1, ("--sidecars", "0", "--shards", "8")) as cluster:
        observer, _, replaced = cluster.storage_nodes
        for index in range(DATA_KIB // VALUE_KIB):
            cluster.put_all([build_key_path(f"p{index}")], os.urandom(VALUE_KIB << 10))
        cluster.kill_node(replaced)
        time.sleep(1)
        shutil.rmtree(replaced["data_dir"])
        limit_bandwidth(replaced["address"].split(":")[1])
        cluster.start_node(replaced)
        started_at, elapsed_s, shard_count = time.monotonic(), 0.0, 1
        while shard_count > 0 and elapsed_s < WAIT_S:
            time.sleep(5)
            shard_count = fetch_status(observer)["under_replicated_shard_count"]
            elapsed_s = time.monotonic() - started_at
    return shard_count > 0, f"after {elapsed_s:.0f} s, {shard_count} shards are under-replicated"


enter_network_namespace()
run_check(check)
