# Loops, constructors and varargs were compiled wrongly

- **Found by** the model-run test of the Redis protocol. `for k in next, t` started from a stale register, `{a, n = f()}` had two elements, a call after 50 elements overwrote the first, and `break` left closures on dead registers.
- **Cause:** separate defects of gopher-lua's compiler. It also read the local in `n + f()` before the call, where Lua reads it after, and had no implicit `arg`.
- **Fix:** [the evaluator](lua-and-keeps-old-value.md), which also has the cost.
- **Test:** `TestResultsEqualLuas` and `TestGeneratedLuaEqualsValkeys`.
- **Left as it is:** Lua 5.1 stores the literals `0` and `-0` of one function as one constant, whichever comes first. Here each keeps its sign.
