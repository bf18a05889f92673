#!/bin/bash
# Usage: run.sh BIN_DIRECTORY STORAGE_CPUS SCENARIO KVBENCH_ARGUMENT...
export TAIL_DIRECTORY=${TAIL_ROOT:-/dev/shm}/tail-$(date +%s)-$$; mkdir -p "$TAIL_DIRECTORY"
taskset -c "$(python3 -c "import os; print(max(os.sched_getaffinity(0)))")" perf record -q -C "$2" -e cpu-clock -F 500 -g -k realtime -m 4096 -o "$TAIL_DIRECTORY/perf.data" >/dev/null 2>&1 &
perf_pid=$!
"$1/kvbench" run "$3" --binary "$1/kvgate" --output "$TAIL_DIRECTORY/report.json" "${@:4}" > "$TAIL_DIRECTORY/log" 2>&1
kill -TERM $perf_pid; wait
python3 "$(dirname "$0")/analyze.py" "$TAIL_DIRECTORY" 2>&1 | head -c 1990
[[ -n $TAIL_KEEP ]] || rm -rf "$TAIL_DIRECTORY"
