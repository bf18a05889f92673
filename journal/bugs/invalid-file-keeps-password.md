# An invalid password file kept removed passwords valid

**Found by** the model-run test of the guards. After the file was emptied, deleted or given a short comment, the old password worked until a restart, with no log line.

**Cause.** The reload's error was dropped. A long comment also became a password.

**Fix** (`sidecar/passwords.go`). A timer reloads the file. One invalid reload keeps the passwords, since a rewrite may be in progress. The second leaves only the valid lines, and logs a warning.
A line that starts with `#` and a space is a comment.

**Test.** `TestRemovedPasswordEndsWhateverReplacesIt`.

**Cost.** A file that is unreadable for over a second closes the clients' connections.
