# An import deleted keys for expired lines, and counted them as imported

**Found by** two model-run tests. In one, 20 lines with Go's zero time removed 20 keys, with "Imported 20 rows." In the other, an old export deleted a session that had been renewed since.

**Cause.** An expired line was written as a put that expires at once. `import-redis` did the same for a key that the cluster's clock had already passed.

**Fix.** A time before 2000 is invalid. One bound covers the zero values of Go, Windows, spreadsheets and Unix in any time zone, and seconds that were read as milliseconds.
A list of known zero values would miss the last. Later epochs, such as 2001, count as expired, which is now harmless: an expired line or key is counted and not written,
unless `--delete-expired` is set. The time is the cluster's if the local clock is over a minute off, since a fast clock would otherwise drop live rows.

**Test.** `TestUnsetExpiryTimesAreInvalid`, `TestImportIsExact` and `TestImportRedis`.

**Cost.** A file that used past times as deletions needs the flag. A line that expires while it is in flight still replaces its key, as one that expires a second later does.
