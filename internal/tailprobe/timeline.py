"""Usage: timeline.py DIRECTORY STEP_SECONDS FIRST_SECOND LAST_SECOND. Prints action latency beside the first storage node's pacing."""
import glob, sys
from collections import defaultdict
step = int(sys.argv[2]) * 10**6
first_second, last_second = map(int, sys.argv[3:5])
rows = [l.split() for l in open(max(glob.glob(sys.argv[1] + '/generator-*'), key=lambda p: len(open(p).read()))) if l.startswith(('action', 'failed')) and l.endswith('\n')]
first = min(int(r[1]) for r in rows)
ok, failed, pace, misses = defaultdict(list), defaultdict(int), defaultdict(list), defaultdict(list)
for r in rows:
    if r[0] == 'action': ok[(int(r[1]) - first) // step].append(int(r[2]) // 1000)
    else: failed[(int(r[1]) - first) // step] += 1
for l in open(max(glob.glob(sys.argv[1] + '/storage-*'), key=lambda p: len(open(p).read()))):
    r = l.split()
    if len(r) == 4 and l.startswith('pace:'): pace[(int(r[1]) - first) // step].append([float(x.split('=')[1]) for x in r[0].split(',')])
    if len(r) == 4 and r[0] == 'miss': misses[(int(r[1]) - first) // step].append(int(r[2]))
print('t ok/s fail p50 p99 maxratio limit sub depth debt rate mean paced unyielding miss/s missms/s')
for i in sorted(ok):
    v, p, s = sorted(ok[i]), list(zip(*pace[i])), step // 10**6
    if p and first_second <= i * s <= last_second: print(i * s, len(v) // s, failed[i], v[len(v) // 2], v[len(v) * 99 // 100], max(p[0]), *(round(sum(c) / len(c)) for c in p[1:]), len(misses[i]) // s, sum(misses[i]) // 1000 // s)
