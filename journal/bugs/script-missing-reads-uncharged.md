# A script's list of missing rows was not charged

- **Found by** a model-run review of the script runner. One command, such as `LRANGE` on a long list, recorded every row that it lacked, although the next fetch takes only the first 64.
- **Cause:** only fetched rows count toward the memory for replies.
- **Fix:** a command records at most 64 more missing rows than are cached, which covers each doubling fetch.
- **Test:** `TestMissingReadsDoNotExceedNextFetch`.
- **Cost:** none.
