// Choosing and sending award claims, and the outcome of the draw.

import type { Monitor } from "../monitor";
import {
  type Child,
  createBadge,
  createCard,
  createChangeGuard,
  createElement,
  createHint,
  createNotice,
  createRow,
  setChildren,
} from "../ui/dom";
import { formatCount, formatPrice } from "../ui/format";
import { LaneTable, renderLane } from "../ui/table";
import { type SavedRow, formatBidPrice, listSavedRows, renderItem } from "./items";
import { type Session, isUndecided, isUnsent } from "./session";

export function createClaimsCard(session: Session, monitor: Monitor): HTMLElement {
  /** The user's choices. Without one, a lane is claimed unless that reveals the exact price. */
  const choices = new Map<number, boolean>();
  const isChosen = ({ saved }: SavedRow) =>
    choices.get(saved.lane) ?? !saved.claimOption?.revealsPrice;
  const isOpen = () => monitor.phase === "claiming";
  const listRows = () => listSavedRows(session).filter((row) => row.saved.claimOption);
  const listUnclaimedRows = () =>
    listRows().filter(({ saved }) => !saved.claim || isUnsent(saved.claim));

  const claimButton = createElement("button", { className: "primary" });
  claimButton.onclick = () =>
    void session.submitClaims(
      listUnclaimedRows()
        .filter(isChosen)
        .map((row) => row.saved.lane),
    );
  const retryButton = createElement(
    "button",
    { onclick: () => void session.resendUndecided("claim") },
    "Ask again",
  );
  const updateButtons = () => {
    const rows = listUnclaimedRows();
    const chosenCount = rows.filter(isChosen).length;
    claimButton.textContent = `Claim ${formatCount(chosenCount, "lane")}`;
    claimButton.hidden = !isOpen() || rows.length === 0;
    claimButton.disabled = chosenCount === 0 || session.task !== undefined;
    retryButton.hidden =
      session.deliveryCount > 0 || !session.lanes.some((saved) => isUndecided(saved.claim));
  };

  const renderClaim = (row: SavedRow): Child[] => {
    const { claim, claimOption } = row.saved;
    if (claimOption?.isAwarded) return [createBadge("good", "Awarded")];
    if (claimOption?.isAwarded === false && claim?.status === "accepted")
      return [createBadge("neutral", "Lost the draw")];
    if (claim?.isSent) return renderItem(claim);
    if (!isOpen()) return [createBadge("neutral", "Not claimed")];
    const checkbox = createElement("input", {
      type: "checkbox",
      checked: isChosen(row),
      ariaLabel: `Claim lane ${row.lane.id}`,
    });
    checkbox.onchange = () => {
      choices.set(row.saved.lane, checkbox.checked);
      updateButtons();
    };
    return [
      createElement(
        "label",
        { className: "choice" },
        checkbox,
        "Claim",
        claimOption?.revealsPrice && createBadge("warning", "Reveals your exact price"),
      ),
    ];
  };
  const table = new LaneTable<SavedRow>({
    label: "claims",
    getLane: (row) => row.lane,
    filters: {
      "Reveals the price": (row) => row.saved.claimOption?.revealsPrice === true,
      Awarded: (row) => row.saved.claimOption?.isAwarded === true,
    },
    columns: [
      { title: "Lane", className: "wide", render: (row) => renderLane(row.lane) },
      { title: "Your bid", className: "number", render: (row) => formatBidPrice(row.saved.price) },
      {
        title: "Clearing price",
        className: "number",
        render: (row) => formatPrice(row.saved.claimOption?.clearingPrice ?? ""),
      },
      { title: "Claim", className: "wide", render: renderClaim },
    ],
  });

  const explain = (rows: SavedRow[]): Child[] => {
    if (rows.length === 0)
      return [
        createHint(
          "None of your bids is at or below a clearing price, so there is nothing to claim.",
        ),
      ];
    if (session.round.documents.claims) {
      return [
        createElement(
          "p",
          {},
          `You were awarded ${formatCount(rows.filter((row) => row.saved.claimOption?.isAwarded).length, "lane")}.`,
        ),
      ];
    }
    const revealingRows = listUnclaimedRows().filter((row) => row.saved.claimOption?.revealsPrice);
    const chooseAll = () => {
      for (const row of revealingRows) choices.set(row.saved.lane, true);
      table.setRows(listRows());
      updateButtons();
    };
    return [
      createHint(
        "To be awarded a lane, claim it before the deadline. A claim is public and final, and proves that your bid is at or below the clearing price. Where claims exceed the demand, a public draw decides.",
      ),
      isOpen() &&
        revealingRows.length > 0 &&
        createNotice(
          "warning",
          `On ${formatCount(revealingRows.length, "lane")}, all bids up to the clearing price are at one price, so a claim reveals your exact price to everyone. These are claimed only if you select them. `,
          createElement("button", { className: "link", onclick: chooseAll }, "Select them all"),
        ),
    ];
  };
  const explanation = createElement("div");
  const card = createCard(
    "Your awards",
    explanation,
    table.element,
    createRow(claimButton, retryButton),
  );
  const guard = createChangeGuard();
  const render = () =>
    guard(
      [session.lanes, isOpen(), session.task === undefined, session.deliveryCount === 0],
      () => {
        card.hidden = !session.round.results || session.lanes.length === 0;
        if (card.hidden) return;
        const rows = listRows();
        setChildren(explanation, ...explain(rows));
        table.element.hidden = rows.length === 0;
        table.setRows(rows);
        updateButtons();
      },
    );
  session.subscribe(render);
  monitor.subscribe(render);
  return card;
}
