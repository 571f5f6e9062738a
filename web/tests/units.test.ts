// A week in which the page offers several units on a lane, and wins some of them.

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
  uploadFile,
  waitForBid,
  waitForText,
} from "./browser";
import { Committee, SHORT_ROUND } from "./committee";

const RIVALS = ["B", "C", "D", "E"];
const LANE_SHEET = `lane_id,origin,destination,min_price,price_step,demand,max_units
BUSY,Reno,Boise,1000,10,12,16
TYPED,Reno,Elko,1000,10,3,4
PLAIN,Reno,Tulsa,1000,10,1,`;

const committee = new Committee();
let browser: Browser;
let page: Page;
let stopExtending: (() => Promise<void>) | undefined;

function uploadPrices(rows: string): Promise<void> {
  const sheet = Buffer.from(`lane_id,capacity,price\n${rows}`);
  return uploadFile(page, "Upload a filled-in sheet", "prices.csv", sheet);
}

before(async () => {
  await committee.start(4);
  browser = await launchBrowser();
  page = await openPage(browser, `${committee.pageUrl}#bid`);
  await committee.openRound(LANE_SHEET, SHORT_ROUND);
  stopExtending = committee.keepRoundOpen();
  const sheet = "lane_id,units,price\nBUSY,2,1200\nTYPED,4,1500\nPLAIN,1,1500";
  const path = committee.writeFile("rivals.csv", sheet);
  await Promise.all(RIVALS.map((id) => committee.run(`carrier submit --directory ${id}`, path)));
  await importKey(page, committee.readFile("carrier/secret.key"));
});

after(async () => {
  await stopExtending?.();
  committee.stop();
  await browser.close();
});

test("more units than a lane takes are refused, in a sheet and when typed", async () => {
  const card = getCard(page, "Prices");
  await waitForText(getRow(card, "BUSY"), "Up to 16 units a carrier");
  await uploadPrices("TYPED,3,1100\nTYPED,2,1200");
  await waitForText(card, 'cell B3: that makes 5 units on lane "TYPED", but its max_units is 4');
  await page.getByLabel("Price for lane TYPED").fill("5 x 1100");
  await page.getByLabel("Price for lane TYPED").blur();
  await waitForText(getRow(card, "TYPED"), "its max_units is 4");
});

test("the review and the saved bids show each price with its units", async () => {
  await uploadPrices("BUSY,4,1095\nBUSY,12,1300\nTYPED,1,1900\nPLAIN,1,1100");
  await waitForText(page, "Read 3 prices from");
  await page.getByLabel("Price for lane TYPED").fill("3 x 1,100 + 1400");
  await clickButton(page, "Review bids");
  const row = getRow(page.getByRole("dialog"), "BUSY");
  await waitForText(row, "4 x 1,100.00 + 12 x 1,300.00");
  await waitForText(row, "rounded up");
  assert.deepEqual(await findLayoutFaults(page, "units-review"), []);
  await clickButton(page, "Encrypt and send");
  await waitForBid(page, "BUSY", "4 x 1,100.00 + 12 x 1,300.00", "Accepted");
  await waitForBid(page, "TYPED", "3 x 1,100.00 + 1 x 1,400.00", "Accepted");
  await waitForBid(page, "PLAIN", "1,100.00", "Accepted");
  await stopExtending?.();
});

test("the page wins the units at or below the clearing price, and can prove that", async () => {
  await committee.claimAfterResult(RIVALS);
  await waitForText(page, "has received your claim on 3 lanes");
  await committee.waitForRound(2);
  await committee.run("exchange award --round 1");
  const card = getCard(page, "Your awards");
  await waitForText(getRow(card, "BUSY"), "You haul 4 of your 16 units at the clearing price.");
  await waitForText(getRow(card, "BUSY"), "1,200.00");
  await waitForText(getRow(card, "TYPED"), "You haul 3 of your 4 units at the clearing price.");
  await waitForText(getRow(card, "PLAIN"), "You haul this lane");
  assert.deepEqual(await findLayoutFaults(page, "units-awards"), []);
  const { name, content } = await downloadFile(page, "Download the proof");
  const command = "carrier verify --json --directory nobody --award";
  const proven = await committee.run(command, committee.writeFile(name, content));
  const { lanes } = JSON.parse(proven) as { lanes: { units: number }[] };
  assert.deepEqual(
    lanes.map((lane) => lane.units),
    [4, 3, 1],
  );
});
