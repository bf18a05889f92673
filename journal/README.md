# Journal

Each entry has one design decision: the problem, the options that were tried with their numbers, and what failed. Entries describe the code of
their time, and [the manual](../docs/README.md) describes today's. [bugs/](bugs) has one file per bug, with its cause and its fix.

## The job and its measurement

- [The main job, and how it is measured](main-job.md)
- [Where the time goes](where-the-time-goes.md)
- [Benchmark history](benchmark-history.md)
- [How kvbench measures](kvbench.md)
- [Configuring the peers](peers.md)
- [Width: every operation at every size](width.md)
- [Scaling to a fleet](scaling.md)
- [What fails first in a larger fleet](larger-fleets.md)
- [The rehearsal on 24 storage machines](rehearsal.md)
- [The whole fleet](fleet-run.md)
- [Data beyond memory](large-data.md)
- [Cold reads and a deep level 0](cold-reads.md)
- [Where the CPU goes](cpu-cost.md)
- [What is left in the data path](data-path-profile.md)
- [The profile behind each missed cost target](request-path-cost.md)
- [What the correctness fixes cost](cost-of-correctness-fixes.md)

## Overload and balancing

- [Admission: shedding whole actions](admission.md)
- [Overload: one decision per action, one loop per server](overload.md)
- [The control loop: demand from starts, admission at the rate of a window](overload-loop.md)
- [One fair queue for the work that shedding cannot control](fair-queue.md)
- [Shedding for one storage node of many](local-shedding.md)
- [Levels against server-issued credits](credits.md)
- [One ledger for calls and bytes](limits.md)
- [A tenant's limit for the whole fleet](fleet-limit.md)
- [One overload controller per client process](client-overload.md)
- [Detecting an overload by the work in its queue](excess-work.md)
- [What makes a late window slow](late-windows.md)
- [Ten minutes of load, and the causes of slow windows](long-runs.md)
- [Bursts whose actions differ from the usual ones](mixed-traffic.md)
- [Connections, handshakes and refusals over HTTP](http-overhead.md)
- [HTTP work in rounds of the poller](idle-rounds.md)
- [Inferring the actions of HTTP clients](http-actions.md)
- [Thousands of waiting viewers](waiting-viewers.md)
- [HTTP clients that do not cooperate](http-clients.md)
- [Overload in the sidecar and in the SDK's own process](sidecar-overload.md)
- [Actions over the Redis protocol](redis-actions.md)
- [Admitting writes at the rate that compactions sustain](write-admission.md)
- [Balancing: the lowest score of three](balancing.md)
- [Keeping a gateway under 256 MiB](gateway-memory.md)
- [The sidecar's memory for replies](sidecar-memory.md)
- [Burst scenarios: a benchmark that can fail](burst.md)
- [Reproducing long queue delay at modest CPU use](queue-delay.md)
- [A scenario for each overload situation](overload-scenarios.md)
- [Overloads under the whole recovery check](overload-recovery-runs.md)
- [Overload traffic that nobody tuned to](random-overload.md)

## The path of a request

- [Linearizable reads](reads.md)
- [Quorum reads, hot partitions and zones](quorum-reads.md)
- [A linearizable gateway cache](gateway-cache.md)
- [The write path](write-path.md)
- [Transport](transport.md)
- [The records of accepted TLS connections](tls-records.md)
- [Event loops](event-loops.md)
- [Wake-ups and the cost of a frame](wake-ups.md)
- [Hand-offs, hedges and huge pages](hand-offs.md)
- [Single SDK calls](single-calls.md)
- [Batch order through resends](batch-order.md)
- [Dead connections and connection caps](liveness.md)
- [Garbage collector headroom](gc-headroom.md)
- [Fewer frames for every action](fewer-frames.md)
- [Shard keys](shard-key.md)

## The store

- [Key layout and Pebble settings](key-layout.md)
- [Raft log: segment files instead of Pebble](raft-log.md)
- [The cost of an applied write](apply-cost.md)
- [What an action costs the storage nodes](storage-cost.md)
- [The row cache](row-cache.md)
- [Dead rows, and whose expiry time a field has](dead-rows.md)
- [Flushes and compactions against requests](pacing.md)
- [Background work in slices](background-work.md)
- [Pebble's memory outside the Go heap](off-heap-memory.md)
- [Request records](request-ids.md)
- [Erasure and keyed request records](erasure.md)
- [Opaque request IDs at scale](opaque-request-ids.md)
- [Reclaiming expired rows](expiry.md)
- [Compression, the checksum and the hourly work](disk-work.md)
- [The change feed](change-feed.md)
- [Continuous backup](continuous-backup.md)
- [Standby clusters](standby.md)
- [Appends with sort keys that the shard assigns](append.md)
- [Checks, minimums, default TTLs and partition listings](common-writes.md)
- [The expiry of a Redis hash](hash-expiry.md)
- [The packages of a storage node](storage-packages.md)
- [Test hooks, large types and duplicates](code-structure.md)
- [Entry versions](entry-versions.md)
- [Supported releases](supported-releases.md)

## Failures, placement and repair

- [The gap after a killed leader](failover.md)
- [Storage failure cases](failure-cases.md)
- [Old and empty disks](old-disks.md)
- [Restarting a node with data](restart.md)
- [Power loss and slow disks on separate machines](power-loss.md)
- [Getting space back from a full disk](full-disks.md)
- [The thresholds of node health](health-thresholds.md)
- [Evicting the leaders of a slow storage node](node-health.md)
- [Nodes that lack some of their CPU time](lagging-nodes.md)
- [Nodes that change their address](addresses.md)
- [Controller: placement, repair and rebalancing](controller.md)
- [One objective for every replica move](placement-objective.md)
- [A repair stops at 85% of a disk](repair-space.md)
- [The speed of a rebuild](repair-speed.md)
- [Shard splits and balancing by load](splits.md)
- [The gateway list, and staying with one cluster](gateway-list.md)
- [Lost gateways](lost-gateways.md)

## Redis

- [The Redis sidecar](redis.md)
- [Redis lists and key listings](redis-lists.md)
- [Order across partitions, and refused connection state](redis-ordering.md)
- [Redis scripts and WATCH](redis-scripts.md)

## Operations

- [Backup and restore](backup.md)
- [Restores and drops of namespaces](namespace-life-cycle.md)
- [Migrating beside dual writes](live-migration.md)
- [Live configuration](live-configuration.md)
- [Security](security.md)
- [A revocation holds for gateways that the command cannot wait for](revocation-fails-closed.md)
- [Observability](observability.md)
- [Usage by tenant and namespace](tenant-usage.md)
- [One figure for headroom, and an autoscaler](utilization.md)
- [Packaging and rolling updates](packaging.md)
- [Reopening a local cluster after one disk is wiped](local-cluster.md)

## Testing

- [Checking client histories](checking.md)
- [Faults on real processes](faults.md)
- [The seeded simulation](simulation.md)
- [How reliably the planted bugs are detected](planted-bug-detection-rates.md)
- [An independent check of the promises](promise-check.md)
- [The soak test](soak.md)
- [A cluster inside a unit test](clienttest.md)
