# `status --check` permitted a stop beside a wrong clock

**Found by** the model-run test of operations.

**Symptom.** With one clock 2 s ahead the check passed, and the stop of another node then failed every write with a TTL.

**Cause.** Two live voters start a TTL only if their clocks agree. Only a leader compared clocks, and only once a voter was down.

**Fix.** Each node reports the peers whose clocks differ by the leader's own rule. The status names such pairs of voters, and `--check` and `--wait` exit with 7. The shards
do not count as under-replicated, because their data is safe and no repair would help.

**Tests.** `TestStatusNamesAWrongClockWhileAllVotersRun`, `TestCommandsThatPermitAStop`.

**Cost.** A rolling restart waits until the clock is corrected. Two new fields; a conflict between two nodes of an earlier release is not seen.
