// Run by TestNodeLibraries, which sets REDIS_URL.
import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";

import KeyvRedis from "@keyv/redis";
import { RedisStore as SessionStore } from "connect-redis";
import express from "express";
import { rateLimit } from "express-rate-limit";
import session from "express-session";
import Redis from "ioredis";
import Keyv from "keyv";
import { RedisStore as RateLimitStore } from "rate-limit-redis";
import { RateLimiterRedis } from "rate-limiter-flexible";
import { createClient } from "redis";

async function connectNodeRedis(context) {
  const client = await createClient({ url: process.env.REDIS_URL }).connect();
  context.after(() => client.close());
  return client;
}

function connectIORedis(context) {
  const client = new Redis(process.env.REDIS_URL);
  context.after(() => client.quit());
  return client;
}

async function startServer(context, application) {
  const server = application.listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${server.address().port}`;
}

for (const useRedisPackage of [false, true]) {
  test(`rate-limiter-flexible with useRedisPackage=${useRedisPackage}`, async (context) => {
    const storeClient = useRedisPackage ? await connectNodeRedis(context) : connectIORedis(context);
    const limiter = new RateLimiterRedis({ storeClient, useRedisPackage, points: 30, duration: 1000 });
    const key = `user-${useRedisPackage}`;
    const outcomes = await Promise.allSettled(Array.from({ length: 50 }, () => limiter.consume(key)));
    assert.deepEqual(
      outcomes.map((outcome) => [outcome.status, (outcome.value ?? outcome.reason).consumedPoints]),
      outcomes.map((_, index) => [index < 30 ? "fulfilled" : "rejected", index + 1]),
    );
    assert.equal((await limiter.reward(key, 25)).remainingPoints, 5);
    assert.ok((await limiter.get(key)).msBeforeNext > 500_000);
    await limiter.block(key, 1000);
    await assert.rejects(limiter.consume(key), { remainingPoints: 0 });
    assert.equal(await limiter.delete(key), true);
    assert.equal(await limiter.get(key), null);
  });
}

test("express-rate-limit", async (context) => {
  const client = await connectNodeRedis(context);
  const store = new RateLimitStore({ sendCommand: (...command) => client.sendCommand(command) });
  const limiter = rateLimit({ store, windowMs: 1_000_000, limit: 5, keyGenerator: () => "user" });
  const url = await startServer(context, express().use(limiter, (_, response) => response.end()));
  const responses = await Promise.all(Array.from({ length: 8 }, () => fetch(url)));
  assert.deepEqual(responses.map((response) => response.status).sort(), [200, 200, 200, 200, 200, 429, 429, 429]);
  assert.equal((await store.get("user")).totalHits, 8);
  await store.resetKey("user");
  assert.equal((await fetch(url)).status, 200);
});

test("connect-redis", async (context) => {
  const store = new SessionStore({ client: await connectNodeRedis(context) });
  const sessions = session({ store, secret: "test", resave: false, saveUninitialized: false });
  const countVisit = (request, response) => {
    request.session.visitCount = (request.session.visitCount ?? 0) + 1;
    response.json(request.session.visitCount);
  };
  const url = await startServer(context, express().use(sessions, countVisit));
  const first = await fetch(url);
  assert.equal(await first.json(), 1);
  const headers = { cookie: first.headers.get("set-cookie").split(";")[0] };
  assert.equal(await (await fetch(url, { headers })).json(), 2);

  const [stored, ...others] = await store.all();
  assert.deepEqual([stored.visitCount, others], [2, []]);
  await store.touch(stored.id, stored);
  await store.destroy(stored.id);
  assert.equal(await (await fetch(url, { headers })).json(), 1);
});

test("Keyv with split transactions", async (context) => {
  const store = new KeyvRedis(process.env.REDIS_URL);
  const cache = new Keyv({ store, namespace: "keyv" });
  context.after(() => cache.disconnect());
  const errors = [];
  cache.on("error", (error) => errors.push(error));
  await (await store.getClient()).sendCommand(["KVGATE.CROSSPARTITION", "SPLIT-TRANSACTIONS"]);

  await cache.set("a", { count: 1 });
  await cache.setMany([{ key: "b", value: 2, ttl: 1_000_000 }, { key: "c", value: 3 }]);
  assert.deepEqual(await cache.getMany(["a", "b", "c", "d"]), [{ count: 1 }, 2, 3, undefined]);
  assert.equal(await cache.deleteMany(["a", "b"]), true);
  assert.deepEqual(await cache.hasMany(["a", "b", "c"]), [false, false, true]);
  await cache.set("d", 4);
  await cache.clear();
  assert.deepEqual(await cache.hasMany(["c", "d"]), [false, false]);
  assert.deepEqual(errors, []);
});
