"""Usage: analyze.py DIRECTORY. Attributes the episodes of slow actions to events and to the storage nodes' CPU samples."""
import bisect, glob, json, os, re, subprocess, sys
from collections import Counter, defaultdict
directory = sys.argv[1]
def quantile(values, q): return sorted(values)[min(int(len(values) * q), len(values) - 1)] if values else 0
actions, events, nodes, origin, phases, hedges, lumps = [], [], {}, 0, {}, [], []
for path in sorted(glob.glob(directory + '/*-*'), key=lambda p: int(p.rsplit('-', 1)[1])):
    role, pid = os.path.basename(path).split('-')
    if role == 'storage': nodes[pid] = str(len(nodes))
    for line in open(path):
        try: kind, start, duration, value = line.split(); start, duration, value = int(start), int(duration), int(value)
        except ValueError: continue
        if kind in ('action', 'failed'): actions.append((start, duration if kind == 'action' else 10**6, value))
        elif kind == 'timeline': origin = start
        elif kind == 'gc': events.append(('gc' + nodes.get(pid, role[:2].upper()), start - 10000, 10000))
        elif kind == 'hedge': hedges.append(start)
        elif kind.startswith('phase'): phases[start // 10**6] = kind[6:].replace(',', '')
        else:
            if kind == 'lump': lumps.append(start)
            events.append((kind + nodes.get(pid, ''), start, duration))
try: report = json.load(open(directory + '/report.json'))
except Exception: sys.exit(open(directory + '/log').read()[-600:])
print(*(f'{k[:8]}={report[k] and round(report[k], 2)}' for k in ('capacity_actions_per_second', 'baseline_p99_ms', 'recovery_seconds', 'steal_seconds', 'wrong_answers')))
burst = report['bursts'][0]
skip = (origin + (burst['start_seconds'] - .2) * 1e6, origin + (burst['end_seconds'] + 1.5) * 1e6)
def is_kept(at): return at > origin and not skip[0] < at < skip[1]
actions = sorted(a for a in actions if is_kept(a[0]))
last = actions[-1][0] - 10**6
actions = [a for a in actions if a[0] < last]
RULES = [('gcidle', 'gcDrainMarkWorkerIdle'), ('gc', 'gcBgMarkWorker|gcAssist|gcStart'), ('sweep', 'sweep|Sweep'), ('scav', 'scavenge'), ('prefault', 'prefault|madvise'),
    ('flush', r'DB\)\.flush'), ('compact', r'DB\)\.compact|CompactAndWrite|compactAndWrite'), ('sstw', 'writeQueue|cleanupManager|openTable'),
    ('drain', r'WriteBuffer\)\.Drain'), ('bgapply', 'runBackgroundPass|background'), ('pebread', r'pebble/v2.*Iterator|DB\)\.[gG]et|[nN]ewIter'), ('apply', 'applyEntries'), ('log', 'raftlog.*writer'),
    ('pebble', 'pebble'), ('raft', r'storage/replica'), ('loop', 'eventloop'), ('sched', r'runtime\.(schedule|mcall|sysmon|findRunnable)'), ('kworker', 'kthread')]
RULES = [(n, re.compile(p)) for n, p in RULES]
samples, cache, others = [], {}, Counter()
process = subprocess.Popen(['perf', 'script', '-i', directory + '/perf.data', '-F', 'pid,cpu,time,ip,sym', '--no-inline'], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
cpus = set()
for block in process.stdout.read().split('\n\n'):
    head, _, stack = block.strip().partition('\n')
    try: pid, cpu, at = head.split()[:3]; at = int(float(at[:-1]) * 1e6); cpu = int(cpu[1:-1])
    except ValueError: continue
    if not is_kept(at) or at > last: continue
    cpus.add(cpu)
    if pid == '0': kind = 'idle'
    else:
        kind = cache.get(stack) or next((n for n, p in RULES if p.search(stack)), 'other' if pid in nodes else 'foreign')
        if 'page_fault' in stack and '!' not in kind:
            kind = ('H!' if 'huge_pmd' in stack else '!') + ('malloc' if 'mallocgc' in stack or 'mcache' in stack else kind if kind != 'other' else next((f.split()[-1] for f in stack.split('\n') if not f.strip().startswith('ffff')), '')[-14:])
        elif '!' not in kind and re.search('clear_page|copy_from_iter|zero_user', stack[:150]) and 'ext4' in stack: kind = '!pc' + kind
        cache[stack] = kind
        if kind == 'other':
            others[next((f.rsplit('/', 1)[1] for f in stack.split('\n') if 'kvgate/' in f), '?')[-24:]] += 1
    samples.append((at, cpu, kind))
samples.sort(); times = [s[0] for s in samples]
seconds = (last - origin - (skip[1] - skip[0])) / 1e6
width = max(len(cpus) // 3, 1); first_cpu = min(cpus, default=0)
totals = Counter(s[2] for s in samples)
share = {k: v * .002 / seconds / 3 for k, v in totals.items()}
print('cpu/node%', *(f'{k}{100 * v:.0f}' for k, v in sorted(share.items(), key=lambda i: -i[1]) if v > .005))
print('other', *(f'{k}:{v}' for k, v in others.most_common(3)))
steps = defaultdict(list)
for start, duration, _ in actions: steps[int((start - origin) // 10e6)].append(duration // 1000)
print('10s p50/p99', *(f'{quantile(v, .5)}/{quantile(v, .99)}' for v in steps.values()))
hedges.sort()
rows, median = defaultdict(list), quantile([a[1] for a in actions], .5)
for start, duration, _ in actions:
    if start % 10**6 < 970000: rows[start // 10**6].append(duration / median)
hedge_counts, lump_counts = Counter(h // 10**6 for h in hedges), Counter(h // 10**6 for h in lumps)
history_path = os.path.dirname(directory) + '/history.json'
history = json.load(open(history_path)) if os.path.exists(history_path) else []
history += [(phases[s], quantile(v, .5), quantile(v, .99), 100 * sum(x > 2.5 for x in v) / len(v), hedge_counts[s], lump_counts[s]) for s, v in rows.items() if s in phases and len(v) > 100]
json.dump(history, open(history_path, 'w'))
def compare(name, part):
    sides = [[r for r in part if (name in r[0]) == side] for side in (False, True)]
    if not all(sides): return
    def mean(side, column, cap): return sum(min(r[column], cap) for r in side) / len(side)
    def error(column, cap): return sum(sum((min(r[column], cap) - mean(s, column, cap)) ** 2 for r in s) / len(s) ** 2 for s in sides) ** .5
    print(name, len(sides[1]), *(f'{mean(sides[0], c, 50):.2f}>{mean(sides[1], c, 50):.2f}~{error(c, 50):.2f}' for c in (1, 2, 3)), 'q95', *(f'{quantile([r[2] for r in s], .95):.1f}' for s in sides),
        'h', *(f'{mean(s, 4, 1e9):.0f}' for s in sides), 'l', *(f'{mean(s, 5, 1e9):.0f}' for s in sides))
for name in sorted({n for r in history for n in r[0]}): compare(name, [r for r in history if name + 'a' != 'aa' and ('a' not in r[0] or name != 'c') or name == 'a' and ('c' not in r[0] or 'a' in r[0])])
limit = quantile([a[1] for a in actions], .99)
groups = []
for action in actions:
    if action[1] >= limit:
        if not groups or action[0] - groups[-1][-1][0] > 40000: groups.append([])
        groups[-1].append(action)
def find_excess(begin, end):
    found = Counter((kind, (cpu - first_cpu) // width) for _, cpu, kind in samples[bisect.bisect(times, begin):bisect.bisect(times, end)])
    excess = {k: 2 * v - share[k[0]] * (end - begin) / 1000 for k, v in found.items() if k[0] != 'idle'}
    for node in range(3):
        excess['busy', node] = (share.get('idle', 0) * (end - begin) / 1000 - 2 * found['idle', node])
        excess['gap', node] = sum(share.values()) * (end - begin) / 1000 - 2 * sum(v for k, v in found.items() if k[1] == node)
    return excess
def list_events(begin, end):
    found = defaultdict(int)
    for kind, start, duration in events:
        if start < end and start + duration > begin and duration > 4000 and kind != 'gcGA': found[kind] = max(found[kind], duration // 1000)
    return found
pooled, marks, total = Counter(), Counter(), sum(map(len, groups))
for group in groups:
    begin, end = group[0][0] - 5000, group[-1][0] + limit // 2
    for (kind, _), value in find_excess(begin, end).items(): pooled[kind] += value * len(group) / total
    for kind in {k.rstrip('012') for k in list_events(begin, end)}: marks[kind] += 100 * len(group) / total
print('slow1% excess ms', *(f'{k}{v:.0f}' for k, v in pooled.most_common(9)), '| near%', *(f'{k}{v:.0f}' for k, v in marks.most_common(7)), '| solo%', 100 * sum(len(g) for g in groups if len(g) < 3) // total)
rate = len(actions) / seconds
for group in sorted(groups, key=lambda g: -sum(a[1] - limit for a in g))[:12]:
    begin, end = group[0][0] - 5000, group[-1][0] + limit // 2
    inside = [a for a in actions if begin <= a[0] <= group[-1][0]]
    excess = sorted(((k, v) for k, v in find_excess(begin, end).items() if k[0] != 'busy'), key=lambda i: -i[1])
    print(f't{(begin - origin) / 1e6:.1f} {len(group)}/{len(inside)} max{max(a[1] for a in group) // 1000} w{(end - begin) // 1000} r{len(inside) / rate / (group[-1][0] - begin) * 1e6:.1f} lag{max(a[2] for a in inside) // 1000} h{bisect.bisect(hedges, end) - bisect.bisect(hedges, begin)} {phases.get(begin // 10**6)}',
        *(f'{k[0]}{k[1]}+{v:.0f}' for k, v in excess[:4] if v > 5), '|', *(k if k.startswith(('gc', 'F', 'C')) else f'{k}:{v}' for k, v in sorted(list_events(begin, end).items(), key=lambda i: (i[0][0] in 'FC', -i[1]))[:6]))
