"""Run the scripts of docs/known-issues.md side by side, and report each that does not fail as expected.

A script starts its own cluster. While its bug shows, it exits with 1 after a line that starts with "BUG". It exits
with 0 if not, or with --control, which leaves the trigger out. The scripts in overload/ need all of 32 idle cores,
so they run only when named, and then one at a time.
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
PROJECT_ROOT = ROOT.parent.parent
PYTHON_PATH = f"{ROOT}:{PROJECT_ROOT}/clients/python/src"
CORES_PER_JOB = 4
MEMORY_BYTES_PER_JOB = 6 << 30
PORTS_PER_JOB = 500
EXCLUSIVE_AREA = "overload"
CLEANUP_TIMEOUT_S = 5


def run_script(command: list[str], environment: dict[str, str], timeout_s: float) -> tuple[str, str]:
    """Return the script's status and the last line of its output."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory, tempfile.TemporaryFile("w+") as log_file:
        process = subprocess.Popen(
            command,
            cwd=PROJECT_ROOT,
            env={**environment, "TMPDIR": directory},
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            start_new_session=True,
        )
        try:
            status = {0: "PASS", 1: "XFAIL"}.get(process.wait(timeout_s), "ERROR")
        except subprocess.TimeoutExpired:
            status = "TIMEOUT"
            process.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(CLEANUP_TIMEOUT_S)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        log_file.seek(0)
        last_line = (log_file.read().strip().splitlines() or [""])[-1]
    return "ERROR" if status == "XFAIL" and not last_line.startswith("BUG") else status, last_line


def divide_cores(is_exclusive: bool) -> list[list[int]]:
    """Return the cores of each concurrent job."""
    cores = sorted(os.sched_getaffinity(0))
    memory_bytes = os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES")
    job_count = 1 if is_exclusive else max(1, min(len(cores) // CORES_PER_JOB, memory_bytes // MEMORY_BYTES_PER_JOB))
    return [cores[index::job_count] for index in range(job_count)]


def select_scripts(names: list[str]) -> list[Path]:
    scripts = sorted(path.relative_to(ROOT) for path in ROOT.glob("*/check_*.py"))
    if not names:
        return [script for script in scripts if script.parent.name != EXCLUSIVE_AREA]
    return [script for script in scripts if any(name in str(script) for name in names)]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="run only the scripts whose path contains one of these")
    parser.add_argument("--control", action="store_true", help="leave each trigger out, and expect a pass")
    parser.add_argument("--first-port", type=int, default=12000)
    parser.add_argument("--timeout", type=float, default=600, help="seconds for each script")
    parser.add_argument("--time-limit", type=float, default=float("inf"), help="seconds for the whole run")
    options = parser.parse_args()
    deadline = time.monotonic() + options.time_limit
    scripts = select_scripts(options.names)
    if not scripts:
        parser.error(f"no script matches names={options.names}")
    free_jobs: queue.Queue[tuple[int, list[int]]] = queue.Queue()
    for index, cores in enumerate(divide_cores(any(script.parent.name == EXCLUSIVE_AREA for script in scripts))):
        free_jobs.put((options.first_port + index * PORTS_PER_JOB, cores))

    with tempfile.TemporaryDirectory() as directory:
        packages = ["./cmd/...", "./test/knownissues/..."]
        subprocess.run(["go", "build", "-o", f"{directory}/", *packages], cwd=PROJECT_ROOT, check=True)
        environment = {**os.environ, "PATH": f"{directory}:{os.environ['PATH']}", "PYTHONPATH": PYTHON_PATH}

        def run_in_free_job(script: Path) -> str:
            first_port, cores = job = free_jobs.get()
            started_at = time.monotonic()
            command = ["taskset", "-c", ",".join(map(str, cores)), sys.executable, "-B", str(ROOT / script)]
            command += ["--control"] if options.control else []
            port_range = f"{first_port}-{first_port + PORTS_PER_JOB - 1}"
            timeout_s = min(options.timeout, deadline - started_at)
            status, line = "SKIP", ""
            try:
                if timeout_s > 0:
                    status, line = run_script(command, {**environment, "PORT_RANGE": port_range}, timeout_s)
            finally:
                free_jobs.put(job)
            print(f"{status:7} {script} ({time.monotonic() - started_at:.0f} s) {line[:240]}", flush=True)
            return status

        with ThreadPoolExecutor(free_jobs.qsize()) as executor:
            statuses = list(executor.map(run_in_free_job, scripts))
    expected = "PASS" if options.control else "XFAIL"
    print(f"{statuses.count(expected)} of {len(statuses)} scripts have the expected status {expected}")
    return int(set(statuses) != {expected})


if __name__ == "__main__":
    sys.exit(main())
