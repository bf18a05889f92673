# A closing connection withheld its refusals

- **Found by** the model-run test of the security fixes. A client sent a 5,000-byte `SET` every 50 ms without waiting. After SIGTERM it got no reply for 15 s, and about 296 commands stayed unanswered.
- **Cause:** [the refusal of the rest of a pipeline](shutdown-closes-mid-pipeline.md) was sent only at 64 KiB or at its end, and the drain timeout came first.
- **Fix:** the refusals are sent every 250 ms, except for the latest. Sending that one too would let a client that waits for each reply keep the connection open.
- **Tests:** `TestClosingConnectionAnswersClientThatKeepsSending`, `TestClientThatWaitsForRepliesDoesNotExtendShutdown`.
- **Left to [another fix](busy-connection-delays-shutdown.md):** such a connection still lasted until `--drain-timeout`.
- **Cost:** not measured.
