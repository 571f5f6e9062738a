// The verified result of a round: one row per lane, each lane's details, and the exports.

import type { ExportKind, LaneResultView, LaneStatus, LaneView } from "tally-web";

import type { JobRunner } from "../jobs";
import type { LoadedRound } from "../monitor";
import { Actions } from "../ui/actions";
import {
  type Child,
  type Tone,
  createBadge,
  createCard,
  createChangeGuard,
  createElement,
  createFigures,
  createHint,
  createNotice,
  createRow,
  createUserText,
  formatError,
  openRoundDialog,
  setChildren,
} from "../ui/dom";
import { formatAmount, formatCount } from "../ui/format";
import { type Column, LaneTable, type TableCard, createDetailList, renderLane } from "../ui/table";
import { createExportButtons } from "./exports";
import { type Curve, createPlot, createSparkline } from "./plot";

interface Row extends LaneResultView {
  lane: LaneView;
}

const STATUSES: Record<LaneStatus, [Tone, string]> = {
  cleared: ["good", "Cleared"],
  uncleared: ["warning", "Uncleared"],
  withheld: ["neutral", "Withheld"],
  no_bids: ["neutral", "No bids"],
  withdrawn: ["neutral", "Withdrawn"],
};

function getCurve(round: LoadedRound, { lane, clearingStep }: Row): Curve | undefined {
  const supply = round.core.getSupply(lane.index);
  if (supply.length === 0) return undefined;
  return {
    supply,
    clearingStep,
    demand: lane.demand,
    noun: getSupplyNoun(lane),
    getPrice: (step) => round.core.getPrice(lane.index, step),
  };
}

/** Returns what the demand and the supply of `lane` count. */
function getSupplyNoun(lane: LaneView): Curve["noun"] {
  return lane.maxUnits > 1 ? "unit" : "carrier";
}

function createCarrierList(title: string, carrierIds: string[]): Child[] {
  const items = carrierIds.map((id) => createElement("li", {}, createUserText(id)));
  return items.length
    ? [createElement("h3", {}, title), createElement("ul", { className: "chips" }, ...items)]
    : [];
}

/** The dialog that was opened last in each round. */
const laneDialogs = new WeakMap<LoadedRound, { dialog: HTMLDialogElement; row: Row }>();

/** Replaces an open dialog whose lane's awards differ in `rows`. */
function updateLaneDialog(round: LoadedRound, rows: Row[]): void {
  const shown = laneDialogs.get(round);
  const row = rows.find(({ lane }) => lane === shown?.row.lane);
  if (!shown?.dialog.open || !row || row.unfilled === shown.row.unfilled) return;
  shown.dialog.close();
  openLaneDialog(round, row);
}

function openLaneDialog(round: LoadedRound, row: Row): void {
  const { lane, status, clearingPrice, unfilled } = row;
  const explanations: Record<LaneStatus, string | undefined> = {
    cleared: unfilled
      ? `Shortfall: ${row.undisclosed ? "at least " : ""}${formatCount(unfilled, getSupplyNoun(lane))} fewer than the demand claimed an award.`
      : undefined,
    uncleared: "Supply is below demand at every price, so nobody is awarded the lane.",
    withheld: `The lane has fewer than ${round.terms.minBids} bids, so its total stays encrypted.`,
    no_bids: "No carrier bid on this lane.",
    withdrawn: "The exchange withdrew the lane, so its total stays encrypted.",
  };
  const explanation = row.isRelisted
    ? "The exchange has proved that fewer qualifying bids were claimed than the demand. It awards the lane to nobody, and offers it again."
    : explanations[status];
  const dialog = openRoundDialog(
    createElement("span", {}, ...renderLane(lane)),
    createDetailList(lane),
    createFigures([
      ["Clearing price", clearingPrice ? formatAmount(clearingPrice, lane) : "None"],
      ["Demand", formatCount(lane.demand)],
      ["Bids", formatCount(row.bidCount)],
    ]),
    explanation && createNotice("neutral", explanation),
  );
  laneDialogs.set(round, { dialog, row });
  const plot = dialog.appendChild(createElement("div"));
  const guard = createChangeGuard();
  const drawPlot = () => {
    const curve = getCurve(round, row);
    if (curve)
      guard([plot.clientWidth], () => setChildren(plot, createPlot(curve, plot.clientWidth)));
  };
  round
    .loadCurve(lane.index)
    .then(drawPlot, (error: unknown) =>
      setChildren(plot, createNotice("error", formatError(error))),
    );
  addEventListener("resize", drawPlot);
  dialog.addEventListener("close", () => removeEventListener("resize", drawPlot));
  const award = round.core.getAward(lane.index);
  if (award) {
    dialog.append(
      createElement(
        "div",
        {},
        ...createCarrierList("Awarded", award.winners),
        ...createCarrierList("Claimed, but lost the draw", award.unsuccessful),
      ),
    );
  }
}

/** The totals alone promise no award, since the exchange can still re-list a short lane. */
function isAwardPending(
  { documents }: LoadedRound,
  { winnerCount = 0, undisclosed = 0 }: Row,
): boolean {
  return !documents.claims && !documents.openings && winnerCount + undisclosed > 0;
}

function formatWinnerCount({ winnerCount, undisclosed }: Row): string | undefined {
  if (winnerCount === undefined) return undefined;
  if (!undisclosed) return formatCount(winnerCount);
  return winnerCount > 0 ? `At least ${formatCount(winnerCount)}` : "Undisclosed";
}

function sumValues(rows: Row[], getValue: (row: Row) => number | undefined): number {
  return rows.reduce((sum, row) => sum + (getValue(row) ?? 0), 0);
}

function describeUnfilledDemand(rows: Row[], hasAwards: boolean, isExact: boolean): string {
  const sumUnfilled = (isCleared: boolean) =>
    formatCount(
      sumValues(rows, (row) => ((row.status === "cleared") === isCleared ? row.unfilled : 0)),
    );
  const cleared = hasAwards
    ? `, and ${isExact ? "" : "at least "}${sumUnfilled(true)} on cleared lanes whose winners did not claim.`
    : ". It grows where winners do not claim.";
  return `Unfilled demand: ${sumUnfilled(false)} on lanes that did not clear${cleared}`;
}

function createColumns(round: LoadedRound, hasAwards: boolean): Column<Row>[] {
  const columns: Column<Row>[] = [
    {
      title: "Lane",
      className: "wide",
      render: (row) => [
        createElement(
          "button",
          { className: "link", onclick: () => openLaneDialog(round, row) },
          ...renderLane(row.lane),
        ),
        createDetailList(row.lane),
      ],
    },
    { title: "Status", render: (row) => createBadge(...STATUSES[row.status]) },
    {
      title: "Clearing price",
      className: "number",
      render: (row) => row.clearingPrice && formatAmount(row.clearingPrice, row.lane),
    },
    { title: "Bids", className: "number", render: (row) => formatCount(row.bidCount) },
    { title: "Demand", className: "number", render: (row) => formatCount(row.lane.demand) },
  ];
  if (hasAwards) {
    columns.push(
      {
        title: "Awarded",
        className: "number",
        render: (row) => (isAwardPending(round, row) ? "Not posted" : formatWinnerCount(row)),
      },
      {
        title: "Unfilled",
        render: ({ unfilled, undisclosed, isRelisted }) =>
          !!unfilled &&
          createBadge(
            "warning",
            isRelisted ? "Re-listed" : `${undisclosed ? "≥ " : ""}${formatCount(unfilled)} short`,
          ),
      },
    );
  }
  columns.push({
    title: "Supply curve",
    render: (row) => {
      const curve = getCurve(round, row);
      return !curve
        ? (row.status === "cleared" || row.status === "uncleared") &&
            createElement(
              "button",
              {
                className: "link",
                ariaLabel: `Show the curve of ${row.lane.id}`,
                onclick: () => openLaneDialog(round, row),
              },
              "Show",
            )
        : createElement(
            "div",
            { className: "sparkline", onclick: () => openLaneDialog(round, row) },
            createSparkline(curve),
          );
    },
  });
  return columns;
}

export function createResultsCard(
  round: LoadedRound,
  results: LaneResultView[],
  hasEnded: boolean,
  jobs: JobRunner,
): TableCard {
  const rows = round.lanes.flatMap((lane): Row[] => {
    const result = results[lane.index];
    return result ? [{ ...result, lane }] : [];
  });
  const { claims, totals } = round.documents;
  const hasAwards = (claims ?? totals) !== undefined;
  const isPending = rows.some((row) => isAwardPending(round, row));
  const filters: Record<string, (row: Row) => boolean> = {};
  for (const [status, [, label]] of Object.entries(STATUSES))
    filters[label] = (row) => row.status === status;
  const exports: [ExportKind, string][] = [
    ["results", "Results"],
    ["curves", "Curves"],
  ];
  if (hasAwards) {
    filters.Unfilled = (row) => !!row.unfilled;
    if (!isPending) exports.push(["awards", "Awards"]);
  }
  const table = new LaneTable<Row>({
    label: "results",
    columns: createColumns(round, hasAwards),
    filters,
    getLane: (row) => row.lane,
  });
  table.setRows(rows);
  updateLaneDialog(round, rows);

  const sumRows = (getValue: (row: Row) => number | undefined) =>
    formatCount(sumValues(rows, getValue));
  const figures: [string, Child][] = [
    [
      "Lanes cleared",
      `${sumRows((row) => Number(row.status === "cleared"))} of ${formatCount(rows.length)}`,
    ],
    ["Bids counted", sumRows((row) => row.bidCount)],
    ["Demand", sumRows((row) => row.lane.demand)],
  ];
  const hasUndisclosed = rows.some((row) => row.undisclosed);
  if (hasAwards && !isPending)
    figures.push([
      hasUndisclosed ? "Awards, at least" : "Awards",
      sumRows((row) => row.winnerCount),
    ]);
  figures.push([
    hasAwards && !hasUndisclosed && !isPending ? "Unfilled" : "Unfilled, at least",
    sumRows((row) => row.unfilled),
  ]);
  if (hasUndisclosed) figures.push(["Undisclosed", sumRows((row) => row.undisclosed)]);
  const actions = new Actions();
  const loadCounts = async () => {
    await round.loadAwardCounts().catch((cause: unknown) => {
      throw new Error(`The page cannot tell whether the awards are posted. ${formatError(cause)}`, {
        cause,
      });
    });
    if (!round.documents.openings) throw new Error("The exchange has not posted the awards yet.");
  };
  const element = createCard(
    "Results",
    createHint(
      "This browser verified the committee's signatures on these figures. Select a lane for its curve",
      claims ? " and awards." : ".",
    ),
    createFigures(figures),
    createHint(describeUnfilledDemand(rows, hasAwards, !hasUndisclosed)),
    totals &&
      createHint(
        "Only the exchange and each winner know who won. A count stays undisclosed where it could point to a winner.",
      ),
    isPending && createHint("No lane is awarded until the exchange posts the awards."),
    hasEnded &&
      (!hasAwards || isPending) &&
      createRow(actions.createButton("Load the award counts", loadCounts)),
    table.element,
    createElement(
      "div",
      { className: "row exports" },
      ...exports.map(([kind, label]) => createExportButtons(round, kind, label, jobs, actions)),
    ),
    actions.errors,
  );
  return { table, element };
}
