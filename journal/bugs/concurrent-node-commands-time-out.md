# Concurrent `node drain` commands timed out beside a paused node

**Found by** the model-run test of recent fixes. No release had the bug: it came from [the condition on the state's version](admin-retry-denies-change.md).

**How it showed.** Of six concurrent drains beside one paused node, three exited with 6.

**Cause.** Each commit fences all waiting commands, and a fenced attempt collected a view first, which takes 500 ms beside a silent node.

**Fix.** An action that cannot have applied yet is fenced before the view. All six drains succeed.

**Test.** `TestFencedRequestDoesNotWaitForASilentNode`.

**Cost.** None.
