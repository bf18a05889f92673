# A TTL that a script set was short after a pause of the leader's clocks

**Found by** the model-run test of the store, as a gap in [the fix for plain writes](ttl-short-after-both-clocks-pause.md).

**How it showed.** After a pause of 120 ms, 39 of 96 keys that `EVAL` had set with a TTL expired up to 115 ms early. `TIME` was behind by as much.

**Cause.** A script's clock comes from the fetch of its rows, which used no fresh reading of another voter. The commit's reading does not move that clock.

**Fix.** The leader reads such a fetch after another voter has read its clock, also if the fetch goes through the log. A conflict cannot lower the clock.
Without a trusted reading the fetch proceeds, since the script may set no TTL, and a commit that sets one is refused. Quorum reads never serve a fetch.

**Test.** `TestScriptClockFollowsPauseOfLeadersClocks`, `TestScriptReadsBesideOneWrongClock`, `TestConflictDoesNotLowerScriptClock`.

**Cost.** The reading travels beside the confirmation of the term, so a fetch gains a worker's wake-up and no longer overlaps with that round trip. One that goes through the log gains a round trip. Not measured.
