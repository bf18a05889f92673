# Another run of a stage reported a script that had written and then failed as not applied

**Found by** the model-run test of the clients, in Python. Node had the same logic.

**How it showed.** A script incremented a counter and returned an error. A second run of its stage, during an outage, raised `UnavailableError` or `DeadlineExceededError`, while the counter was 1.

**Cause.** A write with an error did not count as applied, so it was sent again, and the new attempt's failure replaced its answer. `RESULTEXPIRED` and `IDEXPIRED` could be replaced in the same way.

**Fix.** A write with a `CommandError` is not sent again, unless the error shows that it has not run, as `NOSCRIPT` does. Earlier calls on its partition keep their answers, as before any applied write.

**Option that was dropped,** by reasoning. Sending it again and keeping the first error if no answer arrives is wrong where the first attempt has not run, because the second may then apply.

**Tests.** `test_write_that_has_run_and_failed_keeps_its_error` and `test_write_that_has_failed_without_running_is_sent_again`, and their Node versions.

**Cost.** Another run does not repeat a single write after an `ERR` that left no record, such as that of a wrong number of arguments. It needs a new stage.
