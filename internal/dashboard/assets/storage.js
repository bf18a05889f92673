// Shard health, repair progress and storage nodes.

import { attachTooltip, getColor, prepareSurface } from "./canvas.js";
import { createElement, getElement, renderLegend, renderTable } from "./dom.js";
import { formatCount, formatDuration, formatGibibytes } from "./format.js";
import { drawLineChart } from "./line_chart.js";
import { isDegraded, sumValues } from "./snapshot.js";

/** @import { Cluster, Sample, StorageNode } from "./snapshot.js" */

const MAX_SHARD_PIXELS = 28;
/** Among thousands of shards, one that is not healthy overlaps its neighbors so that it stays visible. */
const MIN_PROBLEM_PIXELS = 6;

/**
 * By the characters of cluster.go, in the order of drawing.
 * @type {Record<string, {label: string, color: string}>}
 */
const SHARD_STATES = {
  h: { label: "healthy", color: "level-1" },
  m: { label: "moving", color: "green" },
  z: { label: "two voters in one zone", color: "no-answer" },
  c: { label: "being repaired", color: "level-2" },
  r: { label: "waiting for repair", color: "level-3" },
  u: { label: "unavailable", color: "level-4" },
};

/**
 * @param {Cluster} cluster
 * @param {Sample[]} history
 */
export function renderStorage(cluster, history) {
  drawShardMap(cluster);
  renderRepair(cluster, history);
  const isPartial = cluster.problems.length < cluster.under_replicated_count;
  getElement("problem-count").textContent = isPartial
    ? `${cluster.problems.length} of ${formatCount(cluster.under_replicated_count)}`
    : "";
  renderTable("problems", cluster.problems, "No shard is unavailable or under-replicated.", [
    { title: "Shard", render: (p) => createElement("span", p.unavailable ? "critical" : "warning", `${p.shard_id}`) },
    { title: "Cause", kind: "text", render: (problem) => problem.cause },
  ]);
  const nodes = cluster.nodes.toSorted((a, b) => getUrgency(b) - getUrgency(a));
  renderTable("nodes", nodes, "No storage node is known.", [
    { title: "Name", render: (node) => node.name },
    { title: "State", render: renderNodeState },
    { title: "Zone", render: (node) => node.zone },
    { title: "Address", render: (node) => node.address },
    { title: "Replicas", kind: "number", render: (node) => formatCount(node.replica_count) },
    { title: "Leaders", kind: "number", render: (node) => formatCount(node.leader_count) },
    { title: "Incoming copies", kind: "number", render: (node) => formatCount(node.learner_count) },
    { title: "Disk free", kind: "number", render: (node) => (node.live ? formatGibibytes(node.disk_free_bytes) : "–") },
  ]);
}

/** @param {StorageNode} node */
function getUrgency(node) {
  const faultUrgency = (node.live ? 0 : 8) + (isDegraded(node) ? 4 : 0);
  return faultUrgency + (node.state === "active" ? 0 : 2) + Math.min(node.learner_count, 1);
}

/** @param {StorageNode} node */
function renderNodeState(node) {
  const { live, state, condition } = node;
  const isOutOfUse = state === "retired" || state === "replaced";
  if (isDegraded(node)) return createElement("span", "warning", `${state}, gives up its leaderships: ${condition}`);
  if (live || isOutOfUse) return createElement("span", state === "active" ? "" : "warning", state);
  return createElement("span", "critical", state === "active" ? "unreachable" : `${state}, unreachable`);
}

/** @param {Cluster} cluster */
function drawShardMap({ shard_ids: shardIDs, shard_states: states }) {
  const surface = prepareSurface("shard-map");
  const { context, width, height } = surface;
  let size = MAX_SHARD_PIXELS;
  while (size > 1 && Math.floor(width / size) * Math.floor(height / size) < states.length) size--;
  const columnCount = Math.floor(width / size);
  const legend = Object.entries(SHARD_STATES).map(([state, { label, color }]) => {
    context.fillStyle = getColor(color);
    const filledSize = Math.max(size > MIN_PROBLEM_PIXELS ? size - 1 : size, state === "h" ? 0 : MIN_PROBLEM_PIXELS);
    let count = 0;
    for (let index = states.indexOf(state); index >= 0; index = states.indexOf(state, index + 1), count++) {
      context.fillRect((index % columnCount) * size, Math.floor(index / columnCount) * size, filledSize, filledSize);
    }
    return { color, label: `${label} ${formatCount(count)}` };
  });
  renderLegend("shard-legend", legend);
  attachTooltip(surface, (x, y) => {
    const index = Math.floor(y / size) * columnCount + Math.floor(x / size);
    const state = x < columnCount * size ? SHARD_STATES[states[index]] : undefined;
    return state && `shard ${shardIDs[index]}: ${state.label}`;
  });
}

/**
 * @param {Cluster} cluster
 * @param {Sample[]} history
 */
function renderRepair(cluster, history) {
  const remainingCount = cluster.under_replicated_count;
  const episode = history.slice(history.findLastIndex((sample) => sample.underReplicatedCount === 0) + 1);
  const peakCount = Math.max(remainingCount, ...episode.map((sample) => sample.underReplicatedCount || 0));
  const peak = episode.findLast((sample) => sample.underReplicatedCount === peakCount);
  const repairedCount = peakCount - remainingCount;

  let text = "Every shard has three caught-up voters.";
  if (remainingCount > 0) text = `${formatCount(remainingCount)} shards to repair.`;
  if (peak && repairedCount > 0) {
    const remainingMs = ((history[history.length - 1].timeMs - peak.timeMs) / repairedCount) * remainingCount;
    const estimate = formatDuration(Math.ceil(remainingMs / 1000) * 1000);
    text = `${formatCount(repairedCount)} of ${formatCount(peakCount)} shards repaired; about ${estimate} left at this rate.`;
  }
  const drainingCount = sumValues(cluster.nodes.map((node) => (node.state === "draining" ? node.replica_count : 0)));
  if (drainingCount > 0) text += ` Draining nodes still hold ${formatCount(drainingCount)} replicas.`;
  getElement("repair-text").textContent = text;
  Object.assign(getElement("repair-progress"), {
    hidden: remainingCount === 0,
    value: repairedCount / Math.max(peakCount, 1),
  });
  drawLineChart("repair", history, formatCount, [
    { label: "unavailable", color: "red", getValue: (sample) => sample.unavailableCount },
    { label: "under-replicated", color: "orange", getValue: (sample) => sample.underReplicatedCount },
    { label: "copies in progress", color: "green", getValue: (sample) => sample.learnerCount },
  ]);
}
