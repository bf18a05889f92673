// The figures at the top of the page.

import { createElement, getElement } from "./dom.js";
import { formatCount, formatDuration, formatNumber, formatPercent } from "./format.js";
import { getConcurrencyRatio, getRefusedFraction, isDegraded, NO_ANSWER, sumValues } from "./snapshot.js";

/** @import { Cluster, Sample, Snapshot } from "./snapshot.js" */
/** @typedef {{title: string, value: string, detail: string, severity?: "warning" | "critical"}} Total */

/** The fleet is balanced while no gateway exceeds this multiple of the mean concurrency. */
const MAX_BALANCED_RATIO = 2;
const TRAFFIC_TITLES = ["Actions per second", "Calls per second", "p99 latency", "Busiest gateway"];

/**
 * @param {Snapshot} snapshot
 * @param {Sample} sample
 */
export function renderTotals(snapshot, sample) {
  const totals = [
    ...(sample.hasReports ? [getActionTotal(snapshot), ...listCallTotals(sample)] : listUnknownTotals(TRAFFIC_TITLES)),
    ...(snapshot.cluster ? [getGatewayTotal(sample, snapshot.cluster)] : listUnknownTotals(["Gateways"])),
    ...listStorageTotals(snapshot.status_error ? null : snapshot.cluster),
  ];
  const renderTotal = (/** @type {Total} */ { title, value, detail, severity }) =>
    createElement(
      "div",
      "",
      createElement("dt", "", title),
      createElement("dd", `value ${severity ?? ""}`, value),
      createElement("dd", "muted", detail),
    );
  getElement("totals").replaceChildren(...totals.map(renderTotal));
}

/**
 * @param {string[]} titles
 * @returns {Total[]}
 */
function listUnknownTotals(titles) {
  return titles.map((title) => ({ title, value: "–", detail: "unknown", severity: "critical" }));
}

/**
 * @param {Snapshot} snapshot
 * @returns {Total}
 */
function getActionTotal({ actions }) {
  const startedPerSecond = sumValues(actions.map((row) => row.started_per_second));
  const fraction = getRefusedFraction(sumValues(actions.map((row) => row.refused_per_second)), startedPerSecond);
  return {
    title: "Actions per second",
    value: formatNumber(startedPerSecond),
    detail: `${formatPercent(fraction)} refused in 10 s`,
    severity: fraction >= 0.01 ? "warning" : undefined,
  };
}

/**
 * @param {Sample} sample
 * @returns {Total[]}
 */
function listCallTotals(sample) {
  const maxConcurrency = Math.max(0, ...sample.gateways.concurrency);
  const maxRatio = getConcurrencyRatio(sample, maxConcurrency);
  const refusedFraction = getRefusedFraction(sample.refusedPerSecond, sample.callsPerSecond);
  const timedOutFraction = getRefusedFraction(sample.timedOutPerSecond, sample.callsPerSecond);
  return [
    {
      title: "Calls per second",
      value: formatNumber(sample.callsPerSecond),
      detail: `${formatPercent(refusedFraction)} refused, ${formatPercent(timedOutFraction)} timed out`,
      severity: refusedFraction + timedOutFraction >= 0.01 ? "warning" : undefined,
    },
    { title: "p99 latency", value: formatDuration(sample.p99Ms), detail: `p50 ${formatDuration(sample.p50Ms)}` },
    {
      title: "Busiest gateway",
      value: `${maxRatio.toFixed(1)}×`,
      detail: `${formatNumber(maxConcurrency)} calls, mean ${formatNumber(sample.meanConcurrency)}`,
      severity: maxRatio > MAX_BALANCED_RATIO ? "warning" : undefined,
    },
  ];
}

/**
 * @param {Sample} sample
 * @param {Cluster} cluster
 * @returns {Total}
 */
function getGatewayTotal({ gateways: { concurrency }, hasReports }, cluster) {
  const lostCount = cluster.lost_gateways.length;
  const silentCount = concurrency.filter((value) => value === NO_ANSWER).length + lostCount;
  return {
    title: "Gateways",
    value: formatCount(concurrency.length + lostCount),
    detail: `${formatCount(silentCount)} not answering`,
    severity: !hasReports ? "critical" : silentCount > 0 ? "warning" : undefined,
  };
}

/**
 * @param {Cluster | null} cluster
 * @returns {Total[]}
 */
function listStorageTotals(cluster) {
  if (!cluster) return listUnknownTotals(["Storage nodes", "Shards"]);
  const nodes = cluster.nodes.filter((node) => node.state !== "retired" && node.state !== "replaced");
  const unreachableCount = nodes.filter((node) => !node.live).length;
  const degradedCount = nodes.filter(isDegraded).length;
  const isAtRisk = cluster.under_replicated_count + cluster.shared_zone_count > 0;
  return [
    {
      title: "Storage nodes",
      value: formatCount(nodes.length),
      detail: `${formatCount(unreachableCount)} unreachable, ${formatCount(degradedCount)} degraded`,
      severity: unreachableCount + degradedCount > 0 ? "warning" : undefined,
    },
    {
      title: "Shards",
      value: formatCount(cluster.shard_count),
      detail: describeShards(cluster),
      severity: cluster.unavailable_count > 0 ? "critical" : isAtRisk ? "warning" : undefined,
    },
  ];
}

/**
 * Names the worst condition.
 * @param {Cluster} cluster
 */
function describeShards(cluster) {
  if (cluster.unavailable_count > 0) return `${formatCount(cluster.unavailable_count)} unavailable`;
  if (cluster.under_replicated_count > 0) return `${formatCount(cluster.under_replicated_count)} under-replicated`;
  if (cluster.shared_zone_count > 0) return `${formatCount(cluster.shared_zone_count)} with two voters in one zone`;
  return "all healthy";
}
