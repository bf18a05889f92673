# The Node package misread integer replies

**Found by** a model-run test of the clients.

**How it showed.** With `stringNumbers`, `del` of an absent key gave true. Without it, `write("INCRBY", ...)` rounded 1234567890123456789.

**Cause.** `Boolean("0")` is true, and ioredis parses integers as doubles.

**Fix.** Connections always use `stringNumbers`, and the package converts an integer to a number, or to a bigint if that is not exact. Typed results accept each form.

**Test.** "integers are exact, with and without stringNumbers" in clients/node/test.

**Cost.** One more pass over the replies; not measured.
