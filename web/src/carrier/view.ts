// The carrier's view: its key, and then its prices, bids and claims in the selected round.

import type { Identity } from "tally-web";

import type { JobRunner } from "../jobs";
import type { LoadedRound, Monitor } from "../monitor";
import { createPreviousRoundLink } from "../round/previous";
import {
  createChangeGuard,
  createElement,
  createNotice,
  formatError,
  setChildren,
} from "../ui/dom";
import { startAutomaticClaims } from "./automatic-claim";
import { createAwardsCard } from "./awards";
import { createBidsCard, createProgressCard, createRestoreCard } from "./bids";
import { KeyCard } from "./key";
import { PricesCard } from "./prices";
import { Session, isUnsent } from "./session";
import { createUnsentNotice } from "./unsent";
import { KeyVault } from "./vault";

/** After a longer time in the background, the carrier may have bid from another device. */
const MAX_HIDDEN_DURATION_MS = 300_000;

/** Returns an element that shows what `load` resolves to, or its error. */
function createAsyncElement(load: () => Promise<HTMLElement[]>): HTMLElement {
  const element = createElement("div");
  load().then(
    (children) => setChildren(element, ...children),
    (error: unknown) => setChildren(element, createNotice("error", formatError(error))),
  );
  return element;
}

async function createSessionCards(
  round: LoadedRound,
  identity: Identity,
  monitor: Monitor,
  jobs: JobRunner,
): Promise<HTMLElement[]> {
  if ((await round.findCarrierId(identity)) === undefined) return [];
  const session = await Session.open(round, identity, monitor, jobs);
  const prices = new PricesCard(session, jobs);
  const [guard, biddingGuard] = [createChangeGuard(), createChangeGuard()];
  const availabilityGuard = createChangeGuard();
  monitor.subscribe(() => {
    // Bids that are unsent at the close may have been sent from another tab.
    biddingGuard([monitor.mayBeBidding], () => void session.adoptSavedBook());
    prices.element.hidden = !monitor.mayBeBidding;
    const { results, excerptLanes, withdrawnLanes } = round;
    guard([results, excerptLanes, withdrawnLanes, session.isCancelled, session.isClaiming], () =>
      session.refresh(),
    );
    session.followRound();
    const isAvailable = monitor.overview.availability === "available";
    availabilityGuard([isAvailable], () => {
      if (isAvailable) session.retrySteps();
    });
  });
  startAutomaticClaims(session, monitor);
  const unsentGuard = createChangeGuard();
  const reportUnsentBids = () => {
    const hasUnsentBids =
      prices.hasUnsavedChanges || session.lanes.some((lane) => isUnsent(lane.bid));
    unsentGuard([hasUnsentBids], () => monitor.setHasUnsentBids(hasUnsentBids));
  };
  setInterval(reportUnsentBids, 1_000);
  let hiddenSince: number | undefined;
  document.addEventListener("visibilitychange", () => {
    const isStale = Date.now() - (hiddenSince ?? Infinity) > MAX_HIDDEN_DURATION_MS;
    hiddenSince = document.hidden ? Date.now() : undefined;
    if (isStale && monitor.round === round && !session.awards.isFinal)
      void session.scheduleDeviceCheck();
  });
  addEventListener("beforeunload", (event) => {
    if (
      session.task ||
      session.deliveryCount > 0 ||
      (monitor.round === round && monitor.phase === "claiming" && !session.hasAllBids) ||
      (prices.hasUnsavedChanges && !prices.element.hidden)
    )
      event.preventDefault();
  });
  return [
    createProgressCard(session),
    createUnsentNotice(session, prices, monitor),
    createAwardsCard(session, monitor),
    createBidsCard(session, monitor),
    prices.element,
    createRestoreCard(session),
  ];
}

export function createCarrierView(monitor: Monitor, jobs: JobRunner): HTMLElement {
  return createAsyncElement(async () => {
    const container = createElement("div");
    // A session outlives the selection of another round, so that its deliveries continue.
    const sessionViews = new Map<LoadedRound, HTMLElement>();
    const guard = createChangeGuard();
    const showSession = () => {
      const { round } = monitor;
      const { identity } = keyCard;
      guard([round, identity], () => {
        if (round && identity && !sessionViews.has(round))
          sessionViews.set(
            round,
            createAsyncElement(() => createSessionCards(round, identity, monitor, jobs)),
          );
        setChildren(container, round && sessionViews.get(round));
      });
    };
    const keyCard = new KeyCard(await KeyVault.open(), monitor, showSession);
    monitor.subscribe(showSession);
    return [
      createPreviousRoundLink(monitor, "bid", "Your bids and awards"),
      keyCard.element,
      container,
    ];
  });
}
