// Keeps the signed documents of the rounds in which this browser's key is enrolled, so that its bids
// and awards open without a node. A stored document is verified like a downloaded one.

import type { Network } from "tally-web";

import { listRecordNames, putRecord, readRecord } from "./database";

const PREFIX = "documents/";

/** Storage can be unavailable or full. The page then downloads every document. */
export class DocumentStore {
  readonly #rounds = new Set<number>();

  private constructor(private readonly network: Network) {}

  static async open(network: Network): Promise<DocumentStore> {
    const store = new DocumentStore(network);
    for (const name of await listRecordNames(PREFIX).catch(() => [])) {
      const round = Number(name.split("/")[2]);
      if (name === store.#getName(round, "terms")) store.#rounds.add(round);
    }
    return store;
  }

  /** The stored rounds, the latest first. */
  get rounds(): number[] {
    return [...this.#rounds].sort((first, second) => second - first);
  }

  async readDocument(round: number, resource: string): Promise<Uint8Array | undefined> {
    if (!this.#rounds.has(round)) return undefined;
    const name = this.#getName(round, resource);
    return (await readRecord<Uint8Array>(name).catch(() => undefined))?.value;
  }

  writeDocument(round: number, resource: string, bytes: Uint8Array): void {
    this.#rounds.add(round);
    putRecord(this.#getName(round, resource), bytes).catch(() => undefined);
  }

  #getName(round: number, resource: string): string {
    return `${PREFIX}${this.network.getRoundFingerprint(round)}/${round}/${resource}`;
  }
}
