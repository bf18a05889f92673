"""import-redis must copy a field of a hash with its own expiry time.

A proxy overwrites the field on the source just before the import asks for that time. --control only forwards.
"""

import contextlib
import socket
import subprocess
import threading
from collections.abc import Callable

from lib.cluster import IS_CONTROL, Cluster, run_check
from lib.redis_connection import RedisConnection, get_sidecar
from lib.redis_source import build_import_command, start_source

OLD_EXPIRY_MS, NEW_EXPIRY_MS = 4_000_000_000_000, 4_100_000_000_000


def forward_bytes(sender: socket.socket, receiver: socket.socket, observe: Callable[[bytes], None]) -> None:
    with contextlib.suppress(OSError):
        while data := sender.recv(1 << 16):
            observe(data)
            receiver.sendall(data)


def serve_proxy(server: socket.socket, source_address: str, observe: Callable[[bytes], None]) -> None:
    while True:
        client, upstream = server.accept()[0], RedisConnection(source_address).socket
        for pair in (client, upstream), (upstream, client):
            threading.Thread(target=forward_bytes, args=(*pair, observe), daemon=True).start()


def check() -> tuple[bool, str]:
    with Cluster(gateway_count=1) as cluster, socket.create_server(("127.0.0.1", 0)) as server:
        address, source = start_source(cluster)

        def write_field(value: str, expiry_ms: int) -> None:
            source.execute_command("HSETEX", "hash", "PXAT", expiry_ms, "FIELDS", 1, "field", value)

        def overwrite_before_query(data: bytes) -> None:
            if b"HPEXPIRETIME" in data.upper() and b"field" in data and not IS_CONTROL:
                write_field("new", NEW_EXPIRY_MS)

        write_field("old", OLD_EXPIRY_MS)
        threading.Thread(target=serve_proxy, args=(server, address, overwrite_before_query), daemon=True).start()
        subprocess.run(build_import_command(cluster, f"127.0.0.1:{server.getsockname()[1]}"), check=True)
        target = RedisConnection(get_sidecar(cluster)["redis_address"])
        copy = target.execute_command("HGET", "hash", "field"), target.execute_command("PEXPIRETIME", "hash")
    return copy == (b"old", NEW_EXPIRY_MS), f"the copy has value={copy[0]} and expiry_ms={copy[1]}"


run_check(check)
