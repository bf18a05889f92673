# A client that sent a long pipeline before reading deadlocked with the sidecar

**Found by** the model-run test of the Redis protocol.

**Symptom.** 300,000 `GET` of 1 KB values, sent before any reply was read, stalled for 30 s until the sidecar closed the connection. Default clients then send the pipeline again.

**Cause.** At 64 MiB of unread replies the session stopped reading, and the client was blocked in sending.

**Fix.** While a session waits for its client to read, `input.readAhead` keeps receiving, charged to the pool for commands. If that has no room either and the client has read
nothing for 0.5 s, the session parses and only counts the remaining commands, and answers each with `OVERLOADED` once the client reads. That takes no memory, at any length.

**Test.** `resp.TestClientThatSendsBeforeItReadsGetsEveryReply`.

**Cost.** Such a connection can hold half of the free memory for commands, but only once it has authenticated (`TestUnauthenticatedClientGetsNoReadAhead`).
