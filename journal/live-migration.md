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

## Times of the commands

These are single runs with the defaults against `kvgate dev --gateways 2`. The cluster, the source and the command shared 4 cores of a busy virtual machine. Values have 100 bytes.

| Command | 1,000 keys | Large input | Peak memory |
| --- | --- | --- | --- |
| `import` | 0.05 s | 1 million rows: 8 s, or 12 s with `--if-absent` | 197 MiB |
| `compare` | 0.07 s | 1 million rows: 7 s, or 26 s if all are missing | 287 MiB |
| `import-redis --if-absent` | 0.16 s | 500,000 strings: 56 s, or 27 s without the flag | 68 MiB |
| `compare-redis`, with 3 million rows in other namespaces | 4 s | 500,000 strings: 13 s | 71 MiB |

## Edge cases that the manual leaves out

`import-redis --if-absent` replaces no key that exists. It reads each key from the source again after copying it, and repairs the copy if the source has changed or deleted the key meanwhile.
Such a key can be visible in kvgate until its page of keys is finished, or after an interruption, until the repeated command starts.

A difference is reported only if the key is still unequal in a later round, so a dual write in flight is not one. A repair applies only if kvgate's key is unchanged since before the source was read,
and counts only if the key is equal in the next round. A key above 1 MiB, and a list from a file, is repaired in several writes, so readers can see it grow. Above 8 MiB, only a key's type and a list's length are conditions.

With `--if-absent`, an import writes only the rows and lists that do not exist, so the first line of a key wins. It extends only the lists that it has created, and only
while their lengths are as it left them. It names any list that it cannot continue, and exits with 2. An import keeps about 50 bytes of memory for each expired list,
and with `--if-absent` for each list.

`--start-line N` continues from line N, so the earlier lines must be the same as before. Those of another export are not: repeat
`export | import` from the start, or export to a file. The command exits with 2 and changes nothing if the input ends before that line, or if it is
a pipe whose earlier lines differ from those of the import that stopped there. That import leaves their checksum in `TMPDIR`.

A line with `partition_key` replaces one row, as an SDK put does. It leaves the other fields of an existing hash, and an existing string or
list hides it from Redis commands if it is a field. The rows of a Redis key with a hash tag [have other names](../docs/redis.md#keys-and-partitions). To copy Redis keys, use `import-redis`.

- A field that expires before its hash (`HEXPIRE`) gets a [TTL of its own](../docs/redis.md#keys-and-partitions), which a later `EXPIRE` of the hash replaces.
  The first field in byte order holds the hash's expiry, so it cannot have an earlier one. It then expires with the hash, the key is named on stderr, and the exit code is 2.
- On a source with field expiry, a hash is read twice: for the names of its fields, and then for their values and times. If it changes meanwhile, it is
  read again with `DUMP`, or with `EVAL_RO` if a field expires. It is skipped and named if it changes during five attempts and takes more than a quarter
  of the source's free memory, or if it needs `EVAL_RO` and has more than 200,000 fields or the user lacks the permission `+eval_ro`.
- A hash or list above 1 MiB or 4,096 elements, or with such fields, is written in several parts, so readers can see it grow.

Replies count toward the source's `maxmemory`, so the command keeps them within a quarter of the free memory, from 64 KiB to 64 MiB, and opens fewer
connections to a nearly full source. It measures hashes and lists with `MEMORY USAGE`, and reads them one at a time if the source refuses that.

A key is read with one command, which holds up the source and takes the key's size in memory. One above half of the free memory is read in pieces
instead. It is skipped and named if it changes during five attempts.

A resumed `import-redis` first replaces each large key that it may have written in part, or deletes it if the source no longer has it. With `--if-absent`, it also deletes the keys of its last page that the source has deleted since.
If the source has restarted in between, it starts again, because a `SCAN` cursor holds for only one process.
A connection that the source closes while it is idle is no interruption, provided that `INFO` has the same `run_id` on the next one.

A run locks its checkpoint, so a second one exits with 4 until the first has ended. Runs with different checkpoints may overlap. Each reads back a key that
it has written in several parts, and copies it again from the source if another run or a client has changed it. After three attempts it names the key and exits with 2.
It does so at once, and leaves the list as it is, if a list's length or last element has changed between two parts.
