"""Reads must continue across an election when the remaining follower was left behind on a nearly full disk.

The nodes run on tmpfs mounts in a private mount namespace. --control sends no puts while only that follower is full.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

from lib.cluster import IS_CONTROL, Cluster, build_key_path, run_check

FREE_BYTES = 5 << 20  # An eighth of the reserve is 6.4 MiB.
PATHS = [build_key_path(f"p{index}") for index in range(60)]


def fill_disk(mount: Path) -> None:
    usage = os.statvfs(mount)
    with open(mount / "other-program", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, usage.f_bavail * usage.f_frsize - FREE_BYTES)
    time.sleep(2)


def check() -> tuple[bool, str]:
    cluster = Cluster(3, 1, ("--sidecars", "0"))
    mounts = [cluster.directory / "data" / f"storage-{index}" for index in range(3)]
    for mount in mounts:
        mount.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", mount], check=True)
    with cluster:
        cluster.put_all(PATHS, b"value")
        time.sleep(1)
        fill_disk(mounts[2])
        cluster.put_all([] if IS_CONTROL else PATHS, b"value")
        fill_disk(mounts[1])
        cluster.kill_node(cluster.storage_nodes[0])
        time.sleep(15)
        failed_count = sum(cluster.send("GET", f"{path}?timeout=100ms").body != b"value" for path in PATHS)
    return failed_count > 2, f"{failed_count} of {len(PATHS)} reads fail 15 s after a node's death"


if not os.environ.get("IN_PRIVATE_MOUNTS"):
    os.execvpe(
        "unshare", ["unshare", "--mount", sys.executable, "-B", *sys.argv], {**os.environ, "IN_PRIVATE_MOUNTS": "1"}
    )
run_check(check)
