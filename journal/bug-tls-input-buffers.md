# The input buffers of TLS are outside the pools

**Found by** the model-run test of the clients. **Open.**

**How it showed.** One token opened 4,080 connections to the binary port, each with 4 long polls and most of a frame in records of 16 KiB. The gateway peaked at 350 MiB, and at 194 MiB without the polls and with the SDK's records of 4 KiB.

**Cause.** Package tls keeps a buffer for a connection's largest record, and doubles it when a read has included the start of the next. In a heap profile those buffers had 165 MiB, or 40 KiB each. The polls' goroutines add about 60 MiB.

**Options,** none built.
- Passing one record at a time would leave 18 KiB, but records of rising sizes still give 32 KiB.
- A charge to the tenant's requests bounds it, but 500 such connections would then hold half of the pool, and further ones would have to be closed with their calls.
- Decrypting outside package tls would free the buffers between reads. It needs the traffic keys, and key updates.

**Test.** `test/knownissues/memory/check_tls_buffers.py`, which is expected to fail.
