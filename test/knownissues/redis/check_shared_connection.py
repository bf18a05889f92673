"""Callers that share one connection, as in ioredis, must be served by healthy shards while one shard has no quorum.

They send 200 SETs a second, of which 1 in 50 is for that shard. --control sends those to a healthy shard too.
"""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from lib.cluster import IS_CONTROL, Cluster, run_check
from lib.redis_connection import RedisConnection, RedisError, encode_command, get_sidecar

SET_COUNT = 2000


def check() -> tuple[bool, str]:
    with Cluster(6, 1) as cluster, ThreadPoolExecutor() as executor:
        command = ["kvgate", "shard", "list", "-o", "json", "--address", cluster.storage_nodes[0]["address"]]
        voters = json.loads(subprocess.check_output(command))["shards"][0]["voters"]
        for node in cluster.storage_nodes:
            if node["name"] in voters[:2]:
                cluster.kill_node(node)
        time.sleep(5)
        connection = RedisConnection(get_sidecar(cluster)["redis_address"], timeout_s=60)
        # The keys are whether the tag's shard is unavailable.
        tags = {isinstance(connection.execute_command("GET", f"{{{n}}}"), RedisError): f"{{{n}}}" for n in range(60)}
        set_tags = [tags[index % 50 == 0 and not IS_CONTROL] for index in range(SET_COUNT)]
        replies = executor.submit(lambda: [connection.read_reply() for _ in set_tags])
        for index, tag in enumerate(set_tags):
            connection.socket.sendall(encode_command("SET", f"{tag}{index}", "x"))
            time.sleep(0.005)
        healthy = [reply for tag, reply in zip(set_tags, replies.result(), strict=True) if tag == tags[False]]
    failed_count = len(healthy) - healthy.count("OK")
    return failed_count > len(healthy) / 10, f"{failed_count} of {len(healthy)} SETs on a healthy shard failed"


run_check(check)
