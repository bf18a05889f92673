/** The failure of a call. */
export class KvgateError extends Error {
  /** @param {string} message */
  constructor(message) {
    super(message);
    this.name = new.target.name;
    /** The first word of the sidecar's error. */
    this.code = message.split(" ", 1)[0];
  }
}

/** The call was not applied and never will be. Try again in a new action after retryAfterMs. */
export class RefusedError extends KvgateError {
  retryAfterMs = Number(/retry_after_ms=(\d+)/.exec(this.message)?.[1] ?? 100);
}

/** The cluster or the sidecar is shedding load. */
export class OverloadedError extends RefusedError {}

/** The sidecar or the key's shard cannot be reached. */
export class UnavailableError extends RefusedError {}

/** A read was not answered in time, or the action's deadline passed before a write was sent. */
export class DeadlineExceededError extends KvgateError {}

/** The write may have applied or may still apply. Run its stage again, or resolve requestId. */
export class OutcomeUnknownError extends KvgateError {
  /**
   * @param {string} message
   * @param {string} requestId
   */
  constructor(message, requestId) {
    super(message);
    this.requestId = requestId;
  }
}

/** Any other error, such as WRONGTYPE, CROSSSLOT or FENCED. */
export class CommandError extends KvgateError {}

/** A cursor of the change feed cannot continue without a gap. Get a new one, and read the keys again. */
export class CursorError extends CommandError {}

/** @type {Map<string, typeof KvgateError>} */
const ERROR_TYPES = new Map([
  ["CURSOREXPIRED", CursorError],
  ["CURSORINVALID", CursorError],
  ["TIMEOUT", DeadlineExceededError],
  ["OVERLOADED", OverloadedError],
  ["UNAVAILABLE", UnavailableError],
]);

/**
 * Classifies an error reply, or a connection error that cannot have followed a write.
 * @param {Error} error
 * @param {string} [requestId]
 * @returns {KvgateError}
 */
export function convertError(error, requestId = "") {
  if (error instanceof KvgateError) return error;
  if (error.name !== "ReplyError") {
    return new UnavailableError(`UNAVAILABLE the connection to the sidecar failed: ${error.message}`);
  }
  const code = error.message.split(" ", 1)[0];
  if (code === "OUTCOMEUNKNOWN") return new OutcomeUnknownError(error.message, requestId);
  return new (ERROR_TYPES.get(code) ?? CommandError)(error.message);
}
