# Long closed-loop pipelines time out instead of being refused

**Found by** a model-run test of floods. **Open.**

**Symptom.** 1,000 connections each sent pipelines of 1,000 `GET` and waited 100 ms after an error, on four cores shared with the cluster. In 25 s, thousands of pipelines timed out after 5 to 8 s, and few were served.

**One cause.** A round with any timeout gives the sidecar's controller no sample, because a shard that does not answer says nothing about the load. Once most rounds time out, little is shed.

**Failed attempt.** Commit f4a035dd counted a round of at least 16 operations that had all timed out. It helped only in part, and was reverted because it [shed healthy shards' commands](shard-outage-sheds-healthy-shards.md).

| Runs on four busy cores | Pipelines that timed out |
| --- | --- |
| Before, alternating with the next row | 3,035; 4,119; 2,833 |
| After | 2,288; 2,542 |
| After, a few minutes earlier | 1,436; 462; 1,824; 0 |

**Another cause.** The sidecar learns of a wait only when a round ends, so it admits every pipeline that arrives before that: here a million calls at once. Why the timeouts then last for the whole run
was not traced. Giving the controller the outstanding calls, as a gateway does, was not tried.

**Test.** `resp.TestExpectedFailureNoPipelineIsShedWhileRoundsTimeOut`.
