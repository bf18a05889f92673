# A closing connection withheld its refusals

- **Found by** the model-run test of the security fixes. A client sent a 5,000-byte `SET` every 50 ms without waiting. After SIGTERM it got no reply for 15 s, and about 296 commands stayed unanswered.
- **Cause:** [the refusal of the rest of a pipeline](bug-shutdown-closes-mid-pipeline.md) was sent only at 64 KiB or at its end, and the drain timeout came first.
- **Fix:** the refusals are sent every 250 ms, except for the latest. Sending that one too would let a client that waits for each reply keep the connection open.
- **Tests:** `TestClosingConnectionAnswersClientThatKeepsSending`, `TestClientThatWaitsForRepliesDoesNotExtendShutdown`.
- **Not fixed:** such a connection still lasts until `--drain-timeout`, or 30 s after its password is removed, and its last commands have no reply. It sends the same bytes at the same times as
  a slow sender of one pipeline, and socket buffers hide whether it reads. Closing earlier would make that sender apply its writes twice.
- **Cost:** not measured.
