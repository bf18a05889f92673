# Long closed-loop pipelines time out instead of being refused

**Found by** a model-run test of floods. **One cause is fixed, and the bug is open.**

**Symptom.** 1,000 connections each sent pipelines of 1,000 `GET` and waited 100 ms after an error, on four cores shared with the cluster. In 25 s, thousands of pipelines timed out after 5 to 8 s, and few were served.

**Fixed cause.** A round with any timeout gave the sidecar's controller no sample, because a shard that does not answer says nothing about the load. Once most rounds timed out, little was shed.
A round now counts if it has at least 16 operations and all of them have timed out.

| Runs on four busy cores | Pipelines that timed out |
| --- | --- |
| Before, alternating with the next row | 3,035; 4,119; 2,833 |
| After | 2,288; 2,542 |
| After, a few minutes earlier | 1,436; 462; 1,824; 0 |

**Still open.** The sidecar learns of a wait only when a round ends, so it admits every pipeline that arrives before that: here a million calls at once. Why the timeouts then last for the whole run
was not traced. Giving the controller the outstanding calls, as a gateway does, was not tried.

**Tests.** `resp.TestTimeoutsOnAllPartitionsCauseShedding`, `TestTimeoutsOnSomePartitionsCauseNoShedding` and `TestExpectedFailureNoPipelineIsShedBeforeFirstRoundEnds`.

**Cost.** If every shard stops answering while more than 128 pipelines wait, new ones can get `OVERLOADED` instead of `TIMEOUT`. Not measured.
