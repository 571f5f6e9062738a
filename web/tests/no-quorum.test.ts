// A bid that is sent, and a page that is reloaded, while the committee has no quorum.

import assert from "node:assert/strict";
import { test } from "node:test";

import {
  findLayoutFaults,
  importKey,
  launchBrowser,
  openPage,
  reviewPrice,
  unlockKey,
  waitForBid,
  waitForFigure,
  waitForText,
} from "./browser";
import { Committee, waitUntil } from "./committee";

test("a reload without a quorum resumes with the same bytes", async (context) => {
  const committee = new Committee();
  context.after(() => committee.stop());
  await committee.start(4);
  await committee.openRound(
    "lane_id,origin,destination,min_price,price_step,demand\nL1,Reno,Boise,1000,10,1\n",
  );
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const visitor = await openPage(browser, committee.pageUrl);
  await waitForFigure(visitor, "Live nodes (3 needed)", "4 of 4");
  const carrier = await openPage(browser, `${committee.pageUrl}#bid`);
  carrier.on("dialog", (dialog) => void dialog.accept());
  await importKey(carrier, committee.readFile("carrier/secret.key"));
  await carrier.getByLabel("Price for lane L1").waitFor();
  const uploads: (string | undefined)[] = [];
  // A bid that a node reports as stored is not uploaded again, so the first uploads are lost.
  let isDropping = true;
  await carrier.route("**/v1/submissions*", (route) => {
    uploads.push(route.request().postDataBuffer()?.toString("hex"));
    return isDropping ? route.abort() : route.continue();
  });

  await committee.runWhilePaused(committee.nodes.slice(2), async () => {
    await reviewPrice(carrier, "L1", "1900");
    await waitForBid(carrier, "L1", "Not yet known");
    await waitUntil("the bid is uploaded", () => uploads.length > 0);
    await waitForText(visitor, "Receipts are delayed: 2 of 4 nodes answer, and 3 are needed.");
    await carrier.reload();
    isDropping = false;
    await unlockKey(carrier, "not the passphrase");
    await waitForText(carrier, "The passphrase is wrong.");
    const uploadCount = uploads.length;
    const storageReport = carrier.waitForResponse(async (response) =>
      /"state":"(stored|replicated)"/.test(await response.text().catch(() => "")),
    );
    await unlockKey(carrier);
    await waitUntil("the bid is uploaded again", () => uploads.length > uploadCount);
    await storageReport;
    // This reload finds the bid stored on a node.
    await carrier.reload();
    await unlockKey(carrier);
    await waitForBid(carrier, "L1", "Not yet known");
    assert.deepEqual(await findLayoutFaults(carrier, "no-quorum"), []);
  });
  await waitForBid(carrier, "L1", "Accepted");
  assert.equal(new Set(uploads).size, 1);
});
