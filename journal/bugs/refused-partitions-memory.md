# Idle connections kept the keys of their refused commands

**Found by** the model-run test of the clients and connectors. It was a regression of the fix that keeps a write from overtaking a refused one.

**How it showed.** 100 idle connections whose pipelines of 8,000 long keys had passed their action's timeout took a sidecar to 1,325 MiB; its bound was 562.

**Cause.** Each sequence of a connection kept the key and a copy of the failure for up to 8,192 refused partitions, uncharged, until its next command.

**Fix.** A sequence keeps sorted 32-bit hashes and its first failure, and the limit of 8,192 covers all sequences of a connection, so that is 32 KiB. The same
input peaks at 324 MiB.

**Test.** `resp.TestIdleConnectionKeepsNoKeysOfRefusedCommands`.

**Cost.** A collision of hashes refuses one more command of a pipeline that has already failed. A refusal names the pipeline's first failure, which may be that
of another partition.
