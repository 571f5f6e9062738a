// A carrier's bid and claim over HTTPS with HTTP/2, in the browser engines other than Chromium.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { delimiter, join } from "node:path";
import { after, before, test } from "node:test";

import { PASSPHRASE, findProgram } from "./browser";
import { Committee } from "./committee";
import { WebDriver } from "./webdriver";

const ENGINES = [
  ...(process.env.FIREFOX ?? "firefox-esr").split(delimiter).map((name) => ({
    name,
    program: process.env.GECKODRIVER ?? "geckodriver",
    capabilities: {
      "moz:firefoxOptions": {
        binary: findProgram(name),
        args: ["-headless"],
        // The nodes have IP addresses, so this only stops the browser's background requests.
        prefs: { "network.dns.disabled": true, "network.connectivity-service.enabled": false },
      },
    },
  })),
  { name: "WebKit", program: "WebKitWebDriver", capabilities: {} },
];
// WebKit's compiler threads signal the running thread, and a signal overwrites locals of its baseline
// WebAssembly code (journal/bug-webkit-stack-pointer.md). With this option, that thread waits for them.
process.env.JSC_useConcurrentJIT = "false";
const CARRIER_IDS = ["B", "C", "D", "E"];

const committee = new Committee();
const drivers = ENGINES.map((engine) => ({ ...engine, driver: new WebDriver() }));
let stopExtending: (() => Promise<void>) | undefined;

before(async () => {
  await committee.start(4, "https");
  await committee.openRound(
    "lane_id,origin,destination,min_price,price_step,demand,Equipment\nL1,Reno NV,Boise ID,USD 1000,5,1,Reefer\n",
    "--close +45s --claim-period 1h",
  );
  stopExtending = committee.keepRoundOpen();
  const otherIds = ["carrier", "F", ...CARRIER_IDS.slice(ENGINES.length)];
  for (const id of otherIds) await committee.submitPrices(id, "L1,1900");
});

after(async () => {
  await stopExtending?.();
  for (const { driver } of drivers) await driver.stop();
  committee.stop();
});

for (const [index, { name, program, capabilities, driver }] of drivers.entries()) {
  test(`${name} encrypts a sheet, gets its receipt and keeps it over a reload`, async () => {
    await driver.start(program, { ...capabilities, acceptInsecureCerts: true });
    const chooseFile = (label: string, path: string) =>
      driver.enterText(`//button[.="${label}"]/following-sibling::input`, path);
    const enterPassphrase = (label: string) =>
      driver.enterText(`//label[contains(., "${label}")]//input`, PASSPHRASE);
    const acceptedRow = `//tr[contains(., "1,855.00") and contains(., "Accepted")]`;

    await driver.sendCommand("/url", { url: `${committee.pageUrl}#bid` });
    await chooseFile(
      "Import a key file",
      join(committee.directory, CARRIER_IDS[index] ?? "", "secret.key"),
    );
    await enterPassphrase("New passphrase");
    await enterPassphrase("Repeat the passphrase");
    await driver.clickButton("Save the key");
    await chooseFile(
      "Upload a filled-in sheet",
      committee.writeFile("prices.csv", "lane_id,price\nL1,1851"),
    );
    await driver.clickButton("Review bids");
    await driver.clickButton("Encrypt and send");
    await driver.waitForElement(acceptedRow);
    await driver.waitForElement("//progress[@hidden]");
    await driver.sendCommand("/refresh", {});
    await enterPassphrase("Passphrase");
    await driver.clickButton("Unlock");
    await driver.waitForElement(acceptedRow);

    // A node reports a direct connection only for a request over HTTP/2.
    const status = await driver.runScript<{ is_direct_connection?: boolean }>(
      `return fetch("${committee.nodes[0]?.apiUrl ?? ""}/v1/status").then((reply) => reply.json())`,
    );
    assert.equal(status.is_direct_connection, true);

    const background = await driver.runScript(
      "return getComputedStyle(document.querySelector('.card')).backgroundColor",
    );
    assert.equal(background, "rgb(255, 255, 255)");
    const directory = process.env.TALLY_SCREENSHOTS;
    if (directory)
      writeFileSync(
        join(directory, `engine-${index}.png`),
        await driver.sendCommand<string>("/screenshot"),
        "base64",
      );
  });
}

for (const { name, driver } of drivers) {
  test(`${name} claims after the result`, async () => {
    await stopExtending?.();
    await driver.waitForElement(`//p[contains(., "has received your claim on 1 lane")]`);
  });
}
