// Lane details, the checks of an uploaded sheet, and the page's licence notices.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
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
  searchLanes,
  uploadFile,
  waitForBid,
  waitForText,
} from "./browser";
import { Committee } from "./committee";

const LANES = `lane_id,origin,destination,min_price,price_step,demand,Equipment,Miles,Rate basis,Notes
007,"Montréal, QC","Dallas, TX",1000,10,2,Reefer,1750,Flat,"Hazmat class 3, team drivers"
L3,"Dallas, TX","Montréal, QC",1000,10,1,Dry van,1750,Flat,
L4,"Reno, NV","Boise, ID",1000,10,1,Flatbed,420,Flat,
PL-1,Łódź,Bielsko-Biała,1000,10,1,Flatbed,150,Flat,
DK-1,Ærøskøbing,Gießen,1000,10,1,Flatbed,400,Flat,
`;
const WORKBOOK = join(import.meta.dirname, "../../crates/tally-sheets/tests/data/libreoffice.xlsx");

const committee = new Committee();
let browser: Browser;
let page: Page;

before(async () => {
  await committee.start(4);
  await committee.openRound(LANES, "--close +1h --currency USD --publish-column Notes");
  browser = await launchBrowser();
  page = await openPage(browser, `${committee.pageUrl}#bid`);
  await importKey(page, committee.readFile("carrier/secret.key"));
});

after(async () => {
  committee.stop();
  await browser.close();
});

test("a sheet of another carrier or with a capacity of 0 is refused, and a note is confirmed", async () => {
  const page = await openPage(browser, `${committee.pageUrl}#bid`);
  await importKey(page, committee.readFile("carrier/secret.key"));
  const card = getCard(page, "Prices");
  const uploadRow = (row: string) =>
    uploadFile(
      page,
      "Upload a filled-in sheet",
      "own.csv",
      `carrier_id;lane;price;capacity;Remark\n${row}`,
    );
  await uploadRow("B;L4;1200;1;");
  await waitForText(
    card,
    'cell A2: the row names the carrier "B", but this key bids for "carrier"',
  );
  await uploadRow("carrier;L4;1200;0;");
  await waitForText(card, 'cell D2: column "capacity" has the quantity 0');
  await uploadRow("carrier;L4;1200;3;decided against");
  await waitForText(card, 'cell D2: column "capacity" has 3, but a bid offers exactly 1 unit');
  await waitForText(card, 'cell E2: "decided against" is not interpreted');
  await waitForText(card, "0 prices entered");
  await clickButton(page, "Use its prices anyway");
  await waitForText(card, "1 price entered");
  await uploadFile(page, "Upload a filled-in sheet", "a.csv", "SCAC,lane,price\nALDR,L4,1200");
  await waitForText(card, 'cell A2: the sheet names the carrier "ALDR", which cannot be compared');
  await page.context().close();
});

test("the search finds routes, details and names without their accents", async () => {
  for (const [query, expected] of Object.entries({
    Montreal: ["007", "L3"],
    "Dallas to Montreal": ["L3"],
    "Dallas-Montreal": ["L3"],
    "Montreal - Dallas": ["007"],
    "Montreal → Dallas": ["007"],
    "from Dallas": ["L3"],
    "to Dallas": ["007"],
    "to Dallas from Montreal reefer": ["007"],
    "Bielsko-Biala": ["PL-1"],
    "lodz-bielsko-biala": ["PL-1"],
    "pl-1": ["PL-1"],
    "aeroskobing giessen": ["DK-1"],
    hazmat: ["007"],
    "from Boise": [],
    "": ["007", "L3", "L4", "PL-1", "DK-1"],
  }))
    assert.deepEqual(await searchLanes(page, "prices", query), expected, query);
});

test("the Round view shows each lane's currency and details", async () => {
  const visitor = await openPage(browser, committee.pageUrl);
  const row = getRow(getCard(visitor, "Lanes"), "007");
  assert.match(await row.innerText(), /Reefer.*1,000\.00 USD\s+3,550\.00 USD/s);
  assert.deepEqual(await findLayoutFaults(visitor, "lane-details"), []);
  await visitor.context().close();
});

test("a sheet with another route, equipment or currency is refused", async () => {
  const sheet = "lane_id,origin,equipment,price\n007,Reno,,1850\nL3,,Reefer,1850\nL4,,,CAD 1850";
  await uploadFile(page, "Upload a filled-in sheet", "old.csv", sheet);
  for (const text of [
    "cell B2: the row's route",
    "cell C3: the row's equipment",
    "cell D4: price is in CAD",
  ])
    await waitForText(page, text);
  assert.deepEqual(await findLayoutFaults(page, "details"), []);
});

test("a downloaded sheet names its round, and another round's needs confirming", async () => {
  const { name, content } = await downloadFile(page, "Download lane sheet as csv");
  assert.equal(name, "round-1-lanes.csv");
  assert.match(content.toString(), /\bround_id\b/);
  await uploadFile(
    page,
    "Upload a filled-in sheet",
    "old.csv",
    "lane_id,round_id,price\n007,9,1850",
  );
  await waitForText(
    page,
    /No price was taken from old.csv: .*downloaded for round 9, not for round 1/,
  );
  await waitForText(page, "0 prices entered");
  assert.deepEqual(await findLayoutFaults(page, "other-round"), []);
  await clickButton(page, "Use its prices in this round");
  await waitForText(page, "Read 1 price from old.csv");
});

test("a withdrawn lane is marked in the review and among the bids", async () => {
  await committee.run("exchange withdraw-lane 007 --round 1 --reason", "wrong grid");
  await waitForText(page, "The exchange has withdrawn these lanes");
  await clickButton(page, "Review bids");
  await waitForText(getRow(page.getByRole("dialog"), "007"), "Lane withdrawn");
  await clickButton(page, "Encrypt, send later");
  await waitForBid(page, "007", "Lane withdrawn");
});

test("the review shows each lane's details and marks hidden rows", async () => {
  await uploadFile(page, "Upload a filled-in sheet", "prices.xlsx", readFileSync(WORKBOOK));
  await clickButton(page, "Review bids");
  const dialog = page.getByRole("dialog");
  assert.match(await getRow(dialog, "007").innerText(), /Reefer.*Hazmat.*1,340\.00 USD/s);
  await waitForText(getRow(dialog, "L3"), "Hidden in the sheet");
  assert.deepEqual(await findLayoutFaults(page, "details-review"), []);
  await clickButton(page, "Close");
});

test("the page has the notices of the code that it embeds", async () => {
  await clickButton(page, "Licences");
  const text = await page.getByRole("dialog").innerText();
  assert.match(text, /curve25519-dalek v[^=]*Redistribution and use in source and binary forms/);
  assert.match(text, /calamine v[^=]*Permission is hereby granted/);
  assert.deepEqual(await findLayoutFaults(page, "licences"), []);
});
