/** A client for the kvgate sidecar. Routing, batching and retries happen in the sidecar. */
export class Client {
    /** @param {string} [url] @param {ClientOptions} [options] */
    constructor(url?: string, options?: ClientOptions);
    /**
     * Runs stage in the current action. If a call fails, this rejects with its KvgateError; the others may have applied.
     * @param {import("./stage.js").Stage} stage
     */
    run(stage: import("./stage.js").Stage): Promise<void>;
    /** Closes the connections. Writes in progress get an unknown outcome. */
    close(): void;
    #private;
}
export type ClientOptions = Omit<import("ioredis").RedisOptions, "keyPrefix">;
