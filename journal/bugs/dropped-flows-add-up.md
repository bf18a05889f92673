# Dropped flows on two hops at once took over 5 s

**Found** in the simulation, when [dead connections](../liveness.md) were first handled.

**Symptom.** With the flows of a client and of its gateways dropped together, writes took up to 5.6 s, and some ended with `outcome_unknown`.

**Cause.** A connection is checked only while it is used. The gateway got no request until the client had replaced its connection, and only then began its own 2.1 s of silence.

**Fix.** A gateway's connections to storage nodes count their idle time as silence once a ping goes unanswered, and the first call that waits on one of them
makes all be pinged. The second hop then has new connections after 0.85 s.

**Failed attempts.** Counting only from the last read missed the connections on which a long poll had been answered, in a third of the runs.
Counting idle time on every connection failed `TestTwoSecondPauseCausesNoDial`: a short pause of a gateway would get a dial from each client that had been idle.

**Test.** `TestDroppedFlowsOnAllHopsAreReplacedWithinFiveSeconds`.

**Cost.** A storage node that pauses for 0.85 s gets one dial from each gateway whose connection had been idle and is used meanwhile.

**The HTTP, Redis and admin ports cannot do better.** Only the end that opened a connection can replace it, and there that is the caller's library. Whatever the server sends, a reset too, is
dropped with the flow. The caller's timeout ends its wait, and its next connection is served at once. The 30 s only bound how long the server keeps its dead socket.
