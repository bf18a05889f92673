# The whole fleet

## Questions

Neither one machine nor [the rehearsal](rehearsal.md) can answer these: the cost of polls, invalidations and cold gateway caches grows with the number of servers.

1. Do 120 storage nodes, 600 gateways and 10,000 clients of 400 tenants hold 2M calls/s of `chat-declared`, with TLS and 700 writes a second to cached keys, at 99.9% success and a p99 of 1 s?
2. At that load, is p99 back within 1.5 times its baseline 30 s after a burst, a configuration push, a destroyed machine, a power loss, a clock step and a cut zone?
3. What is the capacity, and what is that of undeclared `chat` and `service`?
4. Where does the time go?

One question comes first, on a twentieth of the fleet. Above 256 machines the test network delays the first packet to a peer by up to seconds, and a fault takes up to 30 s to reach all machines.
Six gateways on each machine of 4 cores would keep the fleet at 256 machines. Does the tunnel of such a machine scale over its cores, or does it cap the machine's packets?

A last question needs a cluster of its own, and also tests the fixes below before the whole fleet runs again: do 240 server cores hold 2M calls/s?

The whole fleet then runs again, because its first run could not answer questions 1 to 3.
