// Gateways over time. In a large fleet a row stands for several gateways and shows the worst of them,
// so that one hot gateway among 600 is as visible as one among 6.

import { AXIS_HEIGHT, attachTooltip, drawTimeAxis, getColor, prepareSurface } from "./canvas.js";
import { renderLegend } from "./dom.js";
import { formatDuration, formatNumber, formatTime } from "./format.js";
import { getColumn, getConcurrencyRatio, HISTORY_SECONDS, NO_ANSWER } from "./snapshot.js";

/** @import { Sample } from "./snapshot.js" */
/**
 * @typedef {object} Measure
 * @property {string} name
 * @property {number[]} thresholds The lowest values of the levels after the first.
 * @property {(value: number) => string} formatValue
 * @property {(sample: Sample, index: number) => number} getValue
 *
 * @typedef {{sample: Sample, index: number, value: number}} Cell index selects the row's worst gateway.
 */

const MAX_ROW_COUNT = 60;
const MAX_LABELED_ROW_COUNT = 16;
const COLORS = ["level-0", "level-1", "level-2", "level-3", "level-4", "no-answer"];
const FIRST_ABNORMAL_LEVEL = 2;

/** @type {Measure[]} */
const MEASURES = [
  {
    name: "concurrency",
    thresholds: [0.5, 1.5, 2, 4],
    formatValue: (ratio) => `${ratio}×`,
    getValue: (sample, index) => getConcurrencyRatio(sample, sample.gateways.concurrency[index]),
  },
  {
    name: "delay",
    thresholds: [1, 5, 25, 100],
    formatValue: formatDuration,
    getValue: (sample, index) => sample.gateways.queue_delay_ms[index],
  },
];

/** @param {Sample[]} history */
export function drawHeatMaps(history) {
  const addresses = sortGateways(history);
  for (const measure of MEASURES) drawHeatMap(measure, history, addresses);
}

/**
 * A gateway that did not answer is worse than any other.
 * @param {Measure} measure
 * @param {Sample} sample
 * @param {number} index
 */
function getSeverity(measure, sample, index) {
  return sample.gateways.concurrency[index] === NO_ANSWER ? Infinity : measure.getValue(sample, index);
}

/**
 * @param {Measure} measure
 * @param {number} severity
 */
function getLevel({ thresholds }, severity) {
  return severity === Infinity ? COLORS.length - 1 : thresholds.findLastIndex((value) => severity >= value) + 1;
}

/**
 * Returns every gateway of the history. Labeled rows keep the order of their addresses. In a larger
 * fleet those with the most abnormal seconds come first, so that they color few rows.
 * @param {Sample[]} history
 */
function sortGateways(history) {
  /** @type {Map<string, number>} */
  const scores = new Map();
  for (const sample of history) {
    sample.gateways.addresses.forEach((address, index) => {
      let score = scores.get(address) ?? 0;
      for (const measure of MEASURES) {
        score += Math.max(getLevel(measure, getSeverity(measure, sample, index)) - FIRST_ABNORMAL_LEVEL + 1, 0);
      }
      scores.set(address, score);
    });
  }
  const addresses = [...scores.keys()].sort();
  if (addresses.length <= MAX_LABELED_ROW_COUNT) return addresses;
  return addresses.sort((a, b) => (scores.get(b) ?? 0) - (scores.get(a) ?? 0));
}

/**
 * Returns the cells by column and row.
 * @param {Measure} measure
 * @param {Sample[]} history
 * @param {Map<string, number>} rowByAddress
 */
function buildCells(measure, history, rowByAddress) {
  /** @type {Cell[][]} */
  const cells = Array.from({ length: HISTORY_SECONDS }, () => []);
  for (const sample of history) {
    const column = cells[getColumn(sample, history[history.length - 1])];
    sample.gateways.addresses.forEach((address, index) => {
      const [row, value] = [rowByAddress.get(address) ?? 0, getSeverity(measure, sample, index)];
      if (!column[row] || value > column[row].value) column[row] = { sample, index, value };
    });
  }
  return cells;
}

/**
 * @param {Measure} measure
 * @param {Sample[]} history
 * @param {string[]} addresses
 */
function drawHeatMap(measure, history, addresses) {
  const surface = prepareSurface(`${measure.name}-map`);
  const { context, width, height } = surface;
  const gatewaysPerRow = Math.max(Math.ceil(addresses.length / MAX_ROW_COUNT), 1);
  const rowHeight = (height - AXIS_HEIGHT) / Math.max(Math.ceil(addresses.length / gatewaysPerRow), 1);
  const isLabeled = addresses.length <= MAX_LABELED_ROW_COUNT;
  const left = isLabeled ? drawRowLabels(surface, addresses, rowHeight) : 0;
  const columnWidth = (width - left) / HISTORY_SECONDS;
  const rowByAddress = new Map(addresses.map((address, index) => [address, Math.floor(index / gatewaysPerRow)]));
  const cells = buildCells(measure, history, rowByAddress);

  const colors = COLORS.map(getColor);
  cells.forEach((column, columnIndex) => {
    const [x, nextX] = [columnIndex, columnIndex + 1].map((index) => Math.round(left + index * columnWidth));
    column.forEach((cell, row) => {
      const [y, nextY] = [Math.round(row * rowHeight), Math.round((row + 1) * rowHeight)];
      context.fillStyle = colors[getLevel(measure, cell.value)];
      context.fillRect(x, y, nextX - x, nextY - y - (isLabeled ? 1 : 0));
    });
  });
  context.strokeStyle = getColor("rule");
  context.strokeRect(left + 0.5, 0.5, width - left - 1, height - AXIS_HEIGHT - 1);
  drawTimeAxis(surface, left);

  const labels = [`< ${measure.formatValue(measure.thresholds[0])}`];
  labels.push(...measure.thresholds.map((value) => `≥ ${measure.formatValue(value)}`), "no answer");
  const grouping = gatewaysPerRow > 1 ? `a row is the worst of ${gatewaysPerRow} gateways; ` : "";
  renderLegend(`${measure.name}-legend`, [
    ...labels.map((label, level) => ({ label, color: COLORS[level] })),
    ...(isLabeled ? [] : [{ label: `${grouping}worst on top` }]),
  ]);
  attachTooltip(surface, (x, y) => {
    const cell = cells[Math.floor((x - left) / columnWidth)]?.[Math.floor(y / rowHeight)];
    return cell && describeCell(cell);
  });
}

/**
 * Returns the width that the labels take.
 * @param {import("./canvas.js").Surface} surface
 * @param {string[]} addresses
 * @param {number} rowHeight
 */
function drawRowLabels({ context, width }, addresses, rowHeight) {
  const labelWidth = Math.min(Math.max(0, ...addresses.map((a) => context.measureText(a).width)), width / 3);
  context.fillStyle = getColor("muted");
  for (const [row, address] of addresses.entries()) context.fillText(address, 0, (row + 0.5) * rowHeight, labelWidth);
  return Math.ceil(labelWidth) + 6;
}

/** @param {Cell} cell */
function describeCell({ sample, index, value }) {
  const { addresses, concurrency, queue_delay_ms } = sample.gateways;
  const title = `${addresses[index]} at ${formatTime(sample.timeMs)}`;
  if (value === Infinity) return `${title}\nno answer`;
  return `${title}
${formatNumber(concurrency[index])} outstanding calls, fleet mean ${formatNumber(sample.meanConcurrency)}
queue delay ${formatDuration(queue_delay_ms[index])}`;
}
