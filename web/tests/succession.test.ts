// A page that pins a replaced committee, and the proof of an award. The tests share a browser profile
// and run in order.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import type { Browser, Page } from "playwright-core";

import {
  clickButton,
  downloadFile,
  findLayoutFaults,
  importKey,
  launchBrowser,
  openPage,
  reviewPrice,
  unlockKey,
  uploadFile,
  waitForBid,
  waitForFigure,
  waitForText,
} from "./browser";
import { Committee, SHORT_ROUND, reservePorts, waitUntil } from "./committee";

const LANES = `lane_id,origin,destination,min_price,price_step,demand
WON,Reno,Boise,1000,10,1
`;
/** The indices of the nodes that run the successors. The last one is a new firm's. */
const SUCCESSOR = [1, 2, 3, 4];

const committee = new Committee();
let browser: Browser;
let page: Page;

async function runJson<Value>(command: string, ...extraArguments: string[]): Promise<Value> {
  return JSON.parse(await committee.run(`--json ${command}`, ...extraArguments)) as Value;
}

async function restartNodes(indices: number[]): Promise<void> {
  const nodes = committee.nodes.filter((_, index) => indices.includes(index));
  await committee.stopNodes(nodes, "SIGTERM");
  await Promise.all(nodes.map((node) => committee.startNode(node)));
}

/** Follows the operators' runbook. */
async function replaceCommittee(round: number, keyFile: string): Promise<void> {
  for (const [index, { apiUrl, settings, process }] of committee.nodes.entries())
    await committee.run(
      `identity ${process ? "renew" : "create"} --key-directory keys-${index} --name firm-${index} --api-url ${apiUrl} --output member-${index}.toml --peer-address`,
      settings.peer_listen ?? "",
    );
  const key = await runJson<{ public_key: string }>(`exchange key show --key ${keyFile}`);
  const { fingerprint } = await runJson<{ fingerprint: string }>(
    `committee assemble --exchange-key ${key.public_key} --first-round ${round} --previous committee.toml --output next.toml`,
    ...SUCCESSOR.map((index) => `member-${index}.toml`),
  );
  for (const index of SUCCESSOR)
    await committee.run(
      `identity endorse next.toml --key-directory keys-${index} --output ${index}.endorsement`,
    );
  const endorsements = SUCCESSOR.map((index) => `${index}.endorsement`).join(" ");
  // A node refuses the approval until it has reached the round.
  for (const index of SUCCESSOR.slice(0, 3))
    await committee.waitForOutput(
      `node approve-successor --config node-${index}.toml --expect ${fingerprint} next.toml ${endorsements}`,
      "approves the successor",
    );
  await committee.waitForOutput("round status", "start the committee's successor");
  await committee.run(`committee update --accept ${fingerprint}`);
  await restartNodes(SUCCESSOR);
}

before(async () => {
  await committee.start(4);
  const addresses = (await reservePorts(7)).map((port) => `127.0.0.1:${port}`);
  const [peerAddress = "", apiAddress = ""] = addresses.splice(0, 2);
  const settings = {
    committee: "committee.toml",
    key_directory: "keys-4",
    data_directory: "data-4",
    peer_listen: peerAddress,
    api_listen: apiAddress,
  };
  committee.nodes.push({ apiUrl: `http://${apiAddress}`, settings });
  for (const node of committee.nodes) node.settings.admin_listen = addresses.pop() ?? "";
  await restartNodes([0, 1, 2, 3]);

  await committee.openRound(LANES, `${SHORT_ROUND} --currency EUR`);
  const stopExtending = committee.keepRoundOpen();
  browser = await launchBrowser();
  page = await openPage(browser, `${committee.pageUrl}#bid`);
  await importKey(page, committee.readFile("carrier/secret.key"));
  for (const id of ["B", "C", "D", "E"]) await committee.submitPrices(id, "WON,1300");
  await reviewPrice(page, "WON", "1100");
  await waitForBid(page, "WON", "Accepted");
  await stopExtending();
  await waitForText(page, "The exchange has not sent its notices yet.");
});

after(async () => {
  committee.stop();
  await browser.close();
});

test("a page follows the successor although its own node still runs the old committee", async () => {
  const replacedNodes = committee.nodes.slice(0, 1);
  let visitor = await openPage(browser, "about:blank");
  await waitUntil(
    "a page polls the node of the leaving firm",
    async () => {
      await visitor.context().close();
      visitor = await openPage(browser, "about:blank");
      const [poll] = await Promise.all([
        visitor.waitForRequest(/certified_since/),
        visitor.goto(committee.pageUrl),
      ]);
      return replacedNodes.some(({ apiUrl }) => poll.url().startsWith(apiUrl));
    },
    600_000,
  );
  // A page that shows no round would follow the successor without a notice.
  await waitForFigure(visitor, "Bids counted", "5");
  await replaceCommittee(2, "exchange.key");
  try {
    await waitForText(visitor, "The committee has certified a successor");
    await waitForText(visitor, "A successor runs the next rounds");
    assert.equal(await visitor.getByText("is delayed").count(), 0);
  } finally {
    await committee.stopNodes(replacedNodes, "SIGTERM");
  }
});

test("an open page follows the certified successor, and bids through the surviving nodes", async () => {
  await committee.createRound();
  await clickButton(page, "Continue");
  await waitForText(page, "this page reaches 3 of its 4 nodes. A new page exists");
  await unlockKey(page);
  await reviewPrice(page, "WON", "1200");
  await waitForBid(page, "WON", "Accepted", "1,200.00");
  assert.deepEqual(await findLayoutFaults(page, "successor"), []);
});

test("a new browser follows it without a question", async () => {
  const visitor = await openPage(browser, committee.pageUrl);
  await waitForText(visitor, "this page reaches 3 of its 4 nodes");
  await waitForText(visitor, "Bidding is open.");
  await visitor.context().close();
});

test("the earlier committee's award has a proof that the command and the page check", async () => {
  await committee.run("exchange award --round 1");
  await page.getByRole("link", { name: "Your bids and awards of round 1" }).click();
  await waitForBid(page, "WON", "Accepted", "1,100.00");
  const { name, content } = await downloadFile(page, "Download the proof");
  const report = await committee.run("carrier verify --award", committee.writeFile(name, content));
  assert.match(report, /WON +1100\.00 EUR/);

  const exchange = await openPage(browser, committee.pageUrl, (offline) =>
    offline.route("**/v1/**", (route) => route.abort()).then(() => undefined),
  );
  await clickButton(exchange, "Check an award");
  await uploadFile(exchange, "Choose an award file", name, content);
  await waitForText(exchange, "The exchange awarded 1 lane of round 1");
  await waitForText(exchange, "WON: 1,100.00 EUR");
  assert.deepEqual(await findLayoutFaults(exchange, "award-check"), []);
  const forged = Buffer.concat([content.subarray(0, -48), Buffer.alloc(48)]);
  await uploadFile(exchange, "Choose an award file", name, forged);
  await waitForText(exchange, "The file proves no award");
  await exchange.context().close();
});

test("another exchange key needs the user's confirmation", async () => {
  await committee.run("exchange cancel --round 2 --reason test");
  await committee.run("exchange key new --key second.key");
  await replaceCommittee(3, "second.key");
  await committee.createRound("--close +1h --key second.key");
  const visitor = await openPage(browser, committee.pageUrl);
  await waitForText(visitor, "but from round 3, the exchange's key is");
  assert.equal(await visitor.getByText("Bidding is open.").count(), 0);
  await clickButton(visitor, "The exchange has confirmed this fingerprint");
  await waitForText(visitor, "Bidding is open.");
});
