// A round that its committee leaves in the claim period, for a successor without a certificate.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import type { Browser, Page } from "playwright-core";

import { importKey, launchBrowser, openPage, waitForText } from "./browser";
import { CURRENT_BUILD, Committee, waitUntil } from "./committee";

/** With this many lanes, the page requests no document of the awards by itself. */
const LANE_ROWS = Array.from({ length: 101 }, (_, index) => `L${index},Reno,Boise,1000,10,1`);
const ABANDONMENT = "The round was cancelled: its committee abandoned it";

const committee = new Committee();
let browser: Browser;
let oldPage: Page;

before(async () => {
  await committee.start(4);
  await committee.openRound(
    ["lane_id,origin,destination,min_price,price_step,demand", ...LANE_ROWS].join("\n"),
    "--close +45s --claim-period 1h",
  );
  const stopExtending = committee.keepRoundOpen();
  for (const id of ["carrier", "B", "C", "D", "E"]) await committee.submitPrices(id, "L1,1300");
  await stopExtending();
  await committee.run("carrier claim --wait 10m");
  browser = await launchBrowser();
  oldPage = await openPage(browser, committee.pageUrl);
  await waitForText(oldPage, "Claims close in");

  await committee.stopNodes(committee.nodes, "SIGTERM");
  const key = /[0-9a-f]{64}/.exec(await committee.run("exchange key show"))?.[0] ?? "";
  await committee.run(
    `committee assemble --exchange-key ${key} --first-round 2 --previous committee.toml --output next.toml`,
    ...committee.nodes.map((_, index) => `member-${index}.toml`),
  );
  committee.writeFile("committee.toml", committee.readFile("next.toml"));
  await committee.upgrade({
    ...CURRENT_BUILD,
    settings: { ...CURRENT_BUILD.settings, abandoned_round: 1 },
  });
  await waitUntil("the nodes have confirmed the abandonment", () =>
    committee.run("--json status").then(
      (report) => report.match(/"is_abandoned": ?true/g)?.length === 4,
      () => false,
    ),
  );
  await committee.createRound();
});

after(async () => {
  committee.stop();
  await browser.close();
});

test("both views show the round as cancelled, although it has a result", async () => {
  await waitForText(await openPage(browser, `${committee.pageUrl}#round/1`), ABANDONMENT);
  const page = await openPage(browser, `${committee.pageUrl}#bid/1`);
  await importKey(page, committee.readFile("carrier/secret.key"));
  await waitForText(page, ABANDONMENT);
  assert.ok(!(await page.getByText("Your awards").isVisible()));
});

test("the next round tells the carriers to bid again", async () => {
  const page = await openPage(browser, `${committee.pageUrl}#bid`);
  await waitForText(page, "Round 1 was cancelled, and its bids are not carried over");
});

test("the old committee's page asks for a new one, and stops its countdown", async () => {
  await waitForText(oldPage, "nodes run another committee. Ask the exchange for the current page.");
  await oldPage.getByRole("timer").waitFor({ state: "hidden" });
});
