# A script's `HLEN` fails on 120,000 fields: no bug

**Found by** the model-run test of recent fixes, as a lead.

**How it showed.** With fields named 0 to 119,999 and values of one byte, `HLEN` returns the count. In a script it gets `ERR`, which names the limit of 8,388,608 bytes, and nothing is applied.

| Largest count that works, of those tried | `HGETALL` | `HLEN` in a script | `HLEN` |
| --- | --- | --- | --- |
| This release | 100,000 | 110,000 | 131,000 |
| bddeed1 | 100,000 | 100,000 | 131,000 |

**Why it is no bug.** A script runs on rows that the sidecar fetches, and may read 8 MiB. At 64 bytes per row plus the field and its value, this hash has 8,408,890 bytes.
The documented 131,072 fields are for the command outside a script, which counts on the storage node and copies no field. bddeed1 fails with the same message.

**Change.** The limits of scripts say how rows count, and that `HLEN` reads its whole hash.

**Not built.** A read that returns only the count would need a new command on the storage nodes, and a rule to combine it with the script's own writes.

**Test.** `resp.TestScriptReadsHashUpToTheLimit` covers both sides of the limit.
