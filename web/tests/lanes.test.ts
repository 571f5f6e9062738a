// A withdrawn and a re-listed lane, as a carrier and a visitor see them.

import { after, before, test } from "node:test";

import type { Browser, Page } from "playwright-core";

import {
  getCard,
  getRow,
  importKey,
  interceptRequests,
  launchBrowser,
  openPage,
  waitForFigure,
  waitForRecord,
  waitForText,
} from "./browser";
import { Committee, SHORT_ROUND } from "./committee";

/** Carrier B bids the lowest price, and never claims. */
const PRICES = { B: 1000, carrier: 1100, C: 1200, D: 1300, E: 1400 };

const committee = new Committee();
let browser: Browser;
let visitor: Page;
let stopExtending: (() => Promise<void>) | undefined;

before(async () => {
  await committee.start(4);
  browser = await launchBrowser();
  const rows = ["WRONG", "SHORT"].map((id) => `${id},Reno,Boise,1000,10,2`);
  await committee.openRound(
    ["lane_id,origin,destination,min_price,price_step,demand", ...rows].join("\n"),
    SHORT_ROUND,
  );
  stopExtending = committee.keepRoundOpen();
  await Promise.all(
    Object.entries(PRICES).map(([id, price]) =>
      committee.submitPrices(id, `WRONG,${price}\nSHORT,${price}`),
    ),
  );
  visitor = await openPage(browser, committee.pageUrl);
});

after(async () => {
  await stopExtending?.();
  committee.stop();
  await browser.close();
});

test("an open page names a withdrawn lane before the close", async () => {
  await committee.run("exchange withdraw-lane WRONG --round 1 --reason Grid");
  await waitForText(visitor, "is never decrypted and wins nothing: WRONG.");
});

test("a winner checks the proof of a re-listed lane, and a visitor sees it", async () => {
  await stopExtending?.();
  await committee.claimAfterResult(["carrier", "C", "D", "E"]);
  await committee.run("exchange award --wait 5m --relist SHORT");
  let releaseOverview: (() => void) | undefined;
  const isReleased = new Promise<void>((resolve) => (releaseOverview = resolve));
  const page = await openPage(browser, `${committee.pageUrl}#bid`, (page) =>
    interceptRequests(page, /result\/overview/, (route) => isReleased.then(() => route.continue())),
  );
  await importKey(page, committee.readFile("carrier/secret.key"));
  // The result arrives after the notice, as it does in a large round.
  await waitForRecord(page, /notice$/);
  await waitForFigure(page, "Accepted", "2");
  releaseOverview?.();
  const card = getCard(page, "Your awards");
  await waitForText(getRow(card, "SHORT"), "The exchange has proved that too few");
  await waitForText(getRow(card, "WRONG"), "The exchange withdrew this lane.");

  await visitor.reload();
  await waitForText(getRow(visitor.locator("body"), "SHORT"), "Re-listed");
  await waitForText(getRow(visitor.locator("body"), "WRONG"), "Withdrawn");
});
