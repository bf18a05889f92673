"""SCANs of a namespace with expiring keys delay the writes of another namespace that has 60 values of 4 MB.

--control makes those values 4 kB.
"""

import os
import random
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from lib.cluster import IS_CONTROL, Cluster, find_free_port_range, require, run_check
from lib.redis_connection import RedisConnection, RedisError, encode_command, get_sidecar

VALUE_BYTES, VALUE_COUNT = 4000 if IS_CONTROL else 4_000_000, 60
EXPIRING_KEY_COUNT, SCANNER_COUNT, DURATION_S, MAX_MEDIAN_MS = 3000, 8, 5, 40


def run_scans(address: str, deadline: float) -> None:
    connection, cursor = RedisConnection(address, 60), b"0"
    while time.monotonic() < deadline:
        if isinstance(reply := connection.execute_command("SCAN", cursor, "COUNT", 1000), RedisError):
            time.sleep(0.1)
        else:
            cursor = reply[0]


def check() -> tuple[bool, str]:
    with Cluster(3, 1, ("--shards", "1")) as cluster:
        config_path = cluster.directory / "config.yaml"
        config_path.write_text("namespaces: [default, cache]\n")
        subprocess.run(
            ["kvgate", "config", "apply", config_path, "--cluster", cluster.directory / "data/cluster.json"],
            check=True,
            capture_output=True,
        )
        address = f"127.0.0.1:{find_free_port_range(1)}"
        cluster.start_process(
            [
                "kvgate",
                "sidecar",
                "--seeds",
                cluster.gateways[0]["address"],
                "--redis-listen",
                address,
                "--http-listen",
                "",
                "--admin-listen",
                "",
                "--namespace",
                "cache",
            ]
        )
        writer = RedisConnection(get_sidecar(cluster)["redis_address"], 60)
        for index in range(VALUE_COUNT):
            while writer.execute_command("SET", f"large{index}", os.urandom(VALUE_BYTES // 2).hex()) != "OK":
                time.sleep(0.1)
        time.sleep(3)
        loader = RedisConnection(address, 60)
        loader.socket.sendall(
            b"".join(
                encode_command("SET", f"k{index}", "v", "PX", random.randrange(100, 6000))
                for index in range(EXPIRING_KEY_COUNT)
            )
        )
        require(all([loader.read_reply() == "OK" for _ in range(EXPIRING_KEY_COUNT)]), "setup: a SET failed")
        deadline, latencies_ms = time.monotonic() + DURATION_S, []
        with ThreadPoolExecutor(SCANNER_COUNT) as executor:
            for _ in range(SCANNER_COUNT):
                executor.submit(run_scans, address, deadline)
            while (started_at := time.monotonic()) < deadline:
                writer.execute_command("SET", "probe", "v")
                latencies_ms.append((time.monotonic() - started_at) * 1000)
                time.sleep(0.01)
        summary = f"SET took median={statistics.median(latencies_ms):.0f} ms and max={max(latencies_ms):.0f} ms"
        return statistics.median(latencies_ms) >= MAX_MEDIAN_MS, summary


run_check(check)
