// Claims without a click, and what the page says while the end of a round is loading.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import type { Browser, Page } from "playwright-core";

import {
  type DelayedRequests,
  clickButton,
  delayRequests,
  downloadFile,
  getCard,
  importKey,
  launchBrowser,
  openPage,
  uploadFile,
  waitForFigure,
  waitForText,
} from "./browser";
import { CLAIM_PERIOD_S, Committee, waitUntil } from "./committee";

/** The page's benchmark for a large carrier is this file with `LANE_COUNT=1500`. */
const LANE_COUNT = Number(process.env.LANE_COUNT ?? 20);
const LANE_IDS = Array.from({ length: LANE_COUNT }, (_, index) => `L${index}`);
const LANE_TEXT = `${LANE_COUNT.toLocaleString("en-US")} lanes`;
const PERIOD_S = CLAIM_PERIOD_S + Math.floor(LANE_COUNT / 25);

const committee = new Committee();
let browser: Browser;
let page: Page;
let stopExtending: (() => Promise<void>) | undefined;
let endingRequests: DelayedRequests;

function formatRows(price: number): string {
  return LANE_IDS.map((id) => `${id},${price}`).join("\n");
}

before(async () => {
  await committee.start(4);
  const rows = LANE_IDS.map((id) => `${id},Reno,Boise,1000,10,2`);
  await committee.openRound(
    ["lane_id,origin,destination,min_price,price_step,demand", ...rows].join("\n"),
    `--close +45s --claim-period ${PERIOD_S}s`,
  );
  stopExtending = committee.keepRoundOpen();
  browser = await launchBrowser();
  page = await openPage(browser, `${committee.pageUrl}#bid`);
  await importKey(page, committee.readFile("carrier/secret.key"));
  await uploadFile(page, "Upload a filled-in sheet", "a.csv", `lane,price\n${formatRows(1100)}`);
  await clickButton(page, "Review bids");
  await clickButton(page, "Encrypt and send");
  // The rivals never claim, so the public counts leave open who qualified.
  for (const [id, price] of Object.entries({ B: 1200, C: 1300, D: 1300, E: 1300 }))
    await committee.submitPrices(id, formatRows(price));
  await waitForFigure(page, "Accepted", LANE_COUNT.toLocaleString("en-US"));
  endingRequests = await delayRequests(page, /\/ending/);
});

after(async () => {
  await stopExtending?.();
  committee.stop();
  await browser.close();
});

test("the calendar file has the earliest claim deadline of the extended round", async () => {
  await waitForText(page, "The round was extended.");
  await stopExtending?.();
  // The page and the command may still have an earlier extension.
  await waitUntil("the calendar file has the deadline", async () => {
    const status = JSON.parse(await committee.run("round status --json")) as { close_time: number };
    const deadline = new Date(new Date(status.close_time).getTime() + 1_000 * PERIOD_S);
    const expected = `DTEND:${deadline.toISOString().replace(/[-:]|\.\d+/g, "")}`;
    const { name, content } = await downloadFile(page, "Add the claim deadline to a calendar");
    assert.equal(name, "round-1-claim.ics");
    return content.toString().includes(expected);
  });
});

test("an open, unlocked page claims by itself", async () => {
  await committee.run("round result --wait 3m");
  await waitForText(page, `has received your claim on ${LANE_TEXT}`);
});

test("a round whose ending is still loading is not said to be possibly cancelled", async () => {
  await waitForText(page, "The round has ended.");
  assert.doesNotMatch(await page.locator("main").innerText(), /cannot tell/);
  await endingRequests.release();
  await committee.run("exchange award --wait 5m");
  await waitForText(page, `You were awarded ${LANE_TEXT}.`);
  await page.context().close();
});

test("a notice that is still loading is not said to be unsent, and workers open it", async (context) => {
  const device = await openPage(browser, `${committee.pageUrl}#bid`);
  const notice = await delayRequests(device, /\/notice/);
  await device.evaluate(`
    window.jobCount = 0;
    const { postMessage } = Worker.prototype;
    Worker.prototype.postMessage = function (message) {
      window.jobCount += Number(message instanceof Uint8Array);
      postMessage.call(this, message);
    };
    window.longTasks = [];
    new PerformanceObserver((list) => longTasks.push(...list.getEntries().map((entry) => entry.duration)))
      .observe({ type: "longtask" });
  `);
  const startTime = performance.now();
  await importKey(device, committee.readFile("carrier/secret.key"));
  await notice.waitForRequest();
  await waitForFigure(device, "Accepted", LANE_COUNT.toLocaleString("en-US"));
  const text = await getCard(device, "Your awards").innerText();
  const jobCount = await device.evaluate<number>("jobCount");
  await notice.release();
  await waitForText(device, `You were awarded ${LANE_TEXT}.`);
  const durations = await device.evaluate<number[]>("longTasks");
  context.diagnostic(
    `awards after ${Math.round(performance.now() - startTime)} ms; main thread blocked for ${durations.reduce((sum, value) => sum + value, 0)} ms, at most ${Math.max(0, ...durations)} ms at once`,
  );
  assert.match(text, /are not loaded yet/);
  assert.ok((await device.evaluate<number>("jobCount")) > jobCount);
  await device.context().close();
});

test("unfilled demand is called a lower bound while counts are undisclosed", async () => {
  const visitor = await openPage(browser, committee.pageUrl);
  if (LANE_COUNT > 100) await clickButton(visitor, "Load the award counts");
  await waitForText(getCard(visitor, "Results"), "Undisclosed");
  const text = await getCard(visitor, "Results").innerText();
  assert.match(text, /and at least [\d,]+ on cleared lanes whose winners did not claim/);
  assert.doesNotMatch(text, /(?<!≥ )1 short/);
});
