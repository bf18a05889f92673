#!/bin/bash
cd "$(dirname "$0")/../.."
index=$(cat /tmp/tail-index 2>/dev/null || echo 0); echo $((index + 1)) > /tmp/tail-index
run() { internal/tailprobe/run.sh $PWD/bin internal/tailprobe/layout.yaml 0.5 6 "$@"; }
if ((index == 5)); then
	TAIL_SERIES=unloaded run a=0 --rate 100 --duration 25s
elif ((index == 4)); then
	TAIL_SERIES=over internal/tailprobe/run.sh $PWD/bin internal/tailprobe/overload.yaml 0.5 6 a=0 --rate 1534 | head -c 300
	python3 internal/tailprobe/timeline.py ${TMPDIR:-/tmp}/tail-events/over/* 4
else
	run Aligned=.4,Bigheap=.5,oldapply=.15,olddrain=.15,oldpacing=.5,nosync=.15,nocompaction=.2,slice80=.4,slice1000=.3 --duration 96s
fi
