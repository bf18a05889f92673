"""A gateway must stay under 256 MiB with 4,080 binary connections that each send most of a frame in large TLS records.

--control sends records of 4 KiB, as the Go SDK does, instead of 16 KiB.
"""

import contextlib
import resource
import socket
import ssl
import struct
import time

from lib.cluster import IS_CONTROL, Cluster, read_peak_memory_mib, run_check

LIMIT_MIB = 256
CONNECTION_COUNT = 4080
RECORD_BYTES = 4 << 10 if IS_CONTROL else 16 << 10
INCOMPLETE_FRAME = struct.pack(">IBBHQ", 65_000, 1, 0, 1, 1) + bytes(60_000)


def open_connection(address: str, context: ssl.SSLContext, token: bytes) -> ssl.SSLSocket:
    host, port = address.split(":")
    connection = context.wrap_socket(socket.create_connection((host, int(port)), 20), server_hostname=host)
    connection.sendall(b"KVGT" + struct.pack(">III", 1, 64 << 20, len(token)) + token)
    connection.recv(16)
    return connection


def check() -> tuple[bool, str]:
    max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    with Cluster(3, 1, ("--secure",)) as cluster:
        gateway, credentials = cluster.gateways[0], cluster.directory / "data" / "credentials"
        context = ssl.create_default_context(cafile=credentials / "ca.crt")
        token = (credentials / "default.token").read_bytes().strip()
        connections = [open_connection(gateway["address"], context, token) for _ in range(CONNECTION_COUNT)]
        for connection in connections:
            with contextlib.suppress(OSError):
                for start in range(0, len(INCOMPLETE_FRAME), RECORD_BYTES):
                    connection.sendall(INCOMPLETE_FRAME[start : start + RECORD_BYTES])
        time.sleep(4)
        peak_mib = read_peak_memory_mib(gateway)
    return peak_mib > LIMIT_MIB, f"the gateway peaked at {peak_mib} MiB; the limit is {LIMIT_MIB} MiB"


run_check(check)
