// Numbers as text. NaN, which stands for no value, becomes a dash.

const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const short = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });

/** @param {number} value */
export function formatNumber(value) {
  return Number.isNaN(value) ? "–" : compact.format(Math.round(value * 100) / 100);
}

/** @param {number} value */
export function formatCount(value) {
  return Number.isNaN(value) ? "–" : value.toLocaleString("en");
}

/** @param {number} milliseconds */
export function formatDuration(milliseconds) {
  if (Number.isNaN(milliseconds)) return "–";
  if (milliseconds >= 120_000) return `${Math.round(milliseconds / 60_000)} min`;
  return milliseconds >= 1000 ? `${short.format(milliseconds / 1000)} s` : `${short.format(milliseconds)} ms`;
}

/** @param {number} fraction */
export function formatPercent(fraction) {
  return Number.isNaN(fraction) ? "–" : `${short.format(Math.round(fraction * 10_000) / 100)}%`;
}

const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];

/** @param {number} bytes */
export function formatBytes(bytes) {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), BYTE_UNITS.length - 1);
  return `${short.format(bytes / 1024 ** exponent)} ${BYTE_UNITS[exponent]}`;
}

/** @param {number} bytes */
export function formatGibibytes(bytes) {
  return `${short.format(bytes / 2 ** 30)} GiB`;
}

/** @param {number} timeMs */
export function formatTime(timeMs) {
  return `${new Date(timeMs).toISOString().slice(11, 19)} UTC`;
}
