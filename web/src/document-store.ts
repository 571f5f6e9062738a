// Keeps the signed documents of the rounds in which this browser's key is enrolled, so that its bids
// and awards open without a node. A stored document is verified like a downloaded one.

import type { Identity, Network } from "tally-web";

import { listRecordNames, putRecord, readRecord } from "./database";
import { type Ciphertext, decrypt, deriveRecordKey, encrypt } from "./encryption";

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

  /** A document that only its `owner` may download is stored under that key. */
  async readDocument(
    round: number,
    resource: string,
    owner?: Identity,
  ): Promise<Uint8Array | undefined> {
    if (!this.#rounds.has(round)) return undefined;
    const name = this.#getName(round, resource);
    try {
      if (!owner) return (await readRecord<Uint8Array>(name))?.value;
      const stored = await readRecord<Ciphertext>(name);
      return (
        stored &&
        (await decrypt(await deriveRecordKey(owner, name), stored.value, `${name} is damaged`))
      );
    } catch {
      return undefined;
    }
  }

  writeDocument(round: number, resource: string, bytes: Uint8Array, owner?: Identity): void {
    this.#rounds.add(round);
    const name = this.#getName(round, resource);
    const write = async () =>
      putRecord(name, owner ? await encrypt(await deriveRecordKey(owner, name), bytes) : bytes);
    write().catch(() => undefined);
  }

  #getName(round: number, resource: string): string {
    return `${PREFIX}${this.network.getRoundFingerprint(round)}/${round}/${resource}`;
  }
}
