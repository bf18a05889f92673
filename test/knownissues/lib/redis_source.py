"""A Valkey server as the source of `kvgate import-redis`."""

import contextlib

from lib.cluster import Cluster, find_free_port_range, wait_until
from lib.redis_connection import RedisConnection


def start_source(cluster: Cluster) -> tuple[str, RedisConnection]:
    """Return the server's address and a connection to it. The server ends with cluster."""
    port = find_free_port_range(1)
    address = f"127.0.0.1:{port}"
    options = ["--bind", "127.0.0.1", "--port", str(port), "--save", "", "--dir", str(cluster.directory)]
    cluster.start_process(["valkey-server", *options])

    def try_connect() -> RedisConnection | None:
        with contextlib.suppress(OSError):
            return RedisConnection(address)
        return None

    return address, wait_until(try_connect, 10, "valkey-server")


def build_import_command(cluster: Cluster, address: str, checkpoint_name: str = "checkpoint") -> list[str]:
    manifest_path, checkpoint_path = cluster.directory / "data" / "cluster.json", cluster.directory / checkpoint_name
    return ["kvgate", "import-redis", address, "--cluster", str(manifest_path), "--checkpoint", str(checkpoint_path)]
