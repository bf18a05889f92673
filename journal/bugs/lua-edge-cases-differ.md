# Edge cases of Lua differed from Valkey without an error

- **Found by** a model-run test of the Lua evaluator. `pairs` gave `bac` for `{[2]='b', [1]='a', [3]='c'}`, a timestamp with 7 decimals was stored as other text, and `rawget(_G, 'cjson')` was nil.
- **Cause:** the generated programs did not cover them. A sequence can lie in a table's hash part, Valkey selects a number's notation by its count of decimals, and globals load at their first use.
- **Fix:** a traversal continues the array through the hash part, numbers use Valkey's notation, and `_G` loads every global. Also as in Valkey: zero bytes in patterns, `getmetatable('')`, `"\256"`, a comment `--[=`,
  `(true and a) + f()`, overflow in `tonumber`, JSON keys from 2^31, `string.gfind`, `math.mod` and the version constants. A RESP3 reply table is refused also if it has elements.
- **Test:** `compatibility_test.go` in `internal/redis/redisscript`.
- **Left as it is:** library tables stay writable within a run, since an error would only break scripts that work. Valkey's Grisu2 digits are not always the shortest.
- **Cost:** not measured. A script that relied on `\0` in a pattern needs `%z`, as in Redis.
