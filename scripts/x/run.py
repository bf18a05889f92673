"""run.py BIN LAYOUT SECONDS NAME:BIT,... [workload]: regresses log figures on the switches, over all runs so far."""
import sys, os, subprocess, time, json, math, tempfile, pickle, random
bin, layout, seconds, spec = os.path.abspath(sys.argv[1]), sys.argv[2], int(sys.argv[3]), sys.argv[4]
workload = (sys.argv + ['chat'])[5]
switches = [(s.split(':')[0], int(s.split(':')[1])) for s in spec.split(',') if ':' in s]
Y = {'idle': 'rate: 50\nwarmup: 1s', 'mid': 'rate: 3000\nwarmup: 3s', 'sat': 'rate: 9000\nmax_outstanding_actions: 300\nwarmup: 4s',
     'sat24': 'rate: 6000\nmax_outstanding_actions: 200\nwarmup: 4s\nclients: 240\ncluster: {storage: 24, gateways: 24}',
     'sat24s': 'rate: 6000\nmax_outstanding_actions: 200\nwarmup: 4s\nclients: 240\ncluster: {storage: 24, gateways: 24, shards: 816}',
     'burst': 'rate: 920\nwarmup: 4s\nclients: 200\ncluster: {gateways: 48, gateway_env: [GOMAXPROCS=1], cpus: {storage: 0.1875, gateways: 0.25}}',
     'lidle': 'rate: 50\nwarmup: 1s\nscale: {rate_cpus: 0, users_cpus: 32}', 'lmid': 'rate: 300\nwarmup: 3s\nscale: {rate_cpus: 0, users_cpus: 32}',
     'lsat': 'rate: 2000\nmax_outstanding_actions: 48\nwarmup: 4s\nscale: {rate_cpus: 0, users_cpus: 32}'}[layout]
d = tempfile.mkdtemp()
open(d + '/s.yaml', 'w').write('extends: steady\nread_back: false\n' + Y + '\n')
env = dict(os.environ, XVARY=str(sum(1 << b for _, b in switches)), XLOG=d + '/log')
cluster = None; extra = ['--binary', bin + '/kvgate']
if layout[0] == 'l':
    cluster = subprocess.Popen([bin + '/kvgate', 'dev', '--data-dir', d + '/c', '--base-port', '17500', '--sidecars', '0'], env=env, stdout=-3, stderr=-3)
    while not os.path.exists(d + '/c/cluster.json'): time.sleep(.1)
    extra = ['--cluster', d + '/c/cluster.json']
p = subprocess.Popen([bin + '/kvbench', 'run', d + '/s.yaml', '--workload', workload, '--duration', f'{seconds}s', *(['--users', '1000', '--data-dir', '/dev/shm'] if '24' in layout else []), '-o', d + '/r.json'] + extra, env=env, stdout=open(d + '/out', 'w'), stderr=-2)
while p.poll() is None and 'warm-up' not in open(d + '/out').read(): time.sleep(.1)
def descend(pid):
    for t in os.listdir(f'/proc/{pid}/task'):
        for c in open(f'/proc/{pid}/task/{t}/children').read().split(): yield int(c); yield from descend(c)
roles = {'sto': [], 'gw': [], 'cli': [p.pid]}
for c in descend(os.getpid()):
    a = open(f'/proc/{c}/cmdline').read().split('\0') + ['']
    if a[1] in ('storage', 'gateway') and 'teardown' not in open(f'/proc/{c}/comm').read(): roles['sto' if a[1] == 'storage' else 'gw'].append(c)
def steal(): return int(open('/proc/stat').read().split()[8]) / 100
cpu, s0, t0 = {}, steal(), time.time()
while p.poll() is None:
    ph = int(time.time() * 4) + 1; time.sleep(max(ph / 4 - time.time(), 0))
    try: cpu[ph] = {r: sum(time.clock_gettime((~c << 3) | 2) for c in cs) for r, cs in roles.items()}
    except OSError: pass
st = (steal() - s0) / (time.time() - t0)
if cluster: cluster.terminate(); cluster.wait()
if not os.path.exists(d + '/r.json'): sys.exit(open(d + '/out').read()[-300:])
r = json.load(open(d + '/r.json'))
print(f"{layout} {workload} k/s {r['calls_per_second']/1e3:.0f} p50 {r['action_p50_ms']} p99 {r['action_p99_ms']} us {r['server_cpu_us_per_call']:.1f}+{r['client_cpu_us_per_call']:.1f} fr {r.get('frames_per_action') or 0:.0f} wrong {r['wrong_answers']} steal {st:.1f}")
ks = sorted(cpu)[-4 * seconds:-4]
if '24' in layout: print('  cores', {k: round((cpu[ks[-1]][k] - cpu[ks[0]][k]) * 4 / (ks[-1] - ks[0]), 1) for k in roles})
rows = []
if switches:
    A = [tuple(map(int, l.split())) for l in open(d + '/log')]; end = max(a[0] for a in A); P = {}; calls = {}
    for s, l, c in A:
        calls[(s + l) // 250000] = calls.get((s + l) // 250000, 0) + c
        if s > end - seconds * 1e6 and s % 250000 > 10000 and s % 250000 < (235000 if 'idle' in layout else 210000): P.setdefault(s // 250000, []).append(l)
    for ph, L in sorted(P.items())[1:-1]:
        if ph not in cpu or ph + 1 not in cpu or not calls.get(ph) or len(L) < 4: continue
        h = ph * 0x9e3779b97f4a7c15 % 2**64; h = (h ^ h >> 32) * 0xbf58476d1ce4e5b9 % 2**64; h = (h ^ h >> 29) >> 20; L.sort()
        y = {'p50': L[len(L) // 2], 'p98': L[int(len(L) * .98)], 'rate': calls[ph]} | {k: (cpu[ph + 1][k] - cpu[ph][k]) / calls[ph] for k in roles}
        rows.append(([h >> b & 1 for _, b in switches] + [1] + ([] if 'sat' in layout else [math.log(calls[ph])]), {k: math.log(max(v, 1e-12)) for k, v in y.items()}))
    for k in rows[0][1]:  # Subtracts the local trend.
        v = [y[k] for _, y in rows]
        for i, (_, y) in enumerate(rows): w = sorted(v[max(i - 10, 0):i + 11]); y[k] -= w[len(w) // 2]
    f = os.environ.get('XACC', '/tmp') + f'/acc.{layout}.{workload}.{spec}'
    rows += pickle.load(open(f, 'rb')) if os.path.exists(f) else []; pickle.dump(rows, open(f, 'wb'))
subprocess.run(['rm', '-rf', d])
def fit(k):
    n = len(rows[0][0]); w = [1] * len(rows)
    for _ in range(6):
        M = [[sum(u * x[i] * x[j] for u, (x, _) in zip(w, rows)) for j in range(n)] + [sum(u * x[i] * y[k] for u, (x, y) in zip(w, rows))] for i in range(n)]
        for i in range(n):
            M[i] = [v / M[i][i] for v in M[i]]
            for j in range(n):
                if j != i: M[j] = [a - M[j][i] * b for a, b in zip(M[j], M[i])]
        b = [m[n] for m in M]; e = [abs(y[k] - sum(u * v for u, v in zip(b, x))) for x, y in rows]
        s = 1.48 * sorted(e)[len(e) // 2]; w = [min(1, 1.3 * s / max(v, 1e-9)) for v in e]
    return b, 2.1 * s / len(rows) ** .5
if rows:
    print('    ' + ' '.join(f'{n:>5}' for n, _ in switches) + '    se')
    for k in ['p50'] * ('sat' not in layout) + ['p98'] * ('idle' not in layout) + ['rate'] * ('sat' in layout) + ['sto', 'gw']:
        b, se = fit(k); print(f'{k:4}' + ' '.join(f'{100 * v:5.1f}' for v in b[:len(switches)] + [se]))
