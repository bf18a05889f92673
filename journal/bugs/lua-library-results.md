# Lua's libraries gave other results than Valkey's

- **Found by** a model-run comparison of Lua interpreters with Valkey, and by generated calls. `math.floor(math.log10(1000))` was 2, `7 % 0.7` was not 0, `1.1 ^ 10` had other digits, and `table.sort` ordered ties differently.
- **Cause:** the functions used Go's `math`, `fmt` and `sort`, which round, pad and pivot differently from C and Lua.
- **Fix:** powers and logarithms use double-double arithmetic, `string.format` follows C's flags, and the sort follows Lua's quicksort.
- **Test:** the `libraryProgram` part of `TestGeneratedLuaEqualsValkeys`, and `TestResultsEqualLuas`.
- **Limit:** the C library is not correctly rounded either, and differs between platforms, so rare last digits still differ. Trigonometry has [its own entry](lua-trigonometry.md).
- **Cost:** a loop with `^` took about 2 µs per iteration instead of 0.5, in two runs on a busy machine.
