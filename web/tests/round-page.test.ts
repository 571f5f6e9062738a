// What the round page says through an outage, a stalled key generation and a cancellation.
// The tests share seven nodes, of which five are needed, and run in order.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import type { Browser, Page } from "playwright-core";

import {
  clickButton,
  delayRequests,
  findLayoutFaults,
  getCard,
  getRow,
  importKey,
  interceptRequests,
  launchBrowser,
  openPage,
  unlockKey,
  waitForBid,
  waitForFigure,
  waitForText,
} from "./browser";
import { Committee, TIMEOUT_MS, waitUntil } from "./committee";

const LANES = `lane_id,origin,destination,min_price,price_step,demand
CHI-DAL,"Chicago, IL","Dallas, TX",1000,5,2
DAL-CHI,"Dallas, TX","Chicago, IL",1000,5,40
YUL-NYC,"Montréal, QC","New York, NY",1000,5,300
SEA-PDX,"Seattle, WA","Portland, OR",1000,5,1
DEN-SLC,"Denver, CO","Salt Lake City, UT",1000,5,1
LAX-PHX,"Los Angeles, CA","Phoenix, AZ",1000,5,1
`;
const BIDDERS = ["B", "C", "D", "E"];
const DATE = String.raw`\w+, .*20\d\d.*`;

const committee = new Committee();
let browser: Browser;
let page: Page;
let stopExtending: (() => Promise<void>) | undefined;
/** A carrier that closes the page before it gets an answer. */
let carrier: Page;

/** Opens the page in a profile in which `modify` changes every node's status. */
function openModifiedPage(modify: (status: Record<string, unknown>) => void): Promise<Page> {
  return openPage(browser, committee.pageUrl, async (page) => {
    await interceptRequests(page, "**/v1/status*", async (route) => {
      const response = await fetch(route.request().url().replace(/\?.*/, ""));
      const status = (await response.json()) as Record<string, unknown>;
      modify(status);
      await route.fulfill({ json: status, headers: { "access-control-allow-origin": "*" } });
    });
  });
}

before(async () => {
  await committee.start(7);
  await committee.openRound(LANES, "--close +45s --claim-period 10s --outage-hold 1h --title Week");
  stopExtending = committee.keepRoundOpen();
  browser = await launchBrowser();
  page = await openPage(browser, committee.pageUrl);
  await Promise.all(
    BIDDERS.map((id, index) => {
      const rows = `CHI-DAL,${1200 + 150 * index}\nDAL-CHI,1500`;
      return committee.run(
        `carrier submit --directory ${id}`,
        committee.writeFile(`${id}.csv`, `lane_id,price\n${rows}`),
      );
    }),
  );
  carrier = await openPage(browser, `${committee.pageUrl}#bid`);
  carrier.on("dialog", (dialog) => void dialog.accept());
  await importKey(carrier, committee.readFile("carrier/secret.key"));
  await interceptRequests(carrier, /submissions|outcomes/, async (route) => {
    await route.fetch();
    await route.abort();
  });
  for (const id of ["CHI-DAL", "DAL-CHI"])
    await carrier.getByLabel(`Price for lane ${id}`).fill("1800");
  await clickButton(carrier, "Review bids");
  await clickButton(carrier, "Encrypt and send");
  await waitForFigure(carrier, "Not yet known", "2");
  await committee.waitForOutput("round status", "10 accepted");
  await carrier.goto("about:blank");
  await carrier.unrouteAll({ behavior: "ignoreErrors" });
});

after(async () => {
  await stopExtending?.();
  committee.stop();
  await browser.close();
});

test("the count of refusals says what it leaves out, and the search ignores accents", async () => {
  await waitForFigure(page, "Refused, not counting late bids", "0");
  for (const [query, expected] of Object.entries({
    Montreal: "YUL-NYC",
    "Chicago to Dallas": "CHI-DAL",
  })) {
    await page.getByLabel("Search lanes").fill(query);
    assert.deepEqual(await page.locator("tbody strong").allInnerTexts(), [expected]);
  }
});

test("nodes that are catching up do not count as live", async () => {
  const other = await openModifiedPage((status) => {
    status.is_recovering = Number(status.node) > 4;
    for (const peer of status.peers as { node: number; is_recovering: boolean }[])
      peer.is_recovering = peer.node > 4;
  });
  await waitForText(other, "7 of 7 nodes answer (3 still catching up), and 5 are needed.");
  await waitForFigure(other, "Live nodes (5 needed)", "4 of 7");
  assert.equal(await getCard(other, "Committee").getByText("Catching up").count(), 3);
  await other.unrouteAll({ behavior: "ignoreErrors" });
  await other.context().close();
});

test("with five nodes down across the close, the result is said to be delayed", async () => {
  await stopExtending?.();
  await committee.stopNodes(committee.nodes.slice(2), "SIGKILL");
  const later = await openPage(browser, committee.pageUrl);
  for (const viewer of [page, later]) {
    await waitForText(viewer, "The result is delayed: 2 of 7 nodes answer, and 5 are needed.");
    await waitForText(viewer, new RegExp(`Bidding closed on ${DATE}`));
    assert.doesNotMatch(await viewer.locator("main").innerText(), /is open|0:00:00|connection/);
    assert.equal(await getCard(viewer, "Committee").getByText("Down").count(), 5);
  }
  assert.deepEqual(await findLayoutFaults(later, "outage"), []);
  await later.context().close();
});

test("a hold is named, a new browser shows its bids in it, and the search outlasts it", async () => {
  await Promise.all(committee.nodes.slice(2).map((node) => committee.startNode(node)));
  await waitForText(page, new RegExp(`holds the result until ${DATE}`));
  const laptop = await openPage(browser, `${committee.pageUrl}#bid`);
  await importKey(laptop, committee.readFile("B/secret.key"));
  await waitForBid(laptop, "CHI-DAL", "Accepted", "1,200.00");
  await laptop.context().close();
  const overviewRequests = await delayRequests(page, /result\/overview/);
  await committee.run("exchange release --round 1");
  await waitForText(page, "Loading the result…");
  await overviewRequests.release();
  await waitForFigure(page, "Bids counted", "10");
  await waitForText(page, "The round is complete.");
  await page.getByRole("columnheader", { name: "Awarded" }).waitFor();
  await page.keyboard.type(" TX");
  assert.equal(await page.getByLabel("Search results").inputValue(), "Chicago to Dallas TX");
  assert.deepEqual(await page.locator("tbody strong").allInnerTexts(), ["CHI-DAL"]);
  assert.equal(await page.getByText("Loading the result…").count(), 0);
});

test("an ended round shows its date, its extension and all unfilled demand", async () => {
  await page.reload();
  await waitForText(page, new RegExp(`Bidding closed on ${DATE} It was extended from ${DATE}`));
  await waitForFigure(page, "Unfilled", "345");
  await waitForText(page, "343 on lanes that did not clear, and 2 on cleared lanes");
  await waitForText(getRow(getCard(page, "Results"), "DAL-CHI"), "40 short");
  assert.deepEqual(await findLayoutFaults(page, "unfilled"), []);
});

test("bids without an answer are settled when the key is unlocked after the round", async () => {
  await carrier.goto(`${committee.pageUrl}#bid`);
  await unlockKey(carrier);
  await waitForFigure(carrier, "Accepted", "2");
  await carrier.context().close();
});

test("the plot follows a tap and a drag", async () => {
  const context = await browser.newContext({
    hasTouch: true,
    viewport: { width: 360, height: 740 },
  });
  context.setDefaultTimeout(TIMEOUT_MS);
  const phone = await context.newPage();
  await phone.goto(committee.pageUrl);
  // The counts of awards would replace an open dialog.
  await waitForFigure(phone, "Unfilled", "345");
  await clickButton(phone, /^CHI-DAL/);
  const plot = phone.getByRole("img", { name: "Supply curve" });
  await plot.tap({ position: { x: 20, y: 100 } });
  await waitForText(phone, "At 1,000.00, 0 carriers would haul.");
  const box = await plot.boundingBox();
  assert.ok(box);
  const session = await context.newCDPSession(phone);
  for (const fraction of [0.2, 0.4, 0.6, 0.8, 1]) {
    await session.send("Input.dispatchTouchEvent", {
      type: fraction === 0.2 ? "touchStart" : "touchMove",
      touchPoints: [{ x: box.x + fraction * box.width - 1, y: box.y + 100 }],
    });
  }
  await waitForText(phone, "At 2,275.00, 5 carriers would haul.");
  await context.close();
});

test("the latest round is the one whose key generation has stalled", async () => {
  const other = await openModifiedPage((status) => {
    Object.assign(status, { phase: "key_generation", delay_reason: "waiting for dealings" });
  });
  await other.getByRole("heading", { name: "Round 2" }).waitFor();
  await waitForText(other, "The nodes report: waiting for dealings");
  assert.doesNotMatch(await other.locator("main").innerText(), /complete|Lanes cleared/);
  await other.unrouteAll({ behavior: "ignoreErrors" });
  await other.context().close();
});

test("a lane's dialog closes when another round replaces its round", async () => {
  await clickButton(page, /^CHI-DAL/);
  await page.getByRole("dialog").waitFor();
  await committee.createRound();
  await waitForText(page, "Bidding is open.");
  await waitUntil("the dialog closes", async () => (await page.getByRole("dialog").count()) === 0);
});

test("a cancelled round shows the exchange's reason, also while the next one is open", async () => {
  await committee.run("exchange cancel --round 2 --reason", "<b>Wrong</b> grid");
  await waitForText(page, "The exchange's reason: <b>Wrong</b> grid");
  await committee.waitForRound(3);
  await committee.createRound();
  const later = await openPage(browser, `${committee.pageUrl}#round/2`);
  await waitForText(
    later,
    new RegExp(`original close was on ${DATE} The exchange's reason: <b>Wrong`),
  );
  await waitForText(later, "The round was cancelled, and nothing was decrypted.");
  assert.deepEqual(await findLayoutFaults(later, "cancelled"), []);
  await later.context().close();
});

test("with no node, the page does not blame only the connection", async () => {
  await committee.stopNodes(committee.nodes, "SIGKILL");
  await waitForText(page, "No node answers, so this page may be out of date.");
  await waitForFigure(page, "Live nodes (5 needed)", "Unknown");
});
