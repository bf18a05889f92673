// Follows the event stream and redraws the page.

import { getElement } from "./dom.js";
import { formatTime } from "./format.js";
import { drawHeatMaps } from "./heat_map.js";
import { appendSample, HISTORY_SECONDS } from "./snapshot.js";
import { renderStorage } from "./storage.js";
import { renderTotals } from "./totals.js";
import { renderTraffic } from "./traffic.js";

/** @import { Sample, Snapshot } from "./snapshot.js" */
/** @typedef {{snapshot: Snapshot, history: Sample[]}} View */

/** A paused server closes no connection, so only silence shows that the page is outdated. */
const SILENCE_TIMEOUT_MS = 6000;

/** @type {View | undefined} */
let latestView;
/** @type {View | undefined} */
let pausedView;
/** @type {EventSource | undefined} */
let stream;
let isConnected = true;
let silenceTimer = 0;
let hiddenTimer = 0;
let animationFrame = 0;

function openStream() {
  closeStream();
  stream = new EventSource("events");
  stream.onmessage = (event) => {
    /** @type {Snapshot} */
    const snapshot = JSON.parse(event.data);
    latestView = { snapshot, history: appendSample(latestView?.history ?? [], snapshot) };
    showConnection(true);
    restartSilenceTimer();
  };
  restartSilenceTimer();
}

function closeStream() {
  stream?.close();
  stream = undefined;
  clearTimeout(silenceTimer);
}

function restartSilenceTimer() {
  clearTimeout(silenceTimer);
  silenceTimer = setTimeout(() => {
    showConnection(false);
    openStream();
  }, SILENCE_TIMEOUT_MS);
}

/** @param {boolean} isReceiving */
function showConnection(isReceiving) {
  isConnected = isReceiving;
  document.body.classList.toggle("is-disconnected", !isConnected);
  scheduleRender();
}

/**
 * The page is live only if every part of it is current.
 * @param {Snapshot | undefined} snapshot
 * @returns {[text: string, severity: string]}
 */
function describeFreshness(snapshot) {
  if (!snapshot) return isConnected ? ["Connecting", ""] : ["No data from this address; reconnecting", "critical"];
  const time = formatTime(snapshot.time_ms);
  if (pausedView) return [`Paused: not updated since ${time}`, "warning"];
  if (!isConnected) return [`No data from this address since ${time}; reconnecting`, "critical"];
  if (snapshot.status_error) {
    const since = snapshot.status_time_ms ? `since ${formatTime(snapshot.status_time_ms)}` : "yet";
    return [`No cluster status ${since}`, "critical"];
  }
  if (snapshot.cluster?.may_be_outdated) return ["No node can confirm that the cluster status is current", "warning"];
  const tableTime = document.querySelector("[data-outdated-since]")?.getAttribute("data-outdated-since");
  return tableTime ? [`The table with selected text is not updated since ${tableTime}`, "warning"] : ["Live", "good"];
}

/** A hidden tab gets no animation frames, so it draws nothing. */
function scheduleRender() {
  cancelAnimationFrame(animationFrame);
  animationFrame = requestAnimationFrame(renderPage);
}

function renderPage() {
  const view = pausedView ?? latestView;
  if (view) renderView(view);
  const [element, [text, severity]] = [getElement("connection"), describeFreshness(view?.snapshot)];
  // A screen reader announces every assignment.
  if (element.textContent !== text) element.textContent = text;
  element.className = severity;
}

/** @param {View} view */
function renderView({ snapshot, history }) {
  getElement("time").textContent = formatTime(snapshot.time_ms);
  Object.assign(getElement("status-error"), {
    hidden: !snapshot.status_error,
    textContent: `The cluster status is unknown, so shards, nodes and the list of gateways are outdated: ${snapshot.status_error}`,
  });
  document.body.classList.toggle("has-outdated-status", Boolean(snapshot.status_error));
  renderTotals(snapshot, history[history.length - 1]);
  drawHeatMaps(history);
  renderTraffic(snapshot, history);
  if (snapshot.cluster) renderStorage(snapshot.cluster, history);
}

function togglePause() {
  pausedView = pausedView ? undefined : latestView;
  getElement("pause").textContent = pausedView ? "Resume" : "Pause";
  scheduleRender();
}

/** A forgotten tab must not keep the fleet recording. */
function handleVisibilityChange() {
  clearTimeout(hiddenTimer);
  if (document.hidden) hiddenTimer = setTimeout(closeStream, HISTORY_SECONDS * 1000);
  else if (!stream) {
    showConnection(false);
    openStream();
  }
}

getElement("pause").addEventListener("click", togglePause);
document.addEventListener("visibilitychange", handleVisibilityChange);
addEventListener("resize", scheduleRender);
matchMedia("(prefers-color-scheme: dark)").addEventListener("change", scheduleRender);
openStream();
handleVisibilityChange();
