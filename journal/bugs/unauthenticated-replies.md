# Redis clients without a password use the shared pool for replies

**Found by** the model-run test of the guards, by reading.

**Symptom.** While 200 connections without a password sent `PING` and read nothing, an authenticated `GET` of 3 MiB took up to 1.1 s. None was refused.

**Cause.** Unread `NOAUTH` replies were charged to the pool of all connections, up to 64 MiB each, so large replies waited for the evictor.

**Fix.** Such a connection executes nothing more while 2 KiB wait for it, and those are not charged. The longest `GET` then took 0.17 and 0.24 s, against 0.13 s without those connections.

**Test.** `TestUnreadRepliesWithoutPasswordStayOutOfThePool`, `TestClientWithoutPasswordHoldsFewReplies`.

**Cost.** None for a client that authenticates.

**The first fix** allowed 64 KiB, and as much again in the output buffer. The sidecar peaked at 350 to 440 MiB, but 200 such connections had only 27 MiB live: the rest was the collector's
headroom, which is inside the sidecar's bound. Those 135 KiB each would have been 1.3 GiB at the limit of connections.
