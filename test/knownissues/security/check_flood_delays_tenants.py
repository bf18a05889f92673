"""One tenant's 500 closed-loop HTTP clients, which get 100 KiB each, may about double another tenant's p99.

--control uses one client.
"""

import asyncio
import contextlib
import re
import statistics
import time
from concurrent.futures import ProcessPoolExecutor

from lib.cluster import IS_CONTROL, Cluster, build_key_path, run_check

CLIENT_COUNT = 1 if IS_CONTROL else 500
DURATION_S = 8
MAX_P99_RATIO = 4
LARGE_PATH, SMALL_PATH = build_key_path("large"), build_key_path("small")


async def send_gets(address: str) -> None:
    """Ignore retry hints, and reconnect when the gateway closes the connection."""
    while True:
        with contextlib.suppress(OSError, asyncio.IncompleteReadError):
            reader, writer = await asyncio.open_connection(*address.split(":"), limit=1 << 20)
            with contextlib.closing(writer):
                while True:
                    writer.write(
                        f"GET {LARGE_PATH} HTTP/1.1\r\nHost: localhost\r\nKvgate-Tenant: flood\r\n\r\n".encode()
                    )
                    length = re.search(rb"Content-Length: (\d+)", await reader.readuntil(b"\r\n\r\n"))
                    await reader.readexactly(int(length[1]) if length else 0)


def run_flood(address: str) -> None:
    async def run_clients() -> None:
        tasks = [asyncio.create_task(send_gets(address)) for _ in range(CLIENT_COUNT)]
        await asyncio.wait(tasks, timeout=DURATION_S)

    asyncio.run(run_clients())


def measure_p99_ms(cluster: Cluster) -> float:
    latencies_ms, deadline = [], time.monotonic() + DURATION_S
    while (sent_at := time.monotonic()) < deadline:
        cluster.send("GET", SMALL_PATH, headers={"Kvgate-Tenant": "quiet"})
        latencies_ms.append(1000 * (time.monotonic() - sent_at))
        time.sleep(0.005)
    return statistics.quantiles(latencies_ms, n=100)[-1]


def check() -> tuple[bool, str]:
    with Cluster(3, 1, ("--sidecars", "0")) as cluster, ProcessPoolExecutor(1) as executor:
        cluster.put_all([LARGE_PATH], b"x" * (100 << 10))
        cluster.put_all([SMALL_PATH], b"x")
        idle_ms = measure_p99_ms(cluster)
        flood = executor.submit(run_flood, cluster.gateways[0]["http_address"])
        flooded_ms = measure_p99_ms(cluster)
        flood.result()
    return (
        flooded_ms > MAX_P99_RATIO * idle_ms,
        f"the quiet tenant's p99 rose from {idle_ms:.1f} to {flooded_ms:.1f} ms",
    )


if __name__ == "__main__":
    run_check(check)
