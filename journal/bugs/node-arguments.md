# The Node package stored arguments that are not values

**Found by** a model-run test of the clients.

**How it showed.** `hset(key, { c: [1, 2, 3] })` wrote the fields `c` and `2`, and `set(key, undefined)` stored the empty string.

**Cause.** ioredis flattens arrays and converts anything else to a string.

**Fix.** Adding a call throws a `TypeError` for `undefined`, `null` and any object but a `Buffer`. Methods with any number of arguments still take an array.

**Test.** "an argument that is no string, Buffer or number is rejected" in clients/node/test.

**Cost.** None.
