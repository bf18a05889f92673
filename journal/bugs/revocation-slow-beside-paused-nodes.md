# `token revoke` takes seconds beside paused storage nodes: no broken promise

**Found by** a model-run test, as a lead: up to 4.9 s with two nodes paused.

**Method.** Six storage nodes and two gateways. The two nodes of one zone were paused 0 to 3 s before each command. After it, the token was tried with gets and puts on open and new HTTPS connections
to both gateways, and again after the nodes resumed. In 12 runs a connected sidecar tried it too.

| Build | Commands | Time | Exit code 7 | Calls accepted after exit code 0 |
| --- | --- | --- | --- | --- |
| This release | 32 | 3.7 to 9.0 s; 0.08 s without a pause | 5 | 0 |
| bddeed1 | 9 | 1.5 to 6.5 s | 3 | 0 |

**Why it is no bug.** `--timeout`, 5 s by default, bounds a request, and the command sends one to read the tokens and one for the change. No document bounds their sum.
Exit code 7 is the documented result when a gateway has not confirmed, and it named a gateway that still accepted the token. Both commands that were repeated during the pause exited with 0.

**Cause of the time,** by reading. Each status waits for the reports of the silent nodes, and [a revocation fetches two](revocation-misses-starting-gateway.md).
An idle gateway whose poll is on a paused node notices that only after about 5 s.
