// Tests against the sidecar at KVGATE_URL, which `go test ./test/chat` starts.
import assert from "node:assert/strict";
import { Buffer } from "node:buffer";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { env } from "node:process";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { URL } from "node:url";

import * as kvgate from "kvgate";

const client = new kvgate.Client(env.KVGATE_URL ?? assert.fail("KVGATE_URL is not set"));
after(() => client.close());

/** Starts a sidecar that answers a write with writeReply, or disconnects if that is null. */
async function startMock(context, writeReply) {
  const server = createServer((socket) => socket.on("data", () => (writeReply === null ? socket.end() : socket.write(`+OK\r\n${writeReply}`))));
  await once(server.listen(0, "127.0.0.1"), "listening");
  const mockClient = new kvgate.Client(`redis://127.0.0.1:${server.address().port}`);
  context.after(() => {
    mockClient.close();
    server.close();
  });
  return { server, client: mockClient };
}

test("the argument forms of other Redis clients are rejected", () => {
  const stage = new kvgate.Stage();
  assert.throws(() => stage.set("key", "value", "EX", 60), /^TypeError: set: options='EX'/);
  assert.throws(() => stage.set("key", "value", { EX: 60 }), /^TypeError: set: options=\{ EX: 60 \}/);
  assert.throws(() => stage.expire("key", 60, "NX"), /^TypeError: expire: options='NX'/);
  assert.throws(() => stage.hset("key", "field", "value"), /^TypeError: hset: fields='field'/);
  assert.throws(() => stage.hset("key", new Map([["field", "value"]])), /^TypeError: hset: fields=Map/);
});

test("results are typed", async () => {
  const [stage, text, fields, items] = [new kvgate.Stage(), randomUUID(), randomUUID(), randomUUID()];
  const cases = [
    [stage.get(text), null],
    [stage.set(text, "é\r\n", { ex: 60 }), true],
    [stage.set(text, "other", { nx: true }), false],
    [stage.expire(text, 5, { nx: true }), false],
    [stage.get(text), "é\r\n"],
    [stage.write("APPEND", text, Buffer.of(255)), 5],
    [stage.read("GETRANGE", text, 4, 4), Buffer.of(255)],
    [stage.del(text), true],
    [stage.hset(fields, { a: 1, b: "2" }), 2],
    [stage.hincrby(fields, "a", 2), 3],
    [stage.hget(fields, "b"), "2"],
    [stage.hdel(fields, "b"), 1],
    [stage.hgetall(fields), new Map([["a", "3"]])],
    [stage.addTransaction().hgetall(fields), new Map([["a", "3"]])],
    [stage.rpush(items, "x", "y", "z"), 3],
    [stage.ltrim(items, -2, -1), true],
    [stage.lrange(items, 0, -1), ["y", "z"]],
  ];
  assert.throws(() => cases[0][0].getResult(), /has not run/);
  await client.run(stage);
  for (const [call, expected] of cases) assert.deepEqual(call.getResult(), expected);
});

test("a request ID applies once", async () => {
  const [key, requestId] = [randomUUID(), kvgate.createRequestId()];
  for (let attempt = 0; attempt < 2; attempt++) {
    const stage = new kvgate.Stage();
    const calls = [stage.addTransaction(requestId).incrby(key), stage.resolve(requestId, key), stage.resolve(kvgate.createRequestId(), key)];
    await client.run(stage);
    assert.deepEqual(calls.map((call) => call.getResult()), [1, true, false]);
  }
});

test("calls fail separately", async () => {
  const [key, stage] = [randomUUID(), new kvgate.Stage()];
  const [count, wrongType, transaction] = [stage.incrby(key), stage.addTransaction().hget(key, "a"), stage.addTransaction()];
  const aborted = transaction.incrby(key);
  transaction.incrby("another partition");
  await assert.rejects(client.run(stage), kvgate.CommandError);
  assert.equal(count.getResult(), 1);
  assert.throws(() => wrongType.getResult(), { code: "WRONGTYPE" });
  assert.throws(() => aborted.getResult(), { code: "CROSSSLOT" });
});

test("each stage on a shared connection sends its own deadline", { timeout: 60_000 }, async (context) => {
  const { server, client: mockClient } = await startMock(context, "");
  let received = "";
  const listSentTimeouts = () => Array.from(received.matchAll(/TIMEOUT\r\n\$\d+\r\n(\d+)\r\n/g), (match) => Number(match[1]));
  server.removeAllListeners("connection");
  server.on("connection", (socket) => socket.on("data", (data) => (received += data)));
  const timeoutsMs = Array.from({ length: 200 }, (_, index) => (index + 1) * 1_000_000);
  const runs = timeoutsMs.map((timeoutMs) => {
    const stage = new kvgate.Stage();
    stage.get("key");
    return assert.rejects(kvgate.runAction({ timeoutMs }, () => mockClient.run(stage)), kvgate.UnavailableError);
  });
  while (listSentTimeouts().length < timeoutsMs.length) await setTimeout(5, undefined, { signal: context.signal });
  mockClient.close();
  await Promise.all(runs);
  assert.deepEqual(new Set(listSentTimeouts().map((sentMs) => Math.ceil(sentMs / 1_000_000) * 1_000_000)), new Set(timeoutsMs));
});

test("a stage after the deadline is not sent", async (context) => {
  const [stage, silent] = [new kvgate.Stage(), await startMock(context, "")];
  const runWithin = (timeoutMs) => kvgate.runAction({ timeoutMs }, () => silent.client.run(stage));
  stage.incrby(randomUUID());
  await assert.rejects(runWithin(0), kvgate.DeadlineExceededError);
  await assert.rejects(runWithin(1000), kvgate.OutcomeUnknownError);
  await assert.rejects(runWithin(0), kvgate.OutcomeUnknownError);
});

test("a refusal does not hide an earlier unknown outcome", async (context) => {
  const overloaded = await startMock(context, "-OVERLOADED retry_after_ms=250 not applied\r\n");
  for (const writeReply of [null, "", "-OUTCOMEUNKNOWN request_id=x index=0 no quorum\r\n"]) {
    const [stage, failing] = [new kvgate.Stage(), await startMock(context, writeReply)];
    const count = stage.incrby(randomUUID());
    await assert.rejects(overloaded.client.run(stage), { name: "OverloadedError", retryAfterMs: 250 });
    await assert.rejects(kvgate.runAction({ timeoutMs: 1000 }, () => failing.client.run(stage)), kvgate.OutcomeUnknownError);
    await assert.rejects(overloaded.client.run(stage), kvgate.OutcomeUnknownError);
    await client.run(stage);
    assert.equal(count.getResult(), 1);
  }
});

test("only a final error replaces an unknown outcome", async (context) => {
  const stage = new kvgate.Stage();
  stage.write("EVALSHA", "0".repeat(40), 1, "key");
  for (const [writeReply, expectedType] of [
    ["-NOSCRIPT No matching script\r\n", kvgate.CommandError],
    [null, kvgate.OutcomeUnknownError],
    ["-NOSCRIPT No matching script\r\n", kvgate.OutcomeUnknownError],
    ["-ERR an earlier KVGATE.ACTION was refused\r\n", kvgate.OutcomeUnknownError],
    ["-TRYAGAIN the script's keys have changed\r\n", kvgate.OutcomeUnknownError],
    ["-FENCED the ID was resolved as not applied\r\n", kvgate.CommandError],
  ]) {
    await assert.rejects((await startMock(context, writeReply)).client.run(stage), expectedType);
  }
});

test("a write that has run and failed keeps its error", async (context) => {
  const [stage, check, key] = [new kvgate.Stage(), new kvgate.Stage(), randomUUID()];
  stage.write("EVAL", "redis.call('INCR', KEYS[1]) return redis.error_reply('LIMIT exceeded')", 1, key);
  const [refusing, closing] = [await startMock(context, "-UNAVAILABLE retry_after_ms=1 not applied\r\n"), await startMock(context, null)];
  for (const runner of [client, refusing.client, closing.client]) await assert.rejects(runner.run(stage), { name: "CommandError", code: "LIMIT" });
  await assert.rejects(kvgate.runAction({ timeoutMs: 0 }, () => client.run(stage)), { code: "LIMIT" });
  const count = check.get(key);
  await client.run(check);
  assert.equal(count.getResult(), "1");
});

test("a script's error with a code of Redis Cluster is a CommandError", async () => {
  for (const message of ["MOVED to the archive", "ASK the user", "MOVED 1 localhost:1", "TRYAGAIN later"]) {
    const [stage, check, key] = [new kvgate.Stage(), new kvgate.Stage(), randomUUID()];
    stage.write("EVAL", "redis.call('INCR', KEYS[1]) return redis.error_reply(ARGV[1])", 1, key, message);
    for (let runIndex = 0; runIndex < 2; runIndex++) await assert.rejects(client.run(stage), { name: "CommandError", message });
    const count = check.get(key);
    await client.run(check);
    assert.equal(count.getResult(), "1");
  }
});

test("the sidecar's connection limit is a refusal", async (context) => {
  const server = createServer((socket) => socket.once("data", () => socket.end("-ERR max number of clients reached\r\n")).on("error", () => socket.destroy()));
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  for (const options of [{}, { password: "secret" }]) {
    const refused = new kvgate.Client(`redis://127.0.0.1:${server.address().port}`, options);
    context.after(() => refused.close());
    // So many stages share connections.
    const stages = Array.from({ length: 200 }, () => new kvgate.Stage());
    for (const stage of stages) stage.incrby(randomUUID());
    await Promise.all(stages.map((stage) => assert.rejects(kvgate.runAction({ timeoutMs: 60_000 }, () => refused.run(stage)), kvgate.UnavailableError)));
  }
});

test("a write that has failed without running is sent again", async (context) => {
  const stage = new kvgate.Stage();
  const count = stage.incrby(randomUUID());
  for (const writeReply of [
    "-NOSCRIPT No matching script\r\n",
    "-ERR namespace_not_found: namespace=default does not exist\r\n",
    "-NOPERM the token may not write\r\n",
    "-ERR an earlier KVGATE.ACTION of this connection was refused\r\n",
  ]) {
    await assert.rejects((await startMock(context, writeReply)).client.run(stage), kvgate.CommandError);
  }
  await client.run(stage);
  assert.equal(count.getResult(), 1);
});

test("an unanswered resolve names its request ID", async (context) => {
  for (const reply of [null, "-OUTCOMEUNKNOWN no quorum\r\n"]) {
    const stage = new kvgate.Stage();
    stage.resolve("earlier-id", "key");
    await assert.rejects((await startMock(context, reply)).client.run(stage), { name: "OutcomeUnknownError", requestId: "earlier-id" });
  }
});

test("a refused resolve has an unknown outcome", async (context) => {
  const [late, refused] = [new kvgate.Stage(), new kvgate.Stage()];
  for (const stage of [late, refused]) stage.resolve("earlier-id", "key");
  await assert.rejects(kvgate.runAction({ timeoutMs: 0 }, () => client.run(late)), kvgate.OutcomeUnknownError);
  await assert.rejects((await startMock(context, "-UNAVAILABLE retry_after_ms=1 not applied\r\n")).client.run(refused), kvgate.OutcomeUnknownError);
});

/** Returns a client behind a proxy that disconnects instead of forwarding lostReply. */
async function startLossyProxy(context, lostReply) {
  const { server, client: proxiedClient } = await startMock(context, null);
  const sidecar = new URL(env.KVGATE_URL);
  server.removeAllListeners("connection");
  server.on("connection", (socket) => {
    const upstream = connect(Number(sidecar.port), sidecar.hostname);
    socket.pipe(upstream);
    upstream.on("data", (data) => (data.includes(lostReply) ? socket.end() : socket.writable && socket.write(data)));
  });
  return proxiedClient;
}

test("a second run does not read its own later write", async (context) => {
  for (const [lostReply, expectedType] of [["1000", kvgate.UnavailableError], [":1001", kvgate.OutcomeUnknownError]]) {
    const [setup, stage, key] = [new kvgate.Stage(), new kvgate.Stage(), randomUUID()];
    setup.set(key, 1000);
    await client.run(setup);
    const calls = [stage.get(key), stage.addTransaction().get(key), stage.incrby(key)];
    await assert.rejects((await startLossyProxy(context, lostReply)).run(stage), expectedType);
    for (let runIndex = 0; runIndex < 2; runIndex++) {
      await client.run(stage);
      assert.deepEqual(calls.map((call) => call.getResult()), ["1000", "1000", 1001]);
    }
  }
});

test("a second run keeps the reads before a kept read of several partitions", async (context) => {
  const [stage, update, key, otherKey] = [new kvgate.Stage(), new kvgate.Stage(), randomUUID(), randomUUID()];
  const reads = [stage.get(key), stage.read("MGET", key, otherKey)];
  stage.incrby(otherKey, 1001);
  await assert.rejects((await startLossyProxy(context, ":1001")).run(stage), kvgate.OutcomeUnknownError);
  update.set(key, 1);
  await client.run(update);
  await client.run(stage);
  assert.deepEqual(reads.map((call) => call.getResult()), [null, [null, null]]);
});

test("a write is not sent after a failure on its partition", async (context) => {
  for (const [writeReply, expectedType] of [
    ["-UNAVAILABLE retry_after_ms=1 not applied\r\n", kvgate.UnavailableError],
    ["-OUTCOMEUNKNOWN request_id=x index=0 no quorum\r\n", kvgate.OutcomeUnknownError],
    ["-FENCED the ID was resolved as not applied\r\n", kvgate.CommandError],
  ]) {
    const stage = new kvgate.Stage();
    stage.set("{é}data", 1);
    const ready = stage.set(Buffer.from("ready{é}"), 1);
    await assert.rejects((await startMock(context, writeReply)).client.run(stage), expectedType);
    assert.throws(() => ready.getResult(), { name: "UnavailableError", message: /not applied/ });
  }
});

test("resolve throws the error of a failed write", async () => {
  const [failing, stage, key, requestId] = [new kvgate.Stage(), new kvgate.Stage(), randomUUID(), kvgate.createRequestId()];
  failing.set(key, "text");
  failing.read("KVGATE.ONCE", requestId, "INCR", key);
  await assert.rejects(client.run(failing), kvgate.CommandError);
  const outcome = stage.resolve(requestId, key);
  await client.run(stage);
  assert.throws(() => outcome.getResult(), { name: "CommandError", message: /not an integer/ });
});

test("an unsent write is refused", async (context) => {
  const [stage, stopped] = [new kvgate.Stage(), await startMock(context, null)];
  stage.incrby("key");
  await once(stopped.server.close(), "close");
  await assert.rejects(stopped.client.run(stage), kvgate.UnavailableError);
});

test("commandTimeout acknowledges no write that lacks a reply", async (context) => {
  // The mock answers KVGATE.ACTION alone.
  const server = createServer((socket) => socket.once("data", () => socket.write("+OK\r\n")));
  await once(server.listen(0, "127.0.0.1"), "listening");
  const timedClient = new kvgate.Client(`redis://127.0.0.1:${server.address().port}`, { commandTimeout: 200 });
  context.after(() => {
    timedClient.close();
    server.close();
  });
  const stage = new kvgate.Stage();
  stage.set("key", "value");
  await assert.rejects(timedClient.run(stage), kvgate.OutcomeUnknownError);
});

test("keyPrefix is rejected", () => {
  assert.throws(() => new kvgate.Client(env.KVGATE_URL, { keyPrefix: "a:" }), /^TypeError: keyPrefix=a:/);
  assert.throws(() => new kvgate.Client(`${env.KVGATE_URL}?keyPrefix=a:`), /^TypeError: keyPrefix=a:/);
});

test("integers are exact, with and without stringNumbers", async (context) => {
  for (const stringNumbers of [false, true]) {
    const [configured, stage] = [new kvgate.Client(env.KVGATE_URL, { stringNumbers }), new kvgate.Stage()];
    context.after(() => configured.close());
    const calls = [stage.del(randomUUID()), stage.incrby(randomUUID(), 2), stage.write("INCRBY", randomUUID(), "1234567890123456789")];
    await configured.run(stage);
    assert.deepEqual(calls.map((call) => call.getResult()), [false, 2, stringNumbers ? "1234567890123456789" : 1234567890123456789n]);
  }
});

test("an argument that is no string, Buffer or number is rejected", () => {
  const stage = new kvgate.Stage();
  for (const value of [undefined, null, {}, [1, 2, 3], Uint8Array.of(1)]) {
    assert.throws(() => stage.set("key", value), /^TypeError: SET: argument=/);
    assert.throws(() => stage.addTransaction().hset("key", { field: value }), /^TypeError: HSET: argument=/);
  }
});

test("a value that is not UTF-8 is not altered", async () => {
  const [stage, text, fields, items, value] = [new kvgate.Stage(), randomUUID(), randomUUID(), randomUUID(), Buffer.of(255)];
  stage.set(text, value);
  stage.hset(fields, { field: value });
  stage.rpush(items, value);
  const calls = [stage.get(text), stage.hget(fields, "field"), stage.hgetall(fields), stage.lrange(items, 0, -1)];
  await client.run(stage);
  for (const call of calls) assert.throws(() => call.getResult(), /is not UTF-8/);
});
