// Run by TestIORedis, which sets REDIS_URL.
import assert from "node:assert/strict";
import { test } from "node:test";

import Redis from "ioredis";

for (const enableAutoPipelining of [false, true]) {
  test(`enableAutoPipelining=${enableAutoPipelining}`, async (context) => {
    const redis = new Redis(process.env.REDIS_URL, { enableAutoPipelining, connectionName: "test" });
    context.after(() => redis.quit());
    const prefix = `ioredis-${enableAutoPipelining}`;
    const [text, counter, hash] = ["text", "counter", "hash"].map((name) => `${prefix}:${name}`);

    const bytes = Buffer.from([0, 255, 13, 10]);
    assert.equal(await redis.set(text, bytes, "EX", 1000, "NX"), "OK");
    assert.equal(await redis.set(text, "other", "NX"), null);
    assert.deepEqual(await redis.getBuffer(text), bytes);
    assert.ok((await redis.ttl(text)) > 500);

    const counts = Array.from({ length: 500 }, (_, index) => index + 1);
    assert.deepEqual(await Promise.all(counts.map(() => redis.incr(counter))), counts);
    assert.deepEqual(await redis.mget(counter, `${prefix}:absent`), ["500", null]);

    const fields = Object.fromEntries(counts.map((count) => [`field-${count}`, String(count)]));
    assert.equal(await redis.hset(hash, fields), 500);
    assert.deepEqual({ ...(await redis.hgetall(hash)) }, fields);
    assert.equal((await redis.hscanStream(hash, { count: 70 }).toArray()).flat().length, 1000);
    await assert.rejects(redis.get(hash), /WRONGTYPE/);

    const [first, second] = [`{${prefix}}:first`, `{${prefix}}:second`];
    assert.deepEqual(await redis.multi().set(first, "1").incrby(second, 2).exec(), [[null, "OK"], [null, 2]]);
    assert.equal(await redis.del(first, second), 2);
    await assert.rejects(redis.mset(text, "1", counter, "2"), /CROSSSLOT/);

    for (let attempt = 0; attempt < 2; attempt++) {
      assert.equal(await redis.call("KVGATE.ONCE", `${prefix}-request`, "INCR", counter), 501);
    }
  });
}

test("a client of another database cannot write to database 0", async (context) => {
  const [first, second] = [0, 1].map((db) => new Redis(process.env.REDIS_URL, { db }));
  context.after(() => Promise.all([first.quit(), second.quit()]));
  // ioredis only emits the error of SELECT, and continues.
  second.on("error", () => {});
  await first.set("ioredis:database", "0");
  await assert.rejects(second.set("ioredis:database", "1"), /SELECT of this connection was refused/);
  assert.equal(await first.get("ioredis:database"), "0");
});

test("a transaction after a refused WATCH aborts", async (context) => {
  const redis = new Redis(process.env.REDIS_URL);
  context.after(() => redis.quit());
  await assert.rejects(redis.watch("ioredis:watched", "ioredis:other"), /CROSSSLOT/);
  await assert.rejects(redis.multi().set("ioredis:watched", "lost update").exec(), /EXECABORT/);
  assert.equal(await redis.get("ioredis:watched"), null);
});
