# Idle connections of a removed password kept their slots and memory

**Found by** the model-run test of the clients.

**How it showed.** 500 idle connections filled a sidecar's limit. 40 s after their password was removed, a valid client was still refused. Open `MULTI`s kept the pool for commands in the same way.

**Cause.** Only input made a session check its password.

**Fix** (`resp/session.go`). An idle session checks it every 5 s, and closes. A busy one ends through the refusal of its pipeline, so that no library resends applied writes.

**Test.** `TestIdleConnectionOfRemovedPasswordCloses`.

**Cost.** With a password file, one deadline per read, and one wake-up per idle connection every 5 s. Not measured.
