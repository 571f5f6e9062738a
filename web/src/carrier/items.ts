// How the state of a bid or claim is shown.

import type { ItemView, LaneView, SavedLaneView } from "tally-web";

import { type Child, createBadge, createHint } from "../ui/dom";
import { formatAmount } from "../ui/format";
import type { Session } from "./session";

export interface SavedRow {
  lane: LaneView;
  saved: SavedLaneView;
}

export function listSavedRows({ lanes, round }: Session): SavedRow[] {
  return lanes.flatMap((saved) => {
    const lane = round.lanes[saved.lane];
    return lane ? [{ lane, saved }] : [];
  });
}

export function formatBidPrice(price: string | undefined, lane: LaneView): string {
  return price === undefined ? "decoy" : formatAmount(price, lane);
}

export function renderItem({ isSent, status, refusal }: ItemView): Child[] {
  if (refusal)
    return [
      createBadge("error", `Refused: ${refusal.code.replaceAll("_", " ")}`),
      createHint(refusal.description),
      createHint(`Remedy: ${refusal.remedy}`),
    ];
  if (status === "accepted") return [createBadge("good", "Accepted")];
  return [isSent ? createBadge("warning", "Not yet known") : createBadge("neutral", "Not sent")];
}
