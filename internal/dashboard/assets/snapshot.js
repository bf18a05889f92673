// The events of the stream, as snapshot.go encodes them, and the history that the page keeps of them.

/**
 * @typedef {object} Snapshot
 * @property {number} time_ms
 * @property {{addresses: string[], concurrency: number[], queue_delay_ms: number[]}} gateways
 * @property {number} calls_per_second
 * @property {number} refused_per_second
 * @property {number} timed_out_per_second
 * @property {number} p50_ms
 * @property {number} p99_ms
 * @property {number} p999_ms
 * @property {TenantRefusals[]} refusals
 * @property {HotPartition[]} partitions
 * @property {Cluster | null} cluster
 * @property {string} status_error
 * @property {number} status_time_ms
 * @property {TenantActions[]} actions
 * @property {SuggestedPrefix[]} cache_prefixes
 * @property {HotPartition[]} partitions_by_bytes
 * @property {TenantRow[]} tenants
 * @property {{gap: string, age_ms: number, namespaces: {namespace: string, stored_bytes: number}[]} | null} stored
 *
 * @typedef {{tenant: string, is_remainder: boolean, per_second: number, causes: Record<string, number>}} TenantRefusals
 * @typedef {{tenant: string, is_remainder: boolean, started_per_second: number,
 *   refused_per_second: number}} TenantActions
 * @typedef {{tenant: string, is_remainder: boolean, calls_per_second: number, refused_per_second: number,
 *   read_bytes_per_second: number, written_bytes_per_second: number, p50_ms: number, p99_ms: number}} TenantRow
 * @typedef {{namespace: string, key: string, is_truncated: boolean, tenant: string | null, tenant_share: number,
 *   calls_per_second?: number, bytes_per_second?: number, share: number, shard_id: number,
 *   leader: string}} HotPartition
 * @typedef {{namespace: string, prefix: string, reads_per_second: number, writes_per_second: number,
 *   share: number}} SuggestedPrefix
 * @typedef {{name: string, zone: string, address: string, state: string, live: boolean, condition: string,
 *   replica_count: number, leader_count: number, learner_count: number, disk_free_bytes: number}} StorageNode
 *
 * @typedef {object} Cluster
 * @property {number} shard_count
 * @property {number} unavailable_count
 * @property {number} under_replicated_count
 * @property {number} shared_zone_count
 * @property {boolean} may_be_outdated
 * @property {number[]} shard_ids
 * @property {string} shard_states
 * @property {StorageNode[]} nodes
 * @property {{address: string, lost_at: string}[]} lost_gateways
 * @property {{shard_id: number, unavailable: boolean, cause: string}[]} problems
 */

/**
 * What the charts need of one snapshot. NaN means that there is no value.
 * @typedef {object} Sample
 * @property {number} timeMs
 * @property {Snapshot["gateways"]} gateways
 * @property {boolean} hasReports Whether any gateway answered.
 * @property {number} meanConcurrency
 * @property {number} callsPerSecond
 * @property {number} refusedPerSecond
 * @property {number} timedOutPerSecond
 * @property {number} p50Ms
 * @property {number} p99Ms
 * @property {number} p999Ms
 * @property {number} unavailableCount
 * @property {number} underReplicatedCount
 * @property {number} learnerCount
 */

export const HISTORY_SECONDS = 180;
/** The concurrency and the queue delay of a gateway that did not answer. */
export const NO_ANSWER = -1;

/**
 * Returns history with the snapshot added and the expired samples removed.
 * @param {Sample[]} history
 * @param {Snapshot} snapshot
 * @returns {Sample[]}
 */
export function appendSample(history, snapshot) {
  const cluster = snapshot.status_error ? null : snapshot.cluster;
  const answers = snapshot.gateways.concurrency.filter((value) => value !== NO_ANSWER);
  const sample = {
    timeMs: snapshot.time_ms,
    gateways: snapshot.gateways,
    hasReports: answers.length > 0,
    meanConcurrency: sumValues(answers) / Math.max(answers.length, 1),
    callsPerSecond: answers.length > 0 ? snapshot.calls_per_second : Number.NaN,
    refusedPerSecond: answers.length > 0 ? snapshot.refused_per_second : Number.NaN,
    timedOutPerSecond: answers.length > 0 ? snapshot.timed_out_per_second : Number.NaN,
    p50Ms: snapshot.p50_ms || Number.NaN,
    p99Ms: snapshot.p99_ms || Number.NaN,
    p999Ms: snapshot.p999_ms || Number.NaN,
    unavailableCount: cluster?.unavailable_count ?? Number.NaN,
    underReplicatedCount: cluster?.under_replicated_count ?? Number.NaN,
    learnerCount: cluster ? sumValues(cluster.nodes.map((node) => node.learner_count)) : Number.NaN,
  };
  const isCurrent = (/** @type {Sample} */ old) => old.timeMs < sample.timeMs && getColumn(old, sample) >= 0;
  return [...history.filter(isCurrent), sample];
}

/**
 * Returns the sample's second on the time axis. The latest sample has the last one.
 * @param {Sample} sample
 * @param {Sample} latest
 */
export function getColumn(sample, latest) {
  return HISTORY_SECONDS - 1 - Math.round((latest.timeMs - sample.timeMs) / 1000);
}

/**
 * A mean under one call counts as one, because an idle fleet has no imbalance that matters.
 * @param {Sample} sample
 * @param {number} concurrency
 */
export function getConcurrencyRatio(sample, concurrency) {
  return concurrency / Math.max(sample.meanConcurrency, 1);
}

/**
 * A refusal can be counted in the window after its arrival, so the fraction is capped.
 * @param {number} refusedPerSecond
 * @param {number} totalPerSecond
 */
export function getRefusedFraction(refusedPerSecond, totalPerSecond) {
  return refusedPerSecond && Math.min(refusedPerSecond / totalPerSecond, 1);
}

/**
 * Reports whether a node that answers gives up its leaderships.
 * @param {StorageNode} node
 */
export function isDegraded(node) {
  return node.live && node.condition !== "healthy";
}

/** @param {number[]} values */
export function sumValues(values) {
  return values.reduce((sum, value) => sum + value, 0);
}
