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
  uploadFile,
  waitForBid,
  waitForFigure,
} from "./browser";
import { Committee } from "./committee";

const BID_COUNT = 100;
const LANE_IDS = Array.from({ length: BID_COUNT }, (_, index) => `L${index}`);
const CLOSE_TIME_MS = (Math.ceil(Date.now() / 1_000) + 3_600) * 1_000;

const committee = new Committee();
let browser: Browser;

before(async () => {
  await committee.start(4);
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
 * Advances the page's monotonic clock to the wall time `timeMs`, and pauses it until the returned
 * function is called. The nodes' clocks do not change.
 */
async function pauseClockAt(page: Page, timeMs: number): Promise<() => Promise<void>> {
  await page.evaluate((timeMs) => {
    const pausedMs = performance.now() + timeMs - Date.now();
    performance.now = () => pausedMs;
  }, timeMs);
  return () =>
    page.evaluate(() => {
      const getRealTime = Performance.prototype.now.bind(performance);
      const offsetMs = performance.now() - getRealTime();
      performance.now = () => getRealTime() + offsetMs;
    });
}

test("a sheet that is sent 2 s before the close is pipelined and accepted", async () => {
  const page = await openPage(browser, `${committee.pageUrl}#bid`);
  await importKey(page, committee.readFile("carrier/secret.key"));
  const sheet = ["lane_id,price", ...LANE_IDS.map((id) => `${id},1850`)].join("\n");
  await uploadFile(page, "Upload a filled-in sheet", "prices.csv", sheet);
  await clickButton(page, "Review bids");
  await clickButton(page, "Encrypt, send later");
  await waitForFigure(page, "Not sent", `${BID_COUNT}`);
  await clickButton(page, "Review and send");

  const resumeClock = await pauseClockAt(page, CLOSE_TIME_MS - 2_000);
  const [response] = await Promise.all([
    page.waitForResponse(/\/v1\/submissions\?.*&preceding_sizes=\d+(,\d+)+$/),
    clickButton(page, "Encrypt and send"),
  ]);
  assert.ok(response.ok(), `the pipelined request got status ${response.status()}`);
  await resumeClock();
  await waitForFigure(page, "Accepted", `${BID_COUNT}`);
});

test("a further bid or a recovered one does not repeat an upload that is running", async () => {
  const page = await openPage(browser, `${committee.pageUrl}#bid`);
  await importKey(page, committee.readFile("B/secret.key"));
  // Each transfer signs its own submissions, and a repeated bid makes them larger.
  const sizes = new Set<number>();
  let isBlocked = true;
  await page.route(/v1\/submissions/, async (route) => {
    sizes.add(route.request().postDataBuffer()?.length ?? 0);
    await (isBlocked ? route.abort() : route.continue());
  });
  await reviewPrice(page, "L11", "1850");
  await waitForBid(page, "L11", "Not yet known");
  await reviewPrice(page, "L12", "1850");
  await waitForBid(page, "L12", "Not yet known");
  await committee.submitPrices("B", "L13,1850");
  await clickButton(page, "Check for new bids");
  await waitForBid(page, "L13", "From another device.");
  isBlocked = false;
  await waitForFigure(page, "Accepted", "3");
  assert.equal(sizes.size, 1, `the uploads had the sizes ${[...sizes].join()}`);
});
