# `Dial` failed on a round trip above 250 ms

- **Found by** the model-run test of the SDK. Through a proxy with 280 ms, a command failed whatever its timeout.
- **Cause:** TCP, TLS, the preface and the first list had 1 s together, and each try started from nothing.
- **Fix:** they have 3 s, which doubles up to 12 s in each round that times out. The client's later dials get at least twice the time that the first one took. A running client
  asks its next candidate after 250 ms, so the longer timeout delays no failover.
- **Test:** `TestClientWorksOverSlowLink`.
- **Cost:** beside a silent seed, a rejected credential is reported after 2 s, not 1 s.
