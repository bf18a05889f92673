# After `pcall` caught an error, closures lost their shared locals

- **Found by** the model-run test of the Redis protocol. A script that skipped a malformed record with `pcall` stored a total of 1 instead of 321.
- **Cause:** gopher-lua closes the upvalues of every frame at an error, also of those below the `pcall`.
- **Fix:** [the evaluator](lua-and-keeps-old-value.md), which also has the cost. A captured local lives in a cell of its own, so nothing needs closing.
- **Test:** `TestResultsEqualLuas` and `TestGeneratedLuaEqualsValkeys`.
