# A test of the Node package failed when its sidecar was short of CPU

**Found by** a run of `test/chat` on loaded cores.

**How it showed.** "actions that share connections keep their own deadlines" failed once. Its burst of 200 actions, repeated on four oversubscribed cores,
failed in 1 of 176 runs with `OVERLOADED ... this process is short of CPU and is shedding new actions`.

**Cause.** The test, not the product. It turns off the protection of the storage nodes and the gateways, but the SDK in the sidecar still sheds named actions while
its own goroutines wait for a CPU. That level would also refuse the Python and Node tests that shared the sidecar at that time.

**Fix.** The burst has its own file and its own sidecar, and starts a new action after an `OverloadedError`, as `docs/packages.md` tells callers to. Any other error
fails it. The results must still be exactly 1 to 200, which also shows that no refused increment was applied. On the same cores, 600 of 600 bursts passed, with 522 refused actions among them.

**Test.** `clients/node/test/burst.test.js`, started by `TestPackages`.

**Cost.** None.

**Review.** A second model found that retrying every `OverloadedError` hid a planted refusal on shared connections, so the test retries only the refusal for a lack of CPU.
