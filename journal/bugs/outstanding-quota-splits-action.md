# `max_outstanding_calls` refused actions after their first write

- **Found by** a model-run test of tenant quotas.
- **Cause:** the limit treated new actions and those in progress alike, so new ones took the room that admitted ones needed.
- **Fix:** as with `max_calls_per_second`, actions in progress may use twice the limit. Their batch's own size is not counted, or a large one would never fit beside new actions.
- **Measured** with a limit of 20, one gateway, and 100 goroutines that ran actions of three write batches for 3 s. One run each:

| Calls per stage | Before: finished, refused midway | After |
| --- | --- | --- |
| 1, 1, 1 | 4,177, 1,857 | 7,861, 0 |
| 1, 4, 1 | 1,954, 4,078 | 4,120, 985 |
| 1, 10, 1 | 714, 6,565 | 1,730, 2,293 |
| 1, 50, 1 | 130, 7,616 | 578, 3,006 |

- **Actions that widen** after their first stage could still pass twice the limit together, because the gateway cannot know their width at admission. Their requests now wait in
  order, and count as outstanding meanwhile, so no new action starts before they have drained. The general limits on calls and bytes bound that queue.
- **Rejected:** exempting actions in progress would void the limit for busy Redis connections, which count as in progress, and for any client that sets the flag. Refusing new actions for 40 ms after
  a midway refusal cut the finished actions fivefold, and raised the share of midway refusals (341 and 736 for 1, 10, 1). Limiting only the mean over a second needs no queue, but would leave no bound at any instant; it was not built.
- **Tests:** `quota.TestActionsInProgressTakeTurnsAboveTheOutstandingLimit`, `gateway.TestTenantOutstandingLimit` and `gateway.TestOutstandingLimitCompletesActionsThatWiden`.
- **Cost:** a tenant can have twice its limit and one batch running. A client that marks every request as in progress waits instead of being refused.
