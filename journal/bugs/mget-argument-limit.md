# `MGET` failed above 20,001 keys, and long ones exceeded the sidecar's memory

**Found by** model-run tests of the Redis libraries and of memory bounds.

**How it showed.** connect-redis's `all()` failed with 25,000 sessions. 200 concurrent `MGET` of 10,000 keys took a sidecar to 850 MiB, against a bound of 612.

**Cause.** A command could have 20,002 arguments, although a program can have 65,536. The parts of a command across partitions were charged to nothing.

**Fix.** A command has the limit of a program. A long command across partitions first reserves 512 bytes per argument of 64 MiB, and waits for that for up to `--timeout`. The 200 commands
then peaked at 430 MiB. The repeated reads of changing keys also end at `--timeout`, because 16 of the longest would outlast a client's timeout and make it resend its pipeline.

**Rejected.** The pool for replies: a connection that holds much of it sends one operation per round.

**Tests.** `TestMGetTakesKeysUpToArgumentLimit`, `TestLongMGetWaitsForMemory` and `TestMGetOfChangingKeysEndsSoonAfterTimeout` in `resp`.

**Cost.** 117 of those 200 commands got `OVERLOADED`, in one run on four cores.
