// A bid from the page to a committee of full size whose nodes terminate TLS.

import assert from "node:assert/strict";
import { X509Certificate, createHash } from "node:crypto";
import { test } from "node:test";

import { clickButton, importKey, launchBrowser, openPage, waitForFigure } from "./browser";
import { Committee } from "./committee";

test("21 nodes accept a bid over HTTPS", async (context) => {
  const committee = new Committee();
  context.after(() => committee.stop());
  await committee.start(21, "https");
  await committee.openRound(
    "lane_id,origin,destination,min_price,price_step,demand\nL1,Reno NV,Boise ID,1000,5,1\n",
  );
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
  await importKey(page, committee.readFile("carrier/secret.key"));
  await page.getByLabel("Price for lane L1").fill("1851");
  await clickButton(page, "Review bids");
  await clickButton(page, "Encrypt and send");
  await waitForFigure(page, "Accepted", "1");
  assert.deepEqual([...protocols], ["https:"]);
});
