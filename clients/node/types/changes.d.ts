/** The time for one read: the wait, and the sidecar's retries after it. */
export const READ_TIMEOUT_MS: 20000;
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
    /** @param {import("./stage.js").Key} key @param {string} cursor */
    constructor(key: import("./stage.js").Key, cursor: string);
    /** @returns {import("./stage.js").Command} */
    buildCommand(): import("./stage.js").Command;
    /**
     * @param {any} reply Its integers are strings.
     * @returns {ChangePage}
     */
    recordReply([cursor, isCaughtUp, changes]: any): ChangePage;
    /**
     * Returns the milliseconds until the next read, or throws if that would fail too.
     * @param {Error} cause
     */
    recordFailure(cause: Error): number;
    #private;
}
/**
 * One effect of a write.
 */
export type Mutation = {
    op: "put" | "delete" | "delete_prefix" | "expire_hash" | "list_changed";
    /**
     * Null if the mutation covers every key with the hash tag, or a row that is no Redis key.
     */
    key: Buffer | null;
    /**
     * Empty for a string, a list or a whole key.
     */
    field: Buffer;
    value: Buffer | null;
    expiresAtMs: number | null;
    isPurge: boolean;
};
/**
 * The effect of one command, transaction or script. Its mutations take effect in order.
 */
export type Change = {
    version: bigint;
    commitTimeMs: number;
    isContinued: boolean;
    mutations: Mutation[];
};
/**
 * The result of one read, which is empty after a wait without a change.
 */
export type ChangePage = {
    nextCursor: string;
    isCaughtUp: boolean;
    changes: Change[];
};
