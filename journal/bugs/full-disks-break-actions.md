# Disks that fill break the actions in progress (open)

**Found by** `overload-30m` on small disks, where 7% of the actions failed after a write. [full-disks.md](../full-disks.md#disks-that-fill-during-an-overload) has the runs.

**Cause.** Once a majority's disks reach their reserve, every write that adds data is refused, also in an action that has already written. No overload is needed; it only makes the disks cross the reserve again and again.

**No fix was tried.** Letting every action in progress use part of the reserve would only move the threshold, because an action that begins with a read is always admitted.
The SDK would have to mark an action that has added data, which needs a new field in the request and in the encoded action.

That mark would not remove the issue either. While a few of many nodes are full, nearly every action has written elsewhere first, so marked writes would use up the reserve. A time limit on them brings the
refusals back after some seconds. An action that begins with a delete breaks for the same reason, because deletes must pass. Only refusing all writes of the whole cluster for one full shard would avoid that.

**Test.** `sim.TestExpectedFailureFillingDisksBreakActionAfterItsWrite`.
