// Tells the other tabs of this browser which items a tab is sending, since their copies would
// share the uplink.
//
// A transfer holds a shared Web Lock whose name lists its lanes. The browser releases it when the
// tab is closed or reloaded. A suspended tab keeps its locks, so the holder must also answer pings.
// If the browser denies these APIs, every tab sends all undecided items.

/** How long a tab may take to answer a ping before another takes over its items. */
const PING_TIMEOUT_MS = 2_000;

/** How long a tab waits for its turn. A suspended tab keeps its locks. */
const TURN_TIMEOUT_MS = 5_000;

/** Runs `task` while no other tab runs one in `scope`, or else after a timeout. */
export async function runInTurn(scope: string, task: () => Promise<void>): Promise<void> {
  let result: Promise<void> | undefined;
  try {
    const signal = AbortSignal.timeout(TURN_TIMEOUT_MS);
    await navigator.locks.request(scope, { signal }, () => (result = task()));
  } catch {
    await (result ?? task());
  }
}

/** A transfer that another tab runs. */
export interface OtherTransfer {
  lockName: string;
  lanes: number[];
}

/** The locks of this tab's transfers, and of those whose tab has missed a ping. */
const ignoredLockNames = new Set<string>();

/** Announces a transfer of the items on `lanes` until the returned function is called. */
export function announceTransfer(scope: string, lanes: Uint32Array): () => void {
  if (lanes.length === 0 || !("locks" in navigator)) return () => undefined;
  const lockName = `${scope} ${crypto.randomUUID()} ${lanes.join()}`;
  ignoredLockNames.add(lockName);
  const channel = new BroadcastChannel(lockName);
  channel.onmessage = () => channel.postMessage("pong");
  let release: () => void;
  const end = new Promise<void>((resolve) => (release = resolve));
  void navigator.locks
    .request(lockName, { mode: "shared" }, () => end)
    .catch(() => undefined)
    .then(() => channel.close());
  return () => release();
}

/** Returns the transfers that other tabs have announced in `scope`. */
export async function listOtherTransfers(scope: string): Promise<OtherTransfer[]> {
  try {
    const { held = [] } = await navigator.locks.query();
    return held.flatMap(({ name = "", mode }) => {
      if (mode !== "shared" || !name.startsWith(`${scope} `) || ignoredLockNames.has(name))
        return [];
      const lanes = name.slice(name.lastIndexOf(" ") + 1).split(",");
      return { lockName: name, lanes: lanes.map(Number) };
    });
  } catch {
    return [];
  }
}

/**
 * Calls `takeOver` once the transfer has ended or its tab has missed a ping. After an end, the tabs
 * that wait call it in turn, so each sees the transfers that the earlier ones have announced.
 */
export async function waitForOtherTransfer(
  { lockName }: OtherTransfer,
  takeOver: () => Promise<void>,
): Promise<void> {
  const channel = new BroadcastChannel(lockName);
  let pongCount = 0;
  channel.onmessage = ({ data }) => (pongCount += Number(data === "pong"));
  const runLocked = () =>
    navigator.locks.request(lockName, { signal: AbortSignal.timeout(PING_TIMEOUT_MS) }, takeOver);
  try {
    let previousCount: number;
    do {
      previousCount = pongCount;
      channel.postMessage("ping");
      if (
        await runLocked().then(
          () => true,
          () => false,
        )
      )
        return;
    } while (pongCount > previousCount);
  } finally {
    channel.close();
  }
  ignoredLockNames.add(lockName);
  await takeOver();
}
