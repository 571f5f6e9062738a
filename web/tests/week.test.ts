// One carrier's week, and the public view of it, from file:// against four real nodes.
// The tests share the committee and run in order.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { mkdirSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";

import type { Browser, Page, Route } from "playwright-core";

import {
  PASSPHRASE,
  findLayoutFaults,
  choosePassphrase,
  clickButton,
  downloadFile,
  getCard,
  getRow,
  interceptRequests,
  launchBrowser,
  openPage,
  reviewPrice,
  unlockKey,
  uploadFile,
  waitForBid,
  waitForFigure,
  waitForText,
} from "./browser";
import { Committee, SHORT_ROUND } from "./committee";

const HOSTILE_ID = "<img src=x onerror=alert(1)>";
const HOSTILE_TITLE = "Week 12 </title><script>alert(1)</script>";
const LANES = `lane_id,origin,destination,min_price,price_step,demand
CHI-DAL,Chicago IL,Dallas TX,1500,2.5,3
ATL-MIA,Atlanta GA,Miami FL,900,5,1
007,Zürich,Milano,700,1.25,2
${HOSTILE_ID},"=HYPERLINK(""x"")",\u202eevil ${"W".repeat(120)},100,1,4
LAX-PHX,Los Angeles CA,Phoenix AZ,600,2,9
SEA-PDX,Seattle WA,Portland OR,400,2,2
DEN-SLC,Denver CO,Salt Lake City UT,800,2,2
NYC-BOS,New York NY,Boston MA,500,2,2
`;
const RIVAL_INDICES = [0, 1, 2, 3, 4];

const committee = new Committee();
let browser: Browser;
let carrier: Page;
let visitor: Page;
let keyFile: Buffer;
let keyBackup: Buffer;
let stopExtending: (() => Promise<void>) | undefined;
/** Script errors, CSP violations, alerts, and requests to anything but the committee. */
const incidents: string[] = [];
/** The SHA-256 of every submission that a page has uploaded, and its node. */
const uploads: { hash: string; origin: string }[] = [];

const layoutFaults: string[] = [];

async function checkLayout(page: Page, name: string): Promise<void> {
  layoutFaults.push(...(await findLayoutFaults(page, name)));
}

function hashBytes(bytes: Buffer): string {
  return createHash("sha256").update(bytes).digest("hex");
}

function watchPage(page: Page): void {
  page.on("pageerror", (error) => incidents.push(String(error)));
  page.on("console", (message) => {
    if (/Content Security Policy|Trusted/.test(message.text())) incidents.push(message.text());
  });
  page.on("dialog", (dialog) => {
    if (dialog.type() !== "beforeunload") incidents.push(dialog.message());
    void dialog.accept();
  });
  page.on("request", (request) => {
    const { origin, protocol, pathname } = new URL(request.url());
    const isLocal = ["file:", "blob:", "data:"].includes(protocol);
    if (!isLocal && !committee.nodes.some((node) => node.apiUrl === origin)) incidents.push(origin);
    const body = pathname === "/v1/submissions" && request.postDataBuffer();
    if (body) uploads.push({ hash: hashBytes(body), origin });
  });
}

/** Runs a test that needs bidding to be open, and records only its own uploads. */
function testWhileBidding(name: string, run: () => Promise<void>): void {
  test(name, async () => {
    uploads.length = 0;
    await run();
  });
}

/** Sends `signal` to the node that gets the next upload, just before the upload leaves. */
async function signalEntryNode(signal: NodeJS.Signals, send: () => Promise<void>) {
  let entryNode: Committee["nodes"][number] | undefined;
  let fault: Promise<void> | undefined;
  await interceptRequests(carrier, "**/v1/submissions*", async (route) => {
    if (!entryNode) {
      entryNode = committee.nodes.find((node) => route.request().url().startsWith(node.apiUrl));
      if (entryNode && signal === "SIGSTOP") fault = committee.pauseNode(entryNode);
      else if (entryNode) fault = committee.stopNodes([entryNode], signal);
      await fault;
    }
    await route.continue();
  });
  await send();
  // The page can fail over before the signal has taken effect.
  await fault;
  await carrier.unrouteAll({ behavior: "ignoreErrors" });
  assert.ok(entryNode);
  assert.ok(uploads.some(({ origin }) => origin !== entryNode?.apiUrl));
  assert.equal(new Set(uploads.map(({ hash }) => hash)).size, 1, "every upload has the same bytes");
  return entryNode;
}

before(async () => {
  await committee.start(4);
  browser = await launchBrowser();
  carrier = await openPage(browser, `${committee.pageUrl}#bid`, watchPage);
  visitor = await openPage(browser, committee.pageUrl, watchPage);
});

after(async () => {
  await stopExtending?.();
  committee.stop();
  await browser.close();
});

test("pinning is reproducible and prints the file's SHA-256", async () => {
  const expected = `${hashBytes(committee.readFile("tally.html"))}  again.html\n`;
  assert.equal(await committee.pinPage("again.html"), expected);
});

test("a carrier creates a key, backs it up and enrols", async () => {
  await waitForText(carrier, "The exchange has not opened this round yet.");
  await checkLayout(carrier, "no-key");
  await uploadFile(carrier, "Import a key file", "notes.txt", "not a key");
  await waitForText(carrier, "This is not a key file. Choose the backup of your key");
  await clickButton(carrier, "Create a key");
  await choosePassphrase(carrier);
  await checkLayout(carrier, "new-key");
  await clickButton(carrier, "Back up the key");
  await carrier.getByLabel("New passphrase").fill(PASSPHRASE);
  await carrier.getByLabel("Repeat the passphrase").fill(PASSPHRASE);
  await checkLayout(carrier, "backup");
  keyBackup = (await downloadFile(carrier, "Download the backup")).content;
  assert.match(keyBackup.toString(), /^tally-key-backup-v2:/);
  await carrier.getByText("Manage the key").click();
  await clickButton(carrier, "Back up the key");
  keyFile = (await downloadFile(carrier, "Download without a passphrase")).content;
  await carrier.getByText("The only copy of this key").waitFor({ state: "detached" });
  await carrier.getByLabel("Your carrier ID").fill("MC-<1>");
  const request = await downloadFile(carrier, "Download enrolment request");
  await Promise.all(
    RIVAL_INDICES.map((index) =>
      committee.run(`carrier init MC-${index}00 --directory rival-${index}`),
    ),
  );
  await committee.run(
    "exchange roster enrol",
    committee.writeFile(request.name, request.content),
    ...RIVAL_INDICES.map((index) => `rival-${index}/enrolment.toml`),
  );
  mkdirSync(join(committee.directory, "carrier/rounds"), { recursive: true });
  committee.writeFile("carrier/secret.key", keyFile);

  committee.writeFile("lanes.csv", LANES);
  await committee.createRound(`${SHORT_ROUND} --title`, HOSTILE_TITLE);
  stopExtending = committee.keepRoundOpen();
  await waitForText(getCard(carrier, "Your key"), "Enrolled as MC-<1>");
});

testWhileBidding(
  "the public view counts bids, follows an extension and keeps text as text",
  async () => {
    const submitRival = (index: number) => {
      const rows = [
        `CHI-DAL,${1700 + 70 * index}`,
        `ATL-MIA,${1200 + 90 * index}`,
        `007,${750 + 30 * index}`,
        `${HOSTILE_ID},${150 + 20 * index}`,
        `LAX-PHX,${700 + 50 * index}`,
      ];
      const path = committee.writeFile(
        `prices-${index}.csv`,
        ["lane_id,price", ...rows].join("\n"),
      );
      return committee.run(`carrier submit --directory rival-${index}`, path);
    };
    await Promise.all(RIVAL_INDICES.map(submitRival));
    await waitForFigure(visitor, "Bids accepted", "25");
    await waitForFigure(visitor, "Live nodes (3 needed)", "4 of 4");
    await waitForText(visitor, "The round was extended.");
    assert.match(await visitor.getByRole("timer").innerText(), /^0:00:[0-4]\d$/);
    assert.equal(await visitor.getByRole("heading", { level: 1 }).innerText(), HOSTILE_TITLE);
    await waitForText(getCard(visitor, "Lanes"), HOSTILE_ID);
    await waitForText(getCard(visitor, "Committee"), "<b>Firm</b> & Sons");
    assert.equal(await visitor.locator("img, b").count(), 0);
    await checkLayout(visitor, "bidding");
  },
);

testWhileBidding(
  "a sheet's errors are listed at once by cell, and typed ones block the preview",
  async () => {
    const sheet = "Lane;Price\nCHI-DAL;9,850\nATL-MIA;99\nNOWHERE;1000\n007;800\n007;801\n";
    await uploadFile(carrier, "Upload a filled-in sheet", "bad.csv", sheet);
    await waitForText(carrier, "has 4 errors");
    const errors = await carrier.getByRole("alert").getByRole("listitem").allInnerTexts();
    assert.deepEqual(
      errors.map((error) => error.slice(0, 7)),
      ["cell B2", "cell B3", "cell A4", "cell A6"],
    );
    await carrier.getByLabel("Price for lane CHI-DAL").fill("1851");
    await waitForText(carrier, "Rounds up to 1,852.50");
    await carrier.getByLabel("Price for lane ATL-MIA").fill("12");
    await carrier.getByLabel("Price for lane ATL-MIA").blur();
    await checkLayout(carrier, "errors");
    await clickButton(carrier, "Review bids");
    await waitForText(carrier, "Correct or clear the 1 price with an error first.");
    assert.deepEqual(uploads, []);
  },
);

testWhileBidding(
  "a sheet is previewed, and accepted although its entry node is killed",
  async () => {
    const blankSheet = await downloadFile(carrier, "Download lane sheet as xlsx");
    await uploadFile(carrier, "Upload a filled-in sheet", blankSheet.name, blankSheet.content);
    await waitForText(carrier, "Read 0 prices");
    const sheet = `\ufeffOur rates\n\nLane;Price\nchi-dal;1.751,00 €\nATL-MIA;€1,000.00\n${HOSTILE_ID};140\nLAX-PHX;decoy\nSEA-PDX;\n`;
    await uploadFile(carrier, "Upload a filled-in sheet", "prices.csv", sheet);
    await clickButton(carrier, "Review bids");
    await waitForText(getRow(carrier.getByRole("dialog"), "CHI-DAL"), "1,752.50");
    await checkLayout(carrier, "preview");
    const entryNode = await signalEntryNode("SIGKILL", async () => {
      await clickButton(carrier, "Encrypt and send");
      await waitForFigure(carrier, "Accepted", "4");
    });
    await waitForFigure(visitor, "Live nodes (3 needed)", "3 of 4");
    await committee.startNode(entryNode);
  },
);

testWhileBidding("a bid is accepted although its entry node is paused", async () => {
  const entryNode = await signalEntryNode("SIGSTOP", async () => {
    await reviewPrice(carrier, "SEA-PDX", "500");
    await waitForBid(carrier, "SEA-PDX", "Accepted");
  });
  entryNode.process?.kill("SIGCONT");
});

testWhileBidding("a lane with a sent bid takes no other price", async () => {
  await reviewPrice(carrier, "007", "900");
  await waitForBid(carrier, "007", "Accepted");
  await carrier.getByRole("progressbar").waitFor({ state: "hidden" });
  assert.equal(await carrier.getByLabel("Price for lane 007").count(), 0);
});

testWhileBidding(
  "a tab with outdated bids sends nothing, and sending can be a separate step",
  async () => {
    const otherTab = await carrier.context().newPage();
    watchPage(otherTab);
    await otherTab.goto(`${committee.pageUrl}#bid`);
    await unlockKey(otherTab);
    await waitForFigure(otherTab, "Accepted", "6");

    await carrier.getByLabel("Price for lane DEN-SLC").fill("1000");
    await clickButton(carrier, "Review bids");
    await clickButton(carrier, "Encrypt, send later");
    await waitForBid(carrier, "DEN-SLC", "Not sent");
    uploads.length = 0;
    await reviewPrice(otherTab, "DEN-SLC", "1100");
    await waitForText(otherTab, "Nothing new was sent. Another tab has changed the saved data.");
    await otherTab.close();
    await carrier.reload();
    await unlockKey(carrier);
    await waitForBid(carrier, "DEN-SLC", "Not sent");
    assert.deepEqual(uploads, []);
    await clickButton(carrier, "Review and send");
    await clickButton(carrier, "Encrypt and send");
    await waitForBid(carrier, "DEN-SLC", "Accepted");
  },
);

testWhileBidding("a lane that was bid from the command line keeps that bid", async () => {
  mkdirSync(join(committee.directory, "laptop"));
  committee.writeFile("laptop/secret.key", keyFile);
  await carrier.getByLabel("Price for lane NYC-BOS").fill("650");
  await clickButton(carrier, "Review bids");
  await committee.run(
    "carrier submit --directory laptop",
    committee.writeFile("laptop.csv", "lane_id,price\nNYC-BOS,600"),
  );
  await clickButton(carrier, "Encrypt and send");
  await waitForBid(carrier, "NYC-BOS", "Accepted", "600.00", "650.00 does not count");
  await checkLayout(carrier, "bids");
});

test("after a forgotten passphrase, the key backup restores the bids", async () => {
  await carrier.reload();
  await clickButton(carrier, "Forgot the passphrase?");
  await clickButton(carrier, "Remove the key");
  await uploadFile(carrier, "Import a key file", "secret.key", keyFile);
  await choosePassphrase(carrier);
  await waitForFigure(carrier, "Accepted", "8");
});

test("the browser's storage holds neither the key nor the bids in the clear", async () => {
  const storedText = await carrier.evaluate<string>(`new Promise((resolve) => {
    indexedDB.open("tally").onsuccess = ({ target }) => {
      const request = target.result.transaction("records").objectStore("records").getAll();
      const decode = (_, value) => value instanceof ArrayBuffer ? new TextDecoder().decode(value) : value;
      request.onsuccess = () => resolve(JSON.stringify(request.result, decode));
    };
  })`);
  assert.ok(storedText.length > 8 * 2_000, "the storage holds eight bids");
  assert.doesNotMatch(storedText, /tally-secret-key|TALLYBK/);
});

test("another browser recovers the bids from the key backup alone, and claims", async () => {
  await carrier.context().close();
  const restoreBackup = async () => {
    const page = await openPage(browser, `${committee.pageUrl}#bid`, watchPage);
    await uploadFile(page, "Import a key file", "key.backup", keyBackup);
    await page.getByLabel("Passphrase of the backup").fill(PASSPHRASE);
    await clickButton(page, "Open the backup");
    await choosePassphrase(page);
    await waitForFigure(page, "Accepted", "8");
    await waitForBid(page, "CHI-DAL", "1,752.50");
    return page;
  };
  carrier = await restoreBackup();
  // The layout check is slow, so it uses a page of its own after the claim has been sent.
  const unclaimedPage = await restoreBackup();
  const rivalClaim = committee.run("carrier claim --wait 10m --directory rival-0");
  await stopExtending?.();
  await committee.run("round result --wait 10m");

  const awards = getCard(carrier, "Your awards");
  await waitForText(getRow(awards, "007"), "Your price is above the clearing price.");
  await waitForText(getRow(awards, "SEA-PDX"), "Too few carriers bid");
  await waitForText(unclaimedPage, "Review 4 bids");
  await unclaimedPage.getByText("still looking").waitFor({ state: "hidden" });
  await clickButton(carrier, "Review 4 bids");
  await clickButton(carrier, "Confirm and claim 4 lanes");
  await rivalClaim;
  await waitForText(awards, "has received your claim on 4 lanes. That is not an award");
  assert.equal(await awards.locator(".badge.good").count(), 0);
  await waitForFigure(visitor, "Bids counted", "33");
  await checkLayout(unclaimedPage, "claims");
  await unclaimedPage.context().close();
});

test("the public view shows verified results and awards, despite a corrupt first answer", async () => {
  await waitForText(carrier, "The exchange has not sent its notices yet.");
  await committee.run("exchange award");
  await waitForText(carrier, "You were awarded 3 lanes.");
  await waitForText(getRow(getCard(carrier, "Your awards"), "ATL-MIA"), "You haul this lane");
  await checkLayout(carrier, "awards");
  let corruptAnswer: Promise<void> | undefined;
  let laterRequestCount = 0;
  const sendCorruptAnswer = async (route: Route) => {
    const response = await route.fetch();
    const body = await response.body();
    // The byte is within the first lane's supply curve.
    body[200] = 99;
    await route.fulfill({ response, body });
  };
  await interceptRequests(visitor, /\/result\?/, async (route) => {
    if (!corruptAnswer) return (corruptAnswer = sendCorruptAnswer(route));
    // A request that the page sends because the first is slow must not overtake it.
    await corruptAnswer.catch(() => undefined);
    laterRequestCount++;
    await route.continue();
  });
  await visitor.reload();
  await waitForText(visitor, "and at least 3 on cleared lanes whose winners did not claim.");
  assert.ok(laterRequestCount > 0);

  const results = getCard(visitor, "Results");
  // The exchange's awards load after the totals.
  await waitForText(getRow(results, "CHI-DAL"), "Undisclosed");
  assert.match(
    await getRow(results, "CHI-DAL").innerText(),
    /Cleared\s+1,770\.00\s+6\s+3\s+Undisclosed\s+≥ 1 short/,
  );
  await waitForText(getRow(results, "LAX-PHX"), "Uncleared");
  await waitForText(getRow(results, "SEA-PDX"), "Withheld");
  await checkLayout(visitor, "results");
  await visitor.getByLabel("Search results").fill("dallas chicago");
  assert.equal(await results.locator("tbody tr").count(), 1);
  await clickButton(visitor, /^CHI-DAL/);
  await waitForText(visitor.getByRole("dialog"), "At 1,770.00, 3 carriers would haul.");
  assert.doesNotMatch(await visitor.getByRole("dialog").innerText(), /MC-/);
  await checkLayout(visitor, "lane");
  await clickButton(visitor, "Close");
});

test("exports and receipts equal the command line's, and verify against the archive", async () => {
  for (const [label, command] of [
    ["results", "result"],
    ["curves", "curves"],
    ["awards", "awards --public"],
  ]) {
    await committee.run(`round ${command ?? ""} --round 1 --output expected.csv`);
    const { content } = await downloadFile(visitor, `Download ${label ?? ""} as csv`);
    assert.equal(content.toString(), committee.readFile("expected.csv").toString());
  }
  const workbook = await downloadFile(visitor, "Download results as xlsx");
  assert.ok(workbook.content.includes("xl/worksheets/sheet1.xml"));

  const book = await downloadFile(carrier, "Download saved bids");
  committee.writeFile(`carrier/rounds/${book.name}`, book.content);
  await committee.run("round archive --round 1 --output round-1.archive");
  await committee.run("carrier verify --round 1 --archive round-1.archive");
  await committee.run("carrier status --round 1 --output expected.csv");
  const receipts = await downloadFile(carrier, "Download receipts");
  assert.equal(receipts.content.toString(), committee.readFile("expected.csv").toString());
});

test("the page follows the next round to its cancellation, and earlier rounds stay selectable", async () => {
  await committee.createRound("--close +1h --title", "Week 13");
  await waitForText(visitor, "Week 13");
  await committee.run("exchange cancel --round 2 --reason storm");
  await waitForText(visitor, "The round was cancelled, and nothing was decrypted.");
  await visitor.getByLabel("Round", { exact: true }).selectOption("Round 1");
  await waitForFigure(visitor, "Bids counted", "33");
  assert.ok(visitor.url().endsWith("#round/1"));
});

test("no page had a script error, broke its policy or contacted another host", () => {
  assert.deepEqual(incidents, []);
});

test("every screen was accessible, and fitted a phone and a desktop", () => {
  assert.deepEqual(layoutFaults, []);
});
