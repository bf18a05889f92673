# The rows that a script had cached were not charged

- **Found by** reading.
- **Cause:** a fetch was charged only until the next run of the script, although the cache outlives it. Decoded rows counted only while a run used them, so not
  during the commit, and the rows that a conflict returned did not count.
- **Fix:** a `ReadSet` measures its memory, and the batch holds one charge of that size until it ends.
- **Test:** `resp.TestCachedRowsOfScriptAreChargedUntilItsCommit`.
- **Cost:** concurrent scripts that read many rows get `OVERLOADED` earlier.
