# `shard split` failed with "may have applied" during a transfer of the leadership

**Found by** a run of the tests under the race detector, in `TestCommandsOnACluster`.

**How it showed.** A split right after another exited with 6, although nothing had been proposed.

**Cause.** The controller balances leaders after a split. The command took the leader's `not_leader` for an unknown outcome, and did not try again.

**Fix.** That refusal precedes the proposal, so the command repeats with a new view for up to 3 s, as it does for a shard without a leader. It then exits with 4.

**Test.** `TestSplitWaitsForAShardThatIsChanging`.

**Cost.** The split of a shard without a leader fails 3 s later.
