# A script with the time in its keys never committed

- **Found by** a model-run test of the Lua evaluator. A script that set 300 to 650 keys named after `TIME` took five times its 0.7 s, and so passed `--timeout` on an idle cluster.
- **Cause:** [the rerun with a later clock](script-time-goes-backwards.md) fetched all rows a second and a third time, and then waited.
- **Fix:** an unconditional write that finds no rows observes nothing, so it causes no rerun. For other commands, the rerun stops at its first uncached row, and the next one leads by 1.5 times the first run.
- **Test:** `TestScriptWhoseClockSelectsItsRowsFetchesThemAtMostTwice`.
- **Rejected:** ignoring all absent rows. A script that sees a deletion could then have a clock before it.
- **Cost:** a script that reads rows selected by the time still takes about 2.5 times one run, by calculation.
