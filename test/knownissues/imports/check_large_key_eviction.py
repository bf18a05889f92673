"""import-redis must not exit with 0 after its first connection has made a full source evict half of its data.

--control leaves 8 MiB free on the source.
"""

import subprocess
import time

from lib.cluster import IS_CONTROL, Cluster, require, run_check
from lib.redis_connection import RedisConnection, get_sidecar
from lib.redis_source import build_import_command, start_source

KEYS = ["page:1", "page:2"]
FREE_BYTES = 8 << 20 if IS_CONTROL else 8 << 10


def read_used_bytes(source: RedisConnection) -> int:
    return int(source.execute_command("INFO", "memory").split(b"used_memory:")[1].split()[0])


def check() -> tuple[bool, str]:
    with Cluster(gateway_count=1) as cluster:
        address, source = start_source(cluster)
        for key in KEYS:
            source.execute_command("SET", key, b"x" * 3_000_000)
        source.execute_command("CONFIG", "SET", "maxmemory", 1 << 30, "maxmemory-policy", "allkeys-lru")
        for _ in range(6):  # The server shrinks the buffers of an idle connection.
            read_used_bytes(source)
            time.sleep(1)
        source.execute_command("CONFIG", "SET", "maxmemory", read_used_bytes(source) + FREE_BYTES)
        require(source.execute_command("DBSIZE") == len(KEYS), "the source has evicted a key before the import")
        exit_code = subprocess.call(build_import_command(cluster, address))
        copied_count = RedisConnection(get_sidecar(cluster)["redis_address"]).execute_command("EXISTS", *KEYS)
    return exit_code == 0 and copied_count < len(
        KEYS
    ), f"exit_code={exit_code}, {copied_count} of {len(KEYS)} keys copied"


run_check(check)
