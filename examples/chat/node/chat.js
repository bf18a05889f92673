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
/** Stands for the part of a reply that a model produces at a time. */
const CHUNK_LENGTH = 8;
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

/**
 * Stores the reply chunk by chunk, in place of the user's previous one.
 * @type {Endpoint}
 */
async function streamReply(user, { text = "" }) {
  const firstStage = new Stage();
  firstStage.del(`reply:${user}`);
  await runFirstStage(firstStage);
  const answer = await computeAnswer(user, text);
  for (let offset = 0; offset < answer.length; offset += CHUNK_LENGTH) {
    const stage = new Stage();
    stage.hset(`reply:${user}`, { [String(offset).padStart(8, "0")]: answer.slice(offset, offset + CHUNK_LENGTH) });
    await db.run(stage);
  }
  return [200, { answer }];
}

/**
 * Yields the chunks of the user's reply: at once, after each change, and every few seconds.
 * @param {string} user
 */
async function* followReply(user) {
  const stage = new Stage();
  // The cursor precedes the read, so no chunk falls between the two.
  const [cursor, stored] = [stage.getChangeCursor(`reply:${user}`), stage.hgetall(`reply:${user}`)];
  await db.run(stage);
  let chunks = stored.getResult();
  yield chunks;
  for await (const page of db.followChanges(`reply:${user}`, cursor.getResult())) {
    for (const { op, field, value } of page.changes.flatMap((change) => change.mutations)) {
      if (op === "put") chunks.set(String(field), String(value));
      else if (op.startsWith("delete")) chunks = new Map([...chunks].filter(([name]) => !name.startsWith(String(field))));
    }
    if (page.isCaughtUp) yield chunks;
  }
}

/**
 * Sends the reply so far as server-sent events, until the device disconnects.
 * @param {string} user
 * @param {import("node:http").ServerResponse} response
 */
async function serveReply(user, response) {
  try {
    for await (const chunks of followReply(user)) {
      if (response.destroyed) return;
      if (!response.headersSent) response.writeHead(200, { "Content-Type": "text/event-stream" });
      const reply = [...chunks.keys()].sort().map((field) => chunks.get(field));
      response.write(`data: ${JSON.stringify(reply.join(""))}\n\n`);
    }
  } catch (error) {
    // After the end of a stream, a device connects again.
    if (!response.headersSent) response.writeHead(502).write(String(error));
  }
  response.end();
}

const ENDPOINTS = new Map([
  ["POST reply", streamReply],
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
  const [, viewedUser] = /^GET \/users\/([\w-]+)\/reply$/.exec(`${request.method} ${request.url}`) ?? [];
  if (viewedUser) return serveReply(viewedUser, response);
  const [status, body] = await handleRequest(request);
  response.writeHead(status, { "Content-Type": "application/json", ...(status === 503 && { "Retry-After": "1" }) }).end(JSON.stringify(body));
}).listen(Number(options.port), "127.0.0.1");
