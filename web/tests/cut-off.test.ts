// Pages whose node loses its peers while its API answers. The tests share a committee and run in order.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";

import type { Browser, Page } from "playwright-core";

import {
  disconnect,
  importKey,
  interceptRequests,
  launchBrowser,
  openPage,
  reviewPrice,
  unlockKey,
  waitForBid,
  waitForFigure,
  waitForText,
} from "./browser";
import { Committee, waitUntil } from "./committee";
import { PeerLinks } from "./peer-links";

const LANES = "lane_id,origin,destination,min_price,price_step,demand\nL1,Reno,Boise,1000,10,1\n";
const CANCELLATION_NOTICE = "Round 1 was cancelled, and its bids are not carried over";

const [committee, links] = [new Committee(), new PeerLinks()];
let browser: Browser;
let page: Page;

async function cutOffPolledNode(): Promise<void> {
  const poll = await page.waitForRequest(/certified_since/);
  links.cutOffNode(committee.nodes.findIndex(({ apiUrl }) => poll.url().startsWith(apiUrl)));
}

before(async () => {
  await committee.start(4);
  await links.attach(committee);
  await committee.openRound(LANES);
  browser = await launchBrowser();
  page = await openPage(browser, `${committee.pageUrl}#bid`);
  page.on("dialog", (dialog) => void dialog.accept());
  await importKey(page, committee.readFile("carrier/secret.key"));
  await reviewPrice(page, "L1", "1100");
  await waitForBid(page, "L1", "Accepted");
});

afterEach(() => links.cutOffNode());

after(async () => {
  committee.stop();
  await browser.close();
});

test("a page learns of a cancellation that its node has missed", async () => {
  await cutOffPolledNode();
  await waitUntil("a connected node has the cancellation", () =>
    committee
      .run("exchange cancel --round 1 --reason storm --timeout 10s")
      .then(Boolean, () => false),
  );
  await waitForBid(page, "L1", "Cancelled");
  await page.reload();
  await unlockKey(page);
  await waitForBid(page, "L1", "Cancelled");
});

test("the next round tells the carrier to bid again, and has no link to a result", async () => {
  await committee.waitForRound(2);
  await committee.createRound("--close +45s --claim-period 1h");
  const stopExtending = committee.keepRoundOpen();
  try {
    await reviewPrice(page, "L1", "1200");
    await waitForBid(page, "L1", "Accepted");
    for (const viewer of [page, await openPage(browser, committee.pageUrl)]) {
      await waitForText(viewer, "Bidding is open.");
      assert.equal(await viewer.getByRole("link", { name: "of round 1" }).count(), 0);
      await waitForText(viewer, CANCELLATION_NOTICE);
    }
  } finally {
    await stopExtending();
  }
});

test("a round whose ending cannot be loaded is not called complete", async () => {
  const visitor = await openPage(browser, `${committee.pageUrl}#round/1`, async (viewer) => {
    await disconnect(viewer);
    await interceptRequests(viewer, "**/v1/status", async (route) => {
      const response = await route.fetch();
      const json = { ...((await response.json()) as object), ended_rounds: [] };
      await route.fulfill({ response, json });
    });
  });
  await waitForText(visitor, "The page cannot tell whether it was cancelled.");
  await visitor.goto(`${committee.pageUrl}#round/0`);
  await waitForText(visitor, "has no such round");
  await visitor.unrouteAll({ behavior: "ignoreErrors" });
  await visitor.context().close();
});

test("the claim period is not called paused while a quorum runs it out", async () => {
  await page.getByRole("link", { name: "Round", exact: true }).click();
  await waitForText(page, "Claims close in");
  await waitForFigure(page, "Live nodes (3 needed)", "4 of 4");
  await cutOffPolledNode();
  await waitForFigure(page, "Live nodes (3 needed)", "3 of 4");
  await waitForText(page, "Claims close in");
  assert.equal(await page.getByText("the claim period is paused").count(), 0);
});

test("in the claim period, the search for bids resumes soon after a long failure", async () => {
  const recordedBids = /carriers\/\w+\/submissions/;
  const device = await openPage(browser, `${committee.pageUrl}#bid`, (page) =>
    page.clock.install(),
  );
  await waitForText(device, "Claims close in");
  await device.route(recordedBids, (route) => route.abort());
  await importKey(device, committee.readFile("carrier/secret.key"));
  await waitForText(device, "Bids from another device may be missing.");
  // Unlimited doubling would reach intervals of over seven minutes.
  for (let count = 0; count < 12; count++) {
    await Promise.all([device.waitForResponse(/v1\/status/), device.clock.fastForward("25:00")]);
  }
  await device.clock.setSystemTime(Date.now());
  await device.unroute(recordedBids);
  await waitForBid(device, "L1", "Accepted", "1,200.00");
  await device.context().close();
});

test("the saved bids open while the only nodes that answer are catching up", async () => {
  await interceptRequests(page, "**/v1/status*", async (route) => {
    const response = await route.fetch({ url: route.request().url().split("?")[0] });
    const json = {
      ...((await response.json()) as object),
      is_recovering: true,
      is_admitting: false,
    };
    await route.fulfill({ response, json });
  });
  await page.goto(`${committee.pageUrl}#bid`);
  await page.reload();
  await unlockKey(page);
  await waitForBid(page, "L1", "Accepted", "1,200.00");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});
