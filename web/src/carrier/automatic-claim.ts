// Claims a session's confirmed bids without a click, while the page shows their claim period.

import type { Monitor } from "../monitor";
import { Wakeup } from "../signal";
import type { Session } from "./session";
import { runInTurn } from "./tab-transfers";

/** The longest random delay, which spreads the claims of a crowd of pages. */
const MAX_DELAY_MS = 60_000;
/** How long a claim then waits for the recovery, which finds the claims that another device has sent. */
const RECOVERY_TIMEOUT_MS = 10_000;
/** Each of those two delays is also at most this fraction of the time to the deadline. */
const MAX_DELAY_FRACTION = 0.1;
const RETRY_INTERVAL_MS = 4_000;

export function startAutomaticClaims(session: Session, monitor: Monitor): void {
  const isNeeded = () => session.isClaiming && session.claimableCount > 0;
  const recoveryWakeup = new Wakeup();
  const scope = `automatic-claim/${session.identity.publicKey}/${session.bookFileName}`;
  const claimBids = async () => {
    const maxDelayMs = (monitor.getDeadline()?.remainingMs ?? 0) * MAX_DELAY_FRACTION;
    const spreadMs = Math.min(MAX_DELAY_MS, maxDelayMs) * Math.random();
    await new Wakeup().wait(Math.min(monitor.drawReadDelayMs(), spreadMs));
    await recoveryWakeup.wait(Math.min(RECOVERY_TIMEOUT_MS, maxDelayMs));
    while (isNeeded()) {
      await runInTurn(scope, async () => {
        await session.adoptSavedBook();
        if (isNeeded()) await session.submitClaims();
      });
      if (isNeeded()) await new Wakeup().wait(RETRY_INTERVAL_MS * (0.5 + Math.random()));
    }
  };
  let isRunning = false;
  session.subscribe(() => {
    if (session.hasAllBids) recoveryWakeup.set();
    if (isRunning || !isNeeded()) return;
    isRunning = true;
    void claimBids().finally(() => (isRunning = false));
  });
}
