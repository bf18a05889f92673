export { runAction } from "./action.js";
export { Client } from "./client.js";
export {
  CommandError,
  DeadlineExceededError,
  KvgateError,
  OutcomeUnknownError,
  OverloadedError,
  RefusedError,
  UnavailableError,
} from "./errors.js";
export { Call, Commands, createRequestId, Stage } from "./stage.js";
