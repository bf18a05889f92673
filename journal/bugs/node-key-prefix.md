# The Node package dropped keyPrefix silently

**Found by** a model-run test of the clients.

**How it showed.** Clients with the prefixes `production:` and `staging:` overwrote each other's keys.

**Cause.** The package builds its own commands, which ioredis does not prefix.

**Fix.** The constructor rejects the option, also in the URL. Applying it instead would silently hide the unprefixed data of every program that sets it today.

**Test.** "keyPrefix is rejected" in clients/node/test.

**Cost.** Such a program fails at its start until the option is removed.
