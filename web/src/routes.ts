// Keeps the carrier's shard and the firms' placements, so that a reload connects to one machine only.

import type { Network } from "tally-web";

import { putRecord, readRecord } from "./database";

/** Without a readable record, the page starts with the placements of its committee file. */
export async function restoreRoutes(network: Network): Promise<void> {
  try {
    const stored = await readRecord<Uint8Array>(getRecordName(network));
    if (stored) network.restoreRoutes(stored.value);
  } catch {
    // The nodes supply the placements again.
  }
  network.guessHomeShard();
}

/** Adds the placements that a node has sent, if any, and stores the routes of a firm with machines. */
export function updateRoutes(network: Network, placements?: Uint8Array): void {
  if (placements) network.addPlacements(placements);
  if (network.hasPlacements)
    putRecord(getRecordName(network), network.encodeRoutes()).catch(() => undefined);
}

function getRecordName(network: Network): string {
  return `routes/${network.describe().fingerprint}`;
}
