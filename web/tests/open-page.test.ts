// What reaches a page that stays open, and what its uploads cost. The tests share seven nodes, of
// which five are needed, and run in order.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import type { Browser, Page } from "playwright-core";

import {
  downloadFile,
  getCard,
  getRow,
  importKey,
  launchBrowser,
  openPage,
  reviewPrice,
  waitForBid,
  waitForFigure,
  waitForText,
} from "./browser";
import { Committee, SHORT_ROUND, waitUntil } from "./committee";

const LANES = `lane_id,origin,destination,min_price,price_step,demand
WON,Reno,Boise,1000,10,1
LATE,Reno,Provo,1000,10,1
PAUSED,Reno,Ogden,1000,10,1
`;
/** Three bidders declare and three do not, so the count of awards needs the exchange's proof. */
const RIVALS = ["B", "C", "D", "E", "F"];
/** After this time, a slow node or a slow start of a round makes a page ask further nodes by design. */
const SURVEY_DELAY_MS = 6_000;
const FALSE_ALARM = /nodes answer|No node|reaches fewer|\b0 of 7|No node sent/;

const committee = new Committee();
let browser: Browser;
let carrier: Page;
let visitor: Page;
/** The node of each upload of `carrier`, and of each of its queries for verdicts. */
const uploads: string[] = [];
const queries: string[] = [];
/** The node of each request of `carrier` for the public awards. */
const awardRequests: string[] = [];

/** Records every text that `page` shows from now on, and returns the function that lists them. */
async function recordTexts(page: Page): Promise<() => Promise<string[]>> {
  const texts = await page.evaluateHandle<string[]>(`(() => {
    const texts = [];
    const main = document.querySelector("main");
    const options = { subtree: true, childList: true, characterData: true };
    new MutationObserver(() => texts.push(main.innerText)).observe(main, options);
    return texts;
  })()`);
  return () => texts.jsonValue();
}

/**
 * Checks that `carrier` has repeated an upload only after a node declined it or answered `missing`.
 * Whether a node does so depends on the speed of the machine.
 */
async function assertRepeatsWereRequested(): Promise<void> {
  const bodies = await carrier.evaluate<string[]>("answers");
  const requestCount = bodies.filter((body) => /"state":"missing"|"code":/.test(body)).length;
  assert.ok(uploads.length <= 1 + requestCount, `${uploads.join()} after ${bodies.join()}`);
}

before(async () => {
  await committee.start(7);
  await committee.openRound(LANES, "--close +1h --claim-period 25s --outage-hold 1h");
  browser = await launchBrowser();
  carrier = await openPage(browser, `${committee.pageUrl}#bid`, async (page) => {
    page.on("request", (request) => {
      const { origin, pathname } = new URL(request.url());
      if (pathname === "/v1/submissions") uploads.push(origin);
      if (pathname.endsWith("/outcomes")) queries.push(origin);
      if (pathname.endsWith("/awards")) awardRequests.push(origin);
    });
    // These are the bodies that the page has read, which Playwright's events do not tell.
    await page.addInitScript(`{
      const realFetch = fetch;
      window.answers = [];
      window.fetch = async (url, options) => {
        const response = await realFetch(url, options);
        if (options.method === "POST") response.clone().text().then((body) => answers.push(body), () => {});
        return response;
      };
    }`);
  });
  await importKey(carrier, committee.readFile("carrier/secret.key"));
});

after(async () => {
  committee.stop();
  await browser.close();
});

test("a stored bid is uploaded once, although its verdict is late", async () => {
  await reviewPrice(carrier, "WON", "1100");
  await waitForBid(carrier, "WON", "Accepted");
  const entryOrigin = uploads.at(-1);
  const pausedNodes = committee.nodes.filter((node) => node.apiUrl !== entryOrigin).slice(0, 3);
  uploads.length = queries.length = 0;
  await carrier.evaluate("answers.length = 0");
  await committee.runWhilePaused(pausedNodes, async () => {
    await reviewPrice(carrier, "LATE", "1200");
    await waitUntil("the page has asked three nodes", () => new Set(queries).size >= 3);
    await waitForBid(carrier, "LATE", "Not yet known");
  });
  await waitForBid(carrier, "LATE", "Accepted");
  await assertRepeatsWereRequested();
});

test("a bid whose entry node is paused is uploaded to another node", async () => {
  let entryNode: Committee["nodes"][number] | undefined;
  let pause: Promise<void> | undefined;
  await carrier.route(
    "**/v1/submissions*",
    async (route) => {
      entryNode = committee.nodes.find((node) => route.request().url().startsWith(node.apiUrl));
      pause = entryNode && committee.pauseNode(entryNode);
      await pause;
      await route.continue();
    },
    { times: 1 },
  );
  uploads.length = 0;
  await carrier.evaluate("answers.length = 0");
  try {
    await reviewPrice(carrier, "PAUSED", "1300");
    await waitForBid(carrier, "PAUSED", "Accepted");
  } finally {
    // The page can fail over first, and a wait for a node that has been resumed would never end.
    await pause;
    entryNode?.process?.kill("SIGCONT");
  }
  await assertRepeatsWereRequested();
  assert.ok(uploads.length > 1 && uploads[0] !== uploads[1]);
});

test("an extension and a cancellation reach a page from its one node", async () => {
  const [polledOrigins, surveyTime] = [new Set<string>(), performance.now() + SURVEY_DELAY_MS];
  visitor = await openPage(browser, committee.pageUrl, (page) => {
    page.on("request", (request) => {
      const { origin, pathname } = new URL(request.url());
      if (pathname === "/v1/status" && performance.now() < surveyTime) polledOrigins.add(origin);
    });
  });
  await waitForFigure(visitor, "Bids accepted", "3");
  const originCount = polledOrigins.size;
  await committee.run("exchange extend --close +30h");
  await waitForText(visitor, "The round was extended.");
  assert.match(await visitor.getByRole("timer").innerText(), /^1 d (5:5|6:00)/);
  const closeText = await visitor.locator(".countdown span").last().innerText();

  const listTexts = await recordTexts(visitor);
  await committee.run("exchange cancel --round 1 --reason storm");
  await waitForText(visitor, `Bidding was to close on ${closeText}. The exchange's reason: storm`);
  for (const text of await listTexts()) {
    assert.doesNotMatch(text, FALSE_ALARM);
    assert.doesNotMatch(text, /is complete|Bids accepted\s+0/);
  }
  assert.equal(polledOrigins.size, originCount);

  const newPage = await openPage(browser, committee.pageUrl);
  await waitForText(newPage, `Bidding was to close on ${closeText}. The exchange's reason: storm`);
  await newPage.close();
});

test("a hold reaches an open page", async () => {
  await committee.waitForRound(2);
  await committee.createRound(`${SHORT_ROUND} --outage-hold 1h`);
  const stopExtending = committee.keepRoundOpen();
  await Promise.all(
    RIVALS.map((id, index) => committee.submitPrices(id, `WON,${1200 + 100 * index}`)),
  );
  await reviewPrice(carrier, "WON", "1100");
  await waitForBid(carrier, "WON", "Accepted");
  await stopExtending();
  const stoppedNodes = committee.nodes.slice(2);
  await committee.stopNodes(stoppedNodes, "SIGKILL");
  await waitForText(visitor, "The result is delayed");
  await Promise.all(stoppedNodes.map((node) => committee.startNode(node)));
  for (const page of [carrier, visitor]) await waitForText(page, "holds the result until");
  await waitForText(visitor, "Bidding has closed, but the result is on hold after an outage.");
  assert.doesNotMatch(await visitor.locator("main").innerText(), /agreeing/);
  await committee.run("exchange withdraw-lane LATE --round 2 --reason Grid");
  await committee.run("exchange release --round 2");
});

test("a healthy round ends without an outage", async () => {
  await committee.claimAfterResult(["B", "C"]);
  await waitForText(carrier, "has received your claim on 1 lane");
  // The end of this search removes the notice of one that failed in the outage.
  await carrier.getByText("still looking for bids").waitFor({ state: "hidden" });
  await waitForFigure(visitor, "Live nodes (5 needed)", "7 of 7");
  const recorders = await Promise.all([carrier, visitor].map(recordTexts));
  await waitForText(carrier, "The exchange has not sent its notices yet.");
  await waitForText(getRow(getCard(visitor, "Results"), "WON"), "Not posted");
  // Such a request would go to many nodes, since none has the awards yet.
  assert.deepEqual(awardRequests, []);
  await committee.run("exchange award");
  await waitForText(carrier, "You were awarded 1 lane.");
  for (const listTexts of recorders) {
    const texts = await listTexts();
    assert.ok(texts.some((text) => text.includes("The round is complete.")));
    for (const text of texts) assert.doesNotMatch(text, FALSE_ALARM);
  }
});

test("an open page shows and exports the counts once the awards are posted", async () => {
  await waitForFigure(visitor, "Awards", "1");
  await committee.run("round awards --public --round 2 --output expected.csv");
  const { content } = await downloadFile(visitor, "Download awards as csv");
  assert.equal(content.toString(), committee.readFile("expected.csv").toString());
});

test("a lane that was withdrawn in the hold is not said to be withdrawn before the close", async () => {
  await visitor.getByRole("button", { name: /^LATE / }).click();
  const dialog = visitor.getByRole("dialog");
  await waitForText(dialog, "The exchange withdrew the lane");
  assert.doesNotMatch(await dialog.innerText(), /before the close/);
});
