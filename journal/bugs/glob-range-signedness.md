# Glob ranges across 0x7f differ from Valkey on x86 (no bug)

- **Found by** a model-run test of the Redis protocol.
- **How it showed:** of 256 one-byte fields, `HSCAN MATCH [\x00-\xff]` returns all from the sidecar, and 2 from Valkey 9.1 on x86-64. Of 600 random ranges in `KEYS`, `SCAN` and `HSCAN`,
  the 289 with one bound on each side of 0x7f differed, and the other 311 agreed.
- **Cause:** `stringmatchlen_impl` in Valkey's `src/util.c` widens plain `char` to `int`. That type is signed on x86, where `\xff` is -1, and unsigned on ARM Linux. So Valkey's result depends on its platform. It was not run on ARM.
- **Decision:** the sidecar keeps unsigned order, which is the order of its keys and fields. Signed order would make `[\x00-\xff]` omit nearly every key. `docs/redis.md` states the rule.
- **Test:** `resp.TestGlobRangeComparesUnsignedBytes`.
