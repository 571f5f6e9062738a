// A carrier's page in a round whose roster is so large that the nodes are busy around the close.

import assert from "node:assert/strict";
import { test } from "node:test";

import {
  importKey,
  interceptRequests,
  launchBrowser,
  openPage,
  waitForBid,
  waitForText,
} from "./browser";
import { Committee, createRosterRows, waitUntil } from "./committee";

const PENDING_NOTICE = "So far only one node has listed your bids";

test("near the close, a page postpones the comparison of its bids and says so", async (context) => {
  const committee = new Committee();
  context.after(() => committee.stop());
  await committee.start(4);
  committee.writeFile("roster.csv", `carrier_id,public_key\n${createRosterRows(1_700)}`);
  await committee.openRound(
    "lane_id,origin,destination,min_price,price_step,demand\nL1,Reno,Boise,1000,10,1\n",
    "--close +45s",
  );
  const stopExtending = committee.keepRoundOpen();
  context.after(stopExtending);
  await committee.submitPrices("carrier", "L1,1200");
  const browser = await launchBrowser();
  context.after(() => browser.close());
  let isOmitting = true;
  let listCount = 0;
  const page = await openPage(browser, `${committee.pageUrl}#bid`, async (page) => {
    await interceptRequests(page, /carriers\/\w+\/submissions/, async (route) => {
      const url = new URL(route.request().url());
      // A node answers with an empty list if the request counts every accepted bid.
      if (isOmitting) url.searchParams.set("known_bids", "1");
      await route.fulfill({ response: await route.fetch({ url: url.href }) });
      listCount++;
    });
  });
  await importKey(page, committee.readFile("carrier/secret.key"));
  await waitForText(page, PENDING_NOTICE);
  await waitUntil("the page has a list of the key's bids", () => listCount > 0);
  // Each extension ends a poll, and three of them outlast the longest random delay.
  for (let count = 0; count < 3; count++) await page.waitForResponse(/certified_since/);
  assert.ok(await page.getByText(PENDING_NOTICE).isVisible());

  isOmitting = false;
  await stopExtending();
  await committee.run("exchange extend --close +1h");
  await waitForBid(page, "L1", "Accepted");
  await page.getByText(PENDING_NOTICE).waitFor({ state: "hidden" });
  await page.unrouteAll({ behavior: "ignoreErrors" });
});
