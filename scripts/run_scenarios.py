#!/usr/bin/env python3
"""Run burst and overload scenarios, and print one line of figures for each.

Usage: run_scenarios.py BIN_DIRECTORY [--jobs N] [--reports DIRECTORY] SCENARIO[:SEED[:CAPACITY]]...
                        [-- KVBENCH_ARGUMENT...]

Concurrent jobs get equal, separate parts of the allowed CPUs. A figure that misses its target ends with `!`.
The line ends with the baseline traffic's p99 in each second before, during and after the bursts.
The exit code is 1 if any run misses a target, is invalid or fails.
"""

import argparse
import json
import os
import queue
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

LABELS = {
    "recovery_seconds": "recovery",
    "max_concurrency_ratio": "skew",
    "baseline_traffic_success_ratio": "others",
    "baseline_traffic_p99_ratio": "others_p99",
    "fault_baseline_traffic_success_ratio": "fault",
    "goodput_ratio": "goodput",
    "broken_action_ratio": "broken",
    "timeout_ratio": "timeouts",
    "sdk_refusal_p99_ms": "sdk_ms",
    "hint_ignoring_refusal_p99_ms": "refusal_ms",
}
# These appear only if they miss their target.
MINOR_FIGURES = {"max_concurrency_ratio", "sdk_refusal_p99_ms"}


def format_figure(value: float | None) -> str:
    """Return three significant digits, or `inf` for the null of a report."""
    return "inf" if value is None else f"{value:.4g}" if 0.99 < value < 1 or value >= 999 else f"{value:.3g}"


def format_report(report: dict[str, Any]) -> str:
    """Return the figures of a burst report."""
    fields = [
        f"capacity={format_figure(report['capacity_actions_per_second'])}",
        f"p99={format_figure(report['baseline_p99_ms'])}",
        f"noise={format_figure(report['baseline_p99_ratio'])}",
        f"late={format_figure(report['late_p99_ratio'])}",
        f"steal={format_figure(report['steal_seconds'])}",
    ]
    for target in report.get("targets", []):
        name = target["figure"]
        if not target["passed"] or (name in LABELS and name not in MINOR_FIGURES and target["value"] != 0):
            fields.append(f"{LABELS.get(name, name)}={format_figure(target['value'])}{'' if target['passed'] else '!'}")
    if not report["valid"]:
        fields.append(f"INVALID({report['invalid_reason'][:40]})")
    return " ".join(fields)


def format_timeline(report: dict[str, Any]) -> str:
    """Return a character per second: the baseline traffic's p99 over its usual p99, up to 9, or `x` for failures."""
    if not report["bursts"] or report["baseline_p99_ms"] is None:
        return ""
    seconds: dict[int, list[float | None]] = {}
    for interval in report["timeline"]:
        seconds.setdefault(int(interval["start_seconds"]), []).append(interval["baseline_traffic_p99_ms"])
    characters = []
    for p99s in seconds.values():
        finite_p99s = [p99 for p99 in p99s if p99 is not None]
        ratio = round(sum(finite_p99s) / len(p99s) / report["baseline_p99_ms"])
        characters.append("x" if len(finite_p99s) < len(p99s) else "." if ratio <= 1 else str(min(ratio, 9)))
    start, end = int(report["bursts"][0]["start_seconds"]), int(report["bursts"][-1]["end_seconds"])
    return "|".join("".join(part) for part in (characters[:start], characters[start:end], characters[end:]))


def run_scenario(
    bin_directory: Path, job: str, cpus: list[int], report_directory: Path, arguments: list[str]
) -> tuple[str, bool]:
    """Return the line of one run, and whether it passed."""
    scenario, *options = job.split(":")
    name = ":".join([Path(scenario).stem, *options])
    report_path = report_directory / f"{name}.json"
    report_path.unlink(missing_ok=True)
    command = ["taskset", "-c", ",".join(map(str, cpus)), str(bin_directory / "kvbench"), "run", scenario]
    command += ["--binary", str(bin_directory / "kvgate"), "--output", str(report_path), *arguments]
    command += [f"--{flag}={value}" for flag, value in zip(("seed", "rate"), options, strict=False)]
    log_path = report_directory / f"{name}.log"
    with log_path.open("w") as log:
        exit_code = subprocess.run(command, stdout=log, stderr=log, check=False).returncode
    if not report_path.exists() or report_path.stat().st_size == 0:
        return f"{name} exit_code={exit_code} {log_path.read_text().strip()[-160:]}", False
    report = json.loads(report_path.read_text())
    has_passed = exit_code == 0 and report.get("passed", True)
    wrong_answers = f" wrong_answers={report['wrong_answers']}" if report["wrong_answers"] else ""
    return (
        f"{name} {'PASS' if has_passed else 'MISS'}{wrong_answers} {format_report(report)} {format_timeline(report)}",
        has_passed,
    )


def main() -> int:
    """Run the jobs of the command line."""
    separator_index = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("bin_directory", type=Path)
    parser.add_argument("scenarios", nargs="+")
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--reports", type=Path)
    options = parser.parse_intermixed_args(sys.argv[1:separator_index])
    allowed_cpus = sorted(os.sched_getaffinity(0))
    if not 1 <= options.jobs <= len(allowed_cpus):
        parser.error(f"--jobs={options.jobs}, expected 1 to {len(allowed_cpus)}")
    cpu_count = len(allowed_cpus) // options.jobs
    idle_cpus: queue.SimpleQueue[list[int]] = queue.SimpleQueue()
    for index in range(options.jobs):
        idle_cpus.put(allowed_cpus[index * cpu_count : (index + 1) * cpu_count])

    with tempfile.TemporaryDirectory() as temporary_directory, ThreadPoolExecutor(options.jobs) as executor:
        report_directory = options.reports or Path(temporary_directory)
        report_directory.mkdir(parents=True, exist_ok=True)

        def run_job(job: str) -> bool:
            cpus = idle_cpus.get()
            try:
                line, has_passed = run_scenario(
                    options.bin_directory, job, cpus, report_directory, sys.argv[separator_index + 1 :]
                )
            finally:
                idle_cpus.put(cpus)
            print(line, flush=True)
            return has_passed

        return 0 if all(list(executor.map(run_job, options.scenarios))) else 1


if __name__ == "__main__":
    sys.exit(main())
