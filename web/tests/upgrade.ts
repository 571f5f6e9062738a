// What the page of an earlier release stored and exported opens whole in this one:
// `npm run test:upgrade -- OLD_TALLY OLD_TEMPLATE`. The tests share a browser profile and run in order.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { resolve } from "node:path";
import { after, before, test } from "node:test";

import type { Browser, Page } from "playwright-core";

import {
  PASSPHRASE,
  choosePassphrase,
  clickButton,
  downloadFile,
  getCard,
  getRow,
  launchBrowser,
  openPage,
  reviewPrice,
  unlockKey,
  uploadFile,
  waitForBid,
  waitForFigure,
  waitForText,
} from "./browser";
import { CURRENT_BUILD, Committee } from "./committee";

const [binary, template] = process.argv.slice(2).map((path) => resolve(path));
assert.ok(binary && template, "expected the arguments OLD_TALLY and OLD_TEMPLATE");
/** Version 0.1.0 has public claims, and no notices, encrypted key backups or minimum period. */
const isFirstRelease = execFileSync(binary, ["--version"], { encoding: "utf8" }).includes(" 0.1.0");

const LANES =
  "lane_id,origin,destination,min_price,price_step,demand\nFULL,Reno,Boise,100,10,3\nTHIN,Reno,Provo,100,10,1\n";
const RIVALS = ["B", "C", "D", "E"];

type Download = Awaited<ReturnType<typeof downloadFile>>;

const committee = new Committee({
  binary,
  template,
  settings: isFirstRelease ? {} : CURRENT_BUILD.settings,
});
let browser: Browser;
let page: Page;
let keyFile: Buffer;
/** The old page's exports of rounds 1 and 2. */
const oldExports: { book: Download; receipts: Download }[] = [];

async function downloadKeyBackup(): Promise<Buffer> {
  if (isFirstRelease) return (await downloadFile(page, "Download key backup")).content;
  await clickButton(page, "Back up the key");
  await page.getByLabel("New passphrase").fill(PASSPHRASE);
  await page.getByLabel("Repeat the passphrase").fill(PASSPHRASE);
  return (await downloadFile(page, "Download the backup")).content;
}

async function restoreKeyBackup(viewer: Page): Promise<void> {
  await uploadFile(viewer, "Import a key file", "key.backup", keyFile);
  if (!isFirstRelease) {
    await viewer.getByLabel("Passphrase of the backup").fill(PASSPHRASE);
    await clickButton(viewer, "Open the backup");
  }
  await choosePassphrase(viewer);
}

async function exportBids(): Promise<void> {
  oldExports.push({
    book: await downloadFile(page, "Download saved bids"),
    receipts: await downloadFile(page, "Download receipts"),
  });
}

/** Sends the rivals' higher bids, and claims the lane FULL in the page. */
async function winLane(hasNotices: boolean, needsClick: boolean): Promise<void> {
  for (const [index, id] of RIVALS.entries())
    await committee.submitPrices(id, `FULL,${150 + 20 * index}`);
  if (needsClick) await clickButton(page, /^Claim 1 lane/);
  if (hasNotices) await committee.run("exchange award --wait 2m");
  await waitForText(getRow(getCard(page, "Your awards"), "FULL"), "Awarded");
}

/** Asserts that the bids and receipts of `round` are those that the old page had. */
async function assertRestored(viewer: Page, round: 1 | 2): Promise<void> {
  await waitForBid(viewer, "FULL", "Accepted", round === 1 ? "110.00" : "130.00");
  await waitForBid(viewer, "THIN", round === 1 ? "Accepted" : "Not sent", "200.00");
  if (round === 1) await waitForText(getRow(getCard(viewer, "Your awards"), "FULL"), "Awarded");
  const listOldColumns = (file?: Download) =>
    file?.content
      .toString()
      .trim()
      .split("\n")
      .map((row) => row.split(",").slice(0, 5));
  assert.deepEqual(
    listOldColumns(await downloadFile(viewer, "Download receipts")),
    listOldColumns(oldExports[round - 1]?.receipts),
  );
}

before(async () => {
  await committee.start(4);
  browser = await launchBrowser();
  page = await openPage(browser, `${committee.pageUrl}#bid`);
  page.on("dialog", (dialog) => void dialog.accept());
});

after(async () => {
  committee.stop();
  await browser.close();
});

test("the old page wins a lane in one round, and has an unsent bid in the next", async () => {
  await clickButton(page, "Create a key");
  await choosePassphrase(page);
  keyFile = await downloadKeyBackup();
  await page.getByLabel("Your carrier ID").fill("MC-1");
  const request = await downloadFile(page, "Download enrolment request");
  await committee.run("exchange roster enrol", committee.writeFile(request.name, request.content));
  await committee.openRound(LANES, "--close +30s --claim-period 20s");
  await page.getByLabel("Price for lane THIN").fill("200");
  await reviewPrice(page, "FULL", "110", "Encrypt and send");
  await winLane(!isFirstRelease, true);
  await waitForText(page, "The round is complete.");
  await exportBids();

  await committee.run("exchange create --lanes lanes.csv --close +1h");
  await reviewPrice(page, "FULL", "130", "Encrypt and send");
  await waitForBid(page, "FULL", "Accepted");
  await reviewPrice(page, "THIN", "200", "Encrypt, send later");
  await waitForBid(page, "THIN", "Not sent");
  await exportBids();
  await page.goto("about:blank");
  await committee.upgrade(CURRENT_BUILD);
});

test("the new page opens the exported key and saved bids in another browser", async () => {
  for (const round of [1, 2] as const) {
    const other = await openPage(browser, `${committee.pageUrl}#bid/${round}`);
    await restoreKeyBackup(other);
    const book = oldExports[round - 1]?.book;
    assert.ok(book);
    await uploadFile(other, "Load saved bids", book.name, book.content);
    await assertRestored(other, round);
    await other.context().close();
  }
});

test("the new page opens what the old one stored, and sends its unsent bid", async () => {
  await page.goto(`${committee.pageUrl}#bid/1`);
  await unlockKey(page);
  await waitForText(page, "Enrolled as MC-1");
  await assertRestored(page, 1);
  await page.getByLabel("Round", { exact: true }).selectOption("Round 2");
  await assertRestored(page, 2);
  await clickButton(page, "Review and send");
  await clickButton(page, "Encrypt and send");
  await waitForBid(page, "THIN", "Accepted", "200.00");
});

test("the new page shows the old round's date and result", async () => {
  await page.goto(`${committee.pageUrl}#round/1`);
  await waitForText(page, "Bidding closed on");
  await waitForText(getRow(getCard(page, "Results"), "FULL"), "170.00");
  if (!isFirstRelease) return;
  await waitForFigure(page, "Awards", "1");
  await waitForFigure(page, "Unfilled", "3");
  await clickButton(page, /^FULL/);
  await waitForText(page.getByRole("dialog"), "MC-1");
});

test("the new page wins a lane in a round of its own version", async () => {
  await committee.run("exchange cancel --round 2 --reason", "Upgraded");
  await committee.createRound("--close +45s --claim-period 20s");
  await page.goto("about:blank");
  await page.goto(`${committee.pageUrl}#bid/3`);
  await unlockKey(page);
  await reviewPrice(page, "FULL", "110");
  await winLane(true, false);
});
