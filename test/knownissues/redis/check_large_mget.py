"""One MGET of 20,000 sessions, as connect-redis's all() sends it, must succeed beside writes of their values.

--control sends no writes.
"""

import random
import threading

from lib.cluster import IS_CONTROL, Cluster, require, run_check
from lib.redis_connection import RedisConnection, RedisError, get_sidecar

SESSION_KEYS = [f"sess:{index}" for index in range(20000)]


def write_sessions(connection: RedisConnection, stopped: threading.Event) -> None:
    while not stopped.wait(0.004):
        connection.execute_command("SET", random.choice(SESSION_KEYS), "{}", "EX", 3600)


def check() -> tuple[bool, str]:
    with Cluster(gateway_count=1) as cluster:
        address, stopped = get_sidecar(cluster)["redis_address"], threading.Event()
        connection = RedisConnection(address)
        for key in SESSION_KEYS:
            require(connection.execute_command("SET", key, "{}", "EX", 3600) == "OK", f"SET {key} failed")
        for _ in range(0 if IS_CONTROL else 4):
            threading.Thread(target=write_sessions, args=(RedisConnection(address), stopped), daemon=True).start()
        replies = [connection.execute_command("MGET", *SESSION_KEYS) for _ in range(10)]
        stopped.set()
    errors = [reply for reply in replies if isinstance(reply, RedisError)]
    return bool(errors), f"{len(errors)} of 10 MGETs failed: {sorted({error[:70] for error in errors})}"


run_check(check)
