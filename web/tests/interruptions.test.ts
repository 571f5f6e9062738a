// Bids and claims that an outage, another device or another tab gets in the way of. The tests share a
// round whose curves are loaded on demand, and run in order.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import type { Browser, Page } from "playwright-core";

import {
  type DelayedRequests,
  clickButton,
  delayRequests,
  getCard,
  getRow,
  importKey,
  interceptRequests,
  launchBrowser,
  openPage,
  reviewPrice,
  unlockKey,
  waitForBid,
  waitForText,
} from "./browser";
import { Committee, SHORT_ROUND } from "./committee";

const LANE_ROWS = Array.from({ length: 128 }, (_, index) => `L${100 + index},Reno,Boise,1000,10,3`);
const UPLOADS = /v1\/submissions|outcomes/;
const RECORDED_BIDS = /carriers\/\w+\/submissions/;
const SEARCH_NOTICE = "still looking for bids that you sent from another device";

const committee = new Committee();
let browser: Browser;
let visitor: Page;
let firstTab: Page;
let secondDevice: Page;
let recordRequests: DelayedRequests;
let stopExtending: (() => Promise<void>) | undefined;

async function openCarrierPage(
  id: string,
  preparePage?: (page: Page) => Promise<void>,
): Promise<Page> {
  const page = await openPage(browser, `${committee.pageUrl}#bid`, preparePage);
  await importKey(page, committee.readFile(`${id}/secret.key`));
  return page;
}

/** Opens the page of carrier `id`, whose lists of bids wait until `recordRequests` are released. */
async function openPageWithoutRecords(id: string): Promise<Page> {
  const page = await openPage(browser, `${committee.pageUrl}#bid`);
  recordRequests = await delayRequests(page, RECORDED_BIDS);
  await importKey(page, committee.readFile(`${id}/secret.key`));
  return page;
}

before(async () => {
  await committee.start(4);
  const header = "lane_id,origin,destination,min_price,price_step,demand";
  await committee.openRound([header, ...LANE_ROWS].join("\n"), SHORT_ROUND);
  stopExtending = committee.keepRoundOpen();
  browser = await launchBrowser();
  visitor = await openPage(browser, committee.pageUrl);
  for (const id of ["B", "C", "D", "E", "F"]) await committee.submitPrices(id, "L100,1200");
});

after(async () => {
  await stopExtending?.();
  committee.stop();
  await browser.close();
});

test("typing continues in its input when a bid from another device is found", async () => {
  const page = await openPageWithoutRecords("D");
  const input = page.getByLabel("Price for lane L101");
  await input.pressSequentially("11");
  await recordRequests.release();
  await waitForText(getRow(getCard(page, "Prices"), "L100"), "Sent");
  await page.keyboard.type("00");
  assert.equal(await input.inputValue(), "1100");
  await page.context().close();
});

test("an open page keeps sending after an outage of more than an hour", async () => {
  const page = await openCarrierPage("C", (page) => page.clock.install());
  await page.route(UPLOADS, (route) => route.abort());
  await reviewPrice(page, "L101", "1100");
  await waitForBid(page, "L101", "Not yet known");
  await page.clock.fastForward("01:01:00");
  await page.clock.runFor(1_000);
  await page.unrouteAll();
  await waitForBid(page, "L101", "Accepted");
  await page.context().close();
});

test("a review is sent although another device turns out to have bid on one of its lanes", async () => {
  secondDevice = await openPageWithoutRecords("B");
  for (const id of ["L100", "L101"])
    await secondDevice.getByLabel(`Price for lane ${id}`).fill("1500");
  await clickButton(secondDevice, "Review bids");
  await recordRequests.release();
  await waitForText(secondDevice, "Sent with your key from another device: 1 bid");
  await clickButton(secondDevice, "Encrypt and send");
  await waitForBid(secondDevice, "L101", "Accepted");
  await waitForBid(secondDevice, "L100", "1,200.00", "does not count: the first bid is final");
});

test("a page that opens, and a check for new bids, find one that the first node omits", async () => {
  let [lyingOrigin, bidCount] = ["", 1];
  const page = await openCarrierPage("D", async (page) => {
    await interceptRequests(page, RECORDED_BIDS, async (route) => {
      const url = new URL(route.request().url());
      lyingOrigin ||= url.origin;
      // A node answers with an empty list if the request counts every accepted bid.
      if (url.origin === lyingOrigin) url.searchParams.set("known_bids", String(bidCount));
      await route.fulfill({ response: await route.fetch({ url: url.href }) });
    });
  });
  await waitForBid(page, "L100", "Accepted");
  await committee.submitPrices("D", "L104,1200");
  await committee.waitForEqualBidCounts();
  [lyingOrigin, bidCount] = ["", 2];
  await clickButton(page, "Check for new bids");
  await waitForBid(page, "L104", "Accepted");
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.context().close();
});

test("a tab shows the bids that another tab has sent for it", async () => {
  firstTab = await openCarrierPage("carrier");
  await firstTab.getByLabel("Price for lane L102").fill("1100");
  await reviewPrice(firstTab, "L100", "1100", "Encrypt, send later");
  await waitForBid(firstTab, "L100", "Not sent");
  const secondTab = await firstTab.context().newPage();
  await secondTab.goto(`${committee.pageUrl}#bid`);
  await unlockKey(secondTab);
  await clickButton(secondTab, "Review and send");
  await clickButton(secondTab, "Encrypt and send");
  await waitForBid(secondTab, "L100", "Accepted");
  await committee.run("exchange withdraw-lane L102 --round 1 --reason wrong");
  recordRequests = await delayRequests(secondDevice, RECORDED_BIDS);
  for (const [id, price] of Object.entries({ B: 1200, C: 1200, D: 1200, E: 1300, F: 1300 }))
    await committee.submitPrices(id, `L103,${price}`);
  await stopExtending?.();
  // Without D, the public counts leave open whether L103 has two awards or three.
  await committee.claimAfterResult(["B", "C", "E", "F"], "--lane", "L103");
  await waitForText(firstTab, "has received your claim on 1 lane");
  await waitForText(secondTab, "has received your claim on 1 lane");
  for (const tab of [firstTab, secondTab])
    assert.doesNotMatch(await tab.locator("main").innerText(), /duplicate|Another tab/i);
  assert.equal(await firstTab.getByText("Not sent before the close").count(), 0);
});

test("the page says that it is still looking for bids to claim", async () => {
  await waitForText(secondDevice, SEARCH_NOTICE);
  await recordRequests.release();
  await secondDevice.getByText(SEARCH_NOTICE).waitFor({ state: "hidden" });
});

test("a lane stays withdrawn after the round", async () => {
  await waitForText(firstTab, "The round is complete.");
  await firstTab.reload();
  await unlockKey(firstTab);
  await waitForBid(firstTab, "L102", "Lane withdrawn");
});

test("a short lane has no award before the exchange has posted any", async () => {
  const reader = await openPage(browser, committee.pageUrl);
  await clickButton(reader, "Load the award counts");
  await waitForText(getRow(getCard(reader, "Results"), "L100"), "Not posted");
  await reader.context().close();
});

test("an open page and its dialog show the awards of a large round once they are posted", async () => {
  await clickButton(visitor, "Show the curve of L100");
  await committee.run("exchange award --round 1 --relist L100");
  await waitForText(visitor.getByRole("dialog"), "It awards the lane to nobody");
  await clickButton(visitor, "Close");
  await waitForText(getRow(getCard(visitor, "Results"), "L100"), "Re-listed");
  await waitForText(getRow(getCard(visitor, "Results"), "L103"), "At least 2");
});
