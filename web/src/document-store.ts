// Keeps the public documents of the rounds in which this browser's key is enrolled, so that its bids
// and awards open without a node. A stored document is verified like a downloaded one.

import { listRecordNames, putRecord, readRecord } from "./database";

/** Storage can be unavailable or full. The page then downloads every document. */
export class DocumentStore {
  private constructor(
    private readonly prefix: string,
    /** The rounds whose terms were stored when the page was opened, the latest first. */
    readonly rounds: number[],
  ) {}

  static async open(fingerprint: string): Promise<DocumentStore> {
    const prefix = `documents/${fingerprint}/`;
    const names = await listRecordNames(prefix).catch(() => []);
    const rounds = names.flatMap((name) => /\/(\d+)\/terms$/.exec(name)?.[1] ?? []).map(Number);
    return new DocumentStore(
      prefix,
      rounds.sort((first, second) => second - first),
    );
  }

  async readDocument(round: number, resource: string): Promise<Uint8Array | undefined> {
    if (!this.rounds.includes(round)) return undefined;
    const name = `${this.prefix}${round}/${resource}`;
    return (await readRecord<Uint8Array>(name).catch(() => undefined))?.value;
  }

  writeDocument(round: number, resource: string, bytes: Uint8Array): void {
    putRecord(`${this.prefix}${round}/${resource}`, bytes).catch(() => undefined);
  }
}
