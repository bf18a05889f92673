import { Buffer } from "node:buffer";
import { clearTimeout, setTimeout } from "node:timers";
import { setTimeout as sleep } from "node:timers/promises";

import { Command, Redis } from "ioredis";

import { getAction } from "./action.js";
import { Follower, READ_TIMEOUT_MS } from "./changes.js";
import { DeadlineExceededError, KvgateError, OutcomeUnknownError, UnavailableError } from "./errors.js";
import { iterateRounds } from "./order.js";
import { getRequests } from "./stage.js";

/** The sidecar answers at the deadline. Its reply may take this much longer to arrive. */
const REPLY_MARGIN_MS = 250;
/** Replies are in order, so a stage shares a connection only when this many are in use. */
const MAX_CONNECTION_COUNT = 64;
/** The name under which ioredis knows the commands of a stage. */
const STAGE_NAME = "kvgate.stage";

/** @typedef {Omit<import("ioredis").RedisOptions, "keyPrefix">} ClientOptions */

/** The package depends on these, whatever the URL and the caller's options say. Without stringNumbers, ioredis rounds large integers. */
const FIXED_OPTIONS = /** @type {const} */ ({
  protocol: 2,
  retryStrategy: null,
  reconnectOnError: null,
  enableReadyCheck: false,
  disableClientInfo: true,
  lazyConnect: false,
  stringNumbers: true,
});

/**
 * Converts the integers of a reply, which are its only strings, to a number or else to a bigint.
 * @param {unknown} reply
 * @returns {unknown}
 */
function convertIntegers(reply) {
  if (Array.isArray(reply)) return reply.map(convertIntegers);
  if (typeof reply !== "string") return reply;
  return Number.isSafeInteger(Number(reply)) ? Number(reply) : BigInt(reply);
}

/**
 * Returns commands in RESP.
 * @param {import("./stage.js").Command[]} commands
 */
function encodeCommands(commands) {
  /** @type {Buffer[]} */
  const parts = [];
  let text = "";
  for (const command of commands) {
    text += `*${command.length}\r\n`;
    for (const argument of command) {
      if (Buffer.isBuffer(argument)) {
        parts.push(Buffer.from(`${text}$${argument.length}\r\n`), argument);
        text = "\r\n";
      } else {
        const content = String(argument);
        text += `$${Buffer.byteLength(content)}\r\n${content}\r\n`;
      }
    }
  }
  return parts.length === 0 ? text : Buffer.concat([...parts, Buffer.from(text)]);
}

/**
 * Returns a refusal if reply, the first of a connection, says that the sidecar has rejected that without reading it.
 * @param {unknown} reply
 */
function convertConnectionLimit(reply) {
  if (!(reply instanceof Error) || reply.message !== "ERR max number of clients reached") return undefined;
  return new UnavailableError(`UNAVAILABLE not applied: ${reply.message}`);
}

/** One socket. ioredis must not reconnect it, because it would send commands again without their action. */
class Connection {
  stageCount = 0;
  /** @type {UnavailableError | undefined} Only the first stage gets the reply that rejects a connection. */
  rejection;

  /** @param {ClientOptions} options */
  constructor(options) {
    this.redis = new Redis({ ...options, ...FIXED_OPTIONS });
    /** @type {Promise<Error | undefined>} */
    this.connectError = new Promise((resolve) => {
      this.redis.once("ready", () => resolve(undefined));
      this.redis.once("end", () => resolve(new Error("the connection was closed")));
      this.redis.on("error", resolve);
    });
  }

  /**
   * @param {import("./stage.js").Command[]} commands
   * @returns {Promise<unknown[]>} A reply or an Error for each command.
   */
  fetchReplies(commands) {
    // An ioredis Command and a write for each command would double the CPU time of a stage. So the last Command
    // carries the bytes of all, and the others share one entry of the queue that receives the replies.
    return new Promise((resolve) => {
      /** @type {unknown[]} */
      const replies = [];
      const collectReply = (/** @type {unknown} */ reply) => replies.length < commands.length && replies.push(reply);
      const command = { name: STAGE_NAME, args: [], resolve: collectReply, reject: collectReply };
      const earlier = /** @type {any} */ ({ command });
      const last = new Command(STAGE_NAME);
      last.toWritable = () => encodeCommands(commands);
      // With commandTimeout or a closed connection, this can precede the earlier replies.
      last.resolve = last.reject = (reply) => {
        while (replies.length < commands.length) replies.push(reply);
        resolve(replies);
      };
      for (let count = 1; count < commands.length; count++) this.redis.commandQueue.push(earlier);
      this.redis.sendCommand(last);
    });
  }

  /**
   * Returns the reply to command or an Error, at the latest after timeoutMs or once signal aborts.
   * @param {import("./stage.js").Command} command
   * @param {number} timeoutMs
   * @param {AbortSignal} signal
   */
  async fetchReply(command, timeoutMs, signal) {
    /** @type {() => void} */
    let interrupt = () => {};
    const interruption = new Promise((resolve) => {
      interrupt = () => resolve(new DeadlineExceededError("TIMEOUT the sidecar did not answer in time"));
    });
    const timer = setTimeout(interrupt, timeoutMs);
    signal.addEventListener("abort", interrupt);
    const fetching = this.connectError.then(async (error) => error ?? (await this.fetchReplies([command]))[0]);
    const reply = await Promise.race([fetching, interruption]);
    clearTimeout(timer);
    signal.removeEventListener("abort", interrupt);
    return convertConnectionLimit(reply) ?? reply;
  }
}

/** A client for the kvgate sidecar. Routing, batching and retries happen in the sidecar. */
export class Client {
  #options;
  /** @type {Set<Connection>} */
  #connections = new Set();
  /** @type {Set<() => void>} Each ends a followChanges loop. */
  #followerClosers = new Set();

  /** @param {string} [url] @param {ClientOptions} [options] */
  constructor(url = "redis://127.0.0.1:6379", options = {}) {
    const parsed = new Redis(url, { ...options, lazyConnect: true }).options;
    if (parsed.keyPrefix) throw new TypeError(`keyPrefix=${parsed.keyPrefix} is not supported; use a namespace, or put the prefix in the keys`);
    this.#options = parsed;
  }

  /**
   * Runs stage in the current action. If a call fails, this rejects with its KvgateError; the others may have applied.
   * @param {import("./stage.js").Stage} stage
   */
  async run(stage) {
    const [action, requests] = [getAction(), getRequests(stage)];
    for (const round of iterateRounds(requests)) await this.#sendRequests(action, round);
    const errors = requests.map((request) => request.failure ?? request.results.find((result) => result instanceof KvgateError));
    // No other error may hide an unknown outcome.
    const error = errors.find((candidate) => candidate instanceof OutcomeUnknownError) ?? errors.find(Boolean);
    if (error) throw error;
  }

  /**
   * Yields the changes of key's partition after cursor, through overloads and outages, on a connection of its own.
   * It throws a CursorError in place of a gap, and returns once signal aborts or the client is closed.
   * @param {import("./stage.js").Key} key
   * @param {string} cursor
   * @param {{signal?: AbortSignal}} [options]
   * @returns {AsyncGenerator<import("./changes.js").ChangePage, void>}
   */
  async *followChanges(key, cursor, { signal } = {}) {
    const follower = new Follower(key, cursor);
    const controller = new globalThis.AbortController();
    /** @type {Connection | undefined} */
    let connection;
    const closeFollower = () => {
      controller.abort();
      connection?.redis.disconnect();
    };
    this.#followerClosers.add(closeFollower);
    signal?.addEventListener("abort", closeFollower);
    try {
      while (!controller.signal.aborted && !signal?.aborted) {
        connection ??= new Connection({ ...this.#options, commandTimeout: undefined, socketTimeout: undefined });
        const reply = await connection.fetchReply(follower.buildCommand(), READ_TIMEOUT_MS, controller.signal);
        if (reply instanceof Error) {
          connection.redis.disconnect();
          connection = undefined;
          await sleep(follower.recordFailure(reply), undefined, { signal: controller.signal }).catch(() => {});
        } else {
          yield follower.recordReply(reply);
        }
      }
    } finally {
      closeFollower();
      this.#followerClosers.delete(closeFollower);
      signal?.removeEventListener("abort", closeFollower);
    }
  }

  /** Closes the connections. Writes in progress get an unknown outcome. */
  close() {
    for (const closeFollower of this.#followerClosers) closeFollower();
    for (const connection of this.#connections) this.#closeConnection(connection);
  }

  /** @param {import("./action.js").Action} action @param {import("./stage.js").Request[]} requests */
  async #sendRequests(action, requests) {
    if (action.getRemainingMs() === 0) {
      // If the stage were sent, a late reply would leave the outcome of its writes unknown.
      const error = new DeadlineExceededError("TIMEOUT the action's deadline passed before the stage was sent");
      for (const request of requests) request.recordFailure(error);
      return;
    }
    const connection = this.#selectConnection();
    let timer;
    /** @type {Promise<Error>} */
    const timeoutError = new Promise((resolve) => {
      timer = setTimeout(() => {
        resolve(new DeadlineExceededError("TIMEOUT the sidecar did not answer before the action's deadline"));
        if (connection.stageCount === 1) this.#closeConnection(connection);
      }, action.getRemainingMs() + REPLY_MARGIN_MS);
    });
    connection.stageCount++;
    try {
      const connectError = connection.redis.status !== "ready" && (await Promise.race([connection.connectError, timeoutError]));
      if (connectError) {
        for (const request of requests) request.recordFailure(convertConnectionLimit(connectError) ?? connectError);
        return;
      }
      const commands = [action.buildCommand()];
      for (const request of requests) for (const command of request.commands) commands.push(command);
      const outcome = await Promise.race([connection.fetchReplies(commands), timeoutError]);
      const replies = outcome instanceof Error ? commands.map(() => outcome) : this.#options.stringNumbers ? outcome : outcome.map(convertIntegers);
      const rejection = (connection.rejection ??= convertConnectionLimit(replies[0]));
      if (rejection) {
        for (const request of requests) request.recordFailure(rejection);
        return;
      }
      // If KVGATE.ACTION has failed, so has every command after it.
      let start = 1;
      for (const request of requests) {
        request.recordReplies(replies.slice(start, start + request.commands.length));
        start += request.commands.length;
      }
    } finally {
      clearTimeout(timer);
      connection.stageCount--;
    }
  }

  #selectConnection() {
    let selected;
    for (const connection of this.#connections) {
      if (connection.redis.status === "end") this.#connections.delete(connection);
      else if (connection.stageCount === 0) return connection;
      else if (!selected || connection.stageCount < selected.stageCount) selected = connection;
    }
    if (!selected || this.#connections.size < MAX_CONNECTION_COUNT) {
      selected = new Connection(this.#options);
      this.#connections.add(selected);
    }
    return selected;
  }

  /** @param {Connection} connection */
  #closeConnection(connection) {
    this.#connections.delete(connection);
    connection.redis.disconnect();
  }
}
