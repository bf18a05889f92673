// Run by test/integration/dashboard_linux_test.go, on a real cluster with a paused gateway.

import assert from "node:assert/strict";
import path from "node:path";
import { test } from "node:test";
import { chromium } from "playwright-core";

const { CHROMIUM, DASHBOARD_URL, DASHBOARD_SCREENSHOTS, GATEWAY_COUNT, LOST_ADDRESS, HOT_KEY, STORAGE_PIDS } =
  process.env;

const browser = await chromium.launch({ executablePath: CHROMIUM, args: ["--disable-gpu", "--disable-quic"] });
const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
await page.goto(DASHBOARD_URL);

await test("a page that is opened later names the lost gateway and a copyable key", async () => {
  await page.getByText("Live", { exact: true }).waitFor();
  await page.locator("#lost-gateways").getByText(LOST_ADDRESS, { exact: true }).waitFor();
  await page.locator("#totals div", { hasText: `Gateways${GATEWAY_COUNT}1 not answering` }).waitFor();
  await page.locator("#actions").getByText("chat", { exact: true }).waitFor();
  await page.locator("#partitions").getByText(HOT_KEY, { exact: true }).waitFor();
  await page.locator("#tenants").getByText("chat", { exact: true }).waitFor();
  await page.locator("#stored").getByText("default", { exact: true }).waitFor();
  if (DASHBOARD_SCREENSHOTS)
    await page.screenshot({ path: path.join(DASHBOARD_SCREENSHOTS, "cluster.png"), fullPage: true });
});

await test("the page says since when the cluster is down, and keeps the lost gateway", async () => {
  for (const processID of JSON.parse(STORAGE_PIDS)) process.kill(processID, "SIGKILL");
  await page.getByText(/^No cluster status since \d\d:\d\d:\d\d UTC$/).waitFor();
  assert.ok((await page.innerText("#lost-gateways")).includes(LOST_ADDRESS));
});

await browser.close();
