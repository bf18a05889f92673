# In a script, `x = call() and y` left x unchanged

- **Found by** the model-run test of the Redis protocol. With `ok = redis.call('SET', k, v, 'NX') and ok`, two owners got one lock. Of 50,000 generated programs, 9% differed from Valkey, most without an error.
- **Cause:** gopher-lua's compiler tests the left operand in a temporary register and never copies it to the target. It has many such defects.
- **Fix:** `redisscript` compiles each node of the syntax tree to a Go closure, and has its own calls, tables and libraries. It charges for memory directly, the goroutine's stack included.
- **Test:** `TestResultsEqualLuas` and `TestGeneratedLuaEqualsValkeys`. `go test ./test/redis -run GeneratedLua -lua.seed N -lua.programs M` runs more programs.
- **Rejected:** v1.1.2 is gopher-lua's newest release. Rewriting the tree around each defect passed the reported cases, but its first version still miscompiled 6 programs in 10,000.
  mmcdole/lunar was nearly exact, but one `string.rep` took 960 MiB under a limit of 32 MiB. The other modules are Lua 5.2 or later, or need cgo.
- **Cost:** about 1,500 lines more to maintain. In one run on a busy machine, `return 1` took 3 µs instead of 36, and a loop of 1,000 calls and stores 0.6 ms instead of 1.2.
