// Checks any carrier's proof of its awards. It needs no key and no node.

import type { Network, ProvenAwardsView } from "tally-web";

import { Actions } from "./ui/actions";
import {
  createElement,
  createNotice,
  createRow,
  createUserText,
  formatError,
  openDialog,
} from "./ui/dom";
import { formatAmount, formatCount } from "./ui/format";

function renderAwards({ round, title, carrierId, lanes }: ProvenAwardsView): HTMLElement[] {
  const items = lanes.map((lane) =>
    createElement(
      "li",
      {},
      createUserText(lane.id),
      `: ${lane.units > 1 ? `${lane.units} x ` : ""}${formatAmount(lane.clearingPrice, lane)}`,
    ),
  );
  return [
    createNotice(
      "good",
      `The exchange awarded ${formatCount(lanes.length, "lane")} of round ${round} (`,
      createUserText(title),
      ") to ",
      createUserText(carrierId),
      ".",
    ),
    createElement("ul", {}, ...items),
  ];
}

export function openAwardCheck(network: Network): void {
  const [actions, result] = [new Actions(), createElement("div")];
  const checkFile = (bytes: Uint8Array) => {
    result.replaceChildren();
    try {
      result.append(...renderAwards(network.verifyAwardProof(bytes)));
    } catch (cause) {
      throw new Error(`The file proves no award: ${formatError(cause)}.`, { cause });
    }
  };
  const button = actions.createFileButton("Choose an award file", ".award", checkFile);
  openDialog("Check an award", createRow(button), actions.errors, result);
}
