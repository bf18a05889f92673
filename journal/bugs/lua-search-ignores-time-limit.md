# One `string.find` ignored the time limit

- **Found by** a model-run test of the Lua evaluator. A plain search for 750 KB took 16 s, and a `SET` on another connection waited as long.
- **Cause:** `strings.Index` cannot be interrupted, and a script can make its fixed rolling hash collide at every offset. By reading, table keys with one hash did the same to `cjson.encode`, `unpack` and a rehash.
- **Fix:** a pattern above 64 bytes is searched with a random multiplier, and each comparison checks the limit. So does each step along a table's collision chain. The other library functions are linear or check the limit in their loops.
- **Test:** `TestPlainSearchIsNotQuadratic`, `TestPlainSearchFindsLongPatterns` and `TestCancellationInterruptsCollisionChain`.
- **Rejected:** searching in bounded steps keeps the limit, but is quadratic also for harmless input.
- **Cost:** not measured. A long pattern is searched without vector instructions.
