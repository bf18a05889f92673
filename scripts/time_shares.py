#!/usr/bin/env python3
"""Show where the main job's time goes on one Linux machine.

Usage: time_shares.py BIN_DIRECTORY RATE [RATE...] [-- KVBENCH_ARGUMENT...]

For each rate, in actions per second, it starts a cluster, runs `kvbench run steady`, and compares the kernel's
counters and the servers' histograms at the start and at the end of the measured period.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Any

DURATION_SECONDS = 15
HISTOGRAMS = {
    "gateway request": "kvgate_gateway_request_duration_seconds",
    "storage request": "kvgate_storage_request_duration_seconds",
    "log sync": "kvgate_storage_log_sync_duration_seconds",
}
MACHINE_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")

Node = dict[str, Any]
# The keys are (process name or metric name, counter name), and the values are in seconds or are counts.
Sample = dict[tuple[str, str], float]


def read_process(pid: int) -> dict[str, float]:
    """Return the seconds in user mode, in the kernel, and runnable without a CPU."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    runnable_ns = sum(int(path.read_text().split()[1]) for path in Path(f"/proc/{pid}/task").glob("*/schedstat"))
    return {
        "user": int(fields[11]) / TICKS_PER_SECOND,
        "system": int(fields[12]) / TICKS_PER_SECOND,
        "runnable": runnable_ns / 1e9,
    }


def take_sample(nodes: list[Node]) -> Sample:
    sample: Sample = {("machine", "seconds"): time.monotonic()}
    for state, ticks in zip(MACHINE_STATES, Path("/proc/stat").read_text().split()[1:], strict=False):
        sample["machine", state] = int(ticks) / TICKS_PER_SECOND
    for node in nodes:
        sample.update({(node["name"], name): value for name, value in read_process(node["pid"]).items()})
        if "admin_address" in node:
            with urllib.request.urlopen(f"http://{node['admin_address']}/metrics") as response:
                text = response.read().decode()
            for name, bound, value in re.findall(r'^(\w+?)_(?:bucket\{le="(.*)"\}|sum) (\S+)$', text, re.MULTILINE):
                key = (name, bound or "sum")
                sample[key] = sample.get(key, 0) + float(value)
    return sample


def describe_histogram(change: Sample, metric: str) -> str:
    """Return the mean and the upper bounds of the buckets with the 50th, 90th and 99th percentile, in ms."""
    buckets = sorted(
        (float(bound), count) for (name, bound), count in change.items() if name == metric and bound != "sum"
    )
    total_count = buckets[-1][1]
    bounds = (
        next(bound for bound, count in buckets if count >= fraction * total_count) for fraction in (0.5, 0.9, 0.99)
    )
    return f"mean {1000 * change[metric, 'sum'] / total_count:.2f} <=" + "/".join(
        f"{1000 * bound:g}" for bound in bounds
    )


def print_shares(change: Sample, nodes: list[Node]) -> None:
    seconds = change["machine", "seconds"]
    print(
        "  cores:",
        ", ".join(f"{state} {change['machine', state] / seconds:.1f}" for state in ("idle", "iowait", "steal")),
    )
    for role in ("storage", "gateway", "generator"):
        names = [node["name"] for node in nodes if node["role"] == role]
        totals = Counter(
            {state: sum(change[name, state] for name in names) for state in ("user", "system", "runnable")}
        )
        busy = [(change[name, "user"] + change[name, "system"]) / seconds for name in names]
        shares = " ".join(f"{state} {total / seconds:.1f}" for state, total in totals.items())
        print(f"  {role}: {shares}, each {min(busy):.1f}-{max(busy):.1f}")
    for label, metric in HISTOGRAMS.items():
        print(f"  {label}: {describe_histogram(change, metric)}")


def measure_rate(bin_directory: Path, rate: str, arguments: list[str], work_directory: Path) -> None:
    manifest_path, report_path = work_directory / "cluster.json", work_directory / "report.json"
    with subprocess.Popen(
        [bin_directory / "kvgate", "dev", "--data-dir", work_directory],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    ) as cluster:
        try:
            while not manifest_path.exists():
                if cluster.poll() is not None:
                    sys.exit(f"kvgate dev exited with code={cluster.returncode}")
                time.sleep(0.1)
            nodes = json.loads(manifest_path.read_text())["nodes"]
            command = [str(bin_directory / "kvbench"), "run", "steady", "--cluster", str(manifest_path), "--rate", rate]
            command += [
                "--warmup",
                "5s",
                "--duration",
                f"{DURATION_SECONDS}s",
                "--output",
                str(report_path),
                *arguments,
            ]
            with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as generator:
                nodes.append({"name": "generator", "role": "generator", "pid": generator.pid})
                # The generator prints one such line per second of the measured period.
                pattern = re.compile(rf"steady +(1|{DURATION_SECONDS - 1})s")
                samples = [take_sample(nodes) for line in generator.stdout or () if pattern.match(line)]
        finally:
            cluster.terminate()
    report = json.loads(report_path.read_text())
    fields = ("calls_per_second", "action_p50_ms", "action_p99_ms", "success_ratio", "wrong_answers", "valid")
    print(f"rate {rate}:", " ".join(f"{name.removeprefix('action_')}={report[name]}" for name in fields))
    print_shares({key: value - samples[0].get(key, 0) for key, value in samples[1].items()}, nodes)


def main() -> None:
    arguments = sys.argv[1:]
    end = arguments.index("--") if "--" in arguments else len(arguments)
    if end < 2:
        sys.exit(__doc__)
    for rate in arguments[1:end]:
        with tempfile.TemporaryDirectory() as work_directory:
            measure_rate(Path(arguments[0]).resolve(), rate, arguments[end + 1 :], Path(work_directory))


if __name__ == "__main__":
    main()
