# The Node package altered values that are not UTF-8

**Found by** the model-run test of the Redis protocol, by reading.

**How it showed.** `get`, `hget`, `hgetall` and `lrange` returned U+FFFD for each invalid byte, so writing the result back changed the value.

**Cause.** `Buffer.toString` replaces what it cannot decode.

**Fix.** The call's result throws, and names `read`, which returns a `Buffer`.

**Test.** "a value that is not UTF-8 is not altered" in clients/node/test.

**Cost.** One validation per value; not measured.
