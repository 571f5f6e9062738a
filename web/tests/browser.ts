// Drives the page in headless Chromium as a user does, by roles and labels.

import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";

import axe from "axe-core";
import { type Browser, type Locator, type Page, type Route, chromium } from "playwright-core";

import { TIMEOUT_MS, waitUntil } from "./committee";

export const PASSPHRASE = "correct freight staple";
const DESKTOP = { width: 1280, height: 900 };
const TABLET = { width: 740, height: 1024 };
/** The narrowest window in which tables have columns. */
const SMALL_DESKTOP = { width: 960, height: 900 };
export const PHONE = { width: 360, height: 740 };
const MIN_LANE_WIDTH = 150;

export function findProgram(name: string): string {
  return execFileSync("which", [name], { encoding: "utf8" }).trim();
}

export function launchBrowser(...extraArguments: string[]): Promise<Browser> {
  const executablePath = findProgram(process.env.CHROMIUM ?? "chromium");
  return chromium.launch({ executablePath, args: ["--disable-quic", ...extraArguments] });
}

/** Opens `url` in a browser profile of its own. */
export async function openPage(
  browser: Browser,
  url: string,
  preparePage?: (page: Page) => Promise<void> | void,
): Promise<Page> {
  const context = await browser.newContext({ viewport: DESKTOP });
  context.setDefaultTimeout(TIMEOUT_MS);
  const page = await context.newPage();
  await preparePage?.(page);
  await page.goto(url);
  return page;
}

export async function disconnect(page: Page): Promise<void> {
  await page.route("**/v1/**", (route) => route.abort("internetdisconnected"));
}

/**
 * Lets `handleRoute` answer the requests that match `pattern`. If it fails, as it does for a reset
 * connection or a closed page, the request fails too, and the test continues.
 */
export async function interceptRequests(
  page: Page,
  pattern: string | RegExp,
  handleRoute: (route: Route) => Promise<void>,
): Promise<void> {
  await page.route(pattern, (route) =>
    handleRoute(route).catch(() => route.abort().catch(() => undefined)),
  );
}

export interface DelayedRequests {
  waitForRequest: () => Promise<void>;
  release: () => Promise<void>;
}

/**
 * Delays the further requests of the loaded `page` that match `pattern`, until they are released.
 * The page's timeouts do not abort them, so its state does not depend on the duration of the test.
 */
export async function delayRequests(page: Page, pattern: RegExp): Promise<DelayedRequests> {
  const state = await page.evaluateHandle<{ count: number; release: () => void }>(`(() => {
    const [state, realFetch] = [{ count: 0 }, fetch];
    let delay = new Promise((resolve) => (state.release = () => resolve((delay = undefined))));
    window.fetch = async (url, options) => {
      if (!delay || !${String(pattern)}.test(url)) return realFetch(url, options);
      state.count++;
      await delay;
      return realFetch(url, { ...options, signal: undefined });
    };
    return state;
  })()`);
  return {
    waitForRequest: () =>
      waitUntil(`the page requests ${String(pattern)}`, () =>
        state.evaluate(({ count }) => count > 0),
      ),
    release: () => state.evaluate(({ release }) => release()),
  };
}

/** Adds the text of the page to the error of `action` on `locator`. */
async function reportPageText(locator: Locator, action: Promise<void>): Promise<void> {
  await action.catch(async (error: unknown) => {
    const text = await locator.page().evaluate<string>("document.body.innerText").catch(String);
    throw new Error(`${String(error)}\nThe page shows: ${text.slice(0, 4_000)}`, { cause: error });
  });
}

export function getCard(page: Page, name: string): Locator {
  return page.getByRole("region", { name, exact: true });
}

export function getRow(parent: Locator, text: string): Locator {
  return parent.getByRole("row").filter({ hasText: text });
}

function getButton(page: Page, name: string | RegExp): Locator {
  return page.getByRole("button", { name, exact: true });
}

/** Waits for the button's last action to end, since it ignores clicks until then. */
export async function clickButton(page: Page, name: string | RegExp): Promise<void> {
  const button = getButton(page, name).and(page.locator(":not([aria-busy])"));
  await reportPageText(button, button.click());
}

/** Waits until the browser has stored a record whose name matches `pattern`. */
export async function waitForRecord(page: Page, pattern: RegExp): Promise<void> {
  await waitUntil(`a record matches ${String(pattern)}`, async () => {
    const names = await page.evaluate<string[]>(`new Promise((resolve) => {
      indexedDB.open("tally").onsuccess = ({ target: { result: database } }) => {
        const request = database.transaction("records").objectStore("records").getAllKeys();
        request.onsuccess = () => (database.close(), resolve(request.result));
      };
    })`);
    return names.some((name) => pattern.test(name));
  });
}

export async function waitForText(parent: Page | Locator, text: string | RegExp): Promise<void> {
  const element = parent.getByText(text).filter({ visible: true }).first();
  await reportPageText(element, element.waitFor());
}

/** Waits until the figure with `label` shows `value`. */
export async function waitForFigure(
  parent: Page | Locator,
  label: string,
  value: string,
): Promise<void> {
  const figure = parent.locator(`dt:text-is("${label}") + dd:text-is("${value}")`);
  await reportPageText(figure, figure.waitFor());
}

export async function downloadFile(
  page: Page,
  buttonName: string,
): Promise<{ name: string; content: Buffer }> {
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    clickButton(page, buttonName),
  ]);
  return { name: download.suggestedFilename(), content: readFileSync(await download.path()) };
}

export async function uploadFile(
  page: Page,
  buttonName: string,
  name: string,
  content: Buffer | string,
): Promise<void> {
  const [chooser] = await Promise.all([
    page.waitForEvent("filechooser"),
    clickButton(page, buttonName),
  ]);
  await chooser.setFiles({
    name,
    mimeType: "application/octet-stream",
    buffer: Buffer.from(content),
  });
  await getButton(page, buttonName).and(page.locator("[aria-busy]")).waitFor({ state: "hidden" });
}

/** Returns the ids of the lanes that the table with `label` shows for `query`. */
export async function searchLanes(page: Page, label: string, query: string): Promise<string[]> {
  await page.getByLabel(`Search ${label}`).evaluate((input: HTMLInputElement, value) => {
    input.value = value;
    input.dispatchEvent(new Event("input"));
  }, query);
  return page.getByRole("table", { name: label }).locator("td:first-child strong").allInnerTexts();
}

/** Types `price`, opens the review and presses its button `buttonName`. */
export async function reviewPrice(
  page: Page,
  laneId: string,
  price: string,
  buttonName = "Encrypt and send",
): Promise<void> {
  // The card ignores input while it saves the last review.
  await page.locator("[inert]").waitFor({ state: "detached" });
  await page.getByLabel(`Price for lane ${laneId}`).fill(price);
  await clickButton(page, "Review bids");
  await clickButton(page, buttonName);
}

export async function waitForBid(page: Page, laneId: string, ...texts: string[]): Promise<void> {
  for (const text of texts) await waitForText(getRow(getCard(page, "Your bids"), laneId), text);
}

export async function choosePassphrase(page: Page): Promise<void> {
  await page.getByLabel("New passphrase").fill(PASSPHRASE);
  await page.getByLabel("Repeat the passphrase").fill(PASSPHRASE);
  await clickButton(page, "Save the key");
  await waitForText(page, "Manage the key");
}

export async function importKey(page: Page, keyFile: Buffer): Promise<void> {
  await uploadFile(page, "Import a key file", "secret.key", keyFile);
  await choosePassphrase(page);
}

export async function unlockKey(page: Page, passphrase = PASSPHRASE): Promise<void> {
  await page.getByLabel("Passphrase").fill(passphrase);
  await clickButton(page, "Unlock");
}

/**
 * Returns the page's accessibility violations and horizontal overflow, at phone, tablet and
 * desktop widths. If `TALLY_SCREENSHOTS` names a directory, it also saves screenshots there.
 */
export async function findLayoutFaults(page: Page, name: string): Promise<string[]> {
  const faults: string[] = [];
  await page.evaluate(axe.source);
  for (const viewport of [PHONE, TABLET, SMALL_DESKTOP, DESKTOP]) {
    await page.setViewportSize(viewport);
    const directory = process.env.TALLY_SCREENSHOTS;
    if (directory) {
      const fullPage = (await page.getByRole("dialog").count()) === 0;
      await page.screenshot({ path: join(directory, `${name}-${viewport.width}.png`), fullPage });
    }
    const overflow = await page.evaluate(() => document.documentElement.scrollWidth - innerWidth);
    if (overflow > 0) faults.push(`${name} is ${overflow} px too wide at ${viewport.width} px`);
    // One evaluation finds and measures the cells, since a row that was replaced has no width.
    const laneWidths = await page.evaluate(() =>
      [...document.querySelectorAll("td.wide")]
        .filter((cell) => cell.checkVisibility())
        .map((cell) => cell.clientWidth),
    );
    if (laneWidths.some((width) => width < MIN_LANE_WIDTH))
      faults.push(`${name} squeezes the lanes' names at ${viewport.width} px`);
    const overflowing = await page
      .locator(":is(th, td):not(.wide):visible")
      .evaluateAll(
        (cells) => cells.find((cell) => cell.scrollWidth > cell.clientWidth + 1)?.textContent,
      );
    if (overflowing)
      faults.push(`${name}: "${overflowing}" overflows its cell at ${viewport.width} px`);
    const { violations } = await page.evaluate<axe.AxeResults>(
      "axe.run({ resultTypes: ['violations'] })",
    );
    faults.push(...violations.map(({ id, nodes }) => `${name}: ${id}: ${nodes[0]?.html ?? ""}`));
  }
  return faults;
}
