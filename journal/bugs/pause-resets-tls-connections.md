# After a pause of 1 s, a TLS port that was not full reset new connections

**Found by** the model-run test of TLS, in [an unreleased fix](handshakes-of-one-host.md). Of 1,000 HTTPS connections that arrived during a gateway's pause, 87 to 473 were reset.

**Cause.** The listener moved connections into queues per address, and closed the overflow once they had waited 0.67 s in the kernel. After a pause all have, and the receiving goroutine outran the accept loop.

**Fix.** The queues are removed, so connections wait in the kernel until the port admits them. So is the limit of one handshake at a time while many fail: the dials that time out during a pause fail too, so by reading it slowed the reconnects.

**Rejected,** by reasoning. Closing only at the port's cap resets a proxy's clients when more than the cap reconnect. Also requiring failed handshakes does so after a pause above the dial timeout.
Queues that close nothing help only against a flood that fits in them, and give a proxy one turn for all its clients.

**Test.** `TestConnectionsThatWaitedThroughAPauseAreAllAccepted`.

**Cost.** One address's flood of handshakes can fail other addresses' new connections, as in the releases.
