// The order of a stage's calls on one partition, across failures and runs.
import { Buffer } from "node:buffer";

import { DeadlineExceededError, RefusedError, UnavailableError } from "./errors.js";

/** @typedef {import("./stage.js").Argument} Argument */
/** @typedef {import("./stage.js").Request} Request */
/** @typedef {import("./errors.js").KvgateError} KvgateError */

/**
 * Returns a key of each partition that command uses.
 * @param {Argument[]} command
 * @returns {Argument[]}
 */
function listKeys(command) {
  switch (String(command[0]).toUpperCase()) {
    case "KVGATE.ONCE":
      return listKeys(command.slice(2));
    case "KVGATE.RESOLVE":
      return command.slice(2, 3);
    case "EVAL":
    case "EVALSHA":
    case "EVAL_RO":
    case "EVALSHA_RO":
      return command.slice(3, 4);
    case "MGET":
    case "EXISTS":
    case "TOUCH":
      return command.slice(1);
    default:
      return command.slice(1, 2);
  }
}

/** @param {Argument} key */
function getPartition(key) {
  const bytes = (Buffer.isBuffer(key) ? key : Buffer.from(String(key))).toString("latin1");
  const start = bytes.indexOf("{");
  const end = bytes.indexOf("}", start + 1);
  return start >= 0 && end > start + 1 ? bytes.slice(start, end + 1) : bytes;
}

/** @typedef {{request: Request, partitions: string[]}} PlannedRequest */

/**
 * Returns the requests to send. One that has an answer keeps it if it could otherwise follow a later call.
 * @param {Request[]} requests
 */
function listDueRequests(requests) {
  /** @type {PlannedRequest[]} */
  const due = [];
  // The partitions of the later writes, and of those that may have applied. A kept answer extends both to its own.
  const [written, changed] = [new Set(), new Set()];
  for (const request of [...requests].reverse()) {
    const partitions = request.commands.flatMap(listKeys).map(getPartition);
    const isKept = request.hasAnswer() && partitions.some((partition) => (request.failure ? changed : written).has(partition));
    if (!request.isApplied && !isKept) due.push({ request, partitions });
    const isFinal = request.isApplied || request.isUncertain || (isKept && partitions.some((partition) => changed.has(partition)));
    for (const partition of request.isWrite || isKept ? partitions : []) {
      written.add(partition);
      if (isFinal) changed.add(partition);
    }
  }
  return due.reverse();
}

/** @param {KvgateError} cause */
function convertToRefusal(cause) {
  if (cause instanceof RefusedError || cause instanceof DeadlineExceededError) return cause;
  return new UnavailableError(`UNAVAILABLE not applied: an earlier call on its partition failed with ${cause.code}`);
}

/**
 * Yields the requests to send together. The caller records their replies before it continues. A write is sent only once
 * the earlier calls on its partition have their answers, because it cannot be undone if one of those has to be sent again.
 * @param {Request[]} requests
 * @returns {Generator<Request[]>}
 */
export function* iterateRounds(requests) {
  if (requests.length === 1 || !requests.some((request) => request.isWrite)) {
    const due = requests.filter((request) => !request.isApplied);
    if (due.length > 0) yield due;
    return;
  }
  /** @type {PlannedRequest[][]} */
  const rounds = [];
  /** @type {Map<string, number>} */
  const roundIndexes = new Map();
  for (const planned of listDueRequests(requests)) {
    const offset = Number(planned.request.isWrite);
    const index = planned.partitions.reduce((highest, partition) => Math.max(highest, (roundIndexes.get(partition) ?? -1) + offset), 0);
    (rounds[index] ??= []).push(planned);
    for (const partition of planned.partitions) roundIndexes.set(partition, index);
  }

  /** @type {Map<string, KvgateError>} */
  const failures = new Map();
  for (const round of rounds) {
    const sent = round.filter(({ request, partitions }) => {
      const cause = partitions.map((partition) => failures.get(partition)).find(Boolean);
      if (!cause) return true;
      request.recordFailure(convertToRefusal(cause));
      for (const partition of partitions) failures.set(partition, cause);
      return false;
    });
    if (sent.length > 0) yield sent.map(({ request }) => request);
    for (const { request, partitions } of sent) {
      if (!request.failure || (request.hasAnswer() && request.failure.code !== "FENCED")) continue;
      for (const partition of partitions) failures.set(partition, request.failure);
    }
  }
}
