# Python's AsyncClient turned some script errors into an unknown outcome in every run

**Found by** a model-run test of the clients and connectors.

**How it showed.** A script returned `ERR invalid password` or `LOADING ...`. Every call of its stage raised `OutcomeUnknownError` in every run, so running the
stage again never ended.

**Cause.** redis-py parses these replies as a `ConnectionError`, which its asynchronous reader raises.

**Fix.** The packages' parser classifies only the three errors with which a sidecar rejects a connection, and leaves every other as text.

**Test.** Two more cases in `test_script_error_with_a_code_of_redis_cluster_is_a_command_error`.

**Cost.** None. A script must not return those three errors, as docs/packages.md says.
