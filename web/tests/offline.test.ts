// What a carrier sees without a connection, and after the next round has opened. The tests share a
// browser profile and run in order.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import type { Browser, Page, Request } from "playwright-core";

import {
  clickButton,
  disconnect,
  findLayoutFaults,
  getCard,
  getRow,
  importKey,
  launchBrowser,
  openPage,
  reviewPrice,
  unlockKey,
  waitForBid,
  waitForRecord,
  waitForText,
} from "./browser";
import { CURRENT_BUILD, Committee, SHORT_ROUND, waitUntil } from "./committee";

const LANES = `lane_id,origin,destination,min_price,price_step,demand
WON,Reno,Boise,1000,10,2
LATER,Reno,Provo,1000,10,1
`;
const RIVALS = ["B", "C", "D", "E"];

/** With this timeout, key generation waits for a stopped node. */
const SETTINGS = { ...CURRENT_BUILD.settings, "limits.key_generation_timeout_ms": 3_600_000 };

const committee = new Committee({ ...CURRENT_BUILD, settings: SETTINGS });
let browser: Browser;
let page: Page;
/** A carrier whose only bid never reaches a node. */
let lostBidder: Page;
let stopExtending: (() => Promise<void>) | undefined;

async function reloadOffline(): Promise<void> {
  await disconnect(page);
  await page.reload();
  await unlockKey(page);
  await waitForText(page, "No node answers");
}

before(async () => {
  await committee.start(4);
  await committee.openRound(LANES, `${SHORT_ROUND} --currency EUR`);
  stopExtending = committee.keepRoundOpen();
  browser = await launchBrowser();
  page = await openPage(browser, `${committee.pageUrl}#bid`);
  page.on("dialog", (dialog) => void dialog.accept());
  await importKey(page, committee.readFile("carrier/secret.key"));
  for (const [index, id] of RIVALS.entries())
    await committee.submitPrices(id, `WON,${1200 + 100 * index}`);
  lostBidder = await openPage(browser, `${committee.pageUrl}#bid`);
  await importKey(lostBidder, committee.readFile("F/secret.key"));
  await lostBidder.route(/v1\/submissions|outcomes/, (route) => route.abort());
  await reviewPrice(lostBidder, "WON", "1000");
});

after(async () => {
  await stopExtending?.();
  committee.stop();
  await browser.close();
});

test("a new browser that is offline does not ask the carrier to enrol", async () => {
  const other = await openPage(browser, `${committee.pageUrl}#bid`, disconnect);
  await importKey(other, committee.readFile("carrier/secret.key"));
  await waitForText(other, "No node answers");
  await waitForText(other, "Your enrolment is shown once the round has loaded.");
  assert.equal(await other.getByLabel("Your carrier ID").isVisible(), false);
  await other.context().close();
});

test("offline, the carrier sees its enrolment and bids, and saves another", async () => {
  await reviewPrice(page, "WON", "1100");
  await waitForBid(page, "WON", "Accepted");
  await page.getByRole("progressbar").waitFor({ state: "hidden" });
  await reloadOffline();
  await waitForText(page, "Enrolled as carrier");
  await waitForBid(page, "WON", "Accepted", "1,100.00 EUR");
  await reviewPrice(page, "LATER", "1500", "Encrypt, send later");
  await waitForBid(page, "LATER", "Not sent");
  assert.deepEqual(await findLayoutFaults(page, "offline"), []);
  await page.unrouteAll();
  await clickButton(page, "Review and send");
  await clickButton(page, "Encrypt and send");
  await waitForBid(page, "LATER", "Accepted");
});

test("offline, the page does not say that the awards were not posted", async () => {
  await stopExtending?.();
  await Promise.all([
    waitForText(page, "has received your claim on 1 lane"),
    committee.claimAfterResult(RIVALS.slice(0, 3)),
  ]);
  await waitForText(page, "The exchange has not sent its notices yet.");
  await waitForRecord(page, /declarations\/totals$/);
  await disconnect(page);
  await clickButton(page, "Check now");
  await waitForText(getCard(page, "Your awards"), "cannot tell whether the awards are posted");
  await page.getByRole("link", { name: "Round", exact: true }).click();
  await waitForText(getRow(getCard(page, "Results"), "WON"), "Not posted");
  await clickButton(page, "Load the award counts");
  await waitForText(getCard(page, "Results"), "cannot tell whether the awards are posted");
  await page.unrouteAll();
});

test("a bid that never arrived is not said to have qualified", async () => {
  const row = getRow(getCard(lostBidder, "Your awards"), "WON");
  await waitForText(lostBidder, "You were awarded 0 lanes.");
  await waitForText(row, "It is not yet known whether your bid was counted.");
});

test("once the next round is open, a link leads to the last one's awards", async () => {
  await page.getByRole("link", { name: "My bids" }).click();
  await committee.createRound();
  await waitForText(page, "Bidding is open.");
  await committee.run("exchange award --round 1");
  assert.deepEqual(await findLayoutFaults(page, "next-round"), []);
  await page.getByRole("link", { name: "Your bids and awards of round 1" }).click();
  await waitForText(page, "You were awarded 1 lane.");
});

test("an award stays in the browser, encrypted", async () => {
  await waitForRecord(page, /notice$/);
  await reloadOffline();
  await waitForText(getRow(getCard(page, "Your awards"), "WON"), "You haul this lane");
  const fields = await page.evaluate<string[]>(`new Promise((resolve) => {
    indexedDB.open("tally").onsuccess = ({ target }) => {
      const store = target.result.transaction("records").objectStore("records");
      const [names, records] = [store.getAllKeys(), store.getAll()];
      records.onsuccess = () => resolve(records.result
        .filter((_, index) => /standing|notice/.test(names.result[index]))
        .map(({ value }) => Object.keys(value).join()));
    };
  })`);
  assert.deepEqual(fields, ["iv,data", "iv,data"]);
  await page.unrouteAll();
});

test("offline, a cancelled round is not shown as open", async () => {
  await page.goto(`${committee.pageUrl}#bid`);
  await reviewPrice(page, "WON", "1100");
  await waitForBid(page, "WON", "Accepted");
  await waitForText(page, "A bid wins nothing unless you claim it.");
  await committee.run("exchange cancel --round 2 --reason storm");
  await waitForText(page, "The exchange's reason: storm");
  await waitForRecord(page, /\/2\/ending$/);
  await reloadOffline();
  await waitForBid(page, "WON", "Cancelled");
  assert.equal(await getCard(page, "Prices").count(), 0);
});

test("the terms of a round that was cancelled before its keys are requested once", async () => {
  await committee.waitForRound(3);
  await committee.stopNodes(committee.nodes.slice(3), "SIGKILL");
  const creation = assert.rejects(committee.createRound("--close +1h --timeout 10m"), {
    stdout: /cancelled/,
  });
  await committee.waitForOutput("round status --json", '"key_generation"');
  await committee.run("exchange cancel --round 3 --reason", "no keys");
  await creation;
  await committee.waitForRound(4);
  let [requestCount, endedCount, responseCount] = [0, 0, 0];
  const isForTerms = (request: Request) => Number(request.url().includes("/terms"));
  const visitor = await openPage(browser, "about:blank", (page) => page.clock.install());
  visitor.on("request", (request) => (requestCount += isForTerms(request)));
  visitor.on("requestfailed", (request) => (endedCount += isForTerms(request)));
  visitor.on("requestfinished", (request) => {
    endedCount += isForTerms(request);
    responseCount += isForTerms(request);
  });
  await visitor.goto(`${committee.pageUrl}#round/3`);
  await waitForText(visitor, "The exchange's reason: no keys");
  for (let index = 0; index < 10; index++) {
    // Advancing the clock would make a pending request time out.
    await waitUntil("the nodes answer", () => responseCount >= 2 && endedCount === requestCount);
    await visitor.clock.runFor(3_000);
  }
  assert.ok(requestCount <= committee.nodes.length, String(requestCount));
});
