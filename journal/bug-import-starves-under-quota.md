# An import under a tenant's quota ended as an outage

**Found by** the model-run test of operations.

**Symptom.** At 200 calls per second, `import` exited with 6 after 2 minutes, while it wrote at the full quota.

**Cause.** Its 16 lanes race for the quota, and one lost for all of `--retry-timeout`.

**Fix.** Overload restarts the timeout in the sender of `import` and `import-redis`, as it already did for `restore`. A batch that also meets an outage counts as that.
Restarting it only on another lane's progress was rejected: under a small quota, one batch's debt can outlast the timeout.

**Test.** `TestOnlyAnOutageCountsTowardTheSendersTimeout`.

**Cost.** An import into a cluster that stays overloaded runs until it is interrupted.
