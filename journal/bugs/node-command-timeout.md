# The Node package acknowledged a write that had no reply

**Found by** a model-run test of the clients.

**How it showed.** With ioredis's `commandTimeout`, a value over 8 KiB and a paused gateway, `run` succeeded, and the write never applied.

**Cause.** The package replaces a command's `resolve` and `reject`, so ioredis never cleared its timer. The timer of an answered command counted as a second
reply, the count reached zero early, and a hole in the replies looked like success.

**Fix.** Each command settles once.

**Test.** "commandTimeout acknowledges no write that lacks a reply" in clients/node/test.

**Cost.** None.
