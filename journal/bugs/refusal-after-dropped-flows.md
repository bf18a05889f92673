# A write was refused 6.2 s after flows between storage nodes were dropped (open)

`kvbench run faults --seed 413163008` failed once at commit ec194861, on 4 cores of a busy machine. During a move and a split, the flows between storage nodes were dropped. A probe's write got
"storage is overloaded" 6.2 s later, and the limit is 5 s. The history had no violation.

The cause is unknown. The nodes' logs show the periodic checksums of ten shards in the same seconds. The other candidate is shedding that outlasts the delay of the stalled writes, since the
[detection of overloads](../excess-work.md) had just changed.

The seed does not repeat the fault's variant. With `faults: {kinds: [dropped-flows]}`, that code and 900bfd96 each passed 48 such faults on 4 cores, 20 of them between storage nodes. So there is no failing test yet.
