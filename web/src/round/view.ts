// The public view of a round: counts and lanes before the result, the result, and the nodes.

import type { LaneView } from "tally-web";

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
  createUserText,
  setChildren,
} from "../ui/dom";
import { formatCount, formatPrice } from "../ui/format";
import { LaneTable, renderLane } from "../ui/table";
import { createExportButtons } from "./exports";
import { createResultsCard } from "./results";

function createLanesCard(round: LoadedRound, jobs: JobRunner): HTMLElement {
  const table = new LaneTable<LaneView>({
    label: "lanes",
    getLane: (lane) => lane,
    columns: [
      { title: "Lane", className: "wide", render: renderLane },
      { title: "Demand", className: "number", render: (lane) => formatCount(lane.demand) },
      { title: "Lowest price", className: "number", render: (lane) => formatPrice(lane.minPrice) },
      { title: "Highest price", className: "number", render: (lane) => formatPrice(lane.maxPrice) },
    ],
  });
  table.setRows(round.lanes);
  const actions = new Actions();
  const exports = createElement(
    "div",
    { className: "row exports" },
    createExportButtons(round, "lanes", "Lane sheet", jobs, actions),
  );
  return createCard("Lanes", table.element, exports, actions.errors);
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
  const liveCount = !overview.isUnavailable
    ? `${overview.liveNodes.length} of ${committee.nodes.length}`
    : "Unknown";
  const figures: [string, string][] = [[`Live nodes (${committee.threshold} needed)`, liveCount]];
  if (!round) return figures;
  figures.push(
    ["Bids accepted", formatCount(progress.acceptedBidCount)],
    ["Refused", formatCount(progress.refusedCount)],
  );
  if (phase === "claiming" || phase === "concluding")
    figures.push(["Claims accepted", formatCount(progress.acceptedClaimCount)]);
  else figures.push(["Carriers enrolled", formatCount(round.terms.carrierCount)]);
  return figures;
}

function listNodes({ committee, overview }: Monitor): Child[] {
  return committee.nodes.map(({ id, name }) => {
    const isLive = overview.liveNodes.includes(id);
    const badge =
      overview.isUnavailable || !overview.progress
        ? createBadge("neutral", "Unknown")
        : isLive
          ? createBadge("good", "Live")
          : createBadge("error", "Down");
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
  const lanes = createElement("div");
  const nodes = createElement("ul", { className: "nodes" });
  const [activityGuard, lanesGuard, nodesGuard] = [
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
    lanesGuard([round, round?.results, monitor.phase === "completed"], () =>
      setChildren(
        lanes,
        round &&
          (round.results
            ? createResultsCard(round, round.results, monitor.phase === "completed", jobs)
            : createLanesCard(round, jobs)),
      ),
    );
    nodesGuard([overview.isUnavailable, overview.liveNodes.join()], () =>
      setChildren(nodes, ...listNodes(monitor)),
    );
  });
  const hint = createHint(
    `A receipt or a result needs ${monitor.committee.threshold} nodes. The phase, the counts and this list are what the nodes report; they are not signed.`,
  );
  return createElement("div", {}, activity, lanes, createCard("Committee", hint, nodes));
}
