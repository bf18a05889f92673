export { runAction } from "./action.js";
export { Client } from "./client.js";
export {
  CommandError,
  CursorError,
  DeadlineExceededError,
  KvgateError,
  OutcomeUnknownError,
  OverloadedError,
  RefusedError,
  UnavailableError,
} from "./errors.js";
export { Call, Commands, createRequestId, Stage } from "./stage.js";

/** @typedef {import("./changes.js").Change} Change */
/** @typedef {import("./changes.js").ChangePage} ChangePage */
/** @typedef {import("./changes.js").Mutation} Mutation */
