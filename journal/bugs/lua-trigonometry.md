# Lua's trigonometric functions differed from Valkey's in the last digits

**Found by** a model-run comparison of Lua interpreters with Valkey. **Partly open.**

**Cause.** Valkey calls the C library, and kvgate called Go's `math`, which is less accurate. `math.sinh(710)` was even infinite.

**Fix.** The circular functions and their inverses are computed in double-double arithmetic and rounded to the nearest double, after an exact reduction of the angle. The hyperbolic
functions use the identities that C libraries do. Results of 50,000 random arguments that differ from those of Valkey on glibc 2.36:

| | `sin` | `cos` | `tan` | `asin` | `acos` | `atan` | `atan2` | `sinh` | `cosh` | `tanh` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 12,381 | 14,761 | 17,871 | 16,167 | 15,490 | 9,281 | 9,013 | 13,831 | 5,203 | 10,396 |
| After | 89 | 70 | 123 | 72 | 39 | 26 | 17 | 60 | 27 | 24 |

**Why the rest stays.** Valkey has no single result to match. The C library does not always round to the nearest double, and selects its code by the processor. On one machine,
`sin` of 141 of the integers up to 200,000 changed with `GLIBC_TUNABLES=glibc.cpu.hwcaps=-AVX2,-FMA`. Calling the host's library would need cgo, and would let two sidecars disagree.

**Tests.** `TestTrigonometryEqualsCLibrarys`. `redis/check_lua_trigonometry.py` in `test/knownissues` shows the rest, in 3 of its 1,000 results.

**Cost.** A script that formats one result per argument took 5.8 to 8.9 µs for each instead of 5.6 to 6.9, in one run.
