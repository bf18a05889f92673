# A large command of a redis-py pipeline overtook a refusal

- **Found by** a model-run test of the sidecar's ordering. `SET ready` applied after a refused `SET data` in 16 and 29 of 100 pipelines with a 10 KB `SET` between them.
- **Cause:** the sidecar expected a continuation only after a long input. redis-py also flushes a short buffer before a large command.
- **Fix:** a long input within 25 ms of a short one continues its pipeline. With the earlier gap of 10 ms, which is two of Python's thread switches, 1 in 100 still overtook in each of two runs.
- **Test:** `TestLargeCommandAfterShortRefusedInputIsRefused`.
- **Rejected:** delaying every refusal by that gap slows load shedding, and refuses more of a shared connection.
- **Limit:** a longer pause still ends a pipeline. [No server can tell that](write-overtakes-refusal.md) from a client that has read the refusal.
- **Cost:** an unrelated command of 4 KiB or more within 25 ms of a refusal is refused too, and the refusal of a long pipeline takes 25 ms instead of 10.
