# WATCH missed a key that a script created and deleted

**Found by** the model-run test of the Redis protocol.

**How it showed.** `EXEC` succeeded after a script had run `SET` and `DEL` on the absent, watched key.

**Cause.** A conditional program buffers its writes, and the deletion dropped the put before it could end the watch.

**Fix.** Under entry version 4, the commit ends the watches of the rows that the buffer has put and deleted.

**Test.** `TestConditionalProgramThatCreatesAndDeletesKeyEndsWatch`.

**Cost.** Not measured.
