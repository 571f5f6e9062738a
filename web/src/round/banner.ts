// The top of both views: title, phase, countdown, and what the round is waiting for.

import type { Monitor, RoundPhase } from "../monitor";
import {
  type Child,
  createChangeGuard,
  createElement,
  createHint,
  createNotice,
  createUserText,
  setChildren,
} from "../ui/dom";
import { formatCount, formatCountdown, formatTime } from "../ui/format";

/** The tables mark every withdrawn lane. */
const MAX_LISTED_LANE_COUNT = 5;

const STAGES = ["Keys", "Bidding", "Tally", "Claims", "Awards"];

const PHASES: Record<
  RoundPhase,
  { stageIndex: number; description: string; stalledDescription?: string }
> = {
  awaiting_manifest: { stageIndex: -1, description: "The exchange has not opened this round yet." },
  key_generation: {
    stageIndex: 0,
    description: "The nodes are generating the round's keys.",
    stalledDescription: "The round has no keys yet.",
  },
  bidding: { stageIndex: 1, description: "Bidding is open." },
  closing: {
    stageIndex: 2,
    description: "Bidding has closed. The nodes are agreeing on the set of bids.",
    stalledDescription: "Bidding has closed.",
  },
  decrypting: {
    stageIndex: 2,
    description: "Bidding has closed. The nodes are decrypting the lane totals.",
    stalledDescription: "Bidding has closed.",
  },
  claiming: { stageIndex: 3, description: "The result is published. Carriers can claim awards." },
  concluding: {
    stageIndex: 4,
    description: "Claims have closed. The nodes are certifying them.",
    stalledDescription: "The result is published.",
  },
  absent: { stageIndex: -1, description: "The committee of this page has no such round." },
  ended: { stageIndex: -1, description: "The round has ended." },
  completed: { stageIndex: STAGES.length, description: "The round is complete." },
  cancelled: { stageIndex: -1, description: "The round was cancelled, and has no result." },
};

/** What waits for a quorum in each phase of the current round. */
const DELAYS: Partial<Record<RoundPhase, string>> = {
  key_generation: "The start of bidding is delayed",
  bidding: "Receipts are delayed",
  closing: "The result is delayed",
  decrypting: "The result is delayed",
  claiming: "Receipts are delayed, and the claim period is paused",
  concluding: "The awards are delayed",
};

function createStages(currentIndex: number): HTMLElement[] {
  return STAGES.map((name, index) =>
    createElement(
      "li",
      {
        className: index < currentIndex ? "done" : "",
        ariaCurrent: index === currentIndex ? "step" : null,
      },
      name,
    ),
  );
}

/** Returns why receipts or the result are delayed, or why the page cannot tell. */
function describeAvailability(monitor: Monitor): string | undefined {
  const { overview, committee, phase } = monitor;
  const { availability, readyNodes, recoveringNodes } = overview;
  if (monitor.hasSuccessor)
    return "A successor runs the next rounds, and this page does not show them yet.";
  if (monitor.isReportedAsReplaced)
    return `This page may be out of date: ${overview.otherCommitteeCount} of its ${committee.nodes.length} nodes run another committee. Ask the exchange for the current page.`;
  if (availability === "unreachable")
    return "No node answers, so this page may be out of date. Your connection or the committee is down; the page keeps trying.";
  if (availability === "partly_reachable")
    return `This page reaches fewer than ${committee.weakQuorum} nodes, so it may be out of date. Those nodes hear the others, so check your connection.`;
  if (availability !== "delayed") return undefined;
  const consequence = (phase && DELAYS[phase]) ?? "The next round is delayed";
  const liveCount = readyNodes.length + recoveringNodes.length;
  const recovering = recoveringNodes.length ? ` (${recoveringNodes.length} still catching up)` : "";
  return `${consequence}: ${liveCount} of ${committee.nodes.length} nodes answer${recovering}, and ${committee.threshold} are needed.`;
}

function listWarnings(monitor: Monitor): string[] {
  const { overview, phase, round, closeTime, loadError } = monitor;
  const progress =
    overview.progress?.round === monitor.selectedRound ? overview.progress : undefined;
  const outage = describeAvailability(monitor);
  const warnings = [outage];
  if (!outage && monitor.holdEndTime) {
    warnings.push(
      `An outage at the close holds the result until ${formatTime(monitor.holdEndTime)}. The exchange can still extend or cancel the round.`,
    );
  } else if (!outage && progress?.delayReason && phase !== "awaiting_manifest")
    warnings.push(`The nodes report: ${progress.delayReason}`);
  if (phase === "bidding" && round && closeTime && closeTime > round.terms.closeTime) {
    warnings.push(
      `The round was extended. It was to close on ${formatTime(round.terms.closeTime)}.`,
    );
  }
  const previous = (monitor.selectedRound ?? 0) - 1;
  if ((phase === "key_generation" || phase === "bidding") && monitor.isCancelled(previous))
    warnings.push(
      `Round ${previous} was cancelled, and its bids are not carried over: bid again in this round.`,
    );
  if (round && round.withdrawnLanes.size > 0 && !round.hasResult && phase !== "cancelled") {
    const ids = round.lanes.flatMap(({ id, index }) => (round.withdrawnLanes.has(index) ? id : []));
    const otherCount = ids.length - MAX_LISTED_LANE_COUNT;
    const others = otherCount > 0 ? ` and ${formatCount(otherCount, "other lane")}` : "";
    warnings.push(
      `The exchange has withdrawn these lanes, so a bid on them is never decrypted and wins nothing: ${ids.slice(0, MAX_LISTED_LANE_COUNT).join(", ")}${others}.`,
    );
  }
  if (phase !== "cancelled") warnings.push(loadError);
  return warnings.filter((warning) => warning !== undefined);
}

/** Returns the round's date and the reason for its cancellation, unless the countdown has the date. */
function describeHistory({ phase, round, ending, closeTime }: Monitor): Child[] {
  const planned = round?.terms.closeTime;
  // Without `closeTime`, it is not known whether the round was extended.
  const original = planned !== undefined && `The original close was on ${formatTime(planned)}. `;
  if (phase === "cancelled") {
    const reason = ending?.cancellationReason;
    return [
      closeTime === undefined ? original : `Bidding was to close on ${formatTime(closeTime)}. `,
      ...(reason ? ["The exchange's reason: ", createUserText(reason)] : []),
    ];
  }
  if (phase === "bidding") return [];
  if (closeTime === undefined || phase === "ended") return [original];
  return [
    `Bidding ${phase === "key_generation" ? "closes" : "closed"} on ${formatTime(closeTime)}.`,
    planned !== undefined && closeTime > planned && ` It was extended from ${formatTime(planned)}.`,
  ];
}

function describePhase(monitor: Monitor): string {
  const { phase, overview, ending, loadError, round } = monitor;
  if (phase === "cancelled" && ending?.cancellationText) return ending.cancellationText;
  if (phase === "cancelled" && (monitor.isAbandoned || round?.hasResult))
    return "The round was cancelled: its committee abandoned it, so it has no awards.";
  if (phase === "ended" && monitor.isEndingMissing && (loadError ?? round?.hasResult))
    return "The round has ended. The page cannot tell whether it was cancelled.";
  if (!phase) return "Asking the nodes for the current round.";
  if (phase === "closing" && monitor.holdEndTime)
    return "Bidding has closed, but the result is on hold after an outage.";
  // Without a quorum, the nodes make no progress with what the phase's description says they do.
  const isStalled = overview.availability === "delayed" || overview.availability === "unreachable";
  return (isStalled ? PHASES[phase].stalledDescription : undefined) ?? PHASES[phase].description;
}

export function createBanner(monitor: Monitor): HTMLElement {
  const eyebrow = createElement("p", { className: "eyebrow" });
  const title = createElement("h1");
  const description = createElement("p", { role: "status" });
  const history = createHint();
  const stages = createElement("ol", { className: "stages", ariaLabel: "Stages" });
  const [label, remaining, time] = [
    createElement("span"),
    createElement("strong", { role: "timer" }),
    createElement("span"),
  ];
  const countdown = createElement("div", { className: "countdown" }, label, remaining, time);
  const warnings = createElement("div", { role: "status" });

  const updateCountdown = () => {
    const deadline = monitor.getDeadline();
    const isPaused = monitor.phase === "claiming" && monitor.overview.availability === "delayed";
    countdown.hidden =
      !deadline || deadline.remainingMs <= 0 || isPaused || monitor.isReportedAsReplaced;
    if (!deadline) return;
    label.textContent = monitor.phase === "bidding" ? "Bidding closes in" : "Claims close in";
    remaining.textContent = formatCountdown(deadline.remainingMs);
    time.textContent = formatTime(deadline.time);
    countdown.classList.toggle("urgent", deadline.remainingMs < 120_000);
  };
  setInterval(updateCountdown, 250);

  const guard = createChangeGuard();
  monitor.subscribe(() => {
    updateCountdown();
    const { phase, round, selectedRound } = monitor;
    const messages = listWarnings(monitor);
    const text = describePhase(monitor);
    guard(
      [phase, text, round, selectedRound, monitor.ending, monitor.closeTime, messages.join()],
      () => {
        const name = selectedRound === undefined ? "Connecting…" : `Round ${selectedRound}`;
        const heading: Child = round?.terms.title ? createUserText(round.terms.title) : undefined;
        eyebrow.textContent = heading ? name : "";
        setChildren(title, heading ?? name);
        document.title = `${name} · tally`;
        description.textContent = text;
        setChildren(history, ...describeHistory(monitor));
        setChildren(stages, ...createStages(phase ? PHASES[phase].stageIndex : -1));
        setChildren(warnings, ...messages.map((message) => createNotice("warning", message)));
      },
    );
  });
  const heading = createElement("div", {}, eyebrow, title, description, history);
  return createElement(
    "section",
    { className: "card banner" },
    createElement("div", { className: "headline" }, heading, countdown),
    stages,
    warnings,
  );
}
