/**
 * Yields the requests to send together. The caller records their replies before it continues. A write is sent only once
 * the earlier calls on its partition have their answers, because it cannot be undone if one of those has to be sent again.
 * @param {Request[]} requests
 * @returns {Generator<Request[]>}
 */
export function iterateRounds(requests: Request[]): Generator<Request[]>;
export type Argument = import("./stage.js").Argument;
export type Request = import("./stage.js").Request;
export type KvgateError = import("./errors.js").KvgateError;
export type PlannedRequest = {
    request: Request;
    partitions: string[];
};
