# HTTP clients that retried at once got timeouts instead of refusals

**Found by** the model-run test of overload.

**How it showed.** In a burst of one tenant's HTTP clients with three immediate attempts, beside SDK tenants, 29 to 41% of the actions timed out.

**Cause.** The gateway pauses a connection that returns before its hint. The pause lasted until the request's own deadline, so the 429 left just as the client
gave up, and the client then closed the connection.

**Fix.** A pause takes at most half of the request's timeout, as the wait of a large read does. A request whose hint lasts longer is refused then.

**Test.** `httpapi.TestConnectionThatIgnoresItsHintIsPaused`, whose case with a timeout of 10 ms required the refusal after 10 ms, and requires it after 5. On a
quiet machine with 32 vCPUs, at three times a capacity of 1,900 actions/s for 12 s: 17,213 failed actions before (one run, invalid because the generator lagged),
and 1 and 0 after (two runs). At least 99.94% of each other tenant's actions succeeded.

Three new seeds on a later build, of the scenarios that were then added for this traffic. Every action of the SDK's tenants succeeded, recovery took 0 s, and the concurrency ratio was at most 1.04.
The second scenario stands for a single earlier run, in which 55% of a quiet tenant's actions had succeeded. That run's parameters were lost, so it was not repeated on its own build.

| Scenario | Seed | Timeouts | Others' p99 over their baseline | Refusal p99, ms | Broken |
| --- | --- | --- | --- | --- | --- |
| `overload-http-tenant --rate 1900` | 2340612655 | 0.40% | 1.18 | 1,270 | 6.9% |
| | 1212108345 | 2 actions | 1.25 | 485 | 8.6% |
| | 2994030438 | 0.04% | 1.54 | 975 | 6.4% |
| `overload-http-short-deadlines --rate 1500` | 1439393083 | 0.03% | 1.42 | 10 | 11.5% |
| | 4070399950 | 0.12% | 1.44 | 11 | 11.9% |
| | 115580519 | 0.64% | 1.54 | 108 | 13.0% |

The last two columns are the bursting tenant's, and are part of [an open bug](http-retries-break-actions.md).

**Cost.** Such a client's three attempts still take 0.9 to 1.8 s at p99, which is the pause. A client that does not send its timeout can still give up during pauses.
In [later runs](../overload-recovery-runs.md#the-misses) of `overload-http-tenant`, 3 to 7% of the actions timed out, and 34% on a contended host. [The fair queue](../fair-queue.md) has since replaced the pauses.
