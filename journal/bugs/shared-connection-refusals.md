# One unavailable shard refused most commands of a shared connection

**Found by** a model-run test of the sidecar's ordering.

**How it showed.** One connection carried 200 `SET` per second, of which 1 in 50 was for a shard without a quorum. About 70% of the others were refused.

**Cause.** Whatever arrives before a write's refusal [must be refused with it](write-overtakes-refusal.md). The gateway refused such a write at once, but the sidecar's SDK
waited out two retry hints, 240 ms in all, and the connection's commands queued meanwhile.

**Fix.** The rule stays, and the wait goes. A gateway's refusal has the age of the shard's outage. If that had reached half of the timeout before the operation started, an adapter's
operation tries its other gateways without a pause. The same load then had 4 of 1,960 refused, in one run.

**Rejected.** Serving the commands behind the write: `set(data); set(ready)` of one caller is the same input. No retry at all: another gateway may reach the shard.

**Tests.** `client.TestExecuteIndependentWaitsOnlyForRecentOutage` and `gateway.TestRefusalHasAgeOfOutage`.

**Limit.** Commands still queue, and are refused, in the first second of an outage, while nodes do not answer at all, and behind a gateway of an earlier release.

**Cost.** One field in `ResultDetail`, which earlier releases ignore. A sidecar's command in the last 240 ms of an outage of over a second is refused instead of delayed.
