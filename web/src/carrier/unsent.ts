// Tells the carrier about prices that have not been sent, before and after the close.

import type { Monitor } from "../monitor";
import { Actions } from "../ui/actions";
import {
  createChangeGuard,
  createElement,
  createNotice,
  createRow,
  createUserText,
  setChildren,
} from "../ui/dom";
import { formatCount } from "../ui/format";
import type { PricesCard } from "./prices";
import { type Session, isUnsent } from "./session";

const MAX_LISTED_LANE_COUNT = 20;

function createMissedNotice(laneIds: string[]): HTMLElement {
  const otherCount = laneIds.length - MAX_LISTED_LANE_COUNT;
  return createNotice(
    "error",
    createElement(
      "strong",
      {},
      `Not sent before the close: ${formatCount(laneIds.length, "price")}. `,
    ),
    "This browser made no bid on ",
    createUserText(laneIds.slice(0, MAX_LISTED_LANE_COUNT).join(", ")),
    otherCount > 0 ? ` and ${formatCount(otherCount, "other lane")}.` : ".",
  );
}

export function createUnsentNotice(
  session: Session,
  prices: PricesCard,
  monitor: Monitor,
): HTMLElement {
  const createReminder = (unsentCount: number, hasChanges: boolean) => {
    const actions = new Actions();
    return createNotice(
      "warning",
      createElement("strong", {}, `Not sent: ${formatCount(unsentCount, "bid")}. `),
      "Encrypted bids count only if you send them before the close.",
      hasChanges && " You have changed prices since, and the changes are not saved.",
      createRow(
        actions.createButton("Review and send", () => prices.openReview(), "primary"),
        actions.createButton("Discard unsent bids", () => void session.submitOffers([], false)),
      ),
      actions.errors,
    );
  };
  const element = createElement("div", { className: "unsent" });
  const guard = createChangeGuard();
  const render = () => {
    if (session.task) return;
    const isOpen = monitor.mayBeBidding;
    // A round whose ending is unknown may have been cancelled, and then no price was missed.
    const { phase } = monitor;
    const hasClosed =
      !isOpen && phase !== "cancelled" && (phase !== "ended" || session.round.hasResult);
    const missedLanes = hasClosed ? prices.listUnsentLanes() : [];
    const missedIds = missedLanes.flatMap(({ id, index }) =>
      session.round.withdrawnLanes.has(index) ? [] : id,
    );
    const unsentCount = isOpen ? session.lanes.filter((saved) => isUnsent(saved.bid)).length : 0;
    const hasChanges = prices.hasUnsavedChanges;
    guard([missedIds.join(), unsentCount, hasChanges], () =>
      setChildren(
        element,
        missedIds.length > 0 && createMissedNotice(missedIds),
        unsentCount > 0 && createReminder(unsentCount, hasChanges),
      ),
    );
  };
  prices.subscribe(render);
  monitor.subscribe(render);
  return element;
}
