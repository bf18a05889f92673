# import-redis never finished if its source closed idle connections

**Found by** a model-run test of the clients and connectors.

**How it showed.** With the source's `timeout` at 5 s and a quota of 1,500 calls/s, every run exited with "source: INFO: EOF" on its first page, so no repeat
advanced. A gateway's pause of 8 s ended an import too.

**Cause.** The connections to the source were opened once, and are idle while the destination is written.

**Fix.** Every use of a connection, `SCAN` and `INFO` included, first sends `TIME`, and replaces a connection that does not answer. The new one must report the
same `run_id`, because a cursor holds for one process. Pings in the background would not have helped with a proxy that closes connections by age.

**Test.** `TestImportRedisIsExact/replaces_closed_idle_connections` and `continues_its_scan_in_no_other_process`. The tester's script copies all 20,000 keys in one run.

**Cost.** One more round trip to the source for each pipeline of keys; not measured. A source that reports no `run_id` still ends the import when it closes a connection.
