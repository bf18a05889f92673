# `#`, `table.insert` and `pairs` differed on tables with holes

- **Found by** a model-run comparison of Lua interpreters with Valkey. After `t[1000] = 1`, `#t` was 1000 instead of 0, and `table.remove` inside `pairs` skipped a key.
- **Cause:** gopher-lua's length is the highest index. Lua's is a border, found by a binary search that depends on the sizes of the table's array and hash parts.
- **Fix:** a table with Lua's structure and rules of growth. A list keeps the other keys in the order of insertion, as before: scripts compare encoded JSON with stored text, and Redis's and Valkey's string hashes differ anyway.
- **Test:** the `tableProgram` part of `TestGeneratedLuaEqualsValkeys`, and `TestFieldsKeepTheirInsertionOrder`.
- **Limit:** where a table has holes and also deleted string keys, its growth depends on the string hash, so the border can be another than Valkey's. Lua allows any.
- **Cost:** `pairs` visits sparse integer keys in the order of insertion, no longer ascending.
