# Batch order through resends

## Problem

A batch of four gets of a 4 MiB value, a get of `k` and a delete of `k` found no `k`, in 10 runs of 10 through the SDK, and through the
HTTP ports of a gateway and a sidecar too. The response was full after the fourth get, the delete applied, and the skipped get was sent again.
A lost response and a failover did the same. A write can be sent again safely, because its request record answers the copy. A read has no record.

## Options

| Option | Verdict |
| --- | --- |
| Record the results of reads in the state machine | Not built. It writes every value that such a batch reads to disk, and needs a new entry version |
| Skip the writes that follow a skipped read | Not built. It covers a full response but not a lost one |
| Send everything, and fail a resent read that a write may have overtaken | Not built. One round trip, but the batch above would lose the value that it was written to save |
| One stage per conflicting operation | Not built. It needs no assumption about the servers, but 10,000 increments of one counter would take 10,000 fsyncs and pass the default deadline |
| Stages that separate only reads from writes | Chosen |

The writes of one key share a stage. That is safe because a storage node puts a frame's writes to one shard into one entry, so the
first copy that executes applies all of them in order. The gateway broke that in two races, which were found by reading: it asked for the
parking quota once per operation, and it looked at a node's reachability once per operation. Both are now decided once per dispatch.

A write and a later read could share a stage too. That would tie the read's refusal to the write's in every layer, so they do not.

`batchorder.Schedule` drives the SDK and the gateway from above their retry loops, which stay unaware of it. A gateway does not stage
`METHOD_EXECUTE`: the SDK has done it, and an older SDK would reorder its own resends anyway.

## Cost

The first conflict test filtered by partition and then sorted the rest. For 100 calls in one partition, a tenth of them writes and none in
conflict, that took 23 µs, and `chat` has this shape. A hash set of the written keys takes 2.7 µs, with no allocation, and a batch without
writes takes 0.1 µs (`BenchmarkPlanWithoutConflicts`). Storage nodes built the same set in a Go map for each request, and now share this one.

On a local cluster, on three loaded cores, one run each:

| Batch | Before | After |
| --- | --- | --- |
| 10,000 increments of one key | 133 ms | 205 ms, still one frame |
| 100 pairs of a get and a put of one key | 12 ms | 547 ms |
| 1,000 such pairs | 42 ms | 1,972 ms |

So a batch that alternated on one key a few thousand times passed the default deadline of 5 s, although it had worked before.

## Derived gets

| Option, by reasoning | Verdict |
| --- | --- |
| Send the partition's operations in one entry, and use stages only after a refusal | Not built. A lost response is no refusal: the writes have applied, and the values that the gets saw are gone |
| Answer a get from the write before it | Chosen. It needs nothing of the servers, so it also holds in a rolling upgrade |

A successful put, delete or increment determines what a get returns at the next instant, so the get is linearized there and is never sent.
Three cases are excluded. A conditional write may fail without telling the value. A write with its caller's request ID may repeat the result of
an earlier call. A get after another read could return an older row than that read. An increment can also fail, and the get then has no value
and is refused. So a batch of up to 16 stages still sends every get.

5,000 pairs take two stages instead of 10,000 (`TestAlternatingBatchTakesTwoStages`). Scans and the excluded writes still cost a round trip each.

## Unordered batches

On `flat`, nearly every stage reads a hot key and then writes it, so an action took 5.8 frames instead of 3. The workload does not need that order, and no peer provides it.
Saturated, in alternating 1 s turns on one cluster, on two machines of 8 vCPUs:

| Variant | Actions/s | Server µs per call | Verdict |
| --- | --- | --- | --- |
| Ordered | 1,040; 1,425 | 15.4; 11.0 | The default |
| Ordered, with every write in the second stage | 1,008; 1,365 | 16.1; 11.8 | Not kept |
| `Batch.Unordered` | 1,377; 1,854 | 11.9; 8.7 | Added |
| The same, and storage nodes keep the overlapping reads out of the log | 1,402; 1,856 | 11.6; 8.7 | Not worth a field in the protocol |

## Checks

`TestBatchOrderSurvivesResends` requires a sequential explanation for random batches under lost responses, refusals and elections. With the
planning disabled it fails on each of its three seeds. `TestScheduleMatchesDefinition` compares the plan with a quadratic definition.
