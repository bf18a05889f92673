# Without a password, a Python write had an unknown outcome

**Found by** the model-run test of the clients.

**How it showed.** `OutcomeUnknownError` with `NOAUTH` in its message, in every run of the stage.

**Cause.** redis-py raises `NOAUTH` and `ERR max number of clients reached` as connection errors, and the package took each of those for a lost reply.

**Fix.** If that error is the reply to `KVGATE.ACTION`, no command has run, and the writes get it as their failure. At a later position it may be a script's own error, and the writes without a reply stay unknown.

**Test.** `test_rejected_connection_leaves_no_unknown_outcome`.

**Cost.** None.
