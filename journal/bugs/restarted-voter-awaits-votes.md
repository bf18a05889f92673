# A restarted voter waited for the votes of an old term

**Suspected** from reading [the fix for elections on slow disks](elections-livelock-on-slow-fsync.md), and reproduced in the simulation.

**Symptom.** Beside a dead leader and a busy voter with fsyncs of 1 s, a restarted voter with the longest log served after 11.4 s instead of 8 s.

**Cause.** Loading a term counted as its start, so the only voter that could win waited 8 fsync times for votes that nobody had cast.

**Fix.** Only a term that starts while Raft runs is awaited.

**Test.** `TestRestartedVoterWithLongestLogAwaitsNoVotes`.

**Cost.** A voter that restarts during an election can cancel it once.
