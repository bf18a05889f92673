# A shard forgot all its dead ranges at once

**Found by** a model's reading of the journal.

**How it showed.** It was reproduced in a test: after 600 short dead ranges with long keys, a write stepped over 5,000 expired rows again that it had
passed before.

**Cause.** The set of ranges was emptied when it reached 1 MiB. No limit may count dead rows, because replicas differ in them, so cheap writes could
make a shard pay for its longest range again and again.

**Fix.** Each range has the number of steps that it saves, and a full set keeps the costliest half.

**Test.** `TestShortDeadRangesDoNotEvictLongOne`.

**Cost.** 8 bytes per range; the time was not measured. After a start, the first scan of a range still pays for its rows once.
