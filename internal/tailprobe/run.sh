#!/bin/bash
# Usage: run.sh BIN_DIRECTORY STORAGE_CPUS SCENARIO KVBENCH_ARGUMENT...
export TAIL_DIRECTORY=${TAIL_ROOT:-/dev/shm}/tail-$(date +%s)-$$; mkdir -p "$TAIL_DIRECTORY"
last_cpu=$(python3 -c "import os; print(max(os.sched_getaffinity(0)))")
taskset -c $last_cpu perf record -q -C "$2" -e cpu-clock -F 250 -g -k realtime -m 4096 -o "$TAIL_DIRECTORY/perf.data" >/dev/null 2>&1 &
perf_pid=$!
taskset -c $last_cpu python3 "$(dirname "$0")/sample.py" > "$TAIL_DIRECTORY/system" &
sampler_pid=$!
timeout -s INT ${TAIL_TIMEOUT:-860} "$1/kvbench" run "$3" --binary "$1/kvgate" --output "$TAIL_DIRECTORY/report.json" "${@:4}" > "$TAIL_DIRECTORY/log" 2>&1
kill -TERM $perf_pid $sampler_pid; wait
grep -i 'miss\|invalid\|rror\|sustained\|stabil' "$TAIL_DIRECTORY/log" | head -5 | cut -c1-140
echo $TAIL_DIRECTORY "$2" > ${TAIL_ROOT:-/dev/shm}/latest
