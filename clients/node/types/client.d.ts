/** A client for the kvgate sidecar. Routing, batching and retries happen in the sidecar. */
export class Client {
    /** @param {string} [url] @param {ClientOptions} [options] */
    constructor(url?: string, options?: ClientOptions);
    /**
     * Runs stage in the current action. If a call fails, this rejects with its KvgateError; the others may have applied.
     * @param {import("./stage.js").Stage} stage
     */
    run(stage: import("./stage.js").Stage): Promise<void>;
    /**
     * Yields the changes of key's partition after cursor, through overloads and outages, on a connection of its own.
     * It throws a CursorError in place of a gap, and returns once signal aborts or the client is closed.
     * @param {import("./stage.js").Key} key
     * @param {string} cursor
     * @param {{signal?: AbortSignal}} [options]
     * @returns {AsyncGenerator<import("./changes.js").ChangePage, void>}
     */
    followChanges(key: import("./stage.js").Key, cursor: string, { signal }?: {
        signal?: AbortSignal;
    }): AsyncGenerator<import("./changes.js").ChangePage, void>;
    /** Closes the connections. Writes in progress get an unknown outcome. */
    close(): void;
    #private;
}
export type ClientOptions = Omit<import("ioredis").RedisOptions, "keyPrefix">;
