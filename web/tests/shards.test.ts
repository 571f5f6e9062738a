// A carrier's page in a large round with two shards, on firms that have two machines each.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import type { Browser, Page } from "playwright-core";

import {
  delayRequests,
  getCard,
  getRow,
  importKey,
  interceptRequests,
  launchBrowser,
  openPage,
  reviewPrice,
  unlockKey,
  waitForBid,
  waitForText,
} from "./browser";
import { Committee, SHORT_ROUND, createRosterRows, waitUntil } from "./committee";

const LANE_COUNT = 1_500;

const committee = new Committee();
const requestedUrls: URL[] = [];
let coordinatorOrigins: string[];
let browser: Browser;
let page: Page;
let stopExtending: (() => Promise<void>) | undefined;
/** The directory of a carrier of shard 1, which runs on the second machines. */
let directory: string;

/** Returns whether each request whose path matches `pattern` went to a coordinator. */
function listCoordinatorUses(pattern: RegExp): boolean[] {
  const urls = requestedUrls.filter(({ pathname }) => pattern.test(pathname));
  return urls.map(({ origin }) => coordinatorOrigins.includes(origin));
}

async function enrolInSecondShard(): Promise<string> {
  for (let index = 0; ; index++) {
    const id = `page-${index}`;
    await committee.run(`carrier init ${id} --directory ${id}`);
    await committee.run(`exchange roster enrol ${id}/enrolment.toml`);
    const { carriers } = JSON.parse(
      await committee.run("exchange roster list --shards 2 --json"),
    ) as { carriers: { id: string; shard: number }[] };
    if (carriers.find((carrier) => carrier.id === id)?.shard === 1) return id;
  }
}

before(async () => {
  coordinatorOrigins = await committee.startTestnet("--nodes 4 --rtt-ms 0 --processes-per-node 2");
  committee.writeFile("roster.csv", `carrier_id,public_key\n${createRosterRows(1_700)}`);
  directory = await enrolInSecondShard();
  const rows = Array.from({ length: LANE_COUNT }, (_, index) => `L${index},Reno,Boise,1000,10,1`);
  await committee.openRound(
    ["lane_id,origin,destination,min_price,price_step,demand", ...rows].join("\n"),
    `--shards 2 ${SHORT_ROUND}`,
  );
  stopExtending = committee.keepRoundOpen();
  for (const id of ["B", "C", "D", "E"]) await committee.submitPrices(id, "L0,1300");
  browser = await launchBrowser();
  page = await openPage(browser, `${committee.pageUrl}#bid`, async (page) => {
    page.on("request", (request) => {
      if (request.url().startsWith("http")) requestedUrls.push(new URL(request.url()));
    });
    // The overview is due after a random delay, which must not be 0.
    await page.addInitScript("Math.random = () => 0.5");
  });
  await importKey(page, committee.readFile(`${directory}/secret.key`));
});

after(async () => {
  await stopExtending?.();
  await browser.close();
  committee.stop();
});

test("a bid goes to a machine that the page's committee file does not name", async () => {
  await waitUntil("the page talks to its shard", () =>
    listCoordinatorUses(/submissions$/).includes(false),
  );
  await reviewPrice(page, "L0", "1100");
  await waitForBid(page, "L0", "Accepted");
  assert.deepEqual(new Set(listCoordinatorUses(/^\/v1\/submissions$/)), new Set([false]));
});

test("after a reload, the page connects to no coordinator", async () => {
  await page.goto("about:blank");
  requestedUrls.length = 0;
  await page.goto(`${committee.pageUrl}#bid`);
  await unlockKey(page);
  await waitForBid(page, "L0", "Accepted");
  await waitUntil("the page has asked for the placements", () =>
    requestedUrls.some(({ pathname }) => pathname === "/v1/placements"),
  );
  assert.deepEqual(new Set(listCoordinatorUses(/^\/v1/)), new Set([false]));
});

test("after `committee update`, first visits start at both machines", async () => {
  await committee.run("committee update");
  await committee.pinPage("updated.html");
  const coordinatorUses = new Set<boolean>();
  for (const seed of [1, 2, 3, 4]) {
    const urls: URL[] = [];
    const pageUrl = new URL("updated.html", committee.pageUrl).href;
    const visitor = await openPage(browser, pageUrl, async (visitor) => {
      visitor.on("request", (request) => urls.push(new URL(request.url())));
      await visitor.addInitScript(`sessionStorage.setItem("tally-node-seed", "${seed}")`);
    });
    const findFirstRequest = () => urls.find(({ pathname }) => pathname.startsWith("/v1/"));
    await waitUntil("the page has sent a request", () => findFirstRequest() !== undefined);
    await visitor.context().close();
    coordinatorUses.add(coordinatorOrigins.includes(findFirstRequest()?.origin ?? ""));
  }
  assert.equal(coordinatorUses.size, 2);
});

test("a page that was sent no placements follows wrong_shard to the same firm", async (context) => {
  const [refusingOrigins, redirectedOrigins] = [new Set<string>(), new Set<string>()];
  const laptop = await openPage(browser, `${committee.pageUrl}#bid`, async (laptop) => {
    await interceptRequests(laptop, /carriers\/\w+\/submissions/, async (route) => {
      const response = await route.fetch();
      if (response.status() === 503 && (await response.text()).includes("wrong_shard"))
        refusingOrigins.add(new URL(route.request().url()).origin);
      await route.fulfill({ response });
    });
    await laptop.route(/v1\/placements/, (route) => {
      if (refusingOrigins.size > 0) {
        redirectedOrigins.add(new URL(route.request().url()).origin);
        return route.continue();
      }
      // The encoding of an empty list.
      const body = Buffer.from([1, 0, 0, 0, 0]);
      return route.fulfill({ body, headers: { "access-control-allow-origin": "*" } });
    });
  });
  context.after(async () => {
    await laptop.unrouteAll({ behavior: "ignoreErrors" });
    await laptop.context().close();
  });
  await importKey(laptop, committee.readFile(`${directory}/secret.key`));
  await waitForBid(laptop, "L0", "Accepted");
  assert.ok([...refusingOrigins].some((origin) => redirectedOrigins.has(origin)));
});

test("the page shows and claims its lane's result without the overview", async () => {
  const overviewRequests = await delayRequests(page, /result\/overview/);
  await stopExtending?.();
  await committee.run("round result --wait 5m");
  await waitForText(page, "has received your claim on 1 lane");
  await waitForText(getRow(getCard(page, "Your awards"), "L0"), /1,?100\.00/);
  await overviewRequests.release();
});

test("the award comes from a coordinator", async () => {
  await committee.run("exchange award --wait 5m");
  await waitForText(getRow(getCard(page, "Your awards"), "L0"), "Awarded");
  assert.deepEqual(new Set(listCoordinatorUses(/\/notice$/)), new Set([true]));
});
