// The top of both views: title, phase, countdown, and what the round is waiting for.

import type { Monitor, RoundPhase } from "../monitor";
import {
  type Child,
  createChangeGuard,
  createElement,
  createNotice,
  createUserText,
  setChildren,
} from "../ui/dom";
import { formatCountdown, formatTime } from "../ui/format";

const STAGES = ["Keys", "Bidding", "Tally", "Claims", "Awards"];

const PHASES: Record<RoundPhase, { stageIndex: number; description: string }> = {
  awaiting_manifest: { stageIndex: -1, description: "The exchange has not opened this round yet." },
  key_generation: { stageIndex: 0, description: "The nodes are generating the round's keys." },
  bidding: { stageIndex: 1, description: "Bidding is open." },
  closing: {
    stageIndex: 2,
    description: "Bidding has closed. The nodes are agreeing on the set of bids.",
  },
  decrypting: {
    stageIndex: 2,
    description: "Bidding has closed. The nodes are decrypting the lane totals.",
  },
  claiming: { stageIndex: 3, description: "The result is published. Carriers can claim awards." },
  concluding: {
    stageIndex: 4,
    description: "Claims have closed. The nodes are certifying them.",
  },
  completed: { stageIndex: STAGES.length, description: "The round is complete." },
  cancelled: { stageIndex: -1, description: "The round was cancelled. No bid was decrypted." },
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

function listWarnings(monitor: Monitor): string[] {
  const { overview, committee, phase, round } = monitor;
  const { progress } = overview;
  const warnings: string[] = [];
  if (overview.isUnavailable) {
    warnings.push(
      `Fewer than ${committee.weakQuorum} nodes answer, so this page may be out of date. Check your connection; the page keeps trying.`,
    );
  } else if (progress && progress.round === monitor.selectedRound) {
    if (overview.liveNodes.length < committee.threshold) {
      warnings.push(
        `Only ${overview.liveNodes.length} nodes are live, and ${committee.threshold} are needed. Receipts and the result are delayed until enough return.`,
      );
    } else if (progress.delayReason && phase !== "awaiting_manifest")
      warnings.push(`The nodes report: ${progress.delayReason}`);
  }
  if (
    phase === "bidding" &&
    round &&
    progress?.closeTime &&
    progress.closeTime > round.terms.closeTime
  ) {
    warnings.push(
      `The round was extended. It was to close on ${formatTime(round.terms.closeTime)}.`,
    );
  }
  if (monitor.loadError && phase !== "cancelled") warnings.push(monitor.loadError);
  return warnings;
}

export function createBanner(monitor: Monitor): HTMLElement {
  const eyebrow = createElement("p", { className: "eyebrow" });
  const title = createElement("h1");
  const description = createElement("p", { role: "status" });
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
    countdown.hidden = !deadline;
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
    guard([phase, round, selectedRound, messages.join()], () => {
      const name = selectedRound === undefined ? "Connecting…" : `Round ${selectedRound}`;
      const heading: Child = round?.terms.title ? createUserText(round.terms.title) : undefined;
      eyebrow.textContent = heading ? name : "";
      setChildren(title, heading ?? name);
      document.title = `${name} · tally`;
      description.textContent = phase
        ? PHASES[phase].description
        : "Asking the nodes for the current round.";
      setChildren(stages, ...createStages(phase ? PHASES[phase].stageIndex : -1));
      setChildren(warnings, ...messages.map((message) => createNotice("warning", message)));
    });
  });
  const heading = createElement("div", {}, eyebrow, title, description);
  return createElement(
    "section",
    { className: "card banner" },
    createElement("div", { className: "headline" }, heading, countdown),
    stages,
    warnings,
  );
}
