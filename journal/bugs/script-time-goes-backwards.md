# `TIME` went backwards between scripts on one key

- **Found by** the model-run test of the Redis protocol. With two sidecars, 112 of 572 scripts read a stored time that was later than their own `TIME`, by up to 58 ms.
- **Cause:** the clock was that of the first fetch, but a row is validated only against its own, later fetch. TTLs had the same defect.
- **Fix:** rows carry no time of writing, so a script that has used the clock runs again with the time of its last fetch, on the cached rows.
  If the time selects its rows, as in `INCR key:now`, that run fetches again and would never catch up. The next run therefore takes a time ahead, and its commit waits for that time.
  `math.random` has one seed for all runs of a request, so that it selects the same rows.
- **Test:** `script_clock_test.go` in `internal/redis/resp`.
- **Cost:** a script that uses the clock and whose fetches span more than one millisecond runs twice in the sidecar, without another round trip.
  One whose rows depend on the millisecond needs two more rounds of fetches and a wait about as long as one. Not measured.
