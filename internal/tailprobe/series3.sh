#!/bin/bash
# The working directory is the release's checkout in even runs.
release=$PWD
cd "$(dirname "$0")/../.."
root=${TMPDIR:-/tmp} bin=${BIN:-$PWD/bin} probe=internal/tailprobe
index=$(cat $root/tail-index 2>/dev/null || echo 0); echo $((index + 1)) > $root/tail-index
export TAIL_EPISODES=1
steal() { awk '/^cpu /{print "steal", $9 / 100}' /proc/stat; }
run() { export TAIL_SERIES=$1-$index; echo "== $1"; $probe/run.sh $bin $probe/$2.yaml 0.5 3 "${@:3}" $EXTRA 2>&1; steal; }
summarize() { grep 'action p[59]\|offered\|server CPU\|wrong ans' "$@" | tr -s ' ' | tr '\n' ';'; echo; }
steal
if ((index % 2 == 0)); then
	$release/bin/kvbench run $probe/layout.yaml --binary $release/bin/kvgate --duration 30s --seed $((index / 2 + 1)) 2>&1 | summarize; steal
else
	run plain layout a=0 --duration 30s --seed $((index / 2 + 1)); summarize $root/tail-events/plain-$index/*/log
fi
case $index in
1 | 3) run aligned layout Aligned=1 --duration 30s --seed $((index / 2 + 1)) ;;
0) for switches in a=0 oldapply=1,olddrain=1,oldpacing=1 a=0 oldapply=1,olddrain=1,oldpacing=1; do
	rm -rf $root/tail-events/flat-0; run flat saturated $switches --workload flat --duration 10s | tail -1
	echo $switches $(grep '^ *calls/s\|server CPU' $root/tail-events/flat-0/*/log) $(cat $root/tail-events/flat-0/*/storage* | awk '$1=="drain"{n++;w+=$4} END{print "writes/drain",w/n}')
done ;;
2) run failover failover a=0 --rate 1534 > /dev/null; python3 $probe/timeline.py $root/tail-events/failover-$index/* 1 8 20 ;;
4) run overload overload a=0 --rate 1534 | tail -1; python3 $probe/timeline.py $root/tail-events/overload-$index/* 4 8 96 ;;
esac
