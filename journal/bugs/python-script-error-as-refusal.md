# Python reported a script that had written as refused

**Found by** the model-run test of recent fixes.

**How it showed.** A script incremented a key and returned an error that starts with `LOADING`, or `ERR max number of clients reached`. The blocking client raised
`UnavailableError`, which means not applied.

**Cause.** redis-py parses those replies as connection errors. The hiredis parser returns one that `can_read` has cached, and the package took it for a failure
before the write.

**Fix.** An error among the replies is always classified as a reply. Only that of `KVGATE.ACTION` can be the connection's. Where redis-py raises it instead,
the outcome is unknown.

**Test.** `test_error_of_a_script_that_has_written_is_no_refusal`.

**Cost.** None.
