"""The pages of SCAN must not depend on the keys of another namespace. --control leaves that namespace empty."""

import json
import subprocess

from lib.cluster import IS_CONTROL, Cluster, build_put, require, run_check, send_batch
from lib.redis_connection import RedisConnection, get_sidecar

FOREIGN_KEY_COUNT = 0 if IS_CONTROL else 200_000
BATCH_SIZE = 10_000


def count_pages(connection: RedisConnection) -> int:
    cursor, page_count = b"0", 0
    while page_count == 0 or cursor != b"0":
        cursor, _ = connection.execute_command("SCAN", cursor)
        page_count += 1
    return page_count


def check() -> tuple[bool, str]:
    with Cluster(3, 1, ("--shards", "1")) as cluster:
        command = ["kvgate", "config", "apply", "-", "--address", cluster.storage_nodes[0]["address"]]
        subprocess.run(command, input=json.dumps({"namespaces": ["default", "other"]}), text=True, check=True)
        connection = RedisConnection(get_sidecar(cluster)["redis_address"])
        count_before = count_pages(connection)
        for start in range(0, FOREIGN_KEY_COUNT, BATCH_SIZE):
            puts = [build_put(f"p{index}") for index in range(start, start + BATCH_SIZE)]
            statuses = set(send_batch(cluster.gateways[0], puts, 30_000, namespace="other"))
            require(statuses == {200}, f"the puts have statuses={statuses}")
        count_after = count_pages(connection)
    summary = f"SCAN takes {count_before} pages, and {count_after} beside {FOREIGN_KEY_COUNT} foreign keys"
    return count_after != count_before, summary


run_check(check)
