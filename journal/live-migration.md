# Migrating beside dual writes

## Problem

A model-run trial copied 20,000 keys from Valkey while 8 writers wrote to both stores. In three runs `import-redis` rolled back 36, 33 and 28 keys, brought back 3, 5 and 7
deleted ones, and exited with 0. Nothing could compare the stores afterwards.

## What each part gains

The tests in `test/redis/import_live_test.go` repeat the trial, and read every key from both stores at the end.

| Parts | Strings with deletes | Strings, counters, hashes and lists |
| --- | --- | --- |
| A replacing import | Fails 3 of 3 runs, with old values | Not run |
| `--if-absent` as a condition alone | Fails 1 of 1, with deleted keys that have returned | Not run |
| Also a second read of the source after each copy | No difference | 51 keys differed in one run with 8,759 writes |
| Also `compare-redis --repair`, beside the writers | | No difference |

A condition cannot see the delete of a key that is not yet copied. The second read can: the application's delete reaches the source either before that read, or reaches kvgate after the copy.
Neither helps with `HSET`, `RPUSH` or `INCR`, which build on a key that is absent or already contains them. Only a comparison after the write has landed finds those.

## Options that were not built

- **Tombstones in the store.** They would put a cost on every delete for the sake of a migration, and still not fix partial hashes and lists. A file has no second read, so there the guide has the application write them.
- **Merging the missing fields into an existing hash.** It returns the fields that `HDEL` has removed, and has no equivalent for lists.
- **Following the source's replication stream.** It needs no dual writes, but it needs a privilege that hosted servers often withhold, and every command's semantics.
- **`WATCH` stamps as the condition of a repair.** Starting a watch is a write, and a stamp is limited to 131,072 rows. The content is the condition instead. That admits a key that changes and changes back,
  which the next round finds, and it must run anyway for writes in flight.

## Telling a difference from a write in flight

An equal check ends a key's checks. An unequal key is checked again in rounds, a second apart, and is reported once both stores are unchanged between two. That rule alone would never
repair a busy list that has diverged, so from the second round a key is also repaired after five unequal checks in a row. Suspects share their rounds, 65,536 at a time, so a million missing
rows took 26 s and 287 MiB, against 7 s and 270 MiB for a million equal ones.

A file is indexed in a temporary Pebble database. Streaming it would be simpler, but could not let the last line of a key win, find extra rows, or read a line again for a repair in bounded memory.

## Wrong guesses

- The first version compared field expiry times only where the source had some. A trial with `HPERSIST` on the source showed a field that would have vanished from kvgate as equal. Every hash is now scanned.
- An empty file, one of the generated variants of a sample, showed that `--delete-extra` would empty a namespace after a failed export. An empty source is now refused.
- The import first repaired outdated copies only at its end, which would leave a deleted key visible for hours. It now does so after each page.
- The repair of a list deleted the rows that it hid after those had been found equal, and the command exited with 0. Lists are now finished before rows are checked,
  and an extra list is removed with `LTRIM`, which leaves rows alone.

## Cost

`import --if-absent` took 12 s for a million rows against 8 s, and `import-redis --if-absent` 56 s for 500,000 keys against 27 s, in single runs on 4 shared cores. The latter reads each key once from
kvgate and twice from the source. The read from kvgate lets the checkpoint name only the keys that were absent, so that a resumed run deletes none that existed before.

## Open

- A key that is written with no pause may never be seen equal, and is then reported as `changing`.
- The search for extra keys is one sequential listing of the whole cluster.
- An interrupted `import --if-absent` can leave the first part of a list, which a repeat takes for an existing list. Its message says to run `compare`.
