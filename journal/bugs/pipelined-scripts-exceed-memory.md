# Pipelines of distinct scripts took the sidecar to 2 GiB

- **Found by** the model-run test of the Redis protocol. 100 connections each pipelined 1,000 `EVAL` with a value in the script's text. The budget was 562 MiB.
- **Cause:** a pending command kept its compiled script after the cache had evicted it, and nothing charged for that. Nor did anything charge for the rows that a running script had written.
- **Fix:** a pending command keeps only the source. A session executes its commands once their distinct sources pass 256 KiB, and segments and transactions charge for them.
  A run compiles an evicted script again, within its reservation. Code that is evicted during a run, and a draft's rows, are charged to the memory for replies.
- **Rejected:** charging each pending command for its compiled script. Thousands of connections share one cached script, and would have been refused for memory that exists once.
- **Test:** `script_memory_test.go` in `internal/redis/resp`.
- **Cost:** a script that is evicted while it waits is compiled twice. Not measured.
