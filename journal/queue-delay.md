# Reproducing long queue delay at modest CPU use

## Problem

On `chat` the control arm concentrates load, but the worst queue delay stays under 5 ms ([burst.md](burst.md)). Storage costs
far more per call than a gateway, so one gateway CPU can carry the whole baseline. A long delay needs a baseline above the
capacity of one CPU, and the delay is then about the number of connections queued there times the cost of a request.

## Attempts

HTTP batches of cached reads cost the gateway about as much as storage. All runs use LIFO pools of `net/http` and no overload
protection, and pause nothing. They had 12 cores of a busy machine whose speed varied by about half. The delay is the worst
gateway's, before the burst and as the median after it.

| Gateways per CPU | Clients | Calls per batch | Burst over baseline | Delay in ms | Mean CPU use | Valid |
| --- | --- | --- | --- | --- | --- | --- |
| 2, 1, 1 | 200 | 300 | 2 times for 6 s | 4, 3 | 0.55 | Yes |
| 2, 1, 1 | 400 | 300 | 3.3 times for 1 s | 11, 149 | 0.64 | No |
| 4, 2, 2 | 100 | 300 | 3.3 times for 1 s | 9, 106 | 0.54 | No |
| 6, 3, 3 | 500 | 300 | 2.1 times for 4 s | 28, 62 | 0.55 | No |
| 8, 4, 4 | 100 | 1,200 | 2.2 times for 6 s | 6, 13 | 0.45 | No |
| 12, 2, 2 | 400 | 1,200 | 1.6 times for 6 s | 184, 201 | 0.52 | No |
| **2, 2, 10** | 800 | 1,200 | 1.4 times for 5 s | 153, 207 | 0.54 | Yes |

- Rows 2 and 3 are the feedback loop: the same load is healthy before a sharp burst and not after it, because the shared
  CPU's connections return last and end on top of the pools. But such a burst saturates the generator, which makes the run
  invalid, and the delay stayed under 300 ms.
- A saturated gateway batches more and gets cheaper per call, so a baseline just above one CPU's unsaturated capacity is not enough.
- Several runs showed 280 to 1,070 ms, and were discarded because other work shared the gateways' CPUs.
- With 1,200 clients and 8 gateways the generator probably ran out of file descriptors, and read the CPU use as 0.

## Choice

`queue-delay-lifo` is the last row. Its delay comes from the traffic and the uneven placement, and is there before the burst
too, so it does not show a failure to recover. Its capacity is fixed so that both arms get the same traffic. `max_generator_lag`
is 100 ms because the batches are large; the measured lag p99 was under 4 ms in both arms.

With overload protection the delay is 28 ms, but 5.5% of actions are refused after the burst, against 0.6%, although the
other two CPUs are less than half used. Closing connections moves load slowly when most new ones return to the same CPU.

At `--rate 1400`, while other work used those two CPUs, the median delay was 395 ms against 91 ms, and 9% against 42% of actions
were unsuccessful.

In the runs of [the manual](../docs/bursts.md#queue-delay-at-modest-cpu-use), the worst delay was 300 ms or more in 34% of the intervals without protection, and in none with it.
Plain HTTP clients sent 71% of new connections to the shared CPU.
