// The link to the last completed round, whose awards are often posted after the next has opened.

import type { Monitor } from "../monitor";
import { createChangeGuard, createElement, setChildren } from "../ui/dom";

/** `subject` is what `view` shows of a completed round. */
export function createPreviousRoundLink(
  monitor: Monitor,
  view: "round" | "bid",
  subject: string,
): HTMLElement {
  const element = createElement("p", { className: "previous" });
  const guard = createChangeGuard();
  monitor.subscribe(() => {
    const { selectedRound = 0, overview } = monitor;
    const previous = monitor
      .listRounds()
      .filter((round) => !overview.possiblyCancelledRounds.includes(round))
      .find((round) => round < selectedRound && !monitor.isCancelled(round));
    guard([previous], () =>
      setChildren(
        element,
        previous !== undefined &&
          createElement("a", { href: `#${view}/${previous}` }, `${subject} of round ${previous}`),
      ),
    );
  });
  return element;
}
