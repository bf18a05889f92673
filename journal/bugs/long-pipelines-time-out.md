# Long closed-loop pipelines timed out instead of being refused

**Found by** a model-run test of floods.

**Symptom.** 1,000 connections each sent pipelines of 1,000 `GET` and waited 100 ms after an error, on four cores shared with the cluster. In 25 s, thousands of pipelines timed out after 5 to 8 s, and few were served.

**Causes.** The sidecar learns of a wait only when a round ends, so it admitted every pipeline that arrived before that: here a million calls at once. And a round with any timeout gives its controller no sample,
because a shard that does not answer says nothing about the load. Once most rounds timed out, little was shed.

**Failed attempt.** Commit f4a035dd gave the controller a sample for a round of at least 16 operations that had all timed out. That took 2,833 to 4,119 timeouts down to between 0 and 2,542, and was reverted because
the resulting level [shed healthy shards' commands](shard-outage-sheds-healthy-shards.md).

**Fix** (`callWindow`). A limit on the waiting operations refuses at once, without a sample. It halves when a round takes over a quarter of the timeout, whether it was served or timed out whole. An outage can lower it too,
but it is no level: it refuses only while it is full, and only pipelines above half of an equal share, so single commands pass with up to 2,048 connections waiting at its minimum.

The same load for 12 s, with the cluster on one core and the sidecar on two, in two alternating runs. Neither build had a timeout in these runs, so the original symptom is covered only by the test in virtual time.

| | Served pipelines | Their p50, s | Their p99, s |
| --- | --- | --- | --- |
| Before | 745; 715 | 1.1; 2.3 | 4.3; 4.3 |
| After | 788; 877 | 0.4; 0.4 | 3.2; 2.5 |

**Not built.** The fair queue of the gateways divides a rate among tenants, and a sidecar has one tenant. Letting pipelines wait for the window would only move the queue, since a refusal is due within 50 ms.

**Tests.** `resp.TestPipelinesAreRefusedWhileAllRoundsTimeOut`, and call_window_test.go.

**Cost.** Two mutex operations per round. The controller's level still refuses a client of single commands along with the flood.
