#!/bin/bash
# Usage: run.sh BIN_DIRECTORY SCENARIO PHASE_SECONDS SKIP_SECONDS SWITCHES KVBENCH_ARGUMENT...
root=${TMPDIR:-/tmp}/tail-events/${TAIL_SERIES:-default}
mkdir -p "$root"
TAIL_DIRECTORY=$root/$(date +%s); mkdir "$TAIL_DIRECTORY"
export TAIL_DIRECTORY TAIL_PHASE=$3s TAIL_SWITCHES=$5
"$1/kvbench" run "$2" --binary "$1/kvgate" "${@:6}" > "$TAIL_DIRECTORY/log" 2>&1 || tail -c 300 "$TAIL_DIRECTORY/log"
grep -i '^ *wrong' "$TAIL_DIRECTORY/log"
python3 "$(dirname "$0")/analyze.py" "$3" "$4" "$root"/*
