// The change feed of one partition. See docs/change-feed.md.
import { convertError, DeadlineExceededError, RefusedError } from "./errors.js";

const WAIT_MS = 10_000;
/** The time for one read: the wait, and the sidecar's retries after it. */
export const READ_TIMEOUT_MS = 20_000;
const MIN_RETRY_DELAY_MS = 100;
const MAX_RETRY_DELAY_MS = 2000;

/**
 * One effect of a write.
 * @typedef {object} Mutation
 * @property {"put" | "delete" | "delete_prefix" | "expire_hash" | "list_changed"} op
 * @property {Buffer | null} key Null if the mutation covers every key with the hash tag, or a row that is no Redis key.
 * @property {Buffer} field Empty for a string, a list or a whole key.
 * @property {Buffer | null} value
 * @property {number | null} expiresAtMs
 * @property {boolean} isPurge
 */

/**
 * The effect of one command, transaction or script. Its mutations take effect in order.
 * @typedef {{version: bigint, commitTimeMs: number, isContinued: boolean, mutations: Mutation[]}} Change
 */

/**
 * The result of one read, which is empty after a wait without a change.
 * @typedef {{nextCursor: string, isCaughtUp: boolean, changes: Change[]}} ChangePage
 */

/** The position and the backoff of one followChanges loop. */
export class Follower {
  #key;
  #cursor;
  #retryDelayMs = MIN_RETRY_DELAY_MS;

  /** @param {import("./stage.js").Key} key @param {string} cursor */
  constructor(key, cursor) {
    if (typeof cursor !== "string" || cursor === "") {
      throw new TypeError(`cursor=${cursor}, expected the result of getChangeCursor or a page's nextCursor`);
    }
    this.#key = key;
    this.#cursor = cursor;
  }

  /** @returns {import("./stage.js").Command} */
  buildCommand() {
    return ["KVGATE.CHANGES", this.#key, this.#cursor, WAIT_MS];
  }

  /**
   * @param {any} reply Its integers are strings.
   * @returns {ChangePage}
   */
  recordReply([cursor, isCaughtUp, changes]) {
    this.#cursor = String(cursor);
    this.#retryDelayMs = MIN_RETRY_DELAY_MS;
    return { nextCursor: this.#cursor, isCaughtUp: isCaughtUp === "1", changes: changes.map(convertChange) };
  }

  /**
   * Returns the milliseconds until the next read, or throws if that would fail too.
   * @param {Error} cause
   */
  recordFailure(cause) {
    const error = convertError(cause);
    if (!(error instanceof RefusedError || error instanceof DeadlineExceededError)) throw error;
    const delayMs = Math.max(this.#retryDelayMs, error instanceof RefusedError ? error.retryAfterMs : 0);
    this.#retryDelayMs = Math.min(2 * this.#retryDelayMs, MAX_RETRY_DELAY_MS);
    return delayMs * (1 + Math.random());
  }
}

/**
 * @param {any} reply
 * @returns {Change}
 */
function convertChange([version, commitTimeMs, isContinued, mutations]) {
  return {
    version: BigInt(String(version)),
    commitTimeMs: Number(commitTimeMs),
    isContinued: isContinued === "1",
    mutations: mutations.map((/** @type {any} */ [op, key, field, value, expiresAtMs, isPurge]) => {
      return { op: String(op), key, field, value, expiresAtMs: Number(expiresAtMs) || null, isPurge: isPurge === "1" };
    }),
  };
}
