export { runAction } from "./action.js";
export { Client } from "./client.js";
export type Change = import("./changes.js").Change;
export type ChangePage = import("./changes.js").ChangePage;
export type Mutation = import("./changes.js").Mutation;
export { CommandError, CursorError, DeadlineExceededError, KvgateError, OutcomeUnknownError, OverloadedError, RefusedError, UnavailableError } from "./errors.js";
export { Call, Commands, createRequestId, Stage } from "./stage.js";
