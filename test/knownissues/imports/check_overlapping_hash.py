"""Two overlapping runs of import-redis with different checkpoints must not mix their reads of one large hash.

The first run is paused during the hash, which is then replaced. --control kills that run instead of resuming it.
"""

import signal
import subprocess
from collections import Counter

from lib.cluster import IS_CONTROL, Cluster, run_check, wait_until
from lib.redis_connection import RedisConnection, get_sidecar
from lib.redis_source import build_import_command, start_source

FIELD_COUNT = 100_000


def write_hash(source: RedisConnection, value: str) -> None:
    source.execute_command("HSET", "hash", *(part for index in range(FIELD_COUNT) for part in (index, value)))


def check() -> tuple[bool, str]:
    with Cluster(gateway_count=1) as cluster:
        address, source = start_source(cluster)
        target = RedisConnection(get_sidecar(cluster)["redis_address"])
        write_hash(source, "old")
        first_run = cluster.start_process(build_import_command(cluster, address, "first"))
        wait_until(lambda: target.execute_command("EXISTS", "hash") == 1, 30, "the first part of the hash")
        first_run.send_signal(signal.SIGSTOP)
        write_hash(source, "new")
        subprocess.run(build_import_command(cluster, address, "second"), check=True)
        first_run.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
        exit_code = first_run.wait()
        values = Counter(target.execute_command("HGET", "hash", index) for index in range(0, FIELD_COUNT, 100))
    return exit_code == 0 and len(values) > 1, f"the first run has exit_code={exit_code}; sampled values={dict(values)}"


run_check(check)
