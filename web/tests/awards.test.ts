// The award rule, each reason for not winning, and a dishonest exchange, as a carrier sees them.

import assert from "node:assert/strict";
import { createPrivateKey, sign } from "node:crypto";
import { after, before, test } from "node:test";

import { blake3 } from "@noble/hashes/blake3.js";
import type { Browser, Page } from "playwright-core";

import {
  clickButton,
  downloadFile,
  findLayoutFaults,
  getCard,
  getRow,
  importKey,
  interceptRequests,
  launchBrowser,
  openPage,
  unlockKey,
  waitForText,
} from "./browser";
import { Committee, SHORT_ROUND } from "./committee";

/** The carrier wins each of these draws with a probability of 1 in 5. */
const TIED_LANES = Array.from({ length: 20 }, (_, index) => `TIE-${index}`);
const LANE_IDS = ["WON", "EXPENSIVE", ...TIED_LANES];
const RIVALS = ["B", "C", "D", "E"];
/** What precedes the seed of an Ed25519 key in PKCS #8. */
const PKCS8_PREFIX = "302e020100300506032b657004220420";
/** In a served notice: the version, the checkpoint's digest, the carrier and the length. */
const SEALED_OFFSET = 1 + 32 + 4 + 4;

const committee = new Committee();
let browser: Browser;
let page: Page;
let stopExtending: (() => Promise<void>) | undefined;

function submitPrices(directory: string, firstPrices: number[]): Promise<string> {
  const rows = LANE_IDS.map((id, index) => `${id},${firstPrices[index] ?? 1500}`);
  const path = committee.writeFile(`${directory}.csv`, ["lane_id,price", ...rows].join("\n"));
  return committee.run(`carrier submit --directory ${directory}`, path);
}

/** Turns the first lane's `awarded` into `above_price`, and signs that with the exchange's key. */
async function denyFirstAward(notice: Buffer): Promise<Buffer> {
  notice.writeUInt8(notice.readUInt8(SEALED_OFFSET) ^ 1, SEALED_OFFSET);
  const { fingerprint } = JSON.parse(await committee.run("committee show --json")) as {
    fingerprint: string;
  };
  const message = Buffer.concat([Buffer.from(fingerprint, "hex"), notice.subarray(1, -64)]);
  const digest = blake3(message, { context: Buffer.from("tally v2 award notice") });
  const seed = committee.readFile("exchange.key").toString().trim().slice(-64);
  const key = createPrivateKey({
    key: Buffer.from(PKCS8_PREFIX + seed, "hex"),
    format: "der",
    type: "pkcs8",
  });
  return Buffer.concat([notice.subarray(0, -64), sign(null, digest, key)]);
}

before(async () => {
  await committee.start(4);
  browser = await launchBrowser();
  page = await openPage(browser, `${committee.pageUrl}#bid`);
  const rows = LANE_IDS.map((id) => `${id},Reno,Boise,1000,10,1`);
  await committee.openRound(
    ["lane_id,origin,destination,min_price,price_step,demand", ...rows].join("\n"),
    `${SHORT_ROUND} --award-rule cheapest-first`,
  );
  stopExtending = committee.keepRoundOpen();
  await Promise.all(RIVALS.map((id) => submitPrices(id, [])));
});

after(async () => {
  await stopExtending?.();
  committee.stop();
  await browser.close();
});

test("the rule and what it reveals are shown before bidding", async () => {
  await importKey(page, committee.readFile("carrier/secret.key"));
  await waitForText(getCard(page, "Prices"), "below, exactly at or above the clearing price");
  await waitForText(getCard(page, "Prices"), "Only the exchange and the node operators can see");
  await page.reload();
  await submitPrices("carrier", [1100, 1900]);
});

test("bids from another device are claimed only once each is confirmed", async () => {
  await unlockKey(page);
  await stopExtending?.();
  await committee.claimAfterResult(RIVALS);
  const card = getCard(page, "Your awards");
  await clickButton(page, "Review 22 bids");
  assert.equal(await card.getByRole("button", { name: /^Claim/ }).count(), 0);
  await waitForText(getRow(page.getByRole("dialog"), "WON"), "1,100.00");
  await page.getByLabel("The bid on lane EXPENSIVE is mine").uncheck();
  await clickButton(page, "Confirm and claim 21 lanes");
  await waitForText(card, "has received your claim on 21 lanes");
  await clickButton(page, "Review 1 bid");
  const findFaults = () => findLayoutFaults(page, "confirmation");
  assert.deepEqual(await committee.runWhilePaused(committee.nodes.slice(2), findFaults), []);
  await clickButton(page, "Confirm and claim 1 lane");
  await waitForText(card, "has received your claim on 22 lanes");
  await waitForText(getRow(card, "WON"), "It is not an award until the exchange sends its notice.");
  assert.equal(await card.locator(".badge.good").count(), 0);
});

test("each lane shows its award, or why it was not won", async () => {
  await waitForText(page, "The exchange has not sent its notices yet.");
  await committee.run("exchange award --output awards.csv");
  const awardCount =
    committee.readFile("awards.csv").toString().split(",awarded,carrier,").length - 1;
  const card = getCard(page, "Your awards");
  await waitForText(card, `You were awarded ${awardCount} lane`);
  await waitForText(getRow(card, "WON"), "You haul this lane");
  await waitForText(getRow(card, "EXPENSIVE"), "Your price is above the clearing price.");
  await waitForText(card, "cheaper bids and bids drawn before yours fill the demand");
});

test("a signed notice that passes over the carrier gives evidence that anyone can check", async () => {
  // This browser has stored the correct notice.
  page = await openPage(browser, `${committee.pageUrl}#bid`);
  await interceptRequests(page, /\/notice/, async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, body: await denyFirstAward(await response.body()) });
  });
  await importKey(page, committee.readFile("carrier/secret.key"));
  await waitForText(
    getRow(getCard(page, "Your awards"), "WON"),
    "The exchange broke the award rule",
  );
  await waitForText(page, /Whoever gets this evidence learns your exact price on lane "WON", 1100/);
  assert.deepEqual(await findLayoutFaults(page, "dispute"), []);
  const { name, content } = await downloadFile(page, "Download the evidence");
  assert.match(
    await committee.run(
      "carrier verify --directory nobody --dispute",
      committee.writeFile(name, content),
    ),
    /broke the award rule on lane "WON"/,
  );
});
