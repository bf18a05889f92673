# Named Redis actions behind a connection pool were never shed

**Found by** the model-run test of overload, with `kvbench run overload-redis-actions --rate 632`.

**How it showed.** At five times the capacity, goodput fell to 0, 88 to 96% of the actions timed out, refusals took 1.2 to 2 s at p99, and the run ended without
a recovery, in 6 of 6 runs on a quiet machine with 32 vCPUs.

**Cause.** The sidecar's own admission control ignored named actions, and left them to the gateways. But a pool of 2,048 connections is a closed loop, and an
ordered pipeline sends a few commands at a time. By reading, the servers' delay then stays near their limit while each pipeline takes most of a second and the
real queue is in the pool. Actions that time out early also look short to the servers, which raises that limit. The servers' side was not traced.

**Fix.** The sidecar measures the reply waits of named actions as it does the others', and applies its level once, at an action's first command, by the action's
rank and priority. Only served rounds count toward the projected wait, or refused actions would make every pipeline look one round long.

**Test.** `resp.TestLongReplyWaitsShedNewNamedActions`. With the seeds 1761766168, 1130134029 and 3184690642, goodput was 0.61, 0.69 and 0.77 of the capacity,
no action broke or timed out, refusal p99 was 2 to 4 ms, and recovery took 4.5, 0.25 and 0.25 s. Three new seeds on a later build (3964069840, 1265715012 and 3965941009)
gave a goodput of 0.61, 0.64 and 0.66, no broken action or timeout, a refusal p99 of at most 2.4 ms, and recovery in 0.25 s.

**Cost.** Each round of a named action takes the controller's mutex; not measured. More than 128 concurrent pipelines of named actions can be refused by the
sidecar alone.
