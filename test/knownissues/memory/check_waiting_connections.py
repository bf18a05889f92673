"""A gateway must stay under 256 MiB with 2,000 unfinished HTTPS requests and 4,000 unfinished TLS handshakes.

--control leaves out the handshakes, which are on the binary port.
"""

import resource
import socket
import ssl
import time

from lib.cluster import IS_CONTROL, Cluster, read_peak_memory_mib, run_check

LIMIT_MIB = 256
START_OF_TLS_RECORD = b"\x16\x03\x01\x3f\x00\x01"


def open_connection(address: str) -> socket.socket:
    host, port = address.split(":")
    return socket.create_connection((host, int(port)), 10)


def check() -> tuple[bool, str]:
    max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    with Cluster(3, 1, ("--secure",)) as cluster:
        gateway, credentials = cluster.gateways[0], cluster.directory / "data" / "credentials"
        context = ssl.create_default_context(cafile=credentials / "ca.crt")
        token = (credentials / "default.token").read_text().strip()
        lines = ["PUT /v1/kv/default/a/b HTTP/1.1", "Host: localhost", f"Authorization: Bearer {token}"]
        lines += ["Transfer-Encoding: chunked", *(f"X-{index}: {'a' * 72}" for index in range(195)), "\r\n"]
        connections: list[socket.socket] = []
        for _ in range(2000):
            connections.append(
                context.wrap_socket(open_connection(gateway["http_address"]), server_hostname="127.0.0.1")
            )
            connections[-1].sendall("\r\n".join(lines).encode())
        for _ in range(0 if IS_CONTROL else 4000):
            connections.append(open_connection(gateway["address"]))
            connections[-1].sendall(START_OF_TLS_RECORD)
        time.sleep(4)
        peak_mib = read_peak_memory_mib(gateway)
    return peak_mib > LIMIT_MIB, f"the gateway peaked at {peak_mib} MiB; the limit is {LIMIT_MIB} MiB"


run_check(check)
