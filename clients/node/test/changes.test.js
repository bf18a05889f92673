// Tests of the change feed against the sidecar at KVGATE_URL, whose namespace has a feed.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:net";
import { env } from "node:process";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";

import * as kvgate from "kvgate";

const url = env.KVGATE_URL ?? assert.fail("KVGATE_URL is not set");
const client = new kvgate.Client(url);
after(() => client.close());

async function runCall(addCall) {
  const stage = new kvgate.Stage();
  const call = addCall(stage);
  await kvgate.runAction({ timeoutMs: 30_000 }, () => client.run(stage));
  return call.getResult();
}

const getCursor = (key) => runCall((stage) => stage.getChangeCursor(key));

test("mutations name Redis keys", async () => {
  const tag = `{${randomUUID()}}`;
  const pages = new kvgate.Client(url, { commandTimeout: 200 }).followChanges(tag, await getCursor(tag));
  const commands = [
    ["SET", `${tag}text`, "é", "PXAT", 2 ** 42],
    ["SET", randomUUID(), "another partition"],
    ["HSET", `${tag}fields`, "a", "", "b", "2"],
    ["RPUSH", `${tag}items`, "x"],
  ];
  for (const command of commands) await runCall((stage) => stage.write(...command));
  const describeMutation = ({ op, key, field, value, expiresAtMs }) => [op, key?.toString(), String(field), value?.toString(), expiresAtMs];
  const { value: page } = await pages.next();
  const reading = pages.next();
  await setTimeout(500);
  await runCall((stage) => stage.write("KVGATE.PURGE", tag));
  const [purge] = (await reading).value.changes;
  await pages.return();
  assert.deepEqual(
    [...page.changes, purge].map((change) => change.mutations.map(describeMutation)),
    [
      [["put", `${tag}text`, "", "é", 2 ** 42]],
      [
        ["put", `${tag}fields`, "a", "", null],
        ["put", `${tag}fields`, "b", "2", null],
      ],
      [["list_changed", `${tag}items`, "", undefined, null]],
      [["delete_prefix", undefined, "", undefined, null]],
    ],
  );
  assert.ok(page.isCaughtUp && purge.mutations[0].isPurge && purge.version > page.changes[2].version);
});

test("an abort and close end a wait", async () => {
  const [key, viewer, controller] = [randomUUID(), new kvgate.Client(url), new globalThis.AbortController()];
  for (const endWait of [() => controller.abort(), () => viewer.close()]) {
    const reading = viewer.followChanges(key, await getCursor(key), controller.signal.aborted ? {} : controller).next();
    await setTimeout(50);
    endWait();
    assert.equal((await reading).done, true);
  }
});

test("an invalid cursor throws", async () => {
  await assert.rejects(client.followChanges("key", "").next(), TypeError);
  await assert.rejects(client.followChanges("key", await getCursor("another")).next(), kvgate.CommandError);
});

test("failures are retried at the same cursor until it expires", async (context) => {
  const script = [null, "-OVERLOADED retry_after_ms=1\r\n", "*3\r\n$6\r\nsecond\r\n:1\r\n*0\r\n", "-TIMEOUT\r\n", "-CURSOREXPIRED gone\r\n"];
  const cursors = [];
  const server = createServer((socket) =>
    socket.on("data", (data) => {
      const reply = script[cursors.push(String(data).split("\r\n")[6]) - 1];
      return reply === null ? socket.end() : socket.write(reply);
    }),
  );
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  const pages = new kvgate.Client(`redis://127.0.0.1:${server.address().port}`).followChanges("key", "first");
  assert.equal((await pages.next()).value.nextCursor, "second");
  await assert.rejects(pages.next(), kvgate.CursorError);
  assert.deepEqual(cursors, ["first", "first", "first", "second", "second"]);
});
