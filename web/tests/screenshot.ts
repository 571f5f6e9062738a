// Runs a round of made-up bids on 21 local nodes, and saves docs/images/round-page.png:
// `npm run screenshot`.

import { join } from "node:path";

import { getCard, launchBrowser, openPage } from "./browser";
import { Committee } from "./committee";

const CARRIER_COUNT = 40;
/** The id, origin, destination, lowest price, price step and demand. */
const LANES = [
  ["CHI-DAL", "Chicago, IL", "Dallas, TX", 1500, 5, 12],
  ["ATL-MIA", "Atlanta, GA", "Miami, FL", 1100, 5, 8],
  ["LAX-PHX", "Los Angeles, CA", "Phoenix, AZ", 700, 2.5, 20],
  ["YUL-NYC", "Montréal, QC", "New York, NY", 1200, 5, 30],
] as const;

function createPriceSheet(carrierIndex: number): string {
  const rows = LANES.flatMap(([id, , , minPrice, priceStep], laneIndex) => {
    if (carrierIndex >= CARRIER_COUNT - 6 * laneIndex) return [];
    // The sum of two scattered numbers is more often near the middle of the grid.
    const step = ((carrierIndex * (37 + 6 * laneIndex)) % 113) + ((carrierIndex * 71) % 127);
    return [`${id},${minPrice + priceStep * step}`];
  });
  return ["lane_id,price", ...rows].join("\n");
}

const committee = new Committee();
await committee.start(21);
const ids = Array.from({ length: CARRIER_COUNT }, (_, index) => `MC-${1000 + index}`);
for (const id of ids) await committee.run(`carrier init ${id} --directory ${id}`);
await committee.run("exchange roster enrol", ...ids.map((id) => `${id}/enrolment.toml`));
const laneRows = LANES.map((lane) => JSON.stringify(lane).slice(1, -1));
committee.writeFile(
  "lanes.csv",
  ["lane_id,origin,destination,min_price,price_step,demand", ...laneRows].join("\n"),
);
await committee.run("exchange create --lanes lanes.csv --close +45s --title", "Dry van, week 12");
await Promise.all(
  ids.map((id, index) =>
    committee.run(
      `carrier submit --directory ${id}`,
      committee.writeFile(`${id}.csv`, createPriceSheet(index)),
    ),
  ),
);
await committee.run("round result --wait 5m");

const browser = await launchBrowser();
const page = await openPage(browser, committee.pageUrl);
await page.setViewportSize({ width: 1000, height: 1200 });
await page.locator(".sparkline").first().waitFor();
const table = await getCard(page, "Results").getByRole("table").boundingBox();
await page.screenshot({
  path: join(import.meta.dirname, "../../docs/images/round-page.png"),
  clip: { x: 0, y: 0, width: 1000, height: (table?.y ?? 0) + (table?.height ?? 0) },
});
await browser.close();
committee.stop();
