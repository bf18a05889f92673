# A paused storage address made a command report an untrusted server

**Found by** a model-run test of the fixes for seeds.

**How it showed.** With TLS, storage nodes in `--address` and one of them paused, `put --timeout 2s` exited with 8.

**Cause.** The command first tries the addresses as gateways. That waited for the paused node until the timeout, which the request for the gateways' addresses shared.

**Fix.** Each of the three steps has its own timeout. Ending the first at a denial, or at half of the timeout, would fail a slow gateway that is valid.

**Test.** `integration.TestSecureStorageAddressesBesideASilentOne`.

**Cost.** After a denial, connecting can take up to three times `--timeout`.
