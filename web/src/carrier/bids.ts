// The state of each saved bid, the progress of a submission, and the files to keep.

import type { ItemView } from "tally-web";

import type { Monitor } from "../monitor";
import { Actions, saveFile } from "../ui/actions";
import {
  type Child,
  createBadge,
  createCard,
  createChangeGuard,
  createElement,
  createFigures,
  createHint,
  createNotice,
  createRow,
  setChildren,
} from "../ui/dom";
import { formatCount } from "../ui/format";
import { LaneTable, renderLane } from "../ui/table";
import { STOLEN_KEY_ADVICE } from "./confirmation";
import { type SavedRow, formatBidPrice, listSavedRows, renderItem } from "./items";
import { type Session, isUndecided, isUnsent } from "./session";

const PENDING_COMPARISON_NOTICE =
  "So far only one node has listed your bids, so some from another device may be missing. The page asks more nodes within a few minutes.";

const UNANSWERED_NOTICE =
  "No node is answering. Your connection or the committee may be down; the page keeps trying.";

const STATES: Record<string, (item: ItemView) => boolean> = {
  Accepted: (item) => item.status === "accepted",
  Refused: (item) => item.status === "refused",
  "Not yet known": isUndecided,
  "Not sent": isUnsent,
};

/** Returns the progress of the running task, and the error of the last one. */
export function createProgressCard(session: Session): HTMLElement {
  const label = createElement("p", { role: "status" });
  const bar = createElement("progress", { ariaLabel: "Progress" });
  const errors = createElement("div");
  const card = createElement("section", { className: "card" }, label, bar, errors);
  const guard = createChangeGuard();
  session.subscribe(() => {
    const { task, deliveryCount, isUnanswered, error, mergeReport } = session;
    label.hidden = bar.hidden = !task && deliveryCount === 0;
    card.hidden = bar.hidden && !error && !mergeReport;
    const text = task
      ? `${task.label}…`
      : "Sending, and waiting for receipts. Keep this page open; after a reload it continues with the same bids.";
    if (task?.fraction === undefined) bar.removeAttribute("value");
    else bar.value = task.fraction;
    guard([text, isUnanswered, error, mergeReport], () => {
      label.textContent = text;
      setChildren(
        errors,
        isUnanswered && createNotice("warning", UNANSWERED_NOTICE),
        error && createNotice("error", error),
        mergeReport &&
          createNotice(
            mergeReport.hasConflict ? "warning" : "good",
            mergeReport.sentences.join(" "),
          ),
      );
    });
  });
  return card;
}

function createNextSteps(session: Session, actions: Actions): Child[] {
  const send = () => void session.resendUndecided("bid");
  const isStalled =
    session.deliveryCount === 0 && session.lanes.some((saved) => isUndecided(saved.bid));
  return isStalled
    ? [
        createNotice(
          "warning",
          "A bid that is not yet known may still be counted. Asking again is safe.",
          createRow(actions.createButton("Ask again", send, "primary")),
        ),
      ]
    : [];
}

function renderStatus(session: Session, { lane, saved }: SavedRow): Child[] {
  if (session.isCancelled) return [createBadge("neutral", "Cancelled")];
  if (session.round.withdrawnLanes.has(lane.index))
    return [createBadge("warning", "Lane withdrawn")];
  const { displacedPrices } = session;
  return [
    ...renderItem(saved.bid),
    saved.isUnconfirmed && createHint("From another device."),
    displacedPrices.has(lane.index) &&
      createHint(
        `This browser's ${formatBidPrice(displacedPrices.get(lane.index), lane)} does not count: the first bid is final.`,
      ),
  ];
}

function renderSummary(session: Session, monitor: Monitor, actions: Actions): Child[] {
  const { lanes, displacedPrices, round } = session;
  if (session.isCancelled)
    return [
      createNotice(
        "warning",
        "The round was cancelled, so none of these bids counts. They are not carried over to the next round.",
      ),
    ];
  const figures = Object.entries(STATES).flatMap(([state, isInState]): [string, string][] => {
    const count = lanes.filter((saved) => isInState(saved.bid)).length;
    return count > 0 || state === "Accepted" ? [[state, formatCount(count)]] : [];
  });
  const unconfirmedCount = lanes.filter((saved) => saved.isUnconfirmed).length;
  const hasAcceptedBid = lanes.some(({ bid }) => bid.status === "accepted");
  const saveCalendar = () =>
    saveFile(`round-${round.terms.id}-claim.ics`, monitor.createClaimCalendar(round));
  return [
    createFigures(figures),
    unconfirmedCount > 0 &&
      createNotice(
        displacedPrices.size > 0 ? "warning" : "neutral",
        `Sent with your key from another device: ${formatCount(unconfirmedCount, "bid")}. `,
        displacedPrices.size > 0 &&
          `This browser's price does not count on ${formatCount(displacedPrices.size, "lane")}. `,
        STOLEN_KEY_ADVICE,
      ),
    ...createNextSteps(session, actions),
    hasAcceptedBid &&
      !round.hasResult &&
      createElement(
        "p",
        {},
        "A bid wins nothing unless you claim it. The page does that after the close if it still shows this round and is unlocked. Otherwise come back in the claim period.",
      ),
    hasAcceptedBid &&
      (!round.hasResult || session.isClaiming) &&
      createRow(actions.createButton("Add the claim deadline to a calendar", saveCalendar)),
  ];
}

export function createBidsCard(session: Session, monitor: Monitor): HTMLElement {
  const actions = new Actions();
  const table = new LaneTable<SavedRow>({
    label: "bids",
    getLane: (row) => row.lane,
    filters: Object.fromEntries(
      Object.entries(STATES).map(([name, isInState]) => [
        name,
        (row: SavedRow) => isInState(row.saved.bid),
      ]),
    ),
    columns: [
      { title: "Lane", className: "wide", render: (row) => renderLane(row.lane) },
      {
        title: "Your bid",
        className: "number",
        render: (row) => formatBidPrice(row.saved.price, row.lane),
      },
      { title: "Status", className: "double", render: (row) => renderStatus(session, row) },
    ],
  });
  const summary = createElement("div", { role: "status" });
  const { id } = session.round.terms;
  const card = createCard(
    "Your bids",
    summary,
    table.element,
    createRow(
      actions.createButton("Download receipts", () =>
        saveFile(`round-${id}-receipts.csv`, session.exportReceipts()),
      ),
      actions.createButton("Download saved bids", () =>
        saveFile(session.bookFileName, session.exportBook()),
      ),
    ),
    createHint(
      "This browser verified every answer against the committee's signatures. Receipts reveal no price. The saved bids do, so keep that file private.",
    ),
    actions.errors,
  );
  const guard = createChangeGuard();
  session.subscribe(() =>
    guard([session.lanes, session.deliveryCount === 0], () => {
      card.hidden = session.lanes.length === 0;
      setChildren(summary, ...renderSummary(session, monitor, actions));
      const getRank = (row: SavedRow) =>
        Number(!row.saved.bid.refusal && !session.displacedPrices.has(row.lane.index));
      table.setRows(
        listSavedRows(session).sort((first, second) => getRank(first) - getRank(second)),
      );
    }),
  );
  return card;
}

/** Returns the control that loads bids saved by another browser or by `tally carrier`. */
export function createRestoreCard(session: Session): HTMLElement {
  const actions = new Actions();
  const restore = async (bytes: Uint8Array) => {
    await session.mergeBook(bytes);
    scrollTo({ top: 0 });
  };
  const recoveryErrors = createElement("div");
  const guard = createChangeGuard();
  session.subscribe(() => {
    // After the result, the card of the awards has the message.
    const message = session.round.hasResult ? undefined : session.recoveryError;
    const isPending =
      session.isComparisonPending && !session.round.hasResult && !session.isCancelled;
    guard([message, isPending], () =>
      setChildren(
        recoveryErrors,
        message
          ? createNotice("warning", message)
          : isPending && createNotice("neutral", PENDING_COMPARISON_NOTICE),
      ),
    );
  });
  return createCard(
    "Bids made elsewhere",
    createHint(
      "Accepted bids return from the nodes when you unlock the key. To add unsent or refused ones from another browser or from the tally command, load its saved bids.",
    ),
    recoveryErrors,
    createRow(
      actions.createButton("Check for new bids", () => session.checkOtherDevices()),
      actions.createFileButton("Load saved bids", "", restore),
    ),
    actions.errors,
  );
}
