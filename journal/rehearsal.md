# The rehearsal on 24 storage machines

## Questions

One machine cannot answer these, because its processes share cores, one disk and a loopback interface with no delay or cost per packet.

1. With the shard key, the gateway cache and 700 writes a second to cached keys, how many server cores would 2M calls/s need at a p99 of 1 s? The target is 250.
2. Does p99 return within 1.5 times its baseline in 30 s after a burst, a configuration push, a destroyed machine, a power loss, a clock step and a cut zone?
   The cache refuses writes while any shard lacks a quorum, and has never met these faults on separate machines.
3. What fails in the drill itself, before it runs once at five times the size?

The smallest cluster that answers them has 24 storage machines, since a stage's fan-out stops growing at about that size, and two gateways for each.
