# Actions of HTTP clients without action headers break in a burst

**Found by** the model-run test of overload. **Halved by [inferring actions from connections](../http-actions.md), and otherwise open.**

**Symptom.** In `burst-http-retries`, about 17% of the admitted actions fail after a write, and a refused stage takes 250 ms at p99. The scenario had no targets. It has them now, and misses them.

**Cause.** Each of an action's 12 requests is judged by itself. The gateways' CPUs are the bottleneck, so a batch is refused by a random rank before its body is read. The three immediate
attempts triple the refusals. A tenth of the gateways are stopped for 80 ms of every 100, and a LIFO pool sends all three attempts to the same one.
With action headers and one attempt, `burst-http` broke no action, and its refusal p99 was 63 ms.

**Failed attempt: inferring actions.** While a gateway shed, it decoded batches up to 16 KiB before refusing them, ranked them by their most frequent partition, and treated a request as in progress if it followed a served one
on that partition within 200 ms. One run each on a quiet machine with 32 vCPUs, with the burst cut to 7 s, at `--rate 1100`. The first second weighs more than in the full scenario.

| Variant | Broken | Broken per second, last 4 s | Timeouts | Refusal p99, ms |
| --- | --- | --- | --- | --- |
| Decoding alone | 28% | 336 | 51 | 483 |
| Inference without decoding first (invalid run) | 25% | 435 | 58 | 352 |
| Both (invalid run) | 35% | 185 | 1,480 | 1,190 |
| Both, and a busy gateway closes the connection after a slow refusal | 20% | 220 | 161 | 1,210 |
| The same on every gateway (invalid run) | 32% | 253 | 3,431 | 1,780 |
| The fourth row, and rebalancing waits for the action's end (invalid run) | 27% | 176 | 1,133 | 1,210 |

Seven shorter runs of earlier variants at `--rate 900` broke 19 to 39%. The two with only another choice of the partition broke 21 and 25%, with a refusal p99 of 328 and 389 ms.
Inference halves the steady rate of broken actions, but decoding the refusals takes the CPU that is short, and the actions of the first second then time out. It was not kept.
It also let a flood on one key run as actions of 64 requests, until tenants with enforced hints were excluded.

**What a gateway cannot know.** About 5% of the steps went to another gateway than the step before, because the pool had swapped connections. That gateway has seen nothing of the action, so the step and a new action are the same input, and
a third of those steps were refused. With 11 later steps, that alone fails more than a tenth of the actions. A bound of 1% needs the action headers, or state that the gateways share.
Nor can a stopped process refuse quickly, or keep a client from sending its retry on the same connection without closing it.

**Test.** `test/knownissues/overload/check_http_retries.py`, which is expected to fail.
