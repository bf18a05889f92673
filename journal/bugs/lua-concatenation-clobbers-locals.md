# `key = prefix .. key` on a last parameter failed or gave nil

- **Found by** the model-run test of the Redis protocol. Helper functions returned nil, or failed after earlier writes.
- **Cause:** kvgate rewrote `..` to a call, and gopher-lua built that call in the parameter's register.
- **Fix:** [the evaluator](lua-and-keeps-old-value.md), which also has the cost. Nothing is rewritten.
- **Test:** `TestResultsEqualLuas` and `TestGeneratedLuaEqualsValkeys`.
