// The state of each saved bid, the progress of a submission, and the files to keep.

import type { ItemView } from "tally-web";

import { Actions, saveFile } from "../ui/actions";
import {
  type Child,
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
import { type SavedRow, formatBidPrice, listSavedRows, renderItem } from "./items";
import { type Session, isUndecided, isUnsent } from "./session";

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
    const { task, deliveryCount, error, mergeReport } = session;
    label.hidden = bar.hidden = !task && deliveryCount === 0;
    card.hidden = bar.hidden && !error && !mergeReport;
    const text = task
      ? `${task.label}…`
      : "Sending, and waiting for receipts. Keep this page open; after a reload it continues with the same bids.";
    if (task?.fraction === undefined) bar.removeAttribute("value");
    else bar.value = task.fraction;
    guard([text, error, mergeReport], () => {
      label.textContent = text;
      setChildren(
        errors,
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

export function createBidsCard(session: Session): HTMLElement {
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
      { title: "Status", className: "double", render: (row) => renderItem(row.saved.bid) },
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
      const counts = Object.entries(STATES).map(
        ([state, isInState]) =>
          [state, session.lanes.filter((saved) => isInState(saved.bid)).length] as const,
      );
      const figures = counts
        .filter(([state, count]) => count > 0 || state === "Accepted")
        .map(([state, count]): [string, string] => [state, formatCount(count)]);
      setChildren(summary, createFigures(figures), ...createNextSteps(session, actions));
      const getRank = (row: SavedRow) => (row.saved.bid.refusal ? 0 : 1);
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
  return createCard(
    "Bids made elsewhere",
    createHint(
      "Accepted bids return from the committee by themselves. To add unsent or refused ones from another browser or from the tally command, load its saved bids.",
    ),
    createRow(actions.createFileButton("Load saved bids", "", restore)),
    actions.errors,
  );
}
