# Three tests of memory limits that were relaxed after a failure

**Found by** a model's reading of the history. The runs were on four cores.

**A storage node's allowance of 640 MiB** (d636566, cba5b28). `TestManyReadersOfOneLargeValue` is back at 512 MiB. In 19 runs, five of them with `GOMAXPROCS=16`, no storage node exceeded 308 MiB. The results have since been
reserved before they are built, and their buffers are pooled. docs/limits.md keeps 640 MiB, which the releases state: with 16 gateways and 600 readers of 4 MB, a node with `--cache-size 1GiB` and 32 MB of data peaked at 612 MiB in all.

**`TestHTTPBatchStopsReadingAtItsLimit` runs alone** (66a356b). The parallel test was wrong. Its batch holds at least 32 MiB of a pool of 48 MiB, which is its tenant's whole share, and docs/limits.md says that the tenant's other
large reads are then refused. The other tests share that sidecar and tenant, and expect theirs to succeed. No assertion changed.

**Small calls beside 2,000 readers may be shed** (d390be9). Not restored. With the original assertion the test failed in 8 of 8 runs, in which 1 to 42 of about 260 small actions were refused. Every refusal was
shedding, on the gateway or a storage node, and none was a pool's limit, which the test still forbids. The small calls belong to the flood's own tenant, and the readers' process competes for the servers' cores, so the
servers are overloaded and that tenant may be shed. `sim.TestFloodSparesOtherCalls` has the same flood without that competition, and allows no refusal. An independent check found that the test would pass with every small action shed, so it allows 3/4; a starved machine shed up to 40%. Whether real servers with cores of their own refuse none was not measured.
