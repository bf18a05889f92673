# The packages misread a script's `MOVED`, `ASK` and `TRYAGAIN` errors

**Found by** the model-run test of recent fixes (`MOVED`, `ASK`), and by a model that tried the other codes of Redis Cluster (`TRYAGAIN`).

**How it showed.** A script incremented a key and returned an error.
- With `MOVED to the archive` or `ASK the user`, both Python clients raised `ValueError`, in every run of the stage. Node raised `CommandError`.
- With `TRYAGAIN later`, both packages raised `UnavailableError`, which means not applied, while the key was 1. The advised new action would increment it again.

A well-formed `MOVED` or `ASK` was a `CommandError`, and no package or sidecar followed it or repeated the write.

**Cause.** redis-py parses a slot and an address from the first two. The packages took any `TRYAGAIN` for the refusal of a sidecar, although it is
[not among a sidecar's codes](tryagain-repeats-pipeline.md), which a script must avoid.

**Fix.** The Python clients use a parser that leaves `MOVED` and `ASK` as text. `TRYAGAIN` is a refusal only with one of the two messages that the sidecars of earlier releases send.

**Tests.** `test_script_error_with_a_code_of_redis_cluster_is_a_command_error`, `test_tryagain_of_an_earlier_sidecar_is_a_refusal`, and their Node versions.

**Cost.** None. A caller's own `parser_class` replaces the package's.
