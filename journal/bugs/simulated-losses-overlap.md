# Overlapping packet losses in the simulation cancelled each other

**Found by** a model that was working on the simulation.

**How it showed.** A node that was meant to lose 25% of its packets lost fewer, so the simulation applied a weaker fault than the one that its checks assumed. The
product is not affected.

**Cause.** `SetPacketLoss` overwrote a link's ratio, and its end set the ratio to 0 although another loss was still in force.

**Fix.** The cluster keeps every ratio that is in force on a link, and applies the highest.

**Test.** `TestOverlappingLossesKeepTheHighestRatio` in internal/testing/sim.

**Cost.** None.
