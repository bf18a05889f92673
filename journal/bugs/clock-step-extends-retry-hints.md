# A step of a gateway's clock gave retry hints of an hour

**Found by** a model-run test of the core, which shifted the wall clock of one process.

**How it showed.** After the clock was set back by 1 h, refusals over HTTP had hints of up to 3,577 s instead of 10 ms.

**Cause.** Times in atomic variables were stored as `UnixNano`, which drops Go's monotonic reading. The same held for a tenant's contention mark, the gateway's unavailability
ratio, and the refusal of an action in the SDK and the sidecar.

**Fix.** All of them use `monotonic.ConvertToNanos`. The remaining uses of `UnixNano` select a phase, or compare with a kernel timestamp.

**Test.** `TestWallClockStepExtendsNoBackoffOrMark`.

**Cost.** One subtraction of times per use; not measured.
