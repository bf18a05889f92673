"""A sidecar must stay within its budget while 200 connections each send an MGET of 10,000 absent keys.

--control gives the keys one hash tag.
"""

from lib.cluster import IS_CONTROL, Cluster, read_peak_memory_mib, run_check
from lib.redis_connection import RedisConnection, encode_command, get_sidecar

CONNECTION_COUNT = 200
LIMIT_MIB = 512 + CONNECTION_COUNT // 2


def check() -> tuple[bool, str]:
    prefix = "{t}" if IS_CONTROL else "key"
    command = encode_command("MGET", *(f"{prefix}{index}" for index in range(10_000)))
    with Cluster(gateway_count=2) as cluster:
        sidecar = get_sidecar(cluster)
        connections = [RedisConnection(sidecar["redis_address"], timeout_s=120) for _ in range(CONNECTION_COUNT)]
        for connection in connections:
            connection.socket.sendall(command)
        for connection in connections:
            connection.read_reply()
        peak_mib = read_peak_memory_mib(sidecar)
    return peak_mib > LIMIT_MIB, f"the sidecar peaked at {peak_mib} MiB; the limit is {LIMIT_MIB} MiB"


run_check(check)
