// Unsent bids, and bids that were saved elsewhere. The tests share one round and run in order.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import type { Browser, Page } from "playwright-core";

import {
  clickButton,
  downloadFile,
  findLayoutFaults,
  getCard,
  getRow,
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
import { Committee } from "./committee";

const LANE_IDS = ["L1", "L2", "L3", "L4", "L5", "L6", "L7", "L8", "L9"];

const committee = new Committee();
let browser: Browser;
let page: Page;

async function reviewSheet(rows: string): Promise<void> {
  await uploadFile(page, "Upload a filled-in sheet", "prices.csv", `lane_id,price\n${rows}`);
  await waitForText(page, "prices.csv");
  await clickButton(page, "Review bids");
}

before(async () => {
  await committee.start(4);
  const rows = LANE_IDS.map((id) => `${id},Reno NV,Boise ID,1000,5,1\n`);
  await committee.openRound(
    `lane_id,origin,destination,min_price,price_step,demand\n${rows.join("")}`,
  );
  browser = await launchBrowser();
  page = await openPage(browser, `${committee.pageUrl}#bid`);
  page.on("dialog", (dialog) => void dialog.accept());
  await importKey(page, committee.readFile("carrier/secret.key"));
});

after(async () => {
  committee.stop();
  await browser.close();
});

test("a lane that a new sheet leaves blank is not sent", async () => {
  await reviewSheet("L1,1100\nL2,1200\nL3,1300");
  await clickButton(page, "Encrypt, send later");
  await waitForFigure(page, "Not sent", "3");
  await reviewSheet("L1,1100\nL2,1200\nL3,");
  await waitForText(page, "This discards 1 unsent bid");
  await clickButton(page, "Encrypt and send");
  await waitForFigure(page, "Accepted", "2");
  assert.equal(await getRow(getCard(page, "Your bids"), "L3").count(), 0);
});

test("a price that changed after its encryption is reviewed again", async () => {
  await reviewPrice(page, "L3", "1200", "Encrypt, send later");
  await waitForBid(page, "L3", "Not sent");
  await page.getByLabel("Price for lane L3").fill("1250");
  assert.deepEqual(await findLayoutFaults(page, "changed"), []);
  await clickButton(page, "Review and send");
  await waitForText(page.getByRole("dialog"), "1,250.00");
  await clickButton(page, "Encrypt and send");
  await waitForBid(page, "L3", "Accepted", "1,250.00");
});

test("saved bids are reviewed before they are sent, also after a reload", async () => {
  await reviewPrice(page, "L7", "1700", "Encrypt, send later");
  await waitForBid(page, "L7", "Not sent");
  await page.getByLabel("Price for lane L7").fill("");
  assert.equal(await page.getByLabel("Price for lane L7").getAttribute("placeholder"), "No bid");
  await page.getByLabel("Price for lane L7").fill("1750");
  await clickButton(page, "Review bids");
  await clickButton(page, "Close");
  await page.reload();
  await unlockKey(page);
  await clickButton(page, "Review and send");
  await waitForText(getRow(page.getByRole("dialog"), "L7"), "1,700.00");
  await clickButton(page, "Close");
  await waitForBid(page, "L7", "Not sent");
  await clickButton(page, "Discard unsent bids");
  await getRow(getCard(page, "Your bids"), "L7").waitFor({ state: "detached" });
  await committee.waitForEqualBidCounts();
  assert.match(await committee.run("round status"), /\b3 accepted/);
});

test("a tab does not send a price that another tab has replaced", async () => {
  await reviewPrice(page, "L7", "1500", "Encrypt, send later");
  await waitForBid(page, "L7", "Not sent");
  const otherTab = await page.context().newPage();
  await otherTab.goto(`${committee.pageUrl}#bid`);
  await unlockKey(otherTab);
  await reviewPrice(otherTab, "L7", "1800", "Encrypt, send later");
  await waitForBid(otherTab, "L7", "1,800.00");
  await otherTab.close();
  await clickButton(page, "Check for new bids");
  await waitForBid(page, "L7", "1,800.00");
  assert.equal(await page.getByLabel("Price for lane L7").inputValue(), "1800.00");
  await clickButton(page, "Review and send");
  await clickButton(page, "Encrypt and send");
  await waitForText(page, "Nothing new was sent. Another tab has changed");
  await page.reload();
  await unlockKey(page);
  await clickButton(page, "Discard unsent bids");
  await getRow(getCard(page, "Your bids"), "L7").waitFor({ state: "detached" });
});

test("a click counts although the page changes while the button is down", async () => {
  await reviewPrice(page, "L7", "1700", "Encrypt, send later");
  await page.getByRole("button", { name: "Discard unsent bids" }).hover();
  await page.mouse.down();
  // `fill` would scroll the button away from the pointer.
  await page.getByLabel("Price for lane L7").evaluate((input: HTMLInputElement) => {
    input.value = "1750";
    input.dispatchEvent(new Event("input"));
  });
  await page.mouse.up();
  await getRow(getCard(page, "Your bids"), "L7").waitFor({ state: "detached" });
  await page.getByLabel("Price for lane L7").fill("");
});

test("after a duplicate, the bid that counts is shown", async () => {
  await page.getByLabel("Price for lane L4").fill("1450");
  await clickButton(page, "Review bids");
  await committee.submitPrices("carrier", "L4,1400");
  await clickButton(page, "Encrypt and send");
  await waitForBid(page, "L4", "Accepted", "1,400.00", "This browser's 1,450.00 does not count");
  assert.deepEqual(await findLayoutFaults(page, "duplicate"), []);
});

test("loaded bids confirm a recovered one, and keep the sent and unsent bids", async () => {
  await reviewPrice(page, "L5", "1500", "Encrypt, send later");
  await waitForBid(page, "L5", "Not sent");
  const { name } = await downloadFile(page, "Download saved bids");
  await uploadFile(page, "Load saved bids", name, committee.readFile(`carrier/rounds/${name}`));
  await page.getByText("From another device.").waitFor({ state: "detached" });
  await waitForFigure(page, "Accepted", "4");
  await waitForFigure(page, "Not sent", "1");
  assert.deepEqual(await findLayoutFaults(page, "merged"), []);
});

test("a browser with saved bids shows those of another device, also on request", async () => {
  await committee.submitPrices("carrier", "L8,1800");
  await page.reload();
  await unlockKey(page);
  await waitForBid(page, "L8", "Accepted", "1,800.00", "From another device.");
  assert.equal(await page.getByLabel("Price for lane L8").count(), 0);
  await committee.submitPrices("carrier", "L9,1900");
  await clickButton(page, "Check for new bids");
  await waitForBid(page, "L9", "Accepted", "1,900.00");
  await page.getByRole("progressbar").waitFor({ state: "hidden" });
});

test("no bid of a cancelled round is shown as accepted", async () => {
  await page.reload();
  await unlockKey(page);
  assert.equal(await page.getByLabel("Price for lane L5").inputValue(), "1500.00");
  await committee.run("exchange cancel --round 1 --reason storm");
  await waitForBid(page, "L5", "Cancelled");
  await waitForText(page, "The round was cancelled, so none of these bids counts.");
  await waitForBid(page, "L1", "Cancelled");
  assert.equal(await getCard(page, "Your bids").locator(".badge.good, .figures").count(), 0);
});

test("prices that were not sent are named when bidding ends", async () => {
  await committee.waitForRound(2);
  await committee.createRound("--close +45s --claim-period 1h");
  const stopExtending = committee.keepRoundOpen();
  try {
    await waitForText(page, "Bidding is open.");
    await reviewPrice(page, "L5", "1500", "Encrypt, send later");
    await waitForBid(page, "L5", "Not sent");
    await page.reload();
    await unlockKey(page);
    assert.equal(await page.getByLabel("Price for lane L5").inputValue(), "1500.00");
    await page.getByLabel("Price for lane L6").fill("1600");
  } finally {
    await stopExtending();
  }
  await waitForText(page, "Not sent before the close: 2 prices.");
  await waitForText(page, "L5, L6");
  assert.deepEqual(await findLayoutFaults(page, "missed"), []);
});
