# HTTP clients that retried at once got timeouts instead of refusals

**Found by** the model-run test of overload.

**How it showed.** In a burst of one tenant's HTTP clients with three immediate attempts, beside SDK tenants, 29 to 41% of the actions timed out.

**Cause.** The gateway pauses a connection that returns before its hint. The pause lasted until the request's own deadline, so the 429 left just as the client
gave up, and the client then closed the connection.

**Fix.** A pause takes at most half of the request's timeout, as the wait of a large read does. A request whose hint lasts longer is refused then.

**Test.** `httpapi.TestConnectionThatIgnoresItsHintIsPaused`, whose case with a timeout of 10 ms required the refusal after 10 ms, and requires it after 5. On a
quiet machine with 32 vCPUs, at three times a capacity of 1,900 actions/s for 12 s: 17,213 failed actions before (one run, invalid because the generator lagged),
and 1 and 0 after (two runs). At least 99.94% of each other tenant's actions succeeded.

**Cost.** Such a client's three attempts still take 0.9 to 1.8 s at p99, which is the pause. A client that does not send its timeout can still give up during pauses.
