// A burst can make a sidecar that is short of CPU shed any new action, so no other test shares the one at KVGATE_URL.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { env } from "node:process";
import { after, test } from "node:test";
import { setImmediate, setTimeout } from "node:timers/promises";

import * as kvgate from "kvgate";

import { getAction } from "../src/action.js";

const client = new kvgate.Client(env.KVGATE_URL ?? assert.fail("KVGATE_URL is not set"));
after(() => client.close());

/** Calls startAction again after each refusal for a lack of CPU, which means that nothing was applied. */
async function retryOverloaded(context, startAction) {
  for (;;) {
    try {
      return await startAction();
    } catch (error) {
      if (!(error instanceof kvgate.OverloadedError && error.message.includes("short of CPU"))) throw error;
      await setTimeout(error.retryAfterMs, undefined, { signal: context.signal });
    }
  }
}

test("actions that share connections keep their own deadlines", { timeout: 120_000 }, async (context) => {
  const key = randomUUID();
  const incrementWithin = (timeoutMs) =>
    kvgate.runAction({ timeoutMs }, async () => {
      const [action, stage] = [getAction(), new kvgate.Stage()];
      const count = stage.incrby(key);
      await setImmediate();
      await client.run(stage);
      assert.equal(getAction(), action);
      return count.getResult();
    });
  const results = await Promise.all(
    Array.from({ length: 200 }, () =>
      Promise.all([retryOverloaded(context, () => incrementWithin(60_000)), assert.rejects(incrementWithin(0), kvgate.DeadlineExceededError)]),
    ),
  );
  assert.deepEqual(new Set(results.map(([count]) => count - 1)), new Set(results.keys()));
});
