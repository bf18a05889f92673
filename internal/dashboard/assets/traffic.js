// Latency, call rates, and the tables of gateways, tenants and partitions.

import { createElement, getElement, renderTable } from "./dom.js";
import { formatBytes, formatDuration, formatNumber, formatPercent } from "./format.js";
import { drawLineChart } from "./line_chart.js";
import { getConcurrencyRatio, getRefusedFraction, NO_ANSWER } from "./snapshot.js";

/** @import { HotPartition, Sample, Snapshot, TenantRefusals } from "./snapshot.js" */

const LISTED_GATEWAY_COUNT = 7;

/**
 * @param {Snapshot} snapshot
 * @param {Sample[]} history
 */
export function renderTraffic(snapshot, history) {
  drawLineChart("latency", history, formatDuration, [
    { label: "p50", color: "green", getValue: (sample) => sample.p50Ms },
    { label: "p99", color: "blue", getValue: (sample) => sample.p99Ms },
    { label: "p99.9", color: "orange", getValue: (sample) => sample.p999Ms },
  ]);
  drawLineChart("traffic", history, formatNumber, [
    { label: "received", color: "blue", getValue: (sample) => sample.callsPerSecond },
    { label: "refused", color: "red", getValue: (sample) => sample.refusedPerSecond },
    { label: "timed out", color: "orange", getValue: (sample) => sample.timedOutPerSecond },
  ]);
  const latest = history[history.length - 1];
  const describeEmpty = (/** @type {string} */ text) => (latest.hasReports ? text : "Unknown: no gateway answers.");
  renderGateways(latest);
  const lostGateways = snapshot.cluster?.lost_gateways ?? [];
  getElement("lost-section").hidden = lostGateways.length === 0;
  renderTable("lost-gateways", lostGateways, "", [
    { title: "Address", render: (row) => createElement("span", "critical", row.address) },
    { title: "Lost since", render: (row) => row.lost_at },
  ]);
  renderTable("actions", snapshot.actions, describeEmpty("No action was reported."), [
    { title: "Tenant", kind: "text", render: renderTenant },
    { title: "Started", kind: "number", render: (row) => formatNumber(row.started_per_second) },
    { title: "Refused", kind: "number", render: (row) => formatNumber(row.refused_per_second) },
    {
      title: "Refused share",
      kind: "number",
      render: (row) => formatPercent(getRefusedFraction(row.refused_per_second, row.started_per_second)),
    },
  ]);
  renderTable("refusals", snapshot.refusals, describeEmpty("No call was refused."), [
    { title: "Tenant", kind: "text", render: renderTenant },
    { title: "Refused", kind: "number", render: (row) => formatNumber(row.per_second) },
    { title: "Causes", kind: "text", render: describeCauses },
  ]);
  renderTable("tenants", snapshot.tenants, describeEmpty("No tenant was active."), [
    { title: "Tenant", kind: "text", render: renderTenant },
    { title: "Calls/s", kind: "number", render: (row) => formatNumber(row.calls_per_second) },
    { title: "Refused/s", kind: "number", render: (row) => formatNumber(row.refused_per_second) },
    { title: "Read/s", kind: "number", render: (row) => formatBytes(row.read_bytes_per_second) },
    { title: "Written/s", kind: "number", render: (row) => formatBytes(row.written_bytes_per_second) },
    { title: "p50", kind: "number", render: (row) => formatDuration(row.p50_ms || Number.NaN) },
    { title: "p99", kind: "number", render: (row) => formatDuration(row.p99_ms || Number.NaN) },
  ]);
  const noPartitionText = describeEmpty("No partition stands out.");
  renderPartitions("partitions", snapshot.partitions, noPartitionText, "Calls/s", (row) =>
    formatNumber(row.calls_per_second ?? 0),
  );
  renderPartitions("partitions-by-bytes", snapshot.partitions_by_bytes, noPartitionText, "Bytes/s", (row) =>
    formatBytes(row.bytes_per_second ?? 0),
  );
  renderStoredBytes(snapshot.stored);
  renderTable("cache-prefixes", snapshot.cache_prefixes, describeEmpty("No further prefix is worth caching."), [
    { title: "Prefix", kind: "text", render: (row) => renderName(row.prefix) },
    { title: "Reads/s", kind: "number", render: (row) => formatNumber(row.reads_per_second) },
    { title: "Writes/s", kind: "number", render: (row) => formatNumber(row.writes_per_second) },
    { title: "Share", kind: "number", render: (row) => formatPercent(row.share) },
    { title: "Namespace", render: (row) => renderName(row.namespace) },
  ]);
}

/**
 * @param {string} id
 * @param {HotPartition[]} rows
 * @param {string} emptyText
 * @param {string} rateTitle
 * @param {(row: HotPartition) => string} formatRate
 */
function renderPartitions(id, rows, emptyText, rateTitle, formatRate) {
  renderTable(id, rows, emptyText, [
    { title: "Partition key", kind: "text", render: renderKey },
    { title: rateTitle, kind: "number", render: formatRate },
    { title: "Share", kind: "number", render: (row) => formatPercent(row.share) },
    {
      title: "Main tenant",
      kind: "text",
      render: ({ tenant }) => (tenant === null ? "–" : renderTenant({ tenant, is_remainder: false })),
    },
    {
      title: "Its part",
      kind: "number",
      render: (row) => formatPercent(row.tenant === null ? Number.NaN : row.tenant_share),
    },
    { title: "Namespace", render: (row) => renderName(row.namespace) },
    { title: "Shard", kind: "number", render: (row) => `${row.shard_id}` },
    { title: "Leader", render: (row) => row.leader || "–" },
  ]);
}

/** @param {Snapshot["stored"]} stored */
function renderStoredBytes(stored) {
  const note = getElement("stored-note");
  const age = formatDuration(Math.max(stored?.age_ms ?? 0, 1000));
  note.textContent = stored?.gap ? `incomplete: ${stored.gap}` : `live keys and values, up to ${age} old`;
  note.className = stored?.gap ? "warning" : "";
  note.hidden = !stored;
  renderTable("stored", stored?.namespaces ?? [], "No storage node has answered.", [
    {
      title: "Namespace",
      kind: "text",
      render: (row) => row.namespace || createElement("em", "muted", "other namespaces"),
    },
    { title: "Size", kind: "number", render: (row) => formatBytes(row.stored_bytes) },
  ]);
}

/** @param {Sample} sample */
function renderGateways(sample) {
  const { addresses, concurrency, queue_delay_ms } = sample.gateways;
  const getLoad = (/** @type {number} */ index) =>
    concurrency[index] === NO_ANSWER ? Number.MAX_VALUE : concurrency[index];
  const indexes = [...addresses.keys()].sort((a, b) => getLoad(b) - getLoad(a)).slice(0, LISTED_GATEWAY_COUNT);
  /** @type {(render: (index: number) => string) => (index: number) => string | Node} */
  const renderIfAnswered = (render) => (index) => (concurrency[index] === NO_ANSWER ? "–" : render(index));
  renderTable("gateways", indexes, "No gateway is listed.", [
    { title: "Address", render: (index) => addresses[index] },
    {
      title: "Calls",
      kind: "number",
      render: (index) =>
        concurrency[index] === NO_ANSWER
          ? createElement("span", "critical", "no answer")
          : formatNumber(concurrency[index]),
    },
    {
      title: "Of mean",
      kind: "number",
      render: renderIfAnswered((index) => `${getConcurrencyRatio(sample, concurrency[index]).toFixed(1)}×`),
    },
    { title: "Delay", kind: "number", render: renderIfAnswered((index) => formatDuration(queue_delay_ms[index])) },
  ]);
}

/** @param {{tenant: string, is_remainder: boolean}} row */
function renderTenant({ tenant, is_remainder: isRemainder }) {
  if (isRemainder) return createElement("em", "muted", "other tenants");
  return tenant ? renderName(tenant) : createElement("em", "muted", "no tenant");
}

/**
 * Marks a name or key that the server has escaped. No other starts with a quote.
 * @param {string} name
 */
function renderName(name) {
  return name.startsWith('"') ? createElement("span", "escaped", name) : name;
}

/** @param {TenantRefusals} row */
function describeCauses({ causes }) {
  return Object.entries(causes)
    .sort((a, b) => b[1] - a[1])
    .map(([cause, perSecond]) => `${cause}\u00a0${formatNumber(perSecond)}`)
    .join(", ");
}

/** @param {HotPartition} row */
function renderKey({ key, is_truncated: isTruncated }) {
  return isTruncated ? createElement("span", "", renderName(key), createElement("em", "muted", "…")) : renderName(key);
}
