# A script that took over 2 s never committed

**Found by** the model-run test of the Redis protocol.

**How it showed.** With a raised `--timeout`, a script of 15,000 single reads ran again and again until its deadline.

**Cause.** A commit whose time is over 2 s old is a conflict, so that no TTL starts far in the past. Every script sent its time, and a rerun fetched
its rows again.

**Fix.** A draft sends its time only if a command has used the clock. If that time was too old, the rerun keeps the fetched rows, so it is fast. The
commit validates them as usual.

**Test.** `TestSlowDraftCommits`.

**Cost.** Not measured.
