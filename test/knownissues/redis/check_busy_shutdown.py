"""After SIGTERM, a sidecar must soon close a connection that sends a SET of 5,000 bytes every 50 ms without waiting.

--control sends 100 bytes.
"""

import contextlib
import signal
import threading
import time

from lib.cluster import IS_CONTROL, Cluster, run_check
from lib.redis_connection import RedisConnection, encode_command, get_sidecar


def send_commands(connection: RedisConnection) -> None:
    with contextlib.suppress(OSError):
        while True:
            connection.socket.sendall(encode_command("SET", "key", "v" * (100 if IS_CONTROL else 5000)))
            time.sleep(0.05)


def check() -> tuple[bool, str]:
    with Cluster(gateway_count=1) as cluster:
        sidecar = get_sidecar(cluster)
        connection = RedisConnection(sidecar["redis_address"], timeout_s=40)
        threading.Thread(target=send_commands, args=(connection,), daemon=True).start()
        time.sleep(1)
        cluster.signal_node(sidecar, signal.SIGTERM)
        signaled_at = time.monotonic()
        with contextlib.suppress(OSError):
            while True:
                connection.read_reply()
        delay_s = time.monotonic() - signaled_at
    return delay_s > 5, f"the connection closed {delay_s:.1f} s after SIGTERM"


run_check(check)
