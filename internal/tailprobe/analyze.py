"""Usage: analyze.py PHASE_SECONDS SKIP_SECONDS DIRECTORY...  Regresses each phase's figures on its switches."""
import bisect, glob, math, os, sys
from collections import defaultdict
phase_us = int(float(sys.argv[1]) * 1e6)
def quantile(values, q): return values[min(int(len(values) * q), len(values) - 1)]
rows, units, names = [], defaultdict(list), set()
for directory in sys.argv[3:]:
    phases, actions, cpu, collections, events = {}, [], defaultdict(float), [], []
    gc_events = []
    for node, path in enumerate(sorted(glob.glob(directory + '/storage-*')) + glob.glob(directory + '/generator-*')):
        previous = None
        for line in open(path):
            try: kind, start, duration, value = line.split(); start, duration, value = int(start), int(duration), int(value)
            except ValueError: continue
            if kind.startswith('phase:'):
                phases[start // phase_us] = set(filter(None, kind[6:].split(',')))
                if previous is not None and '/storage' in path: cpu[start // phase_us - 1] += value - previous
                previous = value
            elif kind.startswith('pace:'): pass
            elif kind in ('action', 'failed'): actions.append((start, duration if kind == 'action' else 2e6))
            elif kind == 'gc':
                if '/storage' in path: collections.append(start)
                gc_events.append((('gc' if '/storage' in path else 'clientgc'), start - 15000, 15000, node))
            else: events.append((kind, start, duration, node))
    actions.sort(); collections.sort()
    first, last = actions[0][0] + float(sys.argv[2]) * 1e6, actions[-1][0]
    by_phase, counts, near, far = defaultdict(list), defaultdict(int), [], []
    for start, duration in actions:
        counts[start // phase_us] += 1
        if start > first:
            index = bisect.bisect(collections, start - 5000)
            is_near = index < len(collections) and collections[index] < start + 40000
            (near if is_near else far).append(duration / 1000)
            if phase_us * .08 < start % phase_us < phase_us - 15000: by_phase[start // phase_us].append(duration / 1000)
    for index in sorted(by_phase)[1:-1]:
        values = sorted(by_phase[index])
        if index in phases and cpu[index]:
            names |= phases[index]
            rows.append((phases[index], values, [math.log(x) for x in (quantile(values, .5), quantile(values, .9), quantile(values, .99), cpu[index], counts[index])], directory))
units = defaultdict(list)
for kind, start, duration, _ in events:
    if first < start < last: units[kind].append(duration)
seconds = (last - first) / 1e6
if os.environ.get('TAIL_UNITS'): print('unit n/s p50/p99/max us:', '; '.join(f'{k} {len(v)/seconds/3:.3g} {quantile(v,.5)}/{quantile(v,.99)}/{v[-1]}' for k, v in sorted((k, sorted(v)) for k, v in units.items())))
def describe(values):
    values = sorted(values) or [0]
    return f'n={len(values)} {quantile(values,.5):.1f}/{quantile(values,.9):.1f}/{quantile(values,.99):.1f}/{quantile(values,.999):.1f}'
print('this run: gc/s/node %.2f' % (sum(first < c < last for c in collections) / seconds / 3), 'near gc', describe(near), 'else', describe(far))
windows = defaultdict(list)
for start, duration in actions:
    if start > first: windows[int((start - first) // 2e6)].append(duration / 1000)
if not os.environ.get('TAIL_NO_EPISODES'):
    for index in sorted(list(windows)[:-1], key=lambda i: -quantile(sorted(windows[i]), .99))[:int(os.environ.get('TAIL_EPISODES', 3))]:
        limit = quantile(sorted(windows[index]), .99)
        slow = [(s, d) for s, d in actions if (s - first) // 2e6 == index and d / 1000 >= limit]
        start, duration = slow[len(slow) // 2]
        causes = defaultdict(int)
        for kind, s, d, node in events + gc_events:
            if d > 4000 and s < start + duration and s + d > start - 20000: causes[f'{kind}{node}'] = max(causes[f'{kind}{node}'], d // 1000)
        print(f't={index * 2} p99={limit:.0f} span={(slow[-1][0] - slow[0][0]) // 1000} n={sum(start - 40000 < s < start + 10000 for s, _ in actions)}', *(f'{k}:{d}' for k, d in sorted(causes.items(), key=lambda c: -c[1])[:7]))
windows = sorted(quantile(sorted(v), .99) for v in list(windows.values())[:-1])
print('2s p99 median/p90/worst %.1f/%.1f/%.1f over1.5x %d/%d' % (quantile(windows, .5), quantile(windows, .9), windows[-1], sum(w > 1.5 * quantile(windows, .5) for w in windows), len(windows)))
print('all runs', describe([v for r in rows for v in r[1]]), 'cores/node %.2f' % (sum(math.exp(r[2][3]) for r in rows) / len(rows) / phase_us / 3), 'actions/s %.0f' % (sum(math.exp(r[2][4]) for r in rows) / len(rows) / phase_us * 1e6))
names = sorted(n for n in names if not all(n in r[0] for r in rows))
X = [[1.0] + [float(n in r[0]) for n in names] for r in rows]; size = len(names) + 1
def invert(weights):
    M = [[sum(w * x[i] * x[j] for x, w in zip(X, weights)) + 1e-9 * (i == j) for j in range(size)] + [float(i == j) for j in range(size)] for i in range(size)]
    for i in range(size):
        M[i] = [v / M[i][i] for v in M[i]]
        for j in range(size):
            if j != i: M[j] = [a - M[j][i] * b for a, b in zip(M[j], M[i])]
    return [m[size:] for m in M]
columns = []
for metric in range(5):
    medians = {d: quantile(sorted(r[2][metric] for r in rows if r[3] == d), .5) for d in {r[3] for r in rows}}
    y, weights = [r[2][metric] - medians[r[3]] for r in rows], [1.0] * len(rows)
    for _ in range(5):  # Huber weights.
        inverse = invert(weights)
        moments = [sum(w * x[i] * v for x, v, w in zip(X, y, weights)) for i in range(size)]
        beta = [sum(a * b for a, b in zip(line, moments)) for line in inverse]
        residuals = [abs(v - sum(a * b for a, b in zip(x, beta))) for x, v in zip(X, y)]
        scale = 1.48 * quantile(sorted(residuals), .5) + 1e-9
        weights = [min(1, 1.5 * scale / (r + 1e-9)) for r in residuals]
    columns.append([f'{100*(math.exp(beta[i])-1):+.1f}' + (f'~{100*scale*math.sqrt(inverse[i][i]):.1f}' if metric in (0, 2, 4) else '') if i else f'{math.exp(beta[0]):.1f}' for i in range(size)])
def compare_pooled(name):
    sides = [[], []]
    for d in medians:
        scale = quantile(sorted(v for r in rows if r[3] == d for v in r[1]), .5)
        for r in rows:
            if r[3] == d: sides[name in r[0]] += [v / scale for v in r[1]]
    return f'{100 * (quantile(sorted(sides[1]), .99) / quantile(sorted(sides[0]), .99) - 1):+.0f}'
if names: print('% p50 p90 p99 cpu count pooled99')
for i, name in enumerate(names): print(name, *(c[i + 1] for c in columns), compare_pooled(name))
