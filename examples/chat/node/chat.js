// The chat backend of docs/modelling.md.
import { createHash } from "node:crypto";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { URLSearchParams } from "node:url";
import { parseArgs } from "node:util";

import { Client, RefusedError, runAction, Stage } from "kvgate";

const PLUGIN_COUNT = 10;
const SETTINGS_PER_PLUGIN = 27;
const FLAGS_PER_PLUGIN = 3;
const HISTORY_LENGTH = 20;
const MAX_MESSAGES_PER_MINUTE = 600;
const SESSION_SECONDS = 30 * 60;
/** Keeps the newest messages of a history within the 8 MiB of one reply. */
const MAX_BODY_BYTES = 256 << 10;

const { values: options } = parseArgs({
  options: {
    kvgate: { type: "string", default: "redis://127.0.0.1:7418" },
    port: { type: "string", default: "8080" },
    timeout: { type: "string", default: "2" },
  },
});
const db = new Client(options.kvgate);

/** @typedef {(user: string, body: Record<string, string>) => Promise<[status: number, body: unknown]>} Endpoint */

class NotAdmittedError extends Error {}

/** @param {Stage} stage */
async function runFirstStage(stage) {
  try {
    await db.run(stage);
  } catch (error) {
    throw error instanceof RefusedError ? new NotAdmittedError(error.message) : error;
  }
}

/** @type {Endpoint} */
async function saveSettings(user, body) {
  const stage = new Stage();
  stage.hset(`settings:${user}`, body);
  await runFirstStage(stage);
  return [200, {}];
}

/**
 * Returns the next messages after the cursor, which is the number of messages that the device has.
 * @type {Endpoint}
 */
async function pollMessages(user, { cursor = "" }) {
  if (!/^\d{0,15}$/.test(cursor)) return [400, "expected the cursor of an earlier response, or none"];
  const start = Number(cursor);
  const stage = new Stage();
  const page = stage.lrange(`{chat:${user}}:history`, start, start + HISTORY_LENGTH - 1);
  await runFirstStage(stage);
  const messages = page.getResult();
  return [200, { messages, cursor: String(start + messages.length) }];
}

/**
 * Makes about 300 calls in 12 stages.
 * @type {Endpoint}
 */
async function sendMessage(user, { text = "", device = "" }) {
  const chat = `{chat:${user}}`;
  const firstStage = new Stage();
  const limiter = firstStage.addTransaction();
  const messageCount = limiter.incrby(`rate:${user}`);
  limiter.expire(`rate:${user}`, 60, { nx: true });
  const previousDevice = firstStage.get(`session:${user}`);
  const history = firstStage.lrange(`${chat}:history`, -HISTORY_LENGTH, -1);
  await runFirstStage(firstStage);
  if (messageCount.getResult() > MAX_MESSAGES_PER_MINUTE) return [429, "too many messages in this minute"];

  const answer = await computeAnswer(user, text);

  const lastStage = new Stage();
  const turn = lastStage.addTransaction();
  turn.rpush(`${chat}:history`, text, answer);
  const number = turn.incrby(`${chat}:turns`);
  lastStage.set(`session:${user}`, device, { ex: SESSION_SECONDS });
  await db.run(lastStage);
  return [200, { number: number.getResult(), answer, history: history.getResult(), previous_device: previousDevice.getResult() ?? "" }];
}

/**
 * Runs plugins in sequence, each of which reads its own configuration. A digest replaces the model.
 * @param {string} user
 * @param {string} text
 */
async function computeAnswer(user, text) {
  const prompt = [text];
  for (let plugin = 0; plugin < PLUGIN_COUNT; plugin++) {
    const stage = new Stage();
    const calls = [
      ...Array.from({ length: SETTINGS_PER_PLUGIN }, (_, index) => stage.hget(`settings:${user}`, `plugin${plugin}.option${index}`)),
      ...Array.from({ length: FLAGS_PER_PLUGIN }, (_, index) => stage.hget("flags", `plugin${plugin}.flag${index}`)),
    ];
    await db.run(stage);
    prompt.push(...calls.map((call) => call.getResult() ?? ""));
  }
  return createHash("sha256").update(prompt.join("\n")).digest("hex");
}

const ENDPOINTS = new Map([
  ["PUT settings", saveSettings],
  ["POST messages", sendMessage],
  ["GET messages", pollMessages],
]);

/**
 * Validates request and runs its endpoint.
 * @param {import("node:http").IncomingMessage} request
 * @returns {ReturnType<Endpoint>}
 */
async function handleRequest(request) {
  const [, user, resource, query] = /^\/users\/([\w-]+)\/(\w+)(\?.*)?$/.exec(request.url ?? "") ?? [];
  const endpoint = ENDPOINTS.get(`${request.method} ${resource}`);
  if (!endpoint) return [404, "no such endpoint"];
  if (request.method === "GET") return runEndpoint(endpoint, user, { cursor: new URLSearchParams(query).get("cursor") ?? "" });
  if (!(Number(request.headers["content-length"]) <= MAX_BODY_BYTES)) return [413, `expected a Content-Length of at most ${MAX_BODY_BYTES}`];
  const body = /** @type {Record<string, string>} */ (await json(request).catch(() => null));
  const values = body?.constructor === Object ? Object.values(body) : [];
  if (values.length === 0 || values.some((value) => typeof value !== "string") || "" in body) {
    return [400, "expected a JSON object of strings, with no empty name"];
  }
  return runEndpoint(endpoint, user, body);
}

/**
 * Runs endpoint as one kvgate action.
 * @param {Endpoint} endpoint
 * @param {string} user
 * @param {Record<string, string>} body
 * @returns {ReturnType<Endpoint>}
 */
function runEndpoint(endpoint, user, body) {
  const response = runAction({ timeoutMs: 1000 * Number(options.timeout) }, () => endpoint(user, body));
  return response.catch((error) => [error instanceof NotAdmittedError ? 503 : 502, String(error)]);
}

createServer(async (request, response) => {
  const [status, body] = await handleRequest(request);
  response.writeHead(status, { "Content-Type": "application/json", ...(status === 503 && { "Retry-After": "1" }) }).end(JSON.stringify(body));
}).listen(Number(options.port), "127.0.0.1");
