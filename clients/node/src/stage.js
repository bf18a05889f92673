import { Buffer, isUtf8 } from "node:buffer";
import { inspect } from "node:util";

import { v7 as createUuidV7 } from "uuid";

import { CommandError, convertError, KvgateError, OutcomeUnknownError } from "./errors.js";

/** @typedef {string | Buffer} Key */
/** @typedef {string | Buffer | number} Argument */
/** @typedef {[string, ...Argument[]]} Command */

/** Only these codes are final for a request ID. Any other may come from an attempt that did not reach its record. */
const FINAL_CODES = new Set(["FENCED", "IDCONFLICT", "IDEXPIRED", "RESULTEXPIRED", "WRONGTYPE"]);
/** After these errors a write has not run. Any other CommandError may be that of a script which has written. */
const NOT_RUN_PATTERN =
  /^(NOSCRIPT|NOAUTH|WRONGPASS|NOPERM|FENCED|IDCONFLICT|READONLY) |^ERR (namespace_not_found:|invalid_argument:|an earlier .* of this connection was refused)/;

/** Returns a UUIDv7. */
export function createRequestId() {
  return createUuidV7();
}

/**
 * One command of a stage.
 * @template T
 */
export class Call {
  #request;
  #index;
  #convert;

  /**
   * @param {Request} request
   * @param {number} index
   * @param {(reply: any) => T} convert
   */
  constructor(request, index, convert) {
    this.#request = request;
    this.#index = index;
    this.#convert = convert;
  }

  /** Returns the command's result or throws its KvgateError. */
  getResult() {
    const reply = this.#request.failure ?? this.#request.results[this.#index];
    if (reply === undefined) throw new Error("the call's stage has not run");
    if (reply instanceof KvgateError) throw reply;
    return this.#convert(reply);
  }
}

/** A command or a transaction. A read has no requestId. */
export class Request {
  /** A request that is applied is never sent again. That includes a write that may have run before it failed. */
  isApplied = false;
  isUncertain = false;
  /** @type {unknown[]} */
  results = [];
  /** @type {KvgateError | undefined} */
  failure;

  /**
   * @param {Command[]} commands
   * @param {string} [requestId]
   */
  constructor(commands, requestId) {
    this.commands = commands;
    this.requestId = requestId;
    this.isWrite = requestId !== undefined;
  }

  /** Reports whether the latest run gave a result or a CommandError. */
  hasAnswer() {
    return this.failure ? this.failure instanceof CommandError : this.results.length > 0;
  }

  /** @param {string} requestId */
  assignTransactionId(requestId) {
    this.requestId = requestId;
    this.isWrite = true;
    this.commands.splice(-1, 1, ["KVGATE.ONCE", requestId, "EXEC"]);
  }

  /** @param {any[]} replies A reply or an Error for each of commands, which have been sent. */
  recordReplies(replies) {
    const error = replies.find((reply) => reply instanceof Error);
    if (error) {
      this.isUncertain ||= this.requestId !== undefined && error.name !== "ReplyError";
      this.recordFailure(error);
      this.isApplied = this.isWrite && this.#mayHaveRunBeforeFailure();
      return;
    }
    /** @type {unknown[]} */
    const results = replies.length === 1 ? replies : replies.at(-1);
    this.results = results.map((result) => (result instanceof Error ? convertError(result) : result));
    this.failure = undefined;
    this.isApplied = this.requestId !== undefined;
  }

  #mayHaveRunBeforeFailure() {
    if (!(this.failure instanceof CommandError) || NOT_RUN_PATTERN.test(this.failure.message)) return false;
    // The errors of a transaction that has run are inside its reply.
    return this.commands.length === 1 || FINAL_CODES.has(this.failure.code);
  }

  /** @param {Error} cause */
  recordFailure(cause) {
    this.failure = convertError(cause, this.requestId);
    if (this.failure instanceof OutcomeUnknownError) {
      this.isUncertain = true;
    } else if (this.requestId !== undefined && this.isUncertain && !FINAL_CODES.has(this.failure.code)) {
      this.failure = new OutcomeUnknownError(`OUTCOMEUNKNOWN request_id=${this.requestId}: ${this.failure.message}`, this.requestId);
    }
  }
}

/** @param {Buffer} reply */
function decodeString(reply) {
  if (!isUtf8(reply)) throw new TypeError(`value=${inspect(reply)} is not UTF-8; read() returns it as a Buffer`);
  return reply.toString();
}

/** @param {Buffer | null} reply */
const decodeText = (reply) => reply && decodeString(reply);

/** @param {unknown} reply */
const decodeBoolean = (reply) => reply !== null && String(reply) !== "0";

/**
 * Throws the error of a write that has run and failed.
 * @param {any[]} reply
 */
function decodeOutcome(reply) {
  const getField = (/** @type {string} */ name) => reply[reply.findIndex((element) => String(element) === name) + 1];
  const replies = getField("replies");
  if (replies.length === 1 && replies[0] instanceof Error) throw convertError(replies[0]);
  return String(getField("outcome")) === "applied";
}

/** @param {Buffer[]} reply */
function decodeMap(reply) {
  /** @type {Map<string, string>} */
  const fields = new Map();
  for (let index = 0; index < reply.length; index += 2) fields.set(decodeString(reply[index]), decodeString(reply[index + 1]));
  return fields;
}

/** @param {unknown} value */
const isPlainObject = (value) => Object.prototype.toString.call(value) === "[object Object]";

/**
 * Rejects the forms of other Redis clients, such as "EX", 60 and { EX: 60 }, which would otherwise have no effect.
 * @template {object} T
 * @param {string} methodName
 * @param {T} options
 * @param {string[]} optionNames
 */
function checkOptions(methodName, options, optionNames) {
  if (!isPlainObject(options) || Object.keys(options).some((name) => !optionNames.includes(name))) {
    throw new TypeError(`${methodName}: options=${inspect(options)}, expected an object with only ${optionNames.join(" or ")}`);
  }
  return options;
}

/**
 * Rejects what ioredis would send as an empty string, as "[object Object]" or as several arguments.
 * @param {Command} command
 */
function checkArguments(command) {
  for (const argument of command) {
    if (argument === undefined || (typeof argument === "object" && !Buffer.isBuffer(argument))) {
      throw new TypeError(`${command[0]}: argument=${inspect(argument)}, expected a string, a Buffer or a number`);
    }
  }
  return command;
}

/** @param {Command} command */
const flattenCommand = (command) => /** @type {Command} */ (command.flat());

/** Redis commands with typed results. Values are decoded as UTF-8, except by read and write, and times are in seconds. */
export class Commands {
  #addCall;

  /** @param {<T>(command: Command, convert: (reply: any) => T, isWrite: boolean) => Call<T>} addCall */
  constructor(addCall) {
    this.#addCall = /** @type {typeof addCall} */ ((command, convert, isWrite) => addCall(checkArguments(command), convert, isWrite));
  }

  /**
   * Adds any read command. Strings in its result are Buffers.
   * @param {Command} command
   * @returns {Call<unknown>}
   */
  read(...command) {
    return this.#addCall(flattenCommand(command), (reply) => reply, false);
  }

  /**
   * Adds any command that writes to one partition. Strings in its result are Buffers.
   * @param {Command} command
   * @returns {Call<unknown>}
   */
  write(...command) {
    return this.#addCall(flattenCommand(command), (reply) => reply, true);
  }

  /** @param {Key} key */
  get(key) {
    return this.#addCall(["GET", key], decodeText, false);
  }

  /** @param {Key} key @param {Argument} value @param {{ex?: number, nx?: boolean}} [options] */
  set(key, value, options = {}) {
    const { ex, nx } = checkOptions("set", options, ["ex", "nx"]);
    return this.#addCall(["SET", key, value, ...(ex === undefined ? [] : ["EX", ex]), ...(nx ? ["NX"] : [])], decodeBoolean, true);
  }

  /** @param {Key} key */
  del(key) {
    return this.#addCall(["DEL", key], decodeBoolean, true);
  }

  /** @param {Key} key */
  incrby(key, amount = 1) {
    return this.#addCall(["INCRBY", key, amount], decodeInteger, true);
  }

  /** @param {Key} key @param {number} seconds @param {{nx?: boolean}} [options] */
  expire(key, seconds, options = {}) {
    const { nx } = checkOptions("expire", options, ["nx"]);
    return this.#addCall(["EXPIRE", key, seconds, ...(nx ? ["NX"] : [])], decodeBoolean, true);
  }

  /** @param {Key} key @param {Key} field */
  hget(key, field) {
    return this.#addCall(["HGET", key, field], decodeText, false);
  }

  /** @param {Key} key */
  hgetall(key) {
    return this.#addCall(["HGETALL", key], decodeMap, false);
  }

  /** @param {Key} key @param {Record<string, Argument>} fields */
  hset(key, fields) {
    if (!isPlainObject(fields)) throw new TypeError(`hset: fields=${inspect(fields)}, expected an object such as { field: value }`);
    return this.#addCall(["HSET", key, ...Object.entries(fields).flat()], decodeInteger, true);
  }

  /** @param {Key} key @param {Key[]} fields */
  hdel(key, ...fields) {
    return this.#addCall(["HDEL", key, ...fields.flat()], decodeInteger, true);
  }

  /** @param {Key} key @param {Key} field */
  hincrby(key, field, amount = 1) {
    return this.#addCall(["HINCRBY", key, field, amount], decodeInteger, true);
  }

  /** @param {Key} key @param {Argument[]} values */
  rpush(key, ...values) {
    return this.#addCall(["RPUSH", key, ...values.flat()], decodeInteger, true);
  }

  /** @param {Key} key @param {number} start @param {number} stop */
  lrange(key, start, stop) {
    return this.#addCall(["LRANGE", key, start, stop], (/** @type {Buffer[]} */ reply) => reply.map(decodeString), false);
  }

  /** @param {Key} key @param {number} start @param {number} stop */
  ltrim(key, start, stop) {
    return this.#addCall(["LTRIM", key, start, stop], decodeBoolean, true);
  }
}

/** @param {number | bigint | string} reply */
function decodeInteger(reply) {
  if (!Number.isSafeInteger(Number(reply))) throw new RangeError(`the command was applied, but result=${reply} is not a safe integer`);
  return Number(reply);
}

/** @type {(stage: Stage) => Request[]} */
export let getRequests;

/**
 * Calls that are sent together. Those on one partition keep their order, and the others are concurrent.
 * Each write gets a request ID when it is added, so it applies at most once however often the stage runs.
 */
export class Stage extends Commands {
  /** @type {Request[]} */
  #requests = [];

  static {
    getRequests = (stage) => stage.#requests;
  }

  constructor() {
    super((command, convert, isWrite) => {
      const requestId = isWrite ? createRequestId() : undefined;
      return new Call(this.#addRequest([requestId ? ["KVGATE.ONCE", requestId, ...command] : command], requestId), 0, convert);
    });
  }

  /** @param {Command[]} commands @param {string} [requestId] */
  #addRequest(commands, requestId) {
    const request = new Request(commands, requestId);
    this.#requests.push(request);
    return request;
  }

  /**
   * Adds commands on one partition that run atomically. A saved requestId extends at-most-once across stages and processes.
   * @param {string} [requestId]
   */
  addTransaction(requestId) {
    const request = this.#addRequest([["MULTI"], ["EXEC"]]);
    if (requestId !== undefined) request.assignTransactionId(requestId);
    let callCount = 0;
    return new Commands((command, convert, isWrite) => {
      if (request.isApplied || request.isUncertain) throw new Error(`the transaction with requestId=${request.requestId} has already run`);
      if (isWrite && !request.isWrite) request.assignTransactionId(createRequestId());
      request.commands.splice(-1, 0, command);
      return new Call(request, callCount++, convert);
    });
  }

  /**
   * Gets the current position in the feed of key's partition. It precedes the stage's later reads of that partition.
   * @param {Key} key
   */
  getChangeCursor(key) {
    return new Call(this.#addRequest([["KVGATE.CHANGES", key]]), 0, (/** @type {Buffer[]} */ reply) => String(reply[0]));
  }

  /**
   * Asks whether the write to key with requestId has applied. If it has not, it never will.
   * @param {string} requestId
   * @param {Key} key
   */
  resolve(requestId, key) {
    const request = this.#addRequest([["KVGATE.RESOLVE", requestId, key]], requestId);
    // The failure of a resolve says nothing about the write.
    request.isWrite = false;
    request.isUncertain = true;
    return new Call(request, 0, decodeOutcome);
  }
}
