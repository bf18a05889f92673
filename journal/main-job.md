# The main job, and how it is measured

## The job and the target

kvgate serves one user action of about 300 storage calls, from client to gateway to a durable 3-replica store, through
bursts and machine failures. The figure that matters most is the p99 of the whole action; the second is successful
actions per second per server core. Per-call percentiles mislead here: with 300 calls, a slow-call rate of 0.1% reaches
26% of actions.

The target is 2M calls/s (about 6,700 actions/s) on one 32-core machine, with the generator on the same machine. That is
16 µs of CPU per call for everything, about 4 µs of it for the servers. So the generator had a budget too: well under
2 µs per call, including a check of every answer.

## Workload

An action is 12 sequential stages rather than one batch of 300, because a product reads a session before it knows which
conversation to read. One batch would hide 11 round trips and overstate batching. `flat` exists because etcd and Valkey
cannot serve all of `chat`. The numbers are estimates, so each one is a YAML parameter.

- Arrivals are Poisson and open loop. A closed loop stops sending during a stall and so omits its victims.
- An action walks each of the user's tables from a random start. Independent draws would repeat keys within an action,
  which a gateway could coalesce for a gain that real traffic does not give.
- Absent keys sort between present ones, so a store cannot answer a miss from a key range alone.
- Go's `rand.Zipf` needs an exponent above 1, so Zipf 0.99 is a binary search in an exact cumulative table. On `flat`
  that search is a quarter of the generator's CPU profile. An alias table would remove it; it was not needed.

## Checker

Recording a history for a linearizability search costs memory per call, and `capacity` makes 120M calls a minute at the
target. That was ruled out by arithmetic, not tried. The checker instead snapshots a key's state before each call and
compares afterwards, with one pointer-free record per key.

**Values.** A 20-byte header holds the key, the write's sequence number and a hash; the hash selects a slice of a 1 MiB
text corpus as the body. Writing is one `memcpy`, and verifying every byte is one 24-byte hash and one `memcmp`. A
counter cannot carry a header, so each counter has its own delta, and its value must be a multiple of it.

**Staleness** is the hard part, because writers of one key overlap. The test is a correct in-memory store that reorders
calls within a stage, refuses 2% and leaves 3% unanswered, applying those at once, up to 50 ms later, or never.

| Rule | Result of 400 actions on a few dozen keys, first seed |
| --- | --- |
| A read returns the latest acknowledged write in issue order, or a later one | 59 false alarms: overlapping writes apply in any order |
| A write supersedes only the writes that had finished when it began | 7 false alarms: an unanswered write can apply after newer ones |
| The same, with unanswered writes exempt (chosen) | None, on 8 seeds |

The chosen rule needs the lowest pending write of a key. A list would allocate. A single pending count never reaches 0
on a hot key, which would switch the check off where it matters most. Two generations of counts give a bound that always
advances, in 16 bytes.

The store's versions are checked as well, since they order even overlapping writes. They are not enough alone: a miss
has no version, a stale value under a fresh version would pass, and Valkey has none.

The same tests plant 31 faults (stale, swapped, corrupt, lost, applied twice, refused but applied, conditions, expiry),
and each is reported under the expected rule. Known gaps: a delete with an unknown outcome excuses every later miss of
its key, and refusals are followed for only a key's 64 latest writes. Both were [closed later](bugs/checkers-excuse-too-much.md).

## Cost

`go test -bench Action ./internal/bench/workload`: one goroutine against the in-memory store, whose own time is
subtracted. Six runs each on a 32-vCPU AMD EPYC VM that was busy with other work.

| Workload | Generating and checking, ns per call |
| --- | --- |
| `chat` | 352–501 |
| `write-heavy` | 372–566 |
| `flat` | 697–961 |

`flat` has the simplest calls and was expected to be the cheapest, but costs twice as much. Its profile is spread over
the first access to the key's record, the value and the Zipf table, which suggests cache misses; `chat` reads adjacent
records.

Against a real cluster at 290,000 calls/s on the same busy machine, kvbench used 4.3 µs per call in total. In its
profile, generating and checking took 0.9 µs; the rest was the SDK, the transport and the Go runtime.

The generator adds a 16 MiB heap ballast per CPU, so that collections stay rare although its live heap is small. A high
`GOGC` would do that too, but would also multiply the heap when an overload leaves thousands of actions outstanding.
The ballast's gain has not been measured by itself. [A collection policy](hand-offs.md#whole-builds) has since replaced it.

## YAML

Strict decoding was assumed to reject `clients: 2.5`. A test showed that the library truncates it to 2. The loader now
compares each number as written with the number as stored.
