"""One address's unfinished TLS handshakes on all three ports of a gateway must not fail another address's puts.

Each connection sends a complete ClientHello, and is opened again when the gateway closes it. --control sends no byte.
"""

import contextlib
import multiprocessing
import resource
import selectors
import socket
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from lib.cluster import IS_CONTROL, Cluster, require, run_check

CONNECTION_COUNTS = {"address": 5000, "http_address": 2500, "admin_address": 500}
PUT_COUNT = 20


def build_client_hello() -> bytes:
    output = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), output, server_hostname="localhost").do_handshake()
    return output.read()


def hold_connections(address: str, connection_count: int) -> None:
    host, port = address.split(":")
    hello, selector = b"" if IS_CONTROL else build_client_hello(), selectors.DefaultSelector()
    while True:
        while len(selector.get_map()) < connection_count:
            connection = socket.create_connection((host, int(port)), source_address=("127.0.0.2", 0))
            selector.register(connection, selectors.EVENT_READ, connection)
            with contextlib.suppress(ConnectionError):
                connection.sendall(hello)
        for key, _ in selector.select():
            with contextlib.suppress(ConnectionError):
                if key.data.recv(1 << 16):
                    continue
            selector.unregister(key.data)
            key.data.close()


def check() -> tuple[bool, str]:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster(3, 1, ("--secure", "--sidecars", "0")) as cluster, ThreadPoolExecutor(PUT_COUNT) as executor:
        gateway, credentials = cluster.gateways[0], cluster.directory / "data" / "credentials"
        command = ["kvgate", "put", "a", "b", "c", "--address", gateway["address"]]
        command += ["--ca-file", str(credentials / "ca.crt"), "--token-file", str(credentials / "default.token")]
        holders = [
            multiprocessing.Process(target=hold_connections, args=(gateway[name], connection_count), daemon=True)
            for name, connection_count in CONNECTION_COUNTS.items()
        ]
        for holder in holders:
            holder.start()
        time.sleep(5)
        puts = []
        for _ in range(PUT_COUNT):
            puts.append(executor.submit(subprocess.run, command, capture_output=True))
            time.sleep(0.3)
        failed_count = sum(put.result().returncode != 0 for put in puts)
        require(all(holder.is_alive() for holder in holders), "hold_connections has exited")
        for holder in holders:
            holder.kill()
    return failed_count > 0, f"{failed_count} of {PUT_COUNT} puts failed"


if __name__ == "__main__":
    run_check(check)
