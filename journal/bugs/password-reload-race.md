# Commands ran with a password that was removed long before

**Found by** the model-run test of the Redis protocol: up to 11 of 250 writes that reached an idle sidecar together.

**Cause.** The first check after a second reloaded the file, and the others used the old passwords meanwhile.

**Fix** (`sidecar/passwords.go`). A check waits for a reload that is due. A timer alone would leave the same gap after a pause of the process.

**Test.** `TestConcurrentChecksWaitForTheReload`.

**Cost.** Commands wait for one read of the file each second; not measured.
