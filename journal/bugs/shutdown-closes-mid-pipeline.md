# SIGTERM closed a connection in the middle of a pipeline

- **Found by** a model-run test of the sidecar's ordering. redis-py, slowed by another thread, resent its pipeline to the restarted sidecar, and an `INCR` applied twice.
- **Cause:** the refusal of the rest ended after 100 ms of pauses, after 1 s, or at a full backlog. It did not start if the signal came between two parts.
- **Fix:** a closing connection that has recently sent a long part is answered until it pauses for 250 ms. That also covers a removed password.
- **Test:** `TestShutdownAnswersPipelineOfSlowSender`.
- **Limit:** a client that sends for longer than `--drain-timeout` loses its connection, as at a crash.
- **Cost:** such a connection delays a shutdown by 250 ms, and one that never pauses by `--drain-timeout`.
