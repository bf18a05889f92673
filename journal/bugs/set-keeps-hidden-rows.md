# SET left the rows that a string hid

**Found by** a model's reading of the code.

**How it showed.** A partition had a string and, through another interface, more rows or a list. `SET` left those, and they reappeared as a hash or a
list when the string expired.

**Cause.** `SET` deleted the key's rows only if it had another type.

**Fix.** Under entry version 4, `SET`, `MSET` and their variants look for hidden rows when they replace a string.

**Test.** `TestSetRemovesRowsThatItsStringHid`.

**Cost.** Replacing a string takes the seek that creating one always took. Applying it took 15.6 and 19.1 µs, against 2.3 and 3.9. Avoiding that would
need a read in every put of the other interfaces.

On a cluster, 100,000 pipelined overwrites took 10.1 s of storage CPU, against 3.7 s in bddeed1.
