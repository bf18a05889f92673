# Configuring the peers

## Problem

A ratio against etcd or Valkey means something only if the peer is configured as well as an expert would configure it,
and gives a comparable guarantee. The peers therefore implement the same `target` interface as kvgate, and share the
generator, the search and the checker.

The figures below are 3 s runs of `flat` at a fixed rate, alternated, on 4 cores of a 32-core machine whose load average
was 27 to 43 from other work. Only large differences are significant, and none of them is a capacity.

## etcd

| At 100 actions/s | Server µs per call, three runs |
| --- | --- |
| 3.7.4, separate read and write transactions, `GOGC=400` (chosen) | 56, 62, 58 |
| One mixed transaction per stage | 73, 49, 67 |
| Default `GOGC` | 78, 58, 51 |
| 3.4.16 from conda-forge | 68, 61, 59 |

We expected the mixed transaction to cost clearly more, because it passes through the log and every member executes its
reads. The runs do not separate any of the four. The choice rests on the mechanism: a read-only transaction runs on one
member, outside the serial apply loop. It should be measured again at saturation on an idle machine. The same holds for
`GOGC`, which is one key of the scenario.

conda-forge's newest etcd is 3.4.16, three minor releases behind, so kvbench refuses it. `go install` cannot build
3.7.4, because its `go.mod` has replace directives. A temporary module can.

etcd rejects a transaction that puts one key twice, which Zipf 0.99 makes common. Further transactions for the duplicates
would charge etcd extra proposals. The driver sends only the last put of a key: the calls of a stage are concurrent, so the
others linearize immediately before it. The checker requires a distinct version for each put, so a version is the revision
followed by the put's index in the transaction. Reporting no versions would have been simpler, and would have disabled one of
the two staleness rules.

## Valkey

| At 20 actions/s | Action p50, ms | Action p99, ms |
| --- | --- | --- |
| `WAITAOF` alone | 74, 62, 85 | 1,114, 1,098, timeouts |
| With a loop of `WAIT 3 1` on a spare connection | 50, 50, 53, 56, 52, 55 | 128, 110, 119, 147, 155, 111 |
| The same with `hz 500` (chosen) | 35, 22 | 60, 34 |

We assumed that a loop of `WAIT 3 1` runs once a millisecond. On an idle server 20 of them took 1.97 s, one per tick of the
default `hz 10`. With `hz 500` they took 0.066 s. The faster loop doubled the CPU per call at 20 actions/s (53 to 60 µs
became 120 to 127), and added about 1 µs at 500 actions/s. It is a fixed cost, so it shrinks further at capacity. Those runs set
`hz` on every server; the driver sets it on the primaries only.

| 3 shards at 500 actions/s | Server µs per call, three runs |
| --- | --- |
| Pipelined `GET` and `SET` | 11.6, 8.3, 5.6 |
| `MGET` and `MSET` | 10.9, 8.8, 5.5 |

Multi-key commands gained nothing at that rate. In a search with relaxed limits (p99 of 250 ms, one run, `hz 10`), they
raised the rate of 3 shards from 810 to 1,295 actions/s, though the generator limited the former. Cluster mode rejects them
across slots, so only `valkey_best`, the ceiling, uses them.

The client shards the keys. Cluster mode was not measured: it adds slot checks and gossip, and a run without failures
gains nothing from it. `WAITAOF` blocks its connection, so a stage with puts takes one from a pool. A stage without puts
shares a pipelined connection.

## Capacity on 32 vCPUs

Commit cd00bab. A search with a 5 s confirmation chose the shard count of `valkey_best`: 3,447, 4,556 and 4,818 actions/s with 3, 6 and 12 shards, at
3.2, 4.1 and 5.5 µs per call. 6 and 12 are one step of that search apart. kvgate reached 6,650 actions/s in it, at 10.6 µs.

Three full runs followed. Each cell has the highest 4 s step that passed and the rate that then held for 60 s, in actions/s:

| Seed | vCPU wait, s | kvgate | etcd | `valkey` | `valkey_best` |
| --- | --- | --- | --- | --- | --- |
| 3710930147 | 1,116 | 6,838 and 5,539 | 925 and 750 | 3,311 and 1,425 | 1,475 and 1,327 |
| 3677926507 | 682 | 4,256 and 3,830 | 900 and 729 | 2,241 and 2,241 | 4,376 and 4,376 |
| 1808724357 | 8 | 7,230 and 5,271 | 875 and 875 | 3,311 and 2,414 | 3,501 and 3,501 |

Contention of the host comes and goes within a run, and so favors one store or another. Both Valkey figures of the first run and kvgate's of the
second are probably too low; those searches of `valkey_best` and kvgate began with steps that were invalid. On the quiet host, kvgate and `valkey` each lost 27% between the 4 s step and the
confirmation. kvgate's first confirmation there was invalid, and the next two exceeded the p99 limit after 13 and 36 s. The cause was not profiled.

An earlier `peers-short` at commit ff81059 gave ratios of 5.8 to etcd, 1.8 to `valkey` and 1.2 to 6 shards of `valkey_best`. Its `redis-short` gave unpipelined clients
239 actions/s from the sidecar and 130 from twemproxy. That ratio did not repeat: at cd00bab the sidecar served 112, 144 and 121, and twemproxy 119, 172 and 144.
The two commits were not run alternately, so a regression is neither shown nor excluded.

Debian's `nutcracker` exits unless `/var/log/nutcracker` exists, which an extracted package lacks. One more run lost twemproxy to that. Its sidecar served 2,072 actions/s pipelined and 151 unpipelined.

## Capacity on 8 vCPUs

Commit 6dbd658, `kvbench run peers --peers etcd,valkey_best --rate 2200` with steps of 3 s, a growth factor of 1.25, a precision of 7% and a confirmation of 15 s. That is shorter than the
definition of capacity requires. kvgate had 3 storage nodes and 4 gateways, and got [unordered batches](batch-order.md#unordered-batches). A cell has actions/s and server µs per call.

| Machine | Steal time, s | kvgate | etcd | `valkey_best` | Capacity over etcd's | CPU over etcd's | Capacity over Valkey's |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Target | | | | | 10 | 0.1 | 2 |
| A | 61 | 2,017; 7.4 | 727; 22.8 | 3,271; 2.9 | 2.8 | 0.32 | 0.62 |
| A | 31 | 2,081; 7.2 | 688; 23.5 | 3,271; 2.8 | 3.0 | 0.31 | 0.64 |
| A | 28 | 2,601; 6.2 | 769; 21.3 | 3,251; 2.7 | 3.4 | 0.29 | 0.80 |
| B | 21 | 2,081; 7.3 | 474; 29.6 | 2,908; 3.0 | 4.4 | 0.25 | 0.72 |
| B | 33 | 1,992; 8.1 | 553; 27.6 | 2,633; 3.5 | 3.6 | 0.29 | 0.76 |
| B | 21 | 2,120; 7.6 | 523; 29.3 | 2,926; 3.3 | 4.1 | 0.26 | 0.72 |

All three targets are missed, and no run had a wrong answer. Valkey's best was 3 shards. etcd serves nearly as much on 8 vCPUs as on 32, so these ratios cannot be compared with those above.
One run of release 8f21311 on machine A gave 1,702, 595 and 2,128 actions/s, or ratios of 2.9, 0.36 and 0.80.

Two runs of commit 2b9b29e are left out, because the host withheld 145 and 264 s. etcd reached only 213 and 134 actions/s in them, which gave ratios of 5.0 and 11.3. kvgate reached 1,065 and 1,507.

kvgate was not tuned to the machine. Saturated, one gateway gained 5%, 3 shards instead of 12 gained 6%, and both together 10%.
