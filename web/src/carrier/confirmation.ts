// A bid from another device may be from a stolen key, so it is claimed only after a review.

import { createElement, createNotice, createRow, openRoundDialog } from "../ui/dom";
import { formatCount } from "../ui/format";
import { LaneTable, renderLaneDetails } from "../ui/table";
import { type SavedRow, formatBidPrice, listSavedRows } from "./items";
import type { Session } from "./session";

export const STOLEN_KEY_ADVICE =
  "If a bid is not yours, someone has your key: tell the exchange, and have the key replaced.";

function openConfirmation(session: Session): void {
  const selected = new Set(session.unconfirmedLanes);
  const claimButton = createElement("button", {
    className: "primary",
    onclick: () => {
      dialog.close();
      void session.submitClaims([...selected]);
    },
  });
  const updateButton = () => {
    claimButton.textContent = `Confirm and claim ${formatCount(selected.size, "lane")}`;
    claimButton.disabled = selected.size === 0;
  };
  const renderCheckbox = ({ lane }: SavedRow) =>
    createElement("input", {
      type: "checkbox",
      checked: selected.has(lane.index),
      ariaLabel: `The bid on lane ${lane.id} is mine`,
      onchange: () => {
        if (!selected.delete(lane.index)) selected.add(lane.index);
        updateButton();
      },
    });
  const table = new LaneTable<SavedRow>({
    label: "bids from another device",
    getLane: (row) => row.lane,
    columns: [
      { title: "Lane", className: "wide", render: (row) => renderLaneDetails(row.lane) },
      {
        title: "Bid",
        className: "number",
        render: (row) => formatBidPrice(row.saved.price, row.lane),
      },
      { title: "Mine", render: renderCheckbox },
    ],
  });
  table.setRows(listSavedRows(session).filter((row) => selected.has(row.lane.index)));
  updateButton();
  const dialog = openRoundDialog(
    "Are these your bids?",
    createNotice(
      "warning",
      `A claimed bid can win its lane, and a claim is final. ${STOLEN_KEY_ADVICE}`,
    ),
    table.element,
    createElement("div", { className: "row submit" }, claimButton),
  );
}

export function createConfirmationNotice(session: Session): HTMLElement {
  const count = formatCount(session.unconfirmedLanes.length, "bid");
  const button = createElement(
    "button",
    { className: "primary", onclick: () => openConfirmation(session) },
    `Review ${count}`,
  );
  return createNotice(
    "warning",
    createElement("strong", {}, `Not claimed: ${count} from another device. `),
    "Confirm before the deadline that they are yours.",
    createRow(button),
  );
}
