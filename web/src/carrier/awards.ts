// Claiming, and the outcome on each lane. The Rust client decides both.

import type { LaneView, OutcomeCode, OutcomeView } from "tally-web";

import type { Monitor } from "../monitor";
import { Actions, saveFile } from "../ui/actions";
import {
  type Child,
  type Tone,
  createBadge,
  createCard,
  createChangeGuard,
  createElement,
  createHint,
  createNotice,
  createRow,
  setChildren,
} from "../ui/dom";
import { formatAmount, formatCount } from "../ui/format";
import { LaneTable, renderLane } from "../ui/table";
import { createConfirmationNotice } from "./confirmation";
import { formatBidPrice, renderItem } from "./items";
import { type Session, isUndecided } from "./session";

interface Row {
  lane: LaneView;
  outcome: OutcomeView;
  /** Why the lane's declaration has no receipt, if it was sent and has none. */
  claimProblem: Child[];
}

/** Only an award is shown as a success. */
const BADGES: Record<OutcomeCode, [Tone, string]> = {
  awarded: ["good", "Awarded"],
  lost_draw: ["neutral", "Lost the draw"],
  bid_not_counted: ["neutral", "Not counted"],
  bid_unknown: ["warning", "Not yet known"],
  withdrawn: ["neutral", "Lane withdrawn"],
  relisted: ["warning", "Lane re-listed"],
  no_clearing_price: ["neutral", "No clearing price"],
  above_clearing_price: ["neutral", "Above the clearing price"],
  not_claimed: ["neutral", "Not claimed"],
  claimed: ["neutral", "Not decided yet"],
  can_claim: ["warning", "Not claimed yet"],
  invalid_notice: ["error", "Wrong notice"],
};

function listRows({ outcomes, lanes, round }: Session): Row[] {
  const claims = new Map(lanes.map((saved) => [saved.lane, saved.claim]));
  return outcomes.flatMap((outcome) => {
    const [lane, claim] = [round.lanes[outcome.lane], claims.get(outcome.lane)];
    const claimProblem =
      claim?.isSent && claim.status !== "accepted" ? [" Claim: ", ...renderItem(claim)] : [];
    return lane ? [{ lane, outcome, claimProblem }] : [];
  });
}

function renderClaimStep(session: Session, actions: Actions): Child[] {
  const count = session.claimableCount;
  const claimButton = actions.createButton(
    `Claim ${formatCount(count, "lane")}`,
    () => void session.submitClaims(),
    "primary",
  );
  claimButton.disabled = session.task !== undefined;
  const canRetry =
    session.deliveryCount === 0 && session.lanes.some(({ claim }) => isUndecided(claim));
  const receivedCount = session.lanes.filter(({ claim }) => claim?.status === "accepted").length;
  return [
    !session.hasAllBids &&
      createNotice(
        "warning",
        createElement("strong", {}, "Keep this page open. "),
        "It is still looking for bids that you sent from another device, which need a claim too.",
      ),
    count > 0 &&
      createNotice(
        "warning",
        "Keep this page open: it is about to claim, even if every bid has lost. A claim covers all your bids on cleared lanes, so nobody but the exchange can tell which of them qualify.",
        createRow(claimButton),
      ),
    session.unconfirmedLanes.length > 0 && createConfirmationNotice(session),
    receivedCount > 0 &&
      createElement(
        "p",
        {},
        `The committee has received your claim on ${formatCount(receivedCount, "lane")}. That is not an award: the exchange sends those after the claim period.`,
      ),
    canRetry &&
      createRow(actions.createButton("Ask again", () => void session.resendUndecided("claim"))),
    createHint(session.round.terms.awardRule),
  ];
}

function describePendingAwards({ isNoticeUnpublished, awardsError }: Session): string {
  if (awardsError) return `The page cannot tell whether the awards are posted. ${awardsError}`;
  return isNoticeUnpublished
    ? "The claim period is over. The exchange has not sent its notices yet."
    : "The awards follow the claim period, and are not loaded yet.";
}

function renderEnding(session: Session, actions: Actions): Child[] {
  const countLanes = (code: OutcomeCode) =>
    session.outcomes.filter((outcome) => outcome.code === code).length;
  if (!session.awards.isFinal)
    return [
      createElement("p", {}, describePendingAwards(session)),
      createRow(actions.createButton("Check now", () => session.checkAwardsNow())),
    ];
  const saveDispute = () =>
    saveFile(`round-${session.round.terms.id}.dispute`, session.exportDispute());
  const saveProof = async () =>
    saveFile(`round-${session.round.terms.id}.award`, await session.exportAwardProof());
  const canProve = countLanes("awarded") > 0 && session.awards.hasNotice;
  return [
    createElement("p", {}, `You were awarded ${formatCount(countLanes("awarded"), "lane")}.`),
    canProve && createRow(actions.createButton("Download the proof", saveProof)),
    canProve &&
      createHint(
        "Anyone can check the proof offline. It shows which lanes you claimed and won. With the public curve, that can reveal your exact price, as at a demand of 1.",
      ),
    countLanes("invalid_notice") > 0 &&
      createNotice(
        "error",
        "The exchange has signed a wrong notice. Anyone can check the evidence with the command tally carrier verify --dispute.",
        createElement("p", {}, createElement("strong", {}, session.describeDispute())),
        createRow(actions.createButton("Download the evidence", saveDispute)),
      ),
  ];
}

export function createAwardsCard(session: Session, monitor: Monitor): HTMLElement {
  const table = new LaneTable<Row>({
    label: "awards",
    getLane: (row) => row.lane,
    filters: {
      Awarded: (row) => row.outcome.code === "awarded",
      "Not awarded": (row) => row.outcome.code !== "awarded",
    },
    columns: [
      { title: "Lane", className: "wide", render: (row) => renderLane(row.lane) },
      {
        title: "Your bid",
        className: "number",
        render: (row) => formatBidPrice(row.outcome.price, row.lane),
      },
      {
        title: "Clearing price",
        className: "number",
        render: ({ outcome, lane }) =>
          outcome.clearingPrice && formatAmount(outcome.clearingPrice, lane),
      },
      {
        title: "Outcome",
        className: "wide",
        render: ({ outcome, claimProblem }) => [
          createBadge(...BADGES[outcome.code]),
          createHint(outcome.explanation),
          ...claimProblem,
        ],
      },
    ],
  });
  const [actions, summary] = [new Actions(), createElement("div")];
  const card = createCard("Your awards", summary, actions.errors, table.element);
  const guard = createChangeGuard();
  const render = () => {
    const { lanes, outcomes, task, deliveryCount, recoveryError, hasAllBids } = session;
    const [isClaiming, { isCancelled }] = [monitor.phase === "claiming", session];
    guard(
      [
        lanes,
        isClaiming,
        isCancelled,
        task === undefined,
        deliveryCount === 0,
        recoveryError,
        hasAllBids,
      ],
      () => {
        table.element.hidden = outcomes.length === 0;
        const hasMessage = recoveryError !== undefined || (isClaiming && !hasAllBids);
        card.hidden =
          !session.round.hasResult || isCancelled || (outcomes.length === 0 && !hasMessage);
        if (card.hidden) return;
        setChildren(
          summary,
          recoveryError && createNotice("warning", recoveryError),
          ...(isClaiming ? renderClaimStep : renderEnding)(session, actions),
        );
        table.setRows(listRows(session));
      },
    );
  };
  session.subscribe(render);
  monitor.subscribe(render);
  return card;
}
