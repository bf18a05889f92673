# Two buffers that no pool covers, and why they stay within the limits

**Found by** a model's reading. Neither was shown to be a bug, and nothing was changed.

**Responses in flight to a sidecar.** A sidecar charges a response once it is complete. Until then, each gateway connection holds at most one that is arriving and one that is being joined, and a response stops
at about 16 MiB. The rest waits in the gateways' pools. So the bound grows with the sidecar's gateway connections, and not with its clients. With 16 gateways, 600 Redis connections each pipelined eight `GET`s of 4 MB and read nothing.
The sidecar was paused four times for 1 s, so that all gateways had responses ready at once. It peaked at 268 MiB of its 512, in one run. More gateways were not tried.

**A storage node's Redis reply.** A reply is built before it is reserved. Only a goroutine that is running a program has such a buffer: `Machine.releaseReferences` drops one above 64 KiB when the
program ends, so a read that waits for a worker keeps none. The reply is reserved before it is copied (`kv.TestRepliesAreReservedBeforeTheyAreCopied`). This was read, and not measured.
