// What the drawings share: pixel density, colors, the time axis and the tooltip.

import { getElement } from "./dom.js";
import { HISTORY_SECONDS } from "./snapshot.js";

export const AXIS_HEIGHT = 18;

/**
 * A canvas, with sizes in CSS pixels.
 * @typedef {{canvas: HTMLCanvasElement, context: CanvasRenderingContext2D, width: number, height: number}} Surface
 */

/**
 * Clears the canvas and matches its resolution to the screen.
 * @param {string} id
 * @returns {Surface}
 */
export function prepareSurface(id) {
  const canvas = /** @type {HTMLCanvasElement} */ (getElement(id));
  const { clientWidth: width, clientHeight: height } = canvas;
  canvas.width = Math.round(width * devicePixelRatio);
  canvas.height = Math.round(height * devicePixelRatio);
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = "11px system-ui, sans-serif";
  context.textBaseline = "middle";
  return { canvas, context, width, height };
}

/** @param {string} name A variable of style.css. */
export function getColor(name) {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();
}

/**
 * @param {Surface} surface
 * @param {number} left Where the plot starts.
 */
export function drawTimeAxis({ context, width, height }, left) {
  context.fillStyle = getColor("muted");
  for (let age = 0; age <= HISTORY_SECONDS; age += 60) {
    context.textAlign = age === 0 ? "right" : age === HISTORY_SECONDS ? "left" : "center";
    const x = width - ((width - left) * age) / HISTORY_SECONDS;
    context.fillText(age === 0 ? "now" : `−${age / 60} min`, x, height - AXIS_HEIGHT / 2 + 2);
  }
}

/**
 * @param {Surface} surface
 * @param {(x: number, y: number) => string | undefined} describePoint
 */
export function attachTooltip({ canvas }, describePoint) {
  const tooltip = getElement("tooltip");
  canvas.onpointermove = (event) => {
    tooltip.textContent = describePoint(event.offsetX, event.offsetY) ?? "";
    tooltip.hidden = !tooltip.textContent;
    const maxLeft = document.documentElement.clientWidth - tooltip.offsetWidth - 8;
    tooltip.style.left = `${Math.max(0, Math.min(event.clientX + 12, maxLeft))}px`;
    tooltip.style.top = `${Math.min(event.clientY + 16, innerHeight - tooltip.offsetHeight)}px`;
  };
  canvas.onpointerleave = () => {
    tooltip.hidden = true;
  };
}
