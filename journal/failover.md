# The gap after a killed leader

## Problem

A killed leader's shards acknowledged no write for 138 to 200 ms, against a target of 100 ms (`faults.md`). The suspects were the
kernel's exit path and the 50 ms between the voters' campaigns.

All figures are from 8 vCPUs of a busy Firecracker VM, for the whole cluster and kvbench.

## Timeline

A build with a timestamp at each step, three kills at 400 actions/s, 48 shards, no huge pages. Milliseconds after SIGKILL, for the
last shard:

| Step | Before | With the deferred teardown |
| --- | --- | --- |
| Both peers have been refused, or have timed out | 188, 184, 164 | 9, 5, 16 |
| Pre-vote won | 194, 188, 166 | 19, 6, 24 |
| Elected | 200, 190, 168 | 24, 8, 28 |
| First entry applied | 203, 195, 173 | 31, 13, 37 |
| Gateways route to the new leaders | 211, 203, 176 | 33, 17, 39 |
| Gap that the probes saw | 241, 243, 205 | 55, 32, 67 |

The election took 10 to 20 ms, and no shard waited for the second voter's turn, so that guess was wrong and elections are unchanged.
The dead process's sockets stayed open for 182 to 244 ms: Linux frees the address space before it closes descriptors. In two of the
three kills the peer timeout came first. In the last run on the right, the survivors also shed 163 of 1,214 actions.

## Options

| Option | Verdict |
| --- | --- |
| A shorter peer timeout | Not built. It trades the gap for false elections |
| A thread with a private descriptor table and a liveness socket | Not built. It needs a connection per peer, and that thread can be the one that frees the memory |
| Huge pages (c10fc6f) | 30 times less to free. Kept, mainly for the TLB |
| A second process that shares the address space | Kept. The dying process is no longer the memory's last user, so it goes straight to its descriptors |

Time from SIGKILL until a pipe of a process with 4 GiB closes, in ms, three alternating runs:

| Pages | Plain | Deferred teardown |
| --- | --- | --- |
| 4 KiB | 1,176, 1,228, 703 | 0.5, 1.6, 0.4 |
| Huge | 25, 34, 33 | 0.5, 0.3, 0.4 |

`failover` at 448 actions/s, 70% of the capacity, with huge pages in both arms, 12 shards, three alternating runs:

| | Huge pages only | With the deferred teardown |
| --- | --- | --- |
| Kill gap, ms | 38, 41, 32 | 40, 68, 20 |
| Pause gap, ms | 233, 194, 182 | 210, 192, 198 |
| Unsuccessful actions, in any event | 0 | 0 |

With the default 1 GiB cache, either change alone meets the target, and the second adds nothing measurable. The teardown stays because
the cost with huge pages is still about 8 ms per GiB, so a node with 16 GiB would miss the target, and because database hosts often
turn huge pages off.

## On 32 vCPUs

Commit 1dbeb36, at 70% of the `chat` capacity that each run had just confirmed for 60 s. Every event, with the action p99 of its 3 s in parentheses, in ms:

| Actions/s | Storage node killed: gap | Storage node paused: gap | Gateway killed | Gateway paused |
| --- | --- | --- | --- | --- |
| 1,588, on a contended host | 34 (40), 11 (27), 52 (65) | 232 (303), 242 (295), 201 (254) | (50), (30), (26) | (27), (29), (27) |
| 2,427 | 18 (43), 17 (35), 48 (75) | 183 (258), 169 (215), 214 (281) | (36), (33), (33) | (39), (52), (35) |
| 2,576 | 18 (41), 58 (84), 56 (89) | 212 (301), 230 (319), 209 (297) | (44), (39), (33) | (42), (44), (37) |

None of the 236,907 actions was refused or failed. One earlier run, at commit ff81059 and 1,700 actions/s, gave 63 and 234 ms.

## Hedges during a pause

The action p99 of `failover` had [risen with the allowance for stalls](late-windows.md#results). The pauses decide that p99, because they delay about 2% of the actions. One run each at 3,300 actions/s on 32 vCPUs confirmed the cause.
Their vCPUs waited 10, 2 and 13 s for the host.

| 8032ac6d | The same without the allowance | 900bfd96 |
| --- | --- | --- |
| 147 ms | 108 ms | 117 ms |

Each request waited the allowance anew, so an action lost up to 50 ms in each of its stages, although the leader had been silent all along. The allowance now counts from the node's first unanswered frame.
A short stall still starts no hedge, and after it a read waits only the usual 4 ms. Removing the allowance would have brought back the hedges that prolong a collection's stall.

These runs alternated at 300 actions/s on 4 vCPUs of a busy machine, with the data on a tmpfs and one generator for all builds. Their steal time was not recorded. The new rule has not run on 32 vCPUs.

| | 8032ac6d | Counted from the stall's start | 900bfd96 |
| --- | --- | --- | --- |
| Action p99, ms | 121, 126, 111 | 94, 67, 78 | 102, 93 |
| Longest gap after a kill, ms | 69, 19, 15 | 18, 68, 14 | 32, 15 |
| Longest gap after a pause, ms | 227, 214, 220 | 731, 217, 227 | 224, 226 |
| Unsuccessful actions | 0, 0, 0 | 17, 7, 0 | 0, 0 |

Three runs of nine rounds then compared it with beb1449a, in this order, with 0.5 to 0.9 s of steal time each:

| | This build | beb1449a | This build |
| --- | --- | --- | --- |
| Action p99, ms | 67 | 69 | 80 |
| Gap after a kill: median, longest, ms | 13, 37 | 22, 61 | 14, 50 |
| Gap after a pause: median, longest, ms | 200, 235 | 199, 213 | 208, 229 |
| Unsuccessful actions | 8 | 0 | 3 |

### A longer gap after two pauses

The gap of 731 ms and the refusals seemed to come from the new rule. They did not. These runs only paused one storage node after another. The last two had rounds of 2 s at 400 actions/s, and beb1449a's shared its CPUs with other tests.

| | Pauses | Median gap, ms | Gaps above 600 ms | Pauses with refusals |
| --- | --- | --- | --- | --- |
| This build, at 300 actions/s | 30 | About 200 | None | 1 |
| Both rules in turn, at 400: the new one | 22 | 208 | None | 0 |
| The earlier one | 21 | 203 | 755, 698 | 2 |
| This build | 45 | 197 | 763, 664, 1,076 | 4 |
| beb1449a | 45 | 218 | 823, 1,005, 1,085 | 3 |

The logs of two long gaps show one survivor losing the paused leader after 170 and 200 ms, and the other after 745 and 650 ms. That other node had itself resumed 1.3 s before. The first guess was that a heartbeat
in flight counts its sender's own pause as a round trip, which lengthens the silence timeout for some seconds. That is the rule that keeps a starved node from starting elections, and it is unchanged.
The refusals that came without a long gap were not traced.

**The guess was wrong for these gaps.** A node's own pause extends its silence timeout from 200 ms to 1.6 s in two independent ways. Both are open.

| | Cause | Temporary patch | Expected failure in `internal/storage/peer` | Detection time in the test: unpatched, patched |
| --- | --- | --- | --- | --- |
| Overload | `Monitor.observeLoad` takes one tick that is over 100 ms late for CPU starvation, and sets `IsOverloaded` for 2 s. A silent peer stays live until that clears, or for 1.6 s | `IsOverloaded = isShedding`, without `isStarved` | `OwnPauseCountsAsOverload` | 725, 175 ms |
| Round trip | If a heartbeat is in flight, `recordHeartbeat` adds the pause to `PeakRoundTrip`, which decays only with answered heartbeats | Limit the sample to `(silentTicks + 1) * TickInterval` | `OwnPauseCountsAsRoundTrip` | 1,575, 175 ms |

Each patch makes only its own test report that the issue is gone. The control, without the first pause, takes 175 ms. The unpatched times were identical in 100 runs, and in 100 with `-race`.

Three idle storage processes then showed which cause applies. One was stopped for 0.7 s, and another after a delay. The table has the time until the resumed node logged the loss of the second, in ms, for three pauses each.
The three clusters ran at once on 4 vCPUs. The node that was never stopped took 162 to 223 ms throughout.

| Delay after the resumption | 1.0 s | 1.3 s | 1.6 s | 2.5 s |
| --- | --- | --- | --- | --- |
| Unpatched | 1,017, 1,009, 1,017 | 706, 720, 710 | 403, 423, 402 | 166, 163, 205 |
| Round trip patch | 1,012, 1,023, 1,010 | 721, 704, 722 | 399, 406, 412 | 173, 209, 194 |
| Overload patch | 186, 190, 204 | 185, 190, 201 | 176, 192, 187 | 174, 184, 221 |

The time is 2 s minus the delay, which matches the 745 and 650 ms above, so the overload status is the cause. The round trip did not show in these runs: it needs a pause that starts with a heartbeat in flight.
These runs measured detection, not the write gap, and do not explain why only 3 of the 45 earlier pauses had a long gap.

Neither patch was kept. The overload patch only proves the cause: it removes the protection of a starved node against needless elections, and fails `TestPauseDuringSyncIsNoStall`. A fix has to distinguish one pause from
continuing starvation, for example by requiring a second late tick. That is untried, and the round trip patch has not run under load.

## Limits

- Go cannot return from `clone(CLONE_VM)` in the child, so the child is 30 lines of assembly, for x86-64 only.
- The out-of-memory killer and a kill of the whole control group end both processes, and the node may then be the one that frees the
  memory. The peer timeout still bounds the gap.

## The SDK's rules for sending again

| Cause | When | Limit |
| --- | --- | --- |
| Refusal, or a timeout in the cluster | After 1 to 1.5 times the hint. A hint beyond the deadline fails the call at once | `MaxAttempts`, and 10% of recent calls |
| Frame not sent | At once, then with a backoff of up to 300 ms | The deadline |
| Connection lost | At once | 5 lost frames |
| Frame overdue | At once | One hedge per frame and another after at least 500 ms; 5% of recent calls, and none above 512 KiB or for 1 s after an overload refusal |
| The gateway has no recent load report, and [answers a probe much later than another](../docs/balancing.md#clients-that-have-been-idle) | After at least 2 ms | As for an overdue frame |
| Frame overdue, and its gateway does not answer a probe | After the probe is overdue too | 5 copies in flight. The 5% applies too if no gateway has answered a frame in time for 1 s |
| Response reached 16 MiB, counting the dead keys that scans passed over | At once, for the remaining reads | The deadline |

A frame is overdue after twice the recent latency (mean plus four deviations), between 25 ms and 1 s. Each percentage
budget has a floor of 10 frames, refilled at one per 2 s. While the process's own goroutines or timers are late, a hedge waits correspondingly longer,
and a process that is refusing actions hedges only away from a gateway that does not answer.
