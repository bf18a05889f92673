// Run by browser_test.go, which serves the incident of fixture_test.go.

import assert from "node:assert/strict";
import path from "node:path";
import { test } from "node:test";
import { chromium } from "playwright-core";

const { CHROMIUM, DASHBOARD_URL, DASHBOARD_SCREENSHOTS } = process.env;
const LAST_SNAPSHOT_TIME = "00:03:00 UTC";

const browser = await chromium.launch({ executablePath: CHROMIUM, args: ["--disable-gpu", "--disable-quic"] });
const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
const failures = [];
page.on("pageerror", (error) => failures.push(error.message));
page.on("console", (message) => message.type() === "error" && failures.push(message.text()));
page.on("request", (request) => request.url().startsWith(DASHBOARD_URL) || failures.push(request.url()));
await page.goto(DASHBOARD_URL);
await page.getByText(LAST_SNAPSHOT_TIME).waitFor({ timeout: 120_000 });

/** Counts the pixels of a canvas that have the color of a variable of style.css. */
function countPixels(canvasID, colorName) {
  return page.evaluate(
    ([id, name]) => {
      const canvas = document.getElementById(id);
      const color = getComputedStyle(canvas).getPropertyValue(`--${name}`).trim();
      const bytes = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height).data;
      const view = new DataView(bytes.buffer);
      const expected = Number.parseInt(`${color.slice(1)}ff`, 16);
      let count = 0;
      for (let offset = 0; offset < bytes.length; offset += 4) count += view.getUint32(offset) === expected;
      return count;
    },
    [canvasID, colorName],
  );
}

await test("the totals and the repair progress describe the incident", async () => {
  const totals = await page.innerText("#totals");
  for (const text of [
    "1.8M",
    "50% refused",
    "601",
    "2 not answering",
    "120",
    "1 unreachable",
    "4,097",
    "1 unavailable",
  ]) {
    assert.ok(totals.includes(text), `expected ${text} in ${totals}`);
  }
  assert.match(await page.innerText("#repair-text"), /^(68|70) of 103 shards repaired; about 3\d s left/);
  assert.match(await page.innerText("#nodes tbody tr"), /^storage-6\s+unreachable/);
  assert.match(await page.innerText("#lost-gateways tbody"), /^gateway-600:7406\s+2000-01-01T00:00:00Z/);
  assert.match(await page.innerText("#actions tbody tr"), /^<img.*\s55%$/);
  assert.match(await page.innerText("#shard-legend"), /two voters in one zone 1\b/);
});

await test("stored bytes are marked as incomplete while storage nodes do not answer", async () => {
  assert.match(await page.innerText("#stored-note"), /^incomplete: only 0.0%/);
});

await test("timeouts are shown", async () => {
  assert.match(await page.innerText("#totals"), /refused, 3% timed out/);
  assert.match(await page.innerText("#traffic-legend"), /timed out/);
});

await test("a degraded node is counted, and listed with its condition", async () => {
  assert.match(await page.innerText("#totals"), /1 unreachable, 1 degraded/);
  assert.match(await page.innerText("#nodes tbody tr:nth-child(2)"), /^storage-9\s+active, .*slow_disk/);
});

await test("an escaped key is marked", async () => {
  // One evaluation, because each snapshot replaces the rows.
  const marks = await page.evaluate(() =>
    [...document.querySelectorAll("#partitions .escaped")].map((key) => getComputedStyle(key, "::before").content),
  );
  assert.deepEqual(marks, ['"escaped: "']);
});

await test("a page that has never had a status reports no figure", async () => {
  const downPage = await browser.newPage();
  await downPage.goto(new URL("/down/", DASHBOARD_URL).href);
  await downPage.locator("#totals dt").first().waitFor();
  assert.doesNotMatch((await downPage.locator("#totals dd").allInnerTexts()).join(" "), /\d/);
  assert.match(await downPage.innerText("#refusals"), /^Unknown/);
  await downPage.close();
});

await test("tenant names and partition keys stay text", async () => {
  for (const selector of ["#refusals td", "#tenants td", "#partitions-by-bytes td:nth-child(4)"]) {
    assert.equal(await page.innerText(selector), `<img src=x onerror="document.title='run'">`);
  }
  assert.equal(
    await page.innerText("#partitions td"),
    String.raw`"</td><script>document.title='run'</script>\u202e\xff"`,
  );
  assert.equal(await page.locator("main img, main script").count(), 0);
  assert.equal(await page.title(), "kvgate");
});

await test("the tooltip names the hot gateway among 600", async () => {
  const box = await page.locator("#delay-map").boundingBox();
  await page.mouse.move(box.x + (box.width * 75) / 180, box.y + 2);
  assert.match(
    await page.innerText("#tooltip"),
    /^gateway-002:7406 at 00:01:1\d UTC\n160 outstanding.*\nqueue delay 300 ms/,
  );
  await page.mouse.move(0, 0);
});

for (const colorScheme of ["light", "dark"]) {
  for (const width of [375, 1440]) {
    await test(`${colorScheme} at ${width} px shows one hot and one paused gateway, and fits`, async () => {
      await page.emulateMedia({ colorScheme });
      await page.setViewportSize({ width, height: 900 });
      await page.evaluate(() => new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve))));
      for (const [canvasID, colorName, minCount] of [
        ["concurrency-map", "level-4", 150],
        ["delay-map", "level-4", 150],
        ["concurrency-map", "no-answer", 100],
        ["shard-map", "level-4", 9],
      ]) {
        const count = await countPixels(canvasID, colorName);
        assert.ok(count >= minCount, `${canvasID} has ${count} pixels of ${colorName}, expected at least ${minCount}`);
      }
      assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), width);
      if (DASHBOARD_SCREENSHOTS) {
        await page.screenshot({
          path: path.join(DASHBOARD_SCREENSHOTS, `${colorScheme}-${width}.png`),
          fullPage: true,
        });
      }
    });
  }
}

await test("the page has no errors and loads nothing from elsewhere", () => assert.deepEqual(failures, []));

await test("a paused page and a table with a selection say since when they are outdated", async () => {
  const waitForFreshness = (text) => page.getByText(text, { exact: true }).waitFor();
  await page.click("#pause");
  await waitForFreshness(`Paused: not updated since ${LAST_SNAPSHOT_TIME}`);
  await page.click("#pause");
  await waitForFreshness("Live");
  await page.evaluate(() => getSelection().selectAllChildren(document.querySelector("#partitions td")));
  await waitForFreshness(`The table with selected text is not updated since ${LAST_SNAPSHOT_TIME}`);
  await page.evaluate(() => getSelection().removeAllRanges());
  await waitForFreshness("Live");
});

await test("a silent server is reported", async () => {
  assert.ok((await page.request.post(new URL("/silence", DASHBOARD_URL).href)).ok());
  await page.getByText(`No data from this address since ${LAST_SNAPSHOT_TIME}`).waitFor();
});

await browser.close();
