// Bids that the page sends in the last seconds before the close, or during another upload.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import type { Browser, Page } from "playwright-core";

import {
  clickButton,
  importKey,
  launchBrowser,
  openPage,
  reviewPrice,
  unlockKey,
  uploadFile,
  waitForBid,
  waitForFigure,
  waitForText,
} from "./browser";
import { Committee, waitUntil } from "./committee";

const BID_COUNT = 100;
const LANE_IDS = Array.from({ length: BID_COUNT }, (_, index) => `L${index}`);
const CLOSE_TIME_MS = (Math.ceil(Date.now() / 1_000) + 3_600) * 1_000;

const committee = new Committee();
let browser: Browser;

before(async () => {
  await committee.start(4);
  await committee.run("carrier init G --directory G");
  await committee.run("exchange roster enrol G/enrolment.toml");
  const lanes = LANE_IDS.map((id) => `${id},Reno,City ${id},1000,10,1`);
  await committee.openRound(
    ["lane_id,origin,destination,min_price,price_step,demand", ...lanes].join("\n"),
    `--close ${new Date(CLOSE_TIME_MS).toISOString().replace(".000", "")}`,
  );
  browser = await launchBrowser();
});

after(async () => {
  committee.stop();
  await browser.close();
});

/**
 * Pauses the page's clocks and the time in each status, so that its round trips and its time to the
 * close do not depend on the machine's speed. `advanceClock` moves the monotonic clock to a wall time.
 */
const CLOCK_SCRIPT = `{
  const [realFetch, getRealDate, getRealTime] = [fetch, Date.now, performance.now.bind(performance)];
  const [startDateMs, startTimeMs] = [getRealDate(), Math.round(getRealTime())];
  let elapsedMs = 0;
  Date.now = () => startDateMs;
  performance.now = () => startTimeMs + elapsedMs;
  window.fetch = async (url, options) => {
    const response = await realFetch(url, options);
    if (!response.ok || !url.includes("/v1/status")) return response;
    return Response.json({ ...(await response.json()), time: startDateMs + elapsedMs });
  };
  window.advanceClock = (dateMs) => (elapsedMs = dateMs - startDateMs);
  window.resumeClock = () => {
    const offsetMs = performance.now() - getRealTime();
    performance.now = () => getRealTime() + offsetMs;
    [window.fetch, Date.now] = [realFetch, getRealDate];
  };
}`;

test("a sheet that is sent 2 s before the close is pipelined and accepted", async () => {
  const page = await openPage(browser, `${committee.pageUrl}#bid`, async (page) => {
    await page.addInitScript(CLOCK_SCRIPT);
  });
  await importKey(page, committee.readFile("carrier/secret.key"));
  const sheet = ["lane_id,price", ...LANE_IDS.map((id) => `${id},1850`)].join("\n");
  await uploadFile(page, "Upload a filled-in sheet", "prices.csv", sheet);
  await clickButton(page, "Review bids");
  await clickButton(page, "Encrypt, send later");
  await waitForFigure(page, "Not sent", `${BID_COUNT}`);
  await clickButton(page, "Review and send");

  await page.evaluate(`advanceClock(${CLOSE_TIME_MS - 2_000})`);
  const [response] = await Promise.all([
    page.waitForResponse(/\/v1\/submissions\?.*&preceding_sizes=\d+(,\d+)+$/),
    clickButton(page, "Encrypt and send"),
  ]);
  assert.ok(response.ok(), `the pipelined request got status ${response.status()}`);
  await page.evaluate("resumeClock()");
  await waitForFigure(page, "Accepted", `${BID_COUNT}`);
});

test("a further bid or a recovered one does not repeat an upload that is running", async () => {
  const page = await openPage(browser, `${committee.pageUrl}#bid`);
  await importKey(page, committee.readFile("B/secret.key"));
  // Each transfer signs its own submissions, and a repeated bid makes them larger.
  const sizes = new Set<number>();
  let [isBlocked, uploadCount] = [true, 0];
  await page.route(/v1\/submissions/, async (route) => {
    uploadCount++;
    sizes.add(route.request().postDataBuffer()?.length ?? 0);
    await (isBlocked ? route.abort() : route.continue());
  });
  await reviewPrice(page, "L11", "1850");
  await waitForBid(page, "L11", "Not yet known");
  await reviewPrice(page, "L12", "1850");
  await waitForBid(page, "L12", "Not yet known");
  await committee.submitPrices("B", "L13,1850");
  await waitUntil("the uploads have used up their budget of attempts", () => uploadCount >= 25);
  await clickButton(page, "Check for new bids");
  await waitForBid(page, "L13", "From another device.");
  isBlocked = false;
  await waitForFigure(page, "Accepted", "3");
  assert.equal(sizes.size, 1, `the uploads had the sizes ${[...sizes].join()}`);
});

/**
 * Sends a bid on L11 as `carrier` in a tab whose uploads fail, and unlocks a second tab. Returns both
 * tabs, and the sizes of the second one's uploads.
 */
async function openTabDuringUpload(carrier: string): Promise<[Page, Page, number[]]> {
  const firstTab = await openPage(browser, `${committee.pageUrl}#bid`);
  await importKey(firstTab, committee.readFile(`${carrier}/secret.key`));
  await firstTab.route(/v1\/submissions/, (route) => route.abort());
  await reviewPrice(firstTab, "L11", "1850");
  await waitForBid(firstTab, "L11", "Not yet known");
  const secondTab = await firstTab.context().newPage();
  // On a busy machine, the first tab could miss a ping. So until `useRealTimeout`, the timeout of a
  // ping expires only after its pong.
  await secondTab.addInitScript(`{
    let controller;
    const request = navigator.locks.request.bind(navigator.locks);
    navigator.locks.request = (name, options, callback) =>
      request(name, options.signal ? { signal: (controller = new AbortController()).signal } : options, callback);
    window.BroadcastChannel = class extends BroadcastChannel {
      constructor(name) {
        super(name);
        this.addEventListener("message", () => setTimeout((current) => current?.abort(), 50, controller));
      }
    };
    window.useRealTimeout = () => {
      navigator.locks.request = request;
      controller?.abort();
    };
  }`);
  const sizes: number[] = [];
  secondTab.on("request", (request) => {
    if (request.url().includes("/v1/submissions"))
      sizes.push(request.postDataBuffer()?.length ?? 0);
  });
  await secondTab.goto(`${committee.pageUrl}#bid`);
  await unlockKey(secondTab);
  await waitForText(secondTab, "Sending, and waiting for receipts.");
  return [firstTab, secondTab, sizes];
}

test("a second tab sends only its new bid during an upload, and the rest once the first is closed", async () => {
  const [firstTab, secondTab] = await openTabDuringUpload("C");
  await reviewPrice(secondTab, "L12", "1850");
  await waitForBid(secondTab, "L12", "Accepted");
  await waitForFigure(secondTab, "Not yet known", "1");
  await firstTab.close();
  await waitForFigure(secondTab, "Accepted", "2");
});

test("a second tab takes over the receipts of an upload without a request", async () => {
  const [firstTab, secondTab, sizes] = await openTabDuringUpload("D");
  await firstTab.unroute(/v1\/submissions/);
  for (const tab of [firstTab, secondTab]) await waitForBid(tab, "L11", "Accepted");
  assert.deepEqual(sizes, []);
  assert.deepEqual(await firstTab.getByRole("alert").allInnerTexts(), []);
});

test("a tab shows no error if another has saved during its upload", async () => {
  const [firstTab, secondTab] = await openTabDuringUpload("G");
  await reviewPrice(secondTab, "L12", "1850");
  await waitForBid(secondTab, "L12", "Accepted");
  await firstTab.unroute(/v1\/submissions/);
  for (const tab of [firstTab, secondTab]) {
    await waitForBid(tab, "L11", "Accepted");
    await tab.getByRole("progressbar").waitFor({ state: "hidden" });
    assert.deepEqual(await tab.getByRole("alert").allInnerTexts(), []);
  }
});

test("a second tab takes over the upload of a suspended tab", async () => {
  const [firstTab, secondTab, sizes] = await openTabDuringUpload("E");
  const session = await firstTab.context().newCDPSession(firstTab);
  await session.send("Debugger.enable");
  await session.send("Debugger.pause");
  await secondTab.evaluate("useRealTimeout()");
  await waitUntil("the second tab uploads", () => sizes.length > 0);
  await waitForBid(secondTab, "L11", "Accepted");
});

test("a page that sends on a stalled link says that no node answers", async () => {
  const page = await openPage(browser, `${committee.pageUrl}#bid`);
  await importKey(page, committee.readFile("F/secret.key"));
  await page.getByLabel("Price for lane L11").waitFor();
  await page.route("**/v1/**", () => undefined);
  await reviewPrice(page, "L11", "1850");
  await waitForText(page, "No node is answering.");
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await waitForBid(page, "L11", "Accepted");
  await page.getByText("No node is answering.").waitFor({ state: "hidden" });
});
