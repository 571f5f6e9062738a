// A bid and a claim from the page to a committee of full size whose nodes terminate TLS.

import assert from "node:assert/strict";
import { X509Certificate, createHash } from "node:crypto";
import { test } from "node:test";

import {
  clickButton,
  importKey,
  launchBrowser,
  openPage,
  waitForFigure,
  waitForText,
} from "./browser";
import { Committee } from "./committee";

test("21 nodes accept a bid and its claim over HTTPS with HTTP/2", async (context) => {
  const committee = new Committee();
  context.after(() => committee.stop());
  await committee.start(21, "https");
  await committee.openRound(
    "lane_id,origin,destination,min_price,price_step,demand\nL1,Reno NV,Boise ID,1000,5,1\n",
    "--close +90s --claim-period 1h",
  );
  const stopExtending = committee.keepRoundOpen();
  context.after(stopExtending);
  for (const id of ["B", "C", "D", "E"]) await committee.submitPrices(id, "L1,1900");
  const { publicKey } = new X509Certificate(committee.readFile("api.pem"));
  const keyHash = createHash("sha256")
    .update(publicKey.export({ type: "spki", format: "der" }))
    .digest("base64");
  const browser = await launchBrowser(`--ignore-certificate-errors-spki-list=${keyHash}`);
  context.after(() => browser.close());
  const protocols = new Set<string>();
  const page = await openPage(browser, `${committee.pageUrl}#bid`, (page) => {
    page.on("request", (request) => {
      if (request.method() === "POST") protocols.add(new URL(request.url()).protocol);
    });
  });
  const [versions, devTools] = [
    new Set<string | undefined>(),
    await page.context().newCDPSession(page),
  ];
  await devTools.send("Network.enable");
  devTools.on("Network.responseReceived", ({ response }) => {
    if (response.url.includes("/v1/submissions")) versions.add(response.protocol);
  });
  await importKey(page, committee.readFile("carrier/secret.key"));
  await page.getByLabel("Price for lane L1").fill("1851");
  await clickButton(page, "Review bids");
  await clickButton(page, "Encrypt and send");
  await waitForFigure(page, "Accepted", "1");
  await stopExtending();
  await committee.run("round result --wait 5m");
  await waitForText(page, "has received your claim on 1 lane");
  assert.deepEqual([...versions], ["h2"]);
  assert.deepEqual([...protocols], ["https:"]);
});
