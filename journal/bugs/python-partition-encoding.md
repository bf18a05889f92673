# A Python stage computed its partitions in UTF-8, whatever the client's encoding was

**Found by** the model-run test of the clients.

**How it showed.** With `encoding_errors="surrogateescape"`, a stage with a write and a key that is not UTF-8 raised `UnicodeEncodeError`. With `encoding="latin-1"`, a key as `str` and as `bytes` counted as two partitions, so a second run read the stage's own later write.

**Cause.** `_order.py` called `str.encode()`.

**Fix.** It uses the pool's encoder, which also encodes what is sent.

**Test.** `test_encoding_applies_to_the_partitions_of_a_stage`.

**Cost.** None.
