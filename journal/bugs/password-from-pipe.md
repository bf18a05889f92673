# A password from a pipe expired after a second

**Found by** the model-run test of the security fixes. With `--password-file <(command)`, a sidecar stayed ready and answered `WRONGPASS`.

**Cause.** The reload of [invalid-file-keeps-password.md](invalid-file-keeps-password.md) found the pipe empty.

**Fix** (`sidecar/passwords.go`). A file that is not regular is read once. `/readyz` fails while no password is valid.

**Tests.** `TestPasswordFromPipeStaysValid`, `TestSidecarWithoutValidPasswordIsNotReady`.

**Cost.** Rotating a password that comes from a pipe needs a restart.
