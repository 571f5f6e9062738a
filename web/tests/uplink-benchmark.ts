// Measures one carrier's upload from the command or the page, over a link that the kernel limits in
// both directions, against 21 nodes with TLS, 3,000 lanes and 40,000 carriers.
//
// Usage: npm run benchmark:uplink -- command|page KBIT BIDS [LEAD_S]
//
// With LEAD_S, the bids are prepared without the limit, and sent that long before the close.
// It needs Linux and `tc`. The npm script runs it in a network namespace of its own.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { generateKeyPairSync } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

import { clickButton, importKey, launchBrowser, openPage, uploadFile } from "./browser";
import { Committee } from "./committee";

/** The queue of a typical modem. */
const QUEUE_SIZE = 64_000;
/** The Ethernet, IP and TCP headers of a packet. */
const HEADER_SIZE = 66;
/** With the four steps per element that 40,000 carriers allow. */
const BID_SIZE = 2_944;
const [UPLINK, DOWNLINK] = [10, 20];
const UNLIMITED_KBIT = 1_000_000;
/** The time for key generation and encryption before a timed upload. */
const PREPARATION_S = 100;

function runCommand(command: string): string {
  const [program = "", ...words] = command.split(" ");
  return execFileSync(program, words, { encoding: "utf8" });
}

function setRate(kbit: number): void {
  for (const id of [UPLINK, DOWNLINK])
    runCommand(
      `tc class replace dev lo parent 1: classid 1:${id} htb rate ${kbit}kbit quantum 1500`,
    );
}

function limitLink(committee: Committee, kbit: number): void {
  runCommand("tc qdisc add dev lo root handle 1: htb");
  setRate(kbit);
  for (const [id, field] of [
    [UPLINK, "dport"],
    [DOWNLINK, "sport"],
  ] as const) {
    runCommand(`tc qdisc add dev lo parent 1:${id} handle ${id}: bfifo limit ${QUEUE_SIZE}`);
    for (const { apiUrl } of committee.nodes)
      runCommand(
        `tc filter add dev lo parent 1: prio 1 u32 match ip ${field} ${new URL(apiUrl).port} 0xffff flowid 1:${id}`,
      );
  }
}

/** Returns the TCP payload that has crossed one direction, with TLS and retransmissions. */
function countBytes(id: number): number {
  const queues = JSON.parse(runCommand("tc -s -j qdisc show dev lo")) as {
    handle: string;
    bytes: number;
    packets: number;
  }[];
  const queue = queues.find(({ handle }) => handle === `${id}:`);
  return queue ? queue.bytes - HEADER_SIZE * queue.packets : 0;
}

const [client, ...numbers] = process.argv.slice(2);
const [kbit = 0, bidCount = 0, leadSeconds] = numbers.map(Number);
assert.ok(
  (client === "command" || client === "page") && kbit > 0 && bidCount > 1,
  "usage: npm run benchmark:uplink -- command|page KBIT BIDS [LEAD_S]",
);
assert.doesNotMatch(runCommand("ip link show lo"), /LOWER_UP/, "expected a new network namespace");

/** Prints the time and bytes of `runStep`, and the text that it returns. */
async function measureStep(name: string, runStep: () => Promise<string>): Promise<void> {
  const [startMs, oldSent, oldReceived] = [
    performance.now(),
    countBytes(UPLINK),
    countBytes(DOWNLINK),
  ];
  const outcome = await runStep().catch(
    (error: unknown) => `failed: ${String(error).slice(0, 300)}`,
  );
  const [sent, received] = [countBytes(UPLINK) - oldSent, countBytes(DOWNLINK) - oldReceived];
  const seconds = ((performance.now() - startMs) / 1e3).toFixed(1);
  const ratio = (sent / (bidCount * BID_SIZE)).toFixed(3);
  console.log(
    `${name}: ${seconds} s, sent ${sent} (${ratio} of the bids), received ${received}; ${outcome}`,
  );
}

function createRoster(carrierCount: number): string {
  const rows = Array.from({ length: carrierCount }, (_, index) => {
    const key = generateKeyPairSync("ed25519").publicKey.export({ type: "spki", format: "der" });
    return `MC-${index},${key.subarray(-32).toString("hex")},active\n`;
  });
  return `carrier_id,public_key,status\n${rows.join("")}`;
}

runCommand("ip link set lo up mtu 1500 gso_max_segs 1");
const committee = new Committee();
await committee.start(21, "https");
committee.writeFile("roster.csv", createRoster(39_995));
const laneIds = Array.from({ length: 3_000 }, (_, index) => `L${index}`);
const lanes = laneIds.map(
  (id, index) => `${id},City ${index % 89},City ${index % 97},${500 + index},5,1`,
);
const sendTimeMs = Math.ceil(Date.now() / 1e3 + PREPARATION_S) * 1e3;
const closeTime = new Date(sendTimeMs + (leadSeconds ?? 3_600) * 1e3)
  .toISOString()
  .replace(".000", "");
await committee.openRound(
  ["lane_id,origin,destination,min_price,price_step,demand", ...lanes].join("\n"),
  `--close ${closeTime}`,
);
const prices = laneIds.slice(0, bidCount).map((id, index) => `${id},${1000 + index}`);
const sheet = ["lane_id,price", ...prices].join("\n");
limitLink(committee, leadSeconds === undefined ? kbit : UNLIMITED_KBIT);
const copySeconds = (8 * bidCount * BID_SIZE) / kbit / 1e3;
console.log(
  `${client}, ${kbit} kbit/s: one copy of ${bidCount} bids takes ${copySeconds.toFixed(1)} s`,
);

async function waitForSendTime(): Promise<void> {
  if (leadSeconds === undefined) return;
  assert.ok(Date.now() < sendTimeMs, `the preparation took more than ${PREPARATION_S} s`);
  setRate(kbit);
  await sleep(sendTimeMs - Date.now());
}

async function measureCommand(): Promise<void> {
  const sheetPath = committee.writeFile("prices.csv", sheet);
  await measureStep("prepare", () =>
    committee.run("carrier prepare", sheetPath).then(() => "done"),
  );
  await waitForSendTime();
  await measureStep("submit", async () => {
    // The exit code is not 0 if a bid is refused.
    const output = await committee.run("carrier submit").catch((error: unknown) => {
      const { stdout, stderr } = error as { stdout: string; stderr: string };
      return stdout + stderr;
    });
    return /^.*\d accepted.*$/m.exec(output)?.[0] ?? output.slice(-300);
  });
}

async function measurePage(): Promise<void> {
  const browser = await launchBrowser("--ignore-certificate-errors");
  const page = await openPage(browser, "about:blank");
  page.setDefaultTimeout(120_000 + 4e3 * copySeconds);
  const sendButton = page.getByRole("button", { name: "Encrypt and send" });
  await measureStep("prepare", async () => {
    await page.goto(`${committee.pageUrl}#bid`);
    await importKey(page, committee.readFile("carrier/secret.key"));
    await uploadFile(page, "Upload a filled-in sheet", "prices.csv", sheet);
    await clickButton(page, "Review bids");
    await clickButton(page, "Encrypt, send later");
    await clickButton(page, "Review and send");
    await sendButton.click({ trial: true });
    return "done";
  });
  await waitForSendTime();
  await measureStep("submit", async () => {
    await sendButton.click();
    const notice = page.getByText("Sending, and waiting for receipts");
    await notice.waitFor();
    await notice.waitFor({ state: "hidden" });
    return `${await page.locator('dt:text-is("Accepted") + dd').first().innerText()} accepted`;
  });
  await browser.close();
}

await (client === "command" ? measureCommand() : measurePage());
committee.stop();
