"""A gateway must keep serving after accept fails once with ENOBUFS (needs strace). --control injects EMFILE."""

import time

from lib.cluster import IS_CONTROL, Cluster, build_key_path, require, run_check

ERROR_NAME = "EMFILE" if IS_CONTROL else "ENOBUFS"


def check() -> tuple[bool, str]:
    with Cluster(3, 1, ("--sidecars", "0")) as cluster:
        injection = ["-e", "trace=accept4", "-e", f"inject=accept4:error={ERROR_NAME}:when=1"]
        tracer = cluster.start_process(["strace", "-f", *injection, "-p", str(cluster.gateways[0]["pid"])])
        time.sleep(2)
        cluster.send("GET", build_key_path("p"))
        tracer.terminate()
        time.sleep(2)
        require("(INJECTED)" in (cluster.directory / "log").read_text(), "strace injected no error")
        status = cluster.send("GET", build_key_path("p")).status
    return status != 404, f"after {ERROR_NAME}, a get of an absent key has status={status}"


run_check(check)
