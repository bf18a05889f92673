#!/bin/bash
# Usage: failover.sh BIN_DIRECTORY SWITCHES KVBENCH_ARGUMENT...
export TAIL_DIRECTORY=$(mktemp -d) TAIL_SWITCHES=$2
"${KVBENCH:-$1/kvbench}" run failover --binary "$1/kvgate" --output $TAIL_DIRECTORY/report.json "${@:3}" > $TAIL_DIRECTORY/log 2>&1
python3 -c "
import json,sys
r=json.load(open('$TAIL_DIRECTORY/report.json'))
print('$1 $2', *(f'{k}={r.get(k)}' for k in ('rate','action_p50_ms','action_p99_ms','steal_seconds','wrong_answers')), *(f\"{e['victim'][0]}{'KP'[e['pause']]}:{e['gap_ms'] or 0:.0f}/{e['action_p99_ms'] or -1:.0f}/{e['offered_actions']-e['succeeded_actions']}\" for e in r['events']))" || tail -c 300 $TAIL_DIRECTORY/log
rm -rf $TAIL_DIRECTORY
