// Many withdrawn lanes, and a cancellation long before the close.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import type { Browser, Page } from "playwright-core";

import {
  PHONE,
  disconnect,
  downloadFile,
  findLayoutFaults,
  getCard,
  getRow,
  importKey,
  launchBrowser,
  openPage,
  reviewPrice,
  unlockKey,
  waitForBid,
  waitForText,
} from "./browser";
import { Committee } from "./committee";

const WITHDRAWN_IDS = Array.from({ length: 200 }, (_, index) => `WITHDRAWN-${100 + index}`);

const committee = new Committee();
let browser: Browser;
let page: Page;

before(async () => {
  await committee.start(4);
  const rows = ["OPEN", ...WITHDRAWN_IDS].map((id) => `${id},Reno,Boise,1000,10,1`);
  const header = "lane_id,origin,destination,min_price,price_step,demand";
  await committee.openRound([header, ...rows].join("\n"), "--close +72h");
  browser = await launchBrowser();
  page = await openPage(browser, `${committee.pageUrl}#bid`);
  await importKey(page, committee.readFile("carrier/secret.key"));
  await reviewPrice(page, "WITHDRAWN-100", "1100");
  await waitForBid(page, "WITHDRAWN-100", "Accepted");
  await committee.run("exchange withdraw-lane --round 1 --reason Grid", ...WITHDRAWN_IDS);
  await waitForText(page, "The exchange has withdrawn these lanes");
});

after(async () => {
  committee.stop();
  await browser.close();
});

test("the banner of 200 withdrawn lanes fits a phone's screen", async () => {
  await page.setViewportSize(PHONE);
  const { height = Infinity } = (await page.locator(".banner").boundingBox()) ?? {};
  assert.ok(height < PHONE.height * 0.75, `the banner has a height of ${height} px`);
  await waitForText(page, "WITHDRAWN-104 and 195 other lanes.");
});

test("both views mark a withdrawn lane, and offer no input for it", async () => {
  await waitForText(getRow(getCard(page, "Prices"), "WITHDRAWN-101"), "Lane withdrawn");
  assert.equal(await page.getByLabel(/^Price for lane/).count(), 1);
  assert.deepEqual(await findLayoutFaults(page, "withdrawn-prices"), []);
  const visitor = await openPage(browser, committee.pageUrl);
  await waitForText(getRow(getCard(visitor, "Lanes"), "WITHDRAWN-101"), "Lane withdrawn");
  assert.doesNotMatch(await getRow(getCard(visitor, "Lanes"), "OPEN").innerText(), /withdrawn/);
  await visitor.context().close();
});

test("the lane sheet omits the withdrawn lanes", async () => {
  const { content } = await downloadFile(page, "Download lane sheet as csv");
  const rows = content.toString().trimEnd().split("\n");
  assert.deepEqual(
    rows.map((row) => row.split(",")[0]),
    ["lane_id", "OPEN"],
  );
});

test("a lane stays withdrawn after a reload without nodes", async () => {
  await disconnect(page);
  await page.reload();
  await unlockKey(page);
  await waitForBid(page, "WITHDRAWN-100", "1,100.00");
  const row = getRow(getCard(page, "Your bids"), "WITHDRAWN-100");
  assert.match(await row.innerText(), /Lane withdrawn/);
  await page.unrouteAll();
  await page.reload();
  await unlockKey(page);
});

test("a cancellation does not blame the carrier for unsent prices", async () => {
  await reviewPrice(page, "OPEN", "1100", "Encrypt, send later");
  await waitForText(page, "Not sent: 1 bid.");
  await committee.run("exchange cancel --round 1 --reason Storm");
  await waitForBid(page, "OPEN", "Cancelled");
  await waitForText(page, "The exchange's reason: Storm");
  assert.doesNotMatch(await page.locator("main").innerText(), /Not sent/);
});
