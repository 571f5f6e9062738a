// The review of prices before they become final.

import type { LaneView, OfferView } from "tally-web";

import {
  type Child,
  createBadge,
  createElement,
  createHint,
  createNotice,
  openRoundDialog,
} from "../ui/dom";
import { formatCount } from "../ui/format";
import { LaneTable, renderLaneDetails } from "../ui/table";
import { formatBidPrice } from "./items";

export interface OfferRow {
  lane: LaneView;
  offer: OfferView;
  isWithdrawn: boolean;
}

function renderOffer({ lane, offer, isWithdrawn }: OfferRow): Child[] {
  return [
    createElement("strong", {}, formatBidPrice(offer.roundedPrice, lane)),
    offer.isRoundedUp && createHint("rounded up"),
    offer.isHidden && createElement("div", {}, createBadge("warning", "Hidden in the sheet")),
    isWithdrawn && createElement("div", {}, createBadge("warning", "Lane withdrawn")),
  ];
}

/** `discardedCount` is the number of unsent bids that `rows` no longer has. */
export function openReviewDialog(
  rows: OfferRow[],
  discardedCount: number,
  onSubmit: (shouldSend: boolean) => void,
): void {
  const table = new LaneTable<OfferRow>({
    label: "preview",
    getLane: (row) => row.lane,
    filters: {
      "Rounded up": (row) => row.offer.isRoundedUp,
      "Hidden in the sheet": (row) => row.offer.isHidden,
    },
    columns: [
      { title: "Lane", className: "wide", render: (row) => renderLaneDetails(row.lane) },
      {
        title: "You entered",
        className: "number",
        render: (row) => formatBidPrice(row.offer.enteredPrice, row.lane),
      },
      { title: "Your bid", className: "number double", render: renderOffer },
    ],
  });
  table.setRows(rows);
  const submit = (shouldSend: boolean) => {
    dialog.close();
    onSubmit(shouldSend);
  };
  const roundedCount = rows.filter((row) => row.offer.isRoundedUp).length;
  const hiddenCount = rows.filter((row) => row.offer.isHidden).length;
  const withdrawnCount = rows.filter((row) => row.isWithdrawn).length;
  const dialog = openRoundDialog(
    `Review ${formatCount(rows.length, "bid")}`,
    createNotice(
      "warning",
      createElement("strong", {}, "The first bid on a lane is final. "),
      "Once sent, it cannot be changed or withdrawn.",
      roundedCount > 0 &&
        ` Rounded up to the lane's price grid: ${formatCount(roundedCount, "price")}.`,
      hiddenCount > 0 &&
        ` From hidden rows or columns of the sheet: ${formatCount(hiddenCount, "price")}.`,
      withdrawnCount > 0 &&
        ` On lanes that the exchange has withdrawn, where a bid wins nothing: ${formatCount(withdrawnCount, "price")}.`,
      discardedCount > 0 &&
        ` This discards ${formatCount(discardedCount, "unsent bid")} whose price you have cleared.`,
    ),
    table.element,
    createElement(
      "div",
      { className: "row submit" },
      createElement(
        "button",
        { className: "primary", onclick: () => submit(true) },
        "Encrypt and send",
      ),
      createElement("button", { onclick: () => submit(false) }, "Encrypt, send later"),
    ),
  );
}
