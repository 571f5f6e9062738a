// The public view of a round: counts and lanes before the result, the result, and the nodes.

import type { LaneView, Overview } from "tally-web";

import type { JobRunner } from "../jobs";
import type { LoadedRound, Monitor } from "../monitor";
import { Actions } from "../ui/actions";
import {
  type Child,
  createBadge,
  createCard,
  createChangeGuard,
  createElement,
  createFigures,
  createHint,
  createNotice,
  createUserText,
  setChildren,
} from "../ui/dom";
import { formatAmount, formatCount } from "../ui/format";
import { LaneTable, type TableCard, renderLaneDetails } from "../ui/table";
import { createExportButtons } from "./exports";
import { createPreviousRoundLink } from "./previous";
import { createResultsCard } from "./results";

function createLanesCard(round: LoadedRound, jobs: JobRunner): TableCard {
  const isWithdrawn = (lane: LaneView) => round.withdrawnLanes.has(lane.index);
  const table = new LaneTable<LaneView>({
    label: "lanes",
    getLane: (lane) => lane,
    filters: round.withdrawnLanes.size > 0 ? { Withdrawn: isWithdrawn } : undefined,
    columns: [
      {
        title: "Lane",
        className: "wide",
        render: (lane) => [
          ...renderLaneDetails(lane),
          isWithdrawn(lane) && createBadge("warning", "Lane withdrawn"),
        ],
      },
      { title: "Demand", className: "number", render: (lane) => formatCount(lane.demand) },
      {
        title: "Lowest price",
        className: "number",
        render: (lane) => formatAmount(lane.minPrice, lane),
      },
      {
        title: "Highest price",
        className: "number",
        render: (lane) => formatAmount(lane.maxPrice, lane),
      },
    ],
  });
  table.setRows(round.lanes);
  const actions = new Actions();
  const exports = createElement(
    "div",
    { className: "row exports" },
    createExportButtons(round, "lanes", "Lane sheet", jobs, actions),
  );
  return { table, element: createCard("Lanes", table.element, exports, actions.errors) };
}

function isNodeListKnown({ availability }: Overview): boolean {
  return availability !== "connecting" && availability !== "unreachable";
}

function describeLoading({ phase, round, loadError }: Monitor): string | undefined {
  if (loadError) return undefined;
  if (phase === "claiming" || phase === "concluding" || phase === "completed")
    return round?.results ? undefined : "Loading the result…";
  const hasTerms = phase === "bidding" || phase === "closing" || phase === "decrypting";
  return hasTerms && !round ? "Loading the lanes…" : undefined;
}

function listFigures({
  overview,
  committee,
  round,
  selectedRound,
  phase,
}: Monitor): [string, string][] {
  const { progress } = overview;
  if (!progress || progress.round !== selectedRound) return [];
  const liveCount = isNodeListKnown(overview)
    ? `${overview.readyNodes.length} of ${committee.nodes.length}`
    : "Unknown";
  const figures: [string, string][] = [[`Live nodes (${committee.threshold} needed)`, liveCount]];
  if (!round || !progress.hasCounts || phase === "cancelled") return figures;
  figures.push(
    ["Bids accepted", formatCount(progress.acceptedBidCount)],
    ["Refused, not counting late bids", formatCount(progress.refusedCount)],
  );
  if (phase === "claiming" || phase === "concluding")
    figures.push(["Claims accepted", formatCount(progress.acceptedClaimCount)]);
  else figures.push(["Carriers enrolled", formatCount(round.terms.carrierCount)]);
  return figures;
}

function listNodes({ committee, overview }: Monitor): Child[] {
  return committee.nodes.map(({ id, name }) => {
    const badge = overview.recoveringNodes.includes(id)
      ? createBadge("warning", "Catching up")
      : overview.readyNodes.includes(id)
        ? createBadge("good", "Live")
        : isNodeListKnown(overview)
          ? createBadge("error", "Down")
          : createBadge("neutral", "Unknown");
    return createElement(
      "li",
      {},
      createElement("span", {}, `${id}. `, createUserText(name)),
      badge,
    );
  });
}

export function createRoundView(monitor: Monitor, jobs: JobRunner): HTMLElement {
  const activity = createElement("div");
  const loading = createElement("div", { className: "loading", role: "status" });
  const lanes = createElement("div");
  let shown: { round: LoadedRound; table: TableCard["table"] } | undefined;
  const nodes = createElement("ul", { className: "nodes" });
  const [activityGuard, loadingGuard, lanesGuard, nodesGuard] = [
    createChangeGuard(),
    createChangeGuard(),
    createChangeGuard(),
    createChangeGuard(),
  ];
  monitor.subscribe(() => {
    const { round, overview } = monitor;
    const figures = listFigures(monitor);
    activityGuard([figures.join()], () =>
      setChildren(
        activity,
        figures.length > 0 &&
          createElement(
            "section",
            { className: "card", ariaLabel: "Activity" },
            createFigures(figures),
          ),
      ),
    );
    const hasEnded = monitor.phase === "completed";
    lanesGuard([round, round?.results, round?.withdrawnLanes, hasEnded], () => {
      const previous = shown?.round === round ? shown?.table.getState() : undefined;
      const card =
        round &&
        (round.results
          ? createResultsCard(round, round.results, hasEnded, jobs)
          : createLanesCard(round, jobs));
      setChildren(lanes, card?.element);
      if (previous) card?.table.restoreState(previous);
      shown = card && { round, table: card.table };
    });
    const message = describeLoading(monitor);
    loadingGuard([message], () =>
      setChildren(loading, message && createNotice("neutral", message)),
    );
    nodesGuard(
      [overview.availability, overview.readyNodes.join(), overview.recoveringNodes.join()],
      () => setChildren(nodes, ...listNodes(monitor)),
    );
  });
  const hint = createHint(
    `A receipt or a result needs ${monitor.committee.threshold} nodes. The phase, the counts and this list are what the nodes report; they are not signed.`,
  );
  return createElement(
    "div",
    {},
    createPreviousRoundLink(monitor, "round", "The result and awards"),
    activity,
    loading,
    lanes,
    createCard("Committee", hint, nodes),
  );
}
