"""Run the scripts of the README's known issues side by side, and report each that does not fail as expected.

A script starts its own cluster. It exits with 1 while its bug shows, and with 0 if not or with --control.
"""

import argparse
import contextlib
import os
import queue
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent
CORES_PER_JOB = 4
MEMORY_BYTES_PER_JOB = 12 << 30
PORTS_PER_JOB = 1500
EXPECTED_STATUS = "XFAIL"


def run_script(script: Path, slot: int, options: argparse.Namespace, environment: dict[str, str]) -> tuple[str, str]:
    """Return the script's status and the last line of its output."""
    cores = sorted(os.sched_getaffinity(0))[slot * CORES_PER_JOB :][:CORES_PER_JOB]
    first_port = options.first_port + slot * PORTS_PER_JOB
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory, tempfile.TemporaryFile("w+") as log_file:
        process = subprocess.Popen(
            ["taskset", "-c", ",".join(map(str, cores)), sys.executable, "-B", script],
            env={**environment, "PORT_RANGE": f"{first_port}-{first_port + PORTS_PER_JOB - 1}", "TMPDIR": directory},
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            start_new_session=True,
        )
        try:
            status = {0: "XPASS", 1: EXPECTED_STATUS}.get(process.wait(options.timeout), "ERROR")
        except subprocess.TimeoutExpired:
            status = "TIMEOUT"
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        log_file.seek(0)
        output = log_file.read()
    if status == EXPECTED_STATUS and "Traceback (most recent call last)" in output:
        status = "ERROR"
    return status, (output.strip().splitlines() or [""])[-1]


def count_jobs() -> int:
    memory_bytes = os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES")
    return max(1, min(len(os.sched_getaffinity(0)) // CORES_PER_JOB, memory_bytes // MEMORY_BYTES_PER_JOB))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="run only the scripts whose path contains one of these")
    parser.add_argument("--first-port", type=int, default=12000)
    parser.add_argument("--timeout", type=float, default=200, help="seconds for each script")
    parser.add_argument("--start-limit", type=float, default=float("inf"), help="start no script after these seconds")
    options = parser.parse_args()
    scripts = [path for path in sorted(ROOT.glob("*/check_*.py")) if any(n in str(path) for n in options.names or [""])]
    if not scripts:
        parser.error(f"no script matches names={options.names}")
    free_slots: queue.Queue[int] = queue.Queue()
    for slot in range(count_jobs()):
        free_slots.put(slot)

    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(["go", "build", "-o", f"{directory}/", "./cmd/..."], cwd=ROOT.parent.parent, check=True)
        environment = {**os.environ, "KVGATE_BINARY": f"{directory}/kvgate", "KVBENCH_BINARY": f"{directory}/kvbench"}
        last_start = time.monotonic() + options.start_limit

        def run_in_free_slot(script: Path) -> str:
            slot, started_at = free_slots.get(), time.monotonic()
            try:
                status, line = ("SKIP", "") if started_at > last_start else run_script(script, slot, options, environment)
            finally:
                free_slots.put(slot)
            print(f"{status:7} {script.relative_to(ROOT)} ({time.monotonic() - started_at:.0f} s) {line[:200]}", flush=True)
            return status

        with ThreadPoolExecutor(free_slots.qsize()) as executor:
            statuses = list(executor.map(run_in_free_slot, scripts))
    print(f"{statuses.count(EXPECTED_STATUS)} of {len(statuses)} scripts fail as expected")
    return int(set(statuses) != {EXPECTED_STATUS})


if __name__ == "__main__":
    sys.exit(main())
