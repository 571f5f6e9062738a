// Times the page against 21 local nodes: `npm run benchmark -- LANE_COUNT CARRIER_COUNT [BID_COUNT]`.
// Five carriers bid on BID_COUNT lanes, by default all, one after another, so each step has five samples.

import { randomBytes } from "node:crypto";

import type { Page } from "playwright-core";

import {
  PASSPHRASE,
  choosePassphrase,
  clickButton,
  downloadFile,
  launchBrowser,
  openPage,
  uploadFile,
} from "./browser";
import { Committee, createRosterRows } from "./committee";

const [laneCount = 20, carrierCount = 20, totalBidCount = laneCount] = process.argv
  .slice(2)
  .map(Number);
const BIDDER_COUNT = 5;
const FIRST_BID_COUNT = 20;
/** The curves of more lanes do not fit in a worksheet. */
const MAX_WORKBOOK_LANE_COUNT = 4_095;

/** Records the longest time for which the page cannot react to input. */
const LONG_TASK_OBSERVER = `window.longestTaskMs = 0;
new PerformanceObserver((list) => {
  for (const { duration } of list.getEntries()) longestTaskMs = Math.max(longestTaskMs, duration);
}).observe({ type: "longtask", buffered: true });`;

const samples = new Map<string, { durationMs: number; blockedMs: number }[]>();

/** Resolves at the frame after the page shows `pattern`. Playwright's own polling is too coarse. */
async function waitForPattern(page: Page, pattern: RegExp): Promise<void> {
  await page.evaluate(`new Promise((resolve) => {
    const check = () => ${String(pattern)}.test(document.body.innerText) ? requestAnimationFrame(resolve) : setTimeout(check, 10);
    check();
  })`);
}

async function measureStep(
  page: Page,
  name: string,
  run: () => Promise<unknown>,
  pattern = /^/,
): Promise<void> {
  await page.evaluate("window.longestTaskMs = 0");
  const start = performance.now();
  await run();
  await waitForPattern(page, pattern);
  const durationMs = performance.now() - start;
  const blockedMs = await page.evaluate<number>("longestTaskMs");
  samples.set(name, [...(samples.get(name) ?? []), { durationMs, blockedMs }]);
}

function createCsv(header: string, rowCount: number, createRow: (index: number) => string): string {
  return [header, ...Array.from({ length: rowCount }, (_, index) => createRow(index))].join("\n");
}

async function measureBids(page: Page, bidCount: number, label: string): Promise<void> {
  const sheet = createCsv(
    "lane_id,price",
    bidCount,
    (index) => `L${index},${1000 + ((index * 37) % 1200)}.10`,
  );
  await measureStep(
    page,
    `Upload ${label}`,
    () => uploadFile(page, "Upload a filled-in sheet", "prices.csv", sheet),
    /Read [\d,]+ prices/,
  );
  await measureStep(page, `Preview ${label}`, () => clickButton(page, "Review bids"), /is final/);
  const accepted = new RegExp(`Accepted\\s+${bidCount.toLocaleString("en-US")}\\s`);
  await measureStep(
    page,
    `Send ${label}, to the last receipt`,
    () => clickButton(page, "Encrypt and send"),
    accepted,
  );
}

const committee = new Committee();
await committee.start(21);
const browser = await launchBrowser();
const keys = Array.from(
  { length: BIDDER_COUNT },
  () => `tally-secret-key-v1:${randomBytes(32).toString("hex")}`,
);
committee.writeFile(
  "roster.csv",
  `carrier_id,public_key\n${createRosterRows(carrierCount - BIDDER_COUNT)}`,
);
const openBidder = () =>
  openPage(browser, `${committee.pageUrl}#bid`, async (page) => {
    await page.addInitScript(LONG_TASK_OBSERVER);
  });
const pages: Page[] = [];
for (const [index, key] of keys.entries()) {
  const page = await openBidder();
  await uploadFile(page, "Import a key file", "secret.key", key);
  await choosePassphrase(page);
  await page.getByLabel("Your carrier ID").fill(`Bidder ${index}`);
  const { name, content } = await downloadFile(page, "Download enrolment request");
  await committee.run("exchange roster enrol", committee.writeFile(name, content));
  await page.goto("about:blank");
  pages.push(page);
}
const laneHeader = "lane_id,origin,destination,min_price,price_step,demand";
committee.writeFile(
  "lanes.csv",
  createCsv(
    laneHeader,
    laneCount,
    (index) => `L${index},City ${index % 97},City ${index % 89},1000,5,3`,
  ),
);
await committee.run("exchange create --lanes lanes.csv --close +60s --claim-period 1h");
const extensionTimer = setInterval(
  () => void committee.run("exchange extend --close +61s").catch(console.error),
  20_000,
);

async function openBids(page: Page, label: string, pattern: RegExp): Promise<void> {
  await page.getByRole("link", { name: "My bids" }).click();
  await page.getByLabel("Passphrase").fill(PASSPHRASE);
  await measureStep(page, label, () => clickButton(page, "Unlock"), pattern);
}

for (const page of pages) {
  await measureStep(
    page,
    "Open the round's lanes",
    () => page.goto(committee.pageUrl),
    /Highest price/,
  );
  await openBids(page, "Unlock the key", /Your lowest price/);
  await measureStep(page, "Download the lane sheet", () =>
    downloadFile(page, "Download lane sheet as xlsx"),
  );
  await measureStep(
    page,
    "Type a price",
    () => page.getByLabel("Price for lane L0").fill("1001"),
    /Rounds up/,
  );
  await measureBids(page, FIRST_BID_COUNT, "20 bids");
  if (totalBidCount > FIRST_BID_COUNT) await measureBids(page, totalBidCount, "all other lanes");
  await page.getByRole("progressbar").waitFor({ state: "hidden" });
  await page.goto("about:blank");
}
clearInterval(extensionTimer);
await committee.run("round result --wait 5m");

for (const page of pages) {
  await measureStep(
    page,
    "Open the verified result",
    () => page.goto(committee.pageUrl),
    /Lanes cleared/,
  );
  await measureStep(
    page,
    "Search the result",
    () => page.getByLabel("Search results").fill("L19"),
    /1–\d+ of/,
  );
  await measureStep(
    page,
    "Plot a lane",
    () => page.getByRole("button", { name: /^L19 / }).click(),
    /would haul/,
  );
  await clickButton(page, "Close");
  const names = ["results as xlsx", "curves as csv", "curves as xlsx"];
  for (const name of names.slice(0, laneCount > MAX_WORKBOOK_LANE_COUNT ? 1 : undefined)) {
    await measureStep(page, `Export ${name}`, () => downloadFile(page, `Download ${name}`));
  }
  await openBids(
    page,
    "Unlock, verify all saved receipts, and claim every lane, to the last receipt",
    /^(?![^]*(Proving|Saving|Sending|Claim [\d,]+ lanes))[^]*has received your claim/,
  );
  await page.goto("about:blank");
}

for (const key of keys) {
  const page = await openBidder();
  await uploadFile(page, "Import a key file", "secret.key", key);
  await measureStep(
    page,
    "Recover every bid and claim on a new device",
    () => choosePassphrase(page),
    /^(?![^]*(Saving|Sending|still looking))[^]*has received your claim/,
  );
  await page.context().close();
}

console.log(
  `${laneCount} lanes, ${carrierCount} carriers: median ms, worst ms, longest blocking task ms`,
);
for (const [name, steps] of samples) {
  const durations = steps.map((step) => step.durationMs).sort((first, second) => first - second);
  const columns = [
    durations[durations.length >> 1],
    durations.at(-1),
    Math.max(...steps.map((step) => step.blockedMs)),
  ];
  console.log(name.padEnd(48), ...columns.map((value) => (value ?? 0).toFixed(0).padStart(7)));
}
await browser.close();
committee.stop();
