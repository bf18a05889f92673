# What remains of an action's cost

## Problem

Saturated `chat` was no faster than beb1449a, at 1.33M calls/s against a target of 2M, and an unloaded call cost the servers 66 µs against 53 to 63.
The changes below save about 2% of all CPU time. **The targets for throughput and latency are still missed.** [The last section](#the-missed-targets) has the profile behind each.

## Method

`perf record -g` sampled 4 vCPUs of a busy Intel Xeon machine, which ran 4 gateways, the storage nodes and the generator. The machine has no instruction counter, and runs in sequence differed by up to 25%.
So two builds ran side by side on the same vCPUs, each saturated with 50 actions outstanding. No run had a wrong answer.

## Each change by itself

A cell has the µs per action of the functions that the change affects, without and with it, in two pairs. A whole action took 4,000 to 5,000 µs.

| Change | Workload | First pair | Second pair | Verdict |
| --- | --- | --- | --- | --- |
| A result with only a value and a version skips the field loop. A response shares one allocation with its `Load`, which a gateway reuses | `chat` | 132 to 100 | 155 to 126 | Kept |
| The first three fields of an operation skip the field loop. 100 gets take 2.0 µs instead of 4.0 in `BenchmarkDecodeRequest` | `chat` | 112 to 104 | 135 to 119 | Kept |
| A gateway reuses the memory of its storage requests, and groups its reads in two passes | `chat` | 42 to 27 | 44 to 31 | Kept |
| A replica appends its touch hashes to a list, and only a lookup builds the map | `chat` | 31 to 16 | 36 to 17 | Kept |
| An event loop finds a connection in a slice, and rearms `epoll` without an allocation or a channel | `chat` | 41 to 20 | 45 to 25 | Kept |
| A cache hit is looked up again only if its row has become invalid | `chat-declared` | 33 to 13 | 29 to 13 | Kept |
| A response with only evidence uses the execution's memory | `chat-declared` | 25 to 17 | 23 to 19 | Kept |
| Consecutive calls of one partition share their routing hash | `chat-declared` | 37 to 32 | 33 to 30 | Kept. `chat` gains nothing |
| A list of messages and its pointers share one pooled block | `chat` | 123 to 115 | 149 to 146 | Kept, but within the noise |

| All of them, change in CPU time per action, four pairs | Storage | Gateways | Generator and SDK |
| --- | --- | --- | --- |
| `chat`, % | -5.1, -1.2, -4.0, +0.2 | -6.6, -0.7, -4.6, -0.3 | +0.4, -3.0, -3.0, +0.3 |
| `chat-declared`, % | +1.9, -1.3, -1.1, -0.8 | -3.0, -0.3, -3.3, -3.2 | -0.4, -4.1, -2.1, -2.0 |

**The wrong guess** was that fewer instructions and pool operations would carry over from a microbenchmark. Decoding a request became twice as fast there, and a tenth faster in a server.
What remains is probably the wait for memory: a block, a cached row or a connection was last used on another CPU, or before other processes ran.

| Not kept | Why |
| --- | --- |
| A list of the peers with unsent messages, so that a flush does not visit every peer | The loop over 16 peers is 0.3% of a node. The first version listed a peer before it counted the message's bytes. A concurrent flush could then drop the peer for good, which is the likely reason that a fifth of the actions of one run failed. It was never committed |
| Growing the stack of the background queue's goroutine at its start | It saved 0.35% of a lightly loaded node, by a function that exists only for its frame size. It was never committed |
| Profile-guided optimization | Not tried again after [three attempts](storage-cost.md#each-change-by-itself) |

## The unloaded cost

The request path did not become slower. The benchmark measures the 5 s that follow the preload by 2 s, and in those the nodes make their first [measurement of each namespace's size](tenant-usage.md), which beb1449a does not have.
It may take 5% of a CPU on each node, or 10 µs per call at 50 actions/s. Later measurements take a tenth of that, so nothing was changed.

| Server µs per action at 50 actions/s, three rounds | beb1449a | Now |
| --- | --- | --- |
| From 2 s after the preload of 4,000 users, alternately | 19,090; 17,880; 18,490 | 20,220; 19,930; 19,360 |
| Of which the sizes of the namespaces | 0 | 820; 1,540; 1,300 |
| Of which the preload's flushes and compactions | 5,880; 5,500; 5,190 | 5,630; 5,530; 5,930 |
| From 20 s after the preload of 300 users, side by side | 10,070; 12,900; 13,620 | 10,200; 12,770; 13,570 |
| Its action p50, ms | 12.2; 10.1; 11.3 | 12.3; 10.1; 11.5 |

## The missed targets

Each column is one run of commit 880fd5f8, in µs per action. The saturated runs kept 100 actions outstanding. `flat` used unordered batches, as `peers` does.
The 24 nodes had caches of 128 MiB and flushed no memtable during their runs. On 4 vCPUs they share fewer frames than on 32, and their heartbeats weigh more.

| | `chat`, 3 nodes | `chat-declared`, 3 | `flat`, 3 | `chat`, 24 | `chat-declared`, 24 | `service`, 24 | `service-declared`, 24 | `chat`, 3, unloaded |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Frames per action | 97 | 75 | 31 | 227 | 93 | 286 | 135 | 122 |
| **Frames.** The SDK, with its sockets and scheduling | 555 | 518 | 251 | 644 | 587 | 1,855 | 1,851 | 1,860 |
| Gateways: decoding, admission, routing and merging | 604 | 583 | 277 | 1,060 | 818 | 1,359 | 1,040 | 1,311 |
| Gateways: sockets, polling and scheduling | 238 | 209 | 105 | 606 | 406 | 700 | 490 | 2,013 |
| Storage: decoding, admission, routing and answering | 523 | 400 | 323 | 1,614 | 951 | 1,750 | 1,204 | 1,567 |
| Storage: sockets, polling and scheduling | 291 | 222 | 149 | 1,963 | 1,196 | 2,266 | 1,650 | 3,328 |
| **Writes.** Raft | 334 | 211 | 241 | 1,017 | 580 | 1,244 | 826 | 1,167 |
| Writing and syncing the log | 171 | 130 | 102 | 797 | 524 | 958 | 699 | 1,138 |
| Applying | 335 | 300 | 345 | 530 | 442 | 606 | 527 | 594 |
| Memtable inserts, flushes and compactions | 439 | 438 | 241 | 137 | 146 | 160 | 142 | 139 |
| **Other.** Reads from the caches and Pebble | 189 | 157 | 143 | 267 | 211 | 292 | 212 | 484 |
| Storage: heartbeats, timers, heap growth and collections | 60 | 49 | 48 | 1,176 | 634 | 1,429 | 1,098 | 887 |
| The generator and the checker | 192 | 181 | 179 | 236 | 194 | 760 | 738 | 280 |
| **All** | 3,933 | 3,398 | 2,405 | 10,047 | 6,687 | 13,381 | 10,477 | 14,766 |
| Of which the allocator and the pools | 426 | 330 | 235 | 989 | 628 | 1,175 | 879 | 1,012 |

The measured figures below are those of [6f19b6b1 on 32 vCPUs](where-the-time-goes.md#6f19b6b1-against-beb1449a), and for `flat` that of bddeed1.

| Target | Measured | What stands in the way |
| --- | --- | --- |
| `chat`, a capacity of 2M calls/s | 1.33M saturated | A third of the cost must go. Frames are 56% and writes 33%. Outside the kernel, only copying, compression and the memtable's search have over 2% each. Without any allocation or pool, an action would cost 11% less |
| `chat-declared`, 3M | 1.44M saturated | Half of the cost must go. The declarations remove 14%, because a stage asks at most three nodes anyway. The SDK, the gateways and the generator take 44% by themselves, which leaves almost nothing for storage |
| `flat`, 15 times etcd | 8.7 times | 42% of the cost must go. An action has only 31 frames, but its 30 writes take 39%, at 10 µs for each on each replica. A write stores a row and a request record, computes two SHA-256 digests, and waits for a sync |
| `chat-declared` on 24 nodes, 2.5 times beb1449a's `chat` | 1.4 times | The frames fall to 41%, but the cost only to 67%. A node gets an eighth of the requests, so few share a system call, a log entry or a sync. Storage's sockets, Raft and the log take 2,300 µs against 560 on 3 nodes |
| `service-declared` on 24 nodes, 2 times | Not measured against beb1449a. It costs 78% of today's `service` | The same, and the 300 goroutine wake-ups of single calls. The client's process takes a quarter of the action, and the declarations do not change that |
| `chat` and `service` on 24 nodes, 1.3 times | `chat`: 1.0 times | Without a declaration, a stage still asks the leader and a follower of each shard. An action has over 220 frames, which are 59% of its cost |
| An unloaded p50 of 7 ms | 11.4 ms; the skeleton takes 5.1 | 12 stages have at least four wake-ups each, and three also wait for a sync. Sockets, polling and scheduling are 44% of the CPU time, and the handlers take two to three times as long as at saturation. [Polling did not help](wake-ups.md#what-did-not-work) |

The targets for frames [are met on 3 and 24 nodes](gateway-cache.md#measurements). The SDK sends 21 requests for an unloaded `service` action and 18 for a saturated one, against 35 in beb1449a.
[The rest](fewer-frames.md#rejoining-after-a-write) are mostly its writes, which share no frame with reads so that no read waits for a sync.
The write to a cached key [meets its target on a fast network only](gateway-cache.md#the-key-that-is-always-being-written), in a simulation of 120 nodes.

**What could still gain more than a few percent** changes a protocol or a guarantee. None of it was built.

| Design | What it would reduce | Its price |
| --- | --- | --- |
| One frame for all of a gateway's requests to a node within a batch, with one query for evidence | A part of the two rows for decoding and routing, which are 29% of `chat` | A new method. It shares nothing in a large fleet, where a connection has a few requests a second |
| A result that the gateway relays without decoding it | Under 5% | A new encoding of responses |
| Followers store the leader's effects | At most 6% | A damaged leader would outvote an intact replica |
| Fewer, larger storage nodes | On the same CPUs, `chat-declared` costs half as much on 3 nodes as on 24 | A failure takes more of the capacity. An operator can choose that today |
