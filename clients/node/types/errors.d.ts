/**
 * Classifies an error reply, or a connection error that cannot have followed a write.
 * @param {Error} error
 * @param {string} [requestId]
 * @returns {KvgateError}
 */
export function convertError(error: Error, requestId?: string): KvgateError;
/** The failure of a call. */
export class KvgateError extends Error {
    /** @param {string} message */
    constructor(message: string);
    /** The first word of the sidecar's error. */
    code: string;
}
/** The call was not applied and never will be. Try again in a new action after retryAfterMs. */
export class RefusedError extends KvgateError {
    retryAfterMs: number;
}
/** The cluster or the sidecar is shedding load. */
export class OverloadedError extends RefusedError {
}
/** The sidecar or the key's shard cannot be reached. */
export class UnavailableError extends RefusedError {
}
/** A read was not answered in time, or the action's deadline passed before a write was sent. */
export class DeadlineExceededError extends KvgateError {
}
/** The write may have applied or may still apply. Run its stage again, or resolve requestId. */
export class OutcomeUnknownError extends KvgateError {
    /**
     * @param {string} message
     * @param {string} requestId
     */
    constructor(message: string, requestId: string);
    requestId: string;
}
/** Any other error, such as WRONGTYPE, CROSSSLOT or FENCED. */
export class CommandError extends KvgateError {
}
/** A cursor of the change feed cannot continue without a gap. Get a new one, and read the keys again. */
export class CursorError extends CommandError {
}
