# `TRYAGAIN` made go-redis apply a pipeline's writes again

**Found by** the model-run test of the Redis protocol.

**Symptom.** On a healthy cluster, 647 pipelines of `MGET s:a s:b` and `INCR visits` returned no error and left `visits` at 652.

**Cause.** A read across partitions that found no stable moment, and a script that kept conflicting, answered `TRYAGAIN`. go-redis takes that for Redis Cluster's
error, and sends the whole pipeline again if it is the first reply.

**Fix.** Both answer `UNAVAILABLE`, which go-redis and redis-py do not retry. Like any refusal it also refuses the later commands that must follow it.

**Tests.** `TestMGetToleratesOneHotPartition` and the test of a script's conflicts in `resp` expect the new error.

**Cost.** A program that matches `TRYAGAIN` must match `UNAVAILABLE`.
