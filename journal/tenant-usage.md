# Usage by tenant and namespace

**Problem.** A model that tried kvgate as a demanding user could not see a tenant's p99, could not tell who read a hot partition, and had no figures for chargeback.
The dashboard ranked partitions by calls, so a few scans of 2 MB did not appear.

## Counting in the gateway

Each tenant has one struct of atomic counters in a copy-on-write map, and a collector converts them at a scrape. Five Prometheus vectors would each hash the label for every
request. The same counters feed the dashboard, as differences between two windows, so it needs no second path.

Labelling only configured tenants bounded the series, but left a default cluster with one row. Tokens also name tenants, and 512 further names are first come, first served.
Evicting idle names would reset counters, and chargeback needs counters that only increase.

The share of package `telemetry` in a gateway's CPU profile, with all processes on four shared CPUs:

| Load | Samples | Share |
| --- | --- | --- |
| `steady`, 600 actions/s, one gateway | 2,585 | 1.24% |
| The same, with one lookup per request in place of two | 2,348 | 1.32%, so that change gained nothing measurable |
| `steady`, 500 actions/s, two gateways, two lookups | 454 | 2.2%, and 3.4% with the dashboard open (626 samples) |
| Single HTTP gets of 400 tenants, two lookups | 859 | 1.9% |

Most of it is the loop over the results, at about 6 ns a call. A scrape with 400 tenants takes 18 ms of CPU time and returns 750 kB.

Hot partitions by bytes use a second reservoir whose units are bytes. Weighting the samples of calls by their size would miss a read that is one call in 100,000.
The samples had the hash of the whole partition key, so the dashboard named the wrong shard in a namespace with a shard key. They now carry the routing hash too.

## Gateways that are gone

| Option | Problem |
| --- | --- |
| Sum the running gateways | Every deployment and every scale-down loses counts, silently |
| Subtract the previous run's file | It notices a restart, but not a gateway that has started and stopped between two runs |
| Store the counts in the metadata shard | 600 gateways with 400 tenants would write about 10 MB a minute to a shard that is off the data path |
| Leave them in the memory of storage nodes (chosen) | A restart of every node forgets them, but the report can tell that |

A gateway registers with every node, so the node with the longest uptime knows every process since its start. Only three nodes get the counts, or one rollout would make a report fetch 1.4 GB.

A model of gateways, crashes and node restarts (`TestChainOfReportsCountsNoCallTwiceAndNamesEveryLoss`) found two reports that wrongly said "complete". In both a gateway was unreachable at one report
and had crashed by the next. The first time it was named only once, too early. The second time no node knew it, so the state file now keeps its address. Then 30,000 seeds passed.

With 60 gateway processes and 400 tenants on each, the command took 0.35 s and returned all 24,000 calls.

The registration gave the followers' connections recent traffic, and `TestCallsOnADroppedFlowAreSentOnItsReplacement` then failed in 67 of 500 runs. The fault was older: a quorum read that ended with
a dropped flow left its node marked as silent until the probe on that connection had ended too, so the read was refused. With the mark cleared, 500 runs passed.

## Stored bytes

| Option | Problem |
| --- | --- |
| A replicated counter | Every put would have to read the row that it replaces |
| A property of each table | It misses memtables and older tables, counts deleted rows until a compaction, and reading it opens every table |
| Sampling hashes | It misses a namespace of a few large partitions |
| One replica reads the rows, on a budget of CPU time (chosen) | The figure is days old on a node with a terabyte |

The reader is a fixed voter and not the leader, so that an election discards no measurement. With 13 million rows on three nodes, the first measurements took 83 s at 5% of a CPU. The node with
seven of the twelve shards read about 100,000 rows a second; the documented rate at 0.5% is derived from that. At full speed they took about 2 s. That is why the command
measures first: on a small cluster its figures are current, and an unwatched cluster pays at most 0.5%.
