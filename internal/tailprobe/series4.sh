#!/bin/bash
cd "$(dirname "$0")/../.."
root=${TMPDIR:-/tmp} probe=internal/tailprobe
index=$(cat $root/tail-index 2>/dev/null || echo 0); echo $((index + 1)) > $root/tail-index
if ((index == 5)); then
	TAIL_SERIES=long TAIL_EPISODES=10 TAIL_UNITS=1 $probe/run.sh $PWD/bin $probe/layout.yaml 0.5 6 a=0 --duration $1
	exit
fi
workload=flat; ((index >= 3)) && workload=chat
for switches in a=0 oldapply=1,olddrain=1,oldpacing=1; do
	rm -rf $root/tail-events/s; TAIL_SERIES=s $probe/run.sh $PWD/bin $probe/saturated.yaml 0.5 3 $switches --workload $workload --duration 10s | grep wrong
	echo $workload $switches $(grep '^ *calls/s\|server CPU' $root/tail-events/s/*/log) $(cat $root/tail-events/s/*/storage* | awk '$1=="drain"{n++;w+=$4} END{print "writes/drain",w/n}')
done
