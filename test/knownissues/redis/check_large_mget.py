"""One MGET of 20,000 sessions, as connect-redis's all() sends it, must succeed beside touches.

--control sends no touches.
"""

import random
import threading

from lib.cluster import IS_CONTROL, Cluster, require, run_check
from lib.redis_connection import RedisConnection, RedisError, get_sidecar

SESSION_KEYS = [f"sess:{index}" for index in range(20000)]


def touch_sessions(connection: RedisConnection, stopped: threading.Event) -> None:
    while not stopped.wait(0.004):
        connection.execute_command("EXPIRE", random.choice(SESSION_KEYS), 3600)


def check() -> tuple[bool, str]:
    with Cluster(gateway_count=1) as cluster:
        address, stopped = get_sidecar(cluster)["redis_address"], threading.Event()
        connection = RedisConnection(address)
        for key in SESSION_KEYS:
            require(connection.execute_command("SET", key, "{}", "EX", 3600) == "OK", f"SET {key} failed")
        for _ in range(0 if IS_CONTROL else 4):
            threading.Thread(target=touch_sessions, args=(RedisConnection(address), stopped), daemon=True).start()
        replies = [connection.execute_command("MGET", *SESSION_KEYS) for _ in range(10)]
        stopped.set()
    errors = [reply for reply in replies if isinstance(reply, RedisError)]
    return bool(errors), f"{len(errors)} of 10 MGETs failed: {sorted({error[:70] for error in errors})}"


run_check(check)
