# A script below the read limit got the limit's error while a field toggled

**Found by** a model-run test of the clients and connectors.

**How it showed.** On a hash of 7.9 MB in which another client toggled one field, a quarter of the runs of `HVALS` in a script failed with the error for over 8 MiB.

**Cause.** A page that differs from the smaller one before it cannot replace that one as a condition, so the two did not fit. The error was validated with the
smaller pages alone, and held if the field had returned to its value.

**Fix.** A script that exceeds the limit with pages of different moments runs again on new fetches, as after a conflict.

**Test.** `TestScriptWithinTheLimitSurvivesARevertedChange`. The tester's script had no error.

**Cost.** Such a rerun fetches every page again. It counts toward the 64 runs.
