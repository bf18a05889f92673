import { AXIS_HEIGHT, attachTooltip, drawTimeAxis, getColor, prepareSurface } from "./canvas.js";
import { renderLegend } from "./dom.js";
import { formatTime } from "./format.js";
import { getColumn, HISTORY_SECONDS } from "./snapshot.js";

/** @import { Sample } from "./snapshot.js" */
/** @typedef {{label: string, color: string, getValue: (sample: Sample) => number}} Series */

const LEFT = 48;
const TOP = 8;
const MAX_GAP_SECONDS = 3;

/**
 * Draws the canvas `${name}-chart` and its legend, which has the latest values.
 * @param {string} name
 * @param {Sample[]} history
 * @param {(value: number) => string} formatValue
 * @param {Series[]} seriesList
 */
export function drawLineChart(name, history, formatValue, seriesList) {
  const surface = prepareSurface(`${name}-chart`);
  const { context, width, height } = surface;
  const latest = history[history.length - 1];
  const ticks = chooseTicks(Math.max(...seriesList.flatMap((series) => history.map((s) => series.getValue(s) || 0))));
  const getX = (/** @type {Sample} */ sample) =>
    LEFT + ((width - LEFT) * (getColumn(sample, latest) + 0.5)) / HISTORY_SECONDS;
  const getY = (/** @type {number} */ value) =>
    TOP + (height - AXIS_HEIGHT - TOP) * (1 - value / ticks[ticks.length - 1]);

  context.textAlign = "right";
  for (const tick of ticks) {
    context.fillStyle = getColor("rule");
    context.fillRect(LEFT, Math.round(getY(tick)), width - LEFT, 1);
    context.fillStyle = getColor("muted");
    context.fillText(formatValue(tick), LEFT - 5, getY(tick));
  }
  drawTimeAxis(surface, LEFT);

  Object.assign(context, { lineWidth: 1.5, lineJoin: "round", lineCap: "round" });
  for (const series of seriesList.toReversed()) {
    context.strokeStyle = getColor(series.color);
    context.beginPath();
    let previousTimeMs = 0;
    for (const sample of history.filter((s) => !Number.isNaN(series.getValue(s)))) {
      const [x, y] = [getX(sample), getY(series.getValue(sample))];
      if (sample.timeMs - previousTimeMs > MAX_GAP_SECONDS * 1000) context.moveTo(x - 0.5, y);
      context.lineTo(x, y);
      previousTimeMs = sample.timeMs;
    }
    context.stroke();
  }

  const listValues = (/** @type {Sample} */ sample) =>
    seriesList.map(({ label, color, getValue }) => ({ color, label: `${label} ${formatValue(getValue(sample))}` }));
  renderLegend(`${name}-legend`, listValues(latest));
  attachTooltip(surface, (x) => {
    const sample = history.find((s) => Math.abs(getX(s) - x) <= (width - LEFT) / HISTORY_SECONDS / 2 + 0.5);
    return sample && [formatTime(sample.timeMs), ...listValues(sample).map(({ label }) => label)].join("\n");
  });
}

/**
 * Returns up to five whole, round values from 0 that cover maxValue.
 * @param {number} maxValue
 */
function chooseTicks(maxValue) {
  const minStep = Math.max(maxValue / 4, 1);
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  const step = magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= minStep) ?? 10);
  return Array.from({ length: Math.max(Math.ceil(maxValue / step), 1) + 1 }, (_, index) => index * step);
}
