# A backup copied a leader that was marked corrupt

**Found by** a model-run test of the rules for corrupt leaders.

**How it showed.** While the only correct replica was down and the shard refused calls, `backup` and `export` exited with 0 and had the old value of 20 of 20
keys. `status --check-service` exited with 0 too.

**Cause.** Only the execution of calls checked the mark.

**Fix.** `TakeLeaderSnapshot` checks it too, so those commands wait as for any unavailable shard, and the leader reports the refusal reason `corrupt_leader`.

**Test.** `TestRepairKeepsOnlyCorrectReplicaWhileItIsDown`.

**Cost.** One new value in the status.
