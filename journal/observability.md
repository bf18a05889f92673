# Observability

## Problem

An on-call engineer could not see the failure that this system exists to prevent. A few hot gateways or a 300 ms stall
disappear in a 15 s scrape, no metric said which tenant was refused, and shard health was only in `/v1/status`, which
Prometheus does not read. Whatever fills these gaps runs in 600 processes that must stay nearly free when idle.

All timings below are from a shared 32-vCPU virtual machine with a load average of 40 or more. They compare options and are not benchmarks.

## The dashboard's data

| Option | Verdict |
| --- | --- |
| The browser or a node scrapes 600 `/metrics` pages | Admin addresses are not in the cluster state, and tenants and keys cannot be labels. Not built |
| Gateways push to the controller all the time | Costs an idle fleet 600 messages a second, and stops with the metadata shard. Not built |
| One RPC per gateway and second, which also makes it record for 5 s | Chosen |

Recording a request of 100 calls takes 7 to 8 ns while nobody watches and 350 to 480 ns while somebody does (`BenchmarkRecordRequest`).
`BenchmarkForwardGets` took 3,688, 3,533 and 3,642 ns per call before telemetry, tracing and the new metrics, and 3,581, 3,662 and
3,680 ns after, with 56 allocations both times. With 600 real gateway processes and two viewers, the collector used 1.16 s of CPU in 20 s and 57 MiB.

A gateway keeps its last window instead of resetting counters on a read, so that two dashboards do not take each other's data.
Cumulative counters would need an unbounded table of tenants.

**Hot partitions** come from a uniform reservoir sample, not from a top-k summary per gateway. At the target a gateway sees
3,300 calls/s, so a partition with 1% of the fleet's traffic may be in no gateway's top 10, and merged summaries would undercount it.
Samples merge without bias. The collector asks for 4,096 a second in total, which is 7 per gateway at 600.

**A wrong guess.** Concurrency is the rate of the latencies of calls that ended, so a gateway whose storage is stalled looks idle. The
first version then used the instantaneous count. The 600-gateway fixture looked right. 600 real, lightly loaded gateways showed red cells
of up to 44 times the mean: a poll had met one frame in flight. Now only calls that were outstanding for the whole window count.

**600 rows** do not fit 240 pixels, and scaling the image would average a hot gateway away. A row shows the worst of 10 gateways, sorted
worst first. For the same reason an unhealthy shard is drawn larger than its cell: at 3 pixels the one unavailable shard of 4,096 was hard to find.

**Authentication.** The admin credential is a client certificate, which few people want in a browser. `kvgate dashboard` holds it and
serves loopback under a random path. A node's certificate may not read other nodes' telemetry, so the admin addresses of a secure cluster
do not serve the page.

## Tracing

Idle RSS of a gateway, 5 s after its start, as the range over four gateways:

| Linked | RSS (MiB) | Binary (MB) |
| --- | --- | --- |
| Before | 17.7 to 17.8 | 30.9 |
| The OpenTelemetry API, telemetry and the new metrics | 18.3 to 18.5 | 31.4 |
| And the OpenTelemetry SDK with `otlptracehttp` | 23.3 to 23.4 | 42.6 |
| And the SDK with our own OTLP/HTTP client instead (chosen) | 19.0 to 19.3 | 32.4 |

The HTTP exporter was expected to be the light one, but it imports gRPC, and every process pays whether it exports or not. Our client is
about 130 lines and keeps the SDK's batching and encoding. It gives up retries, gzip, gRPC and client certificates; a collector on the
same machine has those. The Go SDK imports only the trace API.

The SDK merges concurrent calls into one frame, and a frame has one parent span. Span links for every merged call would put a list
into each frame. Instead the trace parent is part of the batching key, so only sampled calls lose some merging.

## Metrics and alerts

The metadata leader exports the cluster's gauges from the reports that its control loop already has. Exporting them from every node would make
each scrape ask all 120 nodes. The cost is that the gauges vanish with that leader. With two of three storage nodes killed under a real
Prometheus, `KvgateShardsUnavailable` stayed silent and `KvgateControllerMissing` went pending, so the latter pages.

Tenant and cause are two metrics: as one they could reach 600 × 400 × 12 series. Storage gauges read only atomics, because Pebble's
`Metrics` takes a mutex that a stalled disk can hold, and a scrape matters most then.

A gateway whose stderr was an unread pipe went on serving through 8,000 log records, dropped 1,644, and survived the pipe's closing.

## How the panels are computed

| Panel | Shows |
| --- | --- |
| Concurrency by gateway | Each gateway's mean of outstanding calls over the fleet's mean, per second. A fleet mean under 1 counts as 1 |
| Queue delay by gateway | The mean wait of a request before the gateway works on it |
| Request latency | Quantiles over all gateways, from arrival to response, at most 19% too high |
| Calls | Calls per second that the gateways received, refused, and admitted without an answer from storage in time |
| Tenants | The calls, refusals, bytes and latency of the 10 with the most calls, the 5 with the most bytes and the 5 with the highest p99 |
| Stored bytes | The 10 largest namespaces, as [last measured](../docs/usage.md#chargeback) |
| Actions | Started and refused actions of the 10 most refused tenants. SDKs and sidecars report theirs with their next request, including those that they refuse without sending. A call or batch outside an action counts as one. An HTTP action is refused if any call of its first request is |
| Refusals | The 10 most refused tenants, with [causes](../docs/monitoring.md#gateways). Each gateway names its 32 largest tenant and cause pairs and sums the rest |
| Hot partitions | The 10 with the most calls and the 10 with the most bytes, with their main tenant, shard and leader, each from up to 128 samples per gateway and second. A key is cut at 96 bytes |
| Prefixes to cache | Candidates for [`cached_prefixes`](../docs/gateway-cache.md), from the same samples: the start of a key through its first `:`, `/`, `.`, `-`, `_` or `}`. A prefix is listed if its gets and Redis reads are 2% of the calls, a quarter of them repeat another one, and it has at most one write per 50 reads and none with a TTL. A TTL that was set earlier is not noticed |
| Shards, repair, problems, nodes | The status of `kvgate status`, every 2 s, with the shards repaired so far and the time left at that rate. A degraded node answers, but gives up its leaderships |

Above 60 gateways a heat map row shows the worst of several, and the worst gateways are on top. Point at a cell for its
gateway and values. A gateway that has not answered within 800 ms has its own color. A name or key appears as it is, unless it
starts with a quote or is not printable. It is then a quoted Go string marked "escaped", such as `"a\xff"`. Shard counts include the metadata shard.

Gateways record only until 5 s after the last viewer has left, and a
tab that stays hidden for 3 minutes disconnects. Up to 64 viewers of one address share one request per gateway and second.
With 600 gateways, 120 storage nodes and 4,096 shards, a viewer receives about 73 kB/s. Collecting from 600 local gateway
processes took `kvgate dashboard` 6% of a core and 57 MiB on a shared 32-vCPU virtual machine.
