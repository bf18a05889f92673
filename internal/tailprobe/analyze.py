"""Usage: analyze.py DIRECTORY CPUS [WINDOW_COUNT] [STEP_SECONDS]. Attributes slow windows to events and to the storage nodes' CPU samples."""
import bisect, glob, json, multiprocessing, os, re, subprocess, sys
from collections import Counter, defaultdict
directory = sys.argv[1]; first_cpu, last_cpu = map(int, sys.argv[2].split('-'))
window_count, step = int((sys.argv[3:] or [20])[0]), int((sys.argv[4:] or [20])[0])
def quantile(values, q): return sorted(values)[min(int(len(values) * q), len(values) - 1)] if values else 0
actions, events, nodes, origin, phases, hedges, gauges = [], [], {}, 0, {}, [], defaultdict(list)
for path in sorted(glob.glob(directory + '/*-*'), key=lambda p: int(p.rsplit('-', 1)[1])):
    role, pid = os.path.basename(path).split('-')
    if role == 'storage': nodes[pid] = str(len(nodes))
    for line in open(path):
        try: kind, start, duration, value = line.split(); start, duration, value = int(start), int(duration), int(value)
        except ValueError: continue
        if kind in ('action', 'failed'): actions.append((start, duration if kind == 'action' else 999000, value))
        elif kind == 'timeline': origin = start
        elif kind == 'gc': events.append(('gc' + nodes.get(pid, role[:2].upper()), start - 10000, 10000))
        elif kind == 'hedge': hedges.append(start)
        elif kind.startswith('gauge'): gauges[kind[6:]].append((start, value))
        elif kind.startswith('phase'): phases[start // 10**6] = kind[6:].replace(',', '')
        else: events.append((kind + nodes.get(pid, ''), start, duration))
skip = (0, 0)
try:
    report = json.load(open(directory + '/report.json'))
    print(*(f'{k[:14]}={report[k] and round(report[k], 2)}' for k in report if re.match('capacity_act|baseline_p99|recovery_s|steal_s|wrong_a|worst_w|late_|goodput|sustained', k) and isinstance(report[k], (int, float, type(None)))))
    print(str([list(t.values()) for t in report.get('targets', [])]).replace(' ', '').replace("'", '')[:500])
    burst = report['bursts'][0]
    if os.environ.get('SKIP'): skip = (origin + (burst['start_seconds'] - .2) * 1e6, origin + (burst['end_seconds'] + 1.5) * 1e6)
except Exception as error: print(repr(error), open(directory + '/log').read()[-400:])
if os.environ.get('FROM'): skip = (origin, origin + float(os.environ['FROM']) * 1e6)
def is_kept(at): return at > origin and not skip[0] < at < skip[1]
actions = sorted(a for a in actions if is_kept(a[0])); starts = [a[0] for a in actions]
last = actions[-1][0] - 10**6; hedges.sort()
system = [list(map(int, l.split())) for l in open(directory + '/system') if len(l.split()) == 7]; system_times = [s[0] for s in system]
def subtract(column, begin, end): return system[min(bisect.bisect(system_times, end), len(system) - 1)][column] - system[max(bisect.bisect(system_times, begin) - 1, 0)][column]
RULES = [('gcidle', 'gcDrainMarkWorkerIdle'), ('gc', 'gcBgMarkWorker|gcAssist|gcStart'), ('sweep', 'sweep|Sweep'), ('scav', 'scavenge'), ('pref', 'prefault|madvise'),
    ('flush', r'DB\)\.flush'), ('comp', r'DB\)\.compact|CompactAndWrite|compactAndWrite'), ('rm', 'cleanupManager'), ('sstw', 'writeQueue'), ('stats', 'TableStats|openTable'),
    ('drain', r'WriteBuffer\)\.Drain'), ('pread', r'pebble/v2.*Iterator|DB\)\.[gG]et|[nN]ewIter'), ('bgap', 'runBackgroundPass|background'), ('apply', 'applyEntries'), ('log', 'raftlog.*writer'), ('rlog', 'raftlog'),
    ('peb', 'pebble'), ('raft', r'storage/replica'), ('loop', 'eventloop'), ('sched', r'runtime\.(schedule|mcall|sysmon|findRunnable)'), ('kw', 'kthread')]
RULES = [(n, re.compile(p)) for n, p in RULES]
def read_samples(cpu):
    samples, cache, leaves = [], {}, Counter()
    text = subprocess.run(['perf', 'script', '-i', directory + '/perf.data', '-C', str(cpu), '-F', 'pid,time,ip,sym', '--no-inline'], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True).stdout
    for block in text.split('\n\n'):
        head, _, stack = block.strip().partition('\n')
        try: pid, at = head.split()[:2]; at = int(float(at[:-1]) * 1e6)
        except ValueError: continue
        if not is_kept(at): continue
        kind = 'idle' if pid == '0' else cache.get(stack)
        if not kind:
            kind = next((n for n, p in RULES if p.search(stack)), 'other' if pid in nodes else 'foreign')
            if 'page_fault' in stack: kind = '!' + kind
            elif re.search('clear_page|copy_from_iter|zero_user', stack[:150]) and 'ext4' in stack: kind = '%' + kind
            cache[stack] = kind
        if kind in ('other', 'peb', 'pread', 'rlog'): leaves[kind + ':' + '<'.join([f.rsplit('.', 1)[1] for f in stack.split('\n') if 'kvgate/' in f and 'FS' not in f and 'File' not in f][:3])] += 1
        samples.append((at, cpu, kind))
    return samples, leaves
parts = multiprocessing.get_context('fork').Pool(last_cpu - first_cpu + 1).map(read_samples, range(first_cpu, last_cpu + 1))
samples = sorted(s for p in parts for s in p[0]); times = [s[0] for s in samples]
width = max((last_cpu - first_cpu + 1) // len(nodes), 1)
def slice_samples(begin, end): return samples[bisect.bisect(times, begin):bisect.bisect(times, end)]
def compute_shares(begin, end): return Counter({k: v * 4000 / (end - begin) / len(nodes) for k, v in Counter(s[2] for s in slice_samples(begin, end)).items()})
def slice_actions(begin, end): return actions[bisect.bisect(starts, begin):bisect.bisect(starts, end)]
share = compute_shares(origin, last)
print('cpu%', *(f'{k}{100 * v:.0f}' for k, v in share.most_common() if v > .005))
print(*(f'{k}:{v * 4e5 / len(nodes) / (last - origin):.1f}' for k, v in sum((p[1] for p in parts), Counter()).most_common(6)))
windows = {at: quantile([a[1] for a in slice_actions(at, at + 2e6)], .99) / 1000 for at in range(origin, last - 10**6, 2 * 10**6) if slice_actions(at, at + 2e6)}
median = quantile(list(windows.values()), .5)
print(f'windows={len(windows)} median={median:.1f} over={sum(v > 1.5 * median for v in windows.values())} failed={sum(a[1] == 999000 for a in actions)}', *(f'{windows.get(at, 0):.0f}' for at in range(origin, last - 10**6, 2 * 10**6)))
print('t n p50/p99 steal wMB/s freeGB depth debt budget behind debtMB | idle comp flush pread drain % !')
for at in range(origin, last - 10**6, step * 10**6):
    end = min(at + step * 1e6, last); values, shares = [a[1] / 1000 for a in slice_actions(at, end)], compute_shares(at, end)
    means = [[v for t, v in gauges[g] if at < t < end] or [0] for g in ('depth', 'debt', 'budget', 'behind', 'debtMB')]
    print(f'{(at - origin) / 1e6:.0f} {len(values) / step:.0f} {quantile(values, .5):.0f}/{quantile(values, .99):.0f} {subtract(1, at, end) / 100:.1f} {subtract(3, at, end) * 512 / (end - at):.0f} {system[bisect.bisect(system_times, at)][5] >> 20}',
        *(f'{sum(m) / len(m):.0f}' for m in means), '|', *(f'{100 * shares[k]:.0f}' for k in ('idle', 'comp', 'flush', 'pread', 'drain')), *(f'{100 * sum(v for k, v in shares.items() if k[0] == c):.0f}' for c in '%!'))
for kind in ('sy', 'tsy', 'rm', 'dr', 'lump', 'segment', 'gc', 'F', 'C'):
    values = [d // 1000 for k, s, d in events if k[:-1] == kind and k[-1].isdigit() and is_kept(s)]
    print(f'{kind}:{len(values)},{quantile(values, .5)},{quantile(values, .99)},{max(values, default=0)}', end=' ')
print()
seconds = defaultdict(list)
for start, duration, _ in actions:
    if 50000 < start % 10**6 < 950000: seconds[start // 10**6].append(duration / 1000)
for name in sorted({n for p in phases.values() for n in p}):
    sides = [[v for s, v in seconds.items() if s in phases and (name in phases[s]) == side] for side in (False, True)]
    if not all(sides): continue
    print(name, end=' ')
    for compute in (lambda v: quantile(v, .5), lambda v: min(quantile(v, .99), 3 * median), lambda v: 100 * (quantile(v, .99) > 1.4 * median)):
        values = [[compute(v) for v in side] for side in sides]; means = [sum(v) / len(v) for v in values]
        print(f'{means[0]:.1f}>{means[1]:.1f}~{sum(sum((x - m) ** 2 for x in v) / len(v) ** 2 for v, m in zip(values, means)) ** .5:.1f}', end=' ')
    print()
for at in sorted(sorted((w for w in windows if windows[w] < 999), key=lambda at: -windows[at])[:window_count]):
    groups = []
    for action in slice_actions(at, at + 2e6):
        if action[1] >= min(windows[at] * 1000, 1500 * median):
            if not groups or action[0] - groups[-1][-1][0] > 50000: groups.append([])
            groups[-1].append(action)
    group = max(groups, key=len); begin, end = group[0][0] - 5000, group[-1][0] + median * 600
    found = Counter((kind, (cpu - first_cpu) // width) for _, cpu, kind in slice_samples(begin, end))
    excess = {k: 4 * v - share[k[0]] * (end - begin) / 1000 for k, v in found.items()}
    for node in range(len(nodes)): excess['gap', node] = sum(share.values()) * (end - begin) / 1000 - 4 * sum(v for k, v in found.items() if k[1] == node)
    near = defaultdict(int)
    for kind, start, duration in events:
        if start < end and start + duration > begin and duration > 6000 and kind != 'gcGA': near[kind] = max(near[kind], duration // 1000)
    inside = slice_actions(begin, end)
    print(f't{(begin - origin) / 1e6:.1f} p{windows[at]:.0f} n{len(group)} w{(end - begin) // 1000:.0f} r{len(inside) * 2e6 / (end - begin) / len(slice_actions(at, at + 2e6)):.1f} lag{max(a[2] for a in inside) // 1000} h{bisect.bisect(hedges, end) - bisect.bisect(hedges, begin)} st{subtract(1, begin, end) * 10} io{subtract(3, begin, end) >> 11}/{subtract(4, begin, end) >> 11} {phases.get(begin // 10**6, "")}',
        *(f'{k[0]}{k[1]}+{v:.0f}' for k, v in sorted(excess.items(), key=lambda i: -i[1])[:5] if v > 8), '|', *(k if k.startswith(('gc', 'F', 'C')) else f'{k}:{v}' for k, v in sorted(near.items(), key=lambda i: (i[0][0] in 'FC', -i[1]))[:9]))
