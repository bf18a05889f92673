import { AsyncLocalStorage } from "node:async_hooks";
import { randomUUID } from "node:crypto";
import { performance } from "node:perf_hooks";

/**
 * @typedef {object} ActionOptions
 * @property {number} [timeoutMs] Covers the whole action. The default is 5,000.
 * @property {number} [priority] From -4 to 3. Lower priorities are refused first.
 */

/** A longer timeout would overflow a timer. */
const MAX_TIMEOUT_MS = 2 ** 30;

export class Action {
  #id = randomUUID();
  #priority;
  #deadlineMs;

  /** @param {ActionOptions} options */
  constructor({ timeoutMs = 5000, priority = 0 }) {
    this.#priority = priority;
    this.#deadlineMs = performance.now() + Math.min(timeoutMs, MAX_TIMEOUT_MS);
  }

  getRemainingMs() {
    return Math.max(Math.ceil(this.#deadlineMs - performance.now()), 0);
  }

  /** @returns {import("./stage.js").Command} */
  buildCommand() {
    return ["KVGATE.ACTION", this.#id, "PRIORITY", this.#priority, "TIMEOUT", this.getRemainingMs(), "ORDERING", "PARTITION"];
  }
}

/** @type {AsyncLocalStorage<Action>} */
const currentAction = new AsyncLocalStorage();

/**
 * Makes the stages that callback starts one user action, which overload admits or refuses at its first stage.
 * @template T
 * @param {ActionOptions} options
 * @param {() => T} callback
 * @returns {T}
 */
export function runAction(options, callback) {
  return currentAction.run(new Action(options), callback);
}

/** Returns the current action, or a new one outside runAction. */
export function getAction() {
  return currentAction.getStore() ?? new Action({});
}
