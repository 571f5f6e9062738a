// The verified documents of one round. Beyond the terms, each is downloaded when a view needs it.

import {
  type DocumentKind,
  Download,
  type EndingView,
  type Identity,
  type LaneResultView,
  type LaneView,
  type Network,
  type Round,
  type RoundView,
} from "tally-web";

import type { DocumentStore } from "./document-store";
import { runOperation } from "./http";
import { Wakeup } from "./signal";
import { formatError } from "./ui/dom";

/** The time after which a document that no node served is requested again. */
export const RETRY_INTERVAL_MS = 5_000;

/** The curves of this many lanes are a smaller download than a carrier's receipts. */
const MAX_PRELOADED_CURVE_COUNT = 100;

/** The path of each document below `/v1/rounds/{round}`. */
const RESOURCES: Record<DocumentKind, string> = {
  terms: "terms",
  roster: "",
  overview: "result/overview",
  result: "result",
  claims: "claims",
  totals: "declarations/totals",
  openings: "awards",
};

/** The stored indices of the withdrawn lanes. No node serves or signs this record. */
const WITHDRAWALS_RECORD = "withdrawn-lanes";

/** A weak quorum answers that it does not have the document, and no node serves it. */
export class UnpublishedDocumentError extends Error {}

/** A weak quorum also says that the document will never exist. */
class AbsentDocumentError extends UnpublishedDocumentError {}

/** A weak quorum says that the round has ended without the document. */
export class RoundEndedError extends Error {}

/** Runs `download` until a node sends a copy for which `decode` does not throw, and returns that value. */
export async function readCopy<T>(
  download: Download,
  network: Network,
  round: number,
  decode: (bytes: Uint8Array) => T,
): Promise<T> {
  for (;;) {
    await runOperation(download, network);
    const { body } = download;
    if (!body) {
      const message = `No node sent the data of round ${round} (${download.exampleFailure}).`;
      if (download.isAbsent(network)) throw new AbsentDocumentError(message);
      if (download.isRoundEnded(network)) throw new RoundEndedError(message);
      throw new (download.isUnpublished(network) ? UnpublishedDocumentError : Error)(message);
    }
    try {
      return decode(body);
    } catch (error) {
      download.rejectBody(performance.now(), network, formatError(error));
    }
  }
}

/** See `readCopy`. A carrier's own documents need its `signer`. */
async function downloadDocument<T>(
  network: Network,
  round: number,
  resource: string,
  decode: (bytes: Uint8Array) => T,
  signer?: Identity,
): Promise<T> {
  using download = signer
    ? Download.createSigned(network, round, resource, signer, performance.now(), Date.now())
    : new Download(network, round, resource, performance.now());
  return await readCopy(download, network, round, decode);
}

/** Returns what `decode` makes of the stored copy of `resource`, if there is a valid one. */
async function decodeStoredDocument<T>(
  store: DocumentStore,
  round: number,
  resource: string,
  decode: (bytes: Uint8Array) => T,
  owner?: Identity,
): Promise<T | undefined> {
  const bytes = await store.readDocument(round, resource, owner);
  try {
    return bytes && decode(bytes);
  } catch {
    return undefined;
  }
}

/** Returns how round `id` ended, if that is stored. */
export function readEnding(
  network: Network,
  store: DocumentStore,
  id: number,
): Promise<EndingView | undefined> {
  return decodeStoredDocument(store, id, "ending", (bytes) => network.decodeEnding(id, bytes));
}

/** Loads how round `id` ended. A round that was cancelled early has this, but no terms. */
export function downloadEnding(
  network: Network,
  store: DocumentStore,
  id: number,
): Promise<EndingView> {
  return downloadDocument(network, id, "ending", (bytes) => {
    const ending = network.decodeEnding(id, bytes);
    if (store.rounds.includes(id)) store.writeDocument(id, "ending", bytes);
    return ending;
  });
}

export class LoadedRound {
  readonly terms: RoundView;
  readonly lanes: LaneView[];
  results?: LaneResultView[];
  /** The lanes of the carrier's saved bids. */
  ownLanes: number[] = [];
  /** The lanes of the last excerpt, which precedes `results` in a large round. */
  excerptLanes?: ReadonlySet<number>;
  /** The value of `performance.now` from which the overview is loaded, even if no view needs it. */
  overviewDueAt?: number;
  /** By the result, and before that by the nodes' reports. It is a new set after each change. */
  withdrawnLanes: ReadonlySet<number> = new Set();
  /** The downloads that are running or have succeeded, by resource. */
  readonly #downloads = new Map<string, Promise<void>>();
  /** The public downloads that are not in the store, by resource. */
  readonly #unstored = new Map<string, Uint8Array>();
  #isEnrolled = false;

  private constructor(
    private readonly network: Network,
    private readonly store: DocumentStore,
    readonly core: Round,
    /** The verified bytes in the order of their loading, from which workers rebuild `core`. */
    readonly documents: Partial<Record<DocumentKind, Uint8Array>>,
    private readonly onChange: () => void,
  ) {
    this.terms = core.describe();
    this.lanes = core.listLanes();
  }

  /** Loads the terms of round `id`. `onChange` follows each further document. */
  static async open(
    network: Network,
    store: DocumentStore,
    id: number,
    onChange: () => void,
  ): Promise<LoadedRound> {
    const decode = (terms: Uint8Array) =>
      new LoadedRound(network, store, network.decodeRound(id, terms), { terms }, onChange);
    const stored = await decodeStoredDocument(store, id, RESOURCES.terms, decode);
    if (stored) {
      const decodeLanes = (bytes: Uint8Array) => new Set(new Uint32Array(bytes.slice().buffer));
      stored.withdrawnLanes =
        (await decodeStoredDocument(store, id, WITHDRAWALS_RECORD, decodeLanes)) ?? new Set();
      return stored;
    }
    const round = await downloadDocument(network, id, RESOURCES.terms, decode);
    if (round.documents.terms) round.#unstored.set(RESOURCES.terms, round.documents.terms);
    return round;
  }

  /** Adds the `lanes` that a weak quorum reports as withdrawn. A withdrawal cannot be undone. */
  addWithdrawnLanes(lanes: number[]): void {
    if (this.results || lanes.every((lane) => this.withdrawnLanes.has(lane))) return;
    this.withdrawnLanes = new Set([...this.withdrawnLanes, ...lanes]);
    const { buffer } = Uint32Array.from(this.withdrawnLanes);
    this.#unstored.set(WITHDRAWALS_RECORD, new Uint8Array(buffer));
    this.#storeDocuments();
  }

  /** Returns whether the store has the round's result, so that loading it needs no node. */
  async hasStoredResult(): Promise<boolean> {
    const resource = RESOURCES[this.terms.hasPublicClaims ? "result" : "overview"];
    return (await this.store.readDocument(this.terms.id, resource)) !== undefined;
  }

  /** Whether a result is certified. It may be known only for `ownLanes`. */
  get hasResult(): boolean {
    return this.results !== undefined || this.excerptLanes !== undefined;
  }

  /** Loads the results of `ownLanes`, and returns whether it has. It does not if the overview is cheaper. */
  async loadExcerpt(): Promise<boolean> {
    const { core, excerptLanes, ownLanes } = this;
    if (excerptLanes && ownLanes.every((lane) => excerptLanes.has(lane))) return true;
    const lanes = Uint32Array.from(ownLanes);
    const resource = core.getExcerptResource(lanes);
    if (resource === undefined || (await this.hasStoredResult())) return false;
    const addBytes = (bytes: Uint8Array) => core.addExcerpt(lanes, bytes);
    const withdrawnLanes = await downloadDocument(this.network, this.terms.id, resource, addBytes);
    this.addWithdrawnLanes([...withdrawnLanes]);
    this.excerptLanes = new Set(lanes);
    this.onChange();
    return true;
  }

  /** Whether curves are loaded on demand. A round with public claims has only the whole result. */
  get isLoadedOnDemand(): boolean {
    return !this.terms.hasPublicClaims && this.lanes.length > MAX_PRELOADED_CURVE_COUNT;
  }

  /** Loads the clearing prices, and the curves unless `isLoadedOnDemand`. */
  async loadResult(): Promise<void> {
    if (!this.terms.hasPublicClaims) await this.loadDocument("overview");
    if (!this.isLoadedOnDemand) await this.loadDocument("result");
  }

  loadDocument(kind: DocumentKind): Promise<void> {
    return this.loadResource(RESOURCES[kind], (bytes) => {
      this.core.addDocument(kind, bytes);
      this.documents[kind] = bytes;
      if (this.documents.overview ?? this.documents.result) {
        this.results = this.core.listResults();
        this.withdrawnLanes = new Set(
          this.results.flatMap(({ status }, lane) => (status === "withdrawn" ? lane : [])),
        );
      }
      queueMicrotask(this.onChange);
    });
  }

  /** Loads each lane's number of awards, with the exchange's proofs if it has posted them. */
  async loadAwardCounts(): Promise<void> {
    if (this.terms.hasPublicClaims) {
      // The claims name carriers by their index on the roster.
      await this.loadDocument("roster");
      return this.loadDocument("claims");
    }
    await this.loadDocument("totals");
    await this.loadDocument("openings").catch((error: unknown) => {
      if (!(error instanceof UnpublishedDocumentError)) throw error;
    });
  }

  /** Loads the curve of `lane`, unless the whole result is loaded. */
  async loadCurve(lane: number): Promise<void> {
    if (!this.documents.result)
      await this.loadResource(`result/lanes/${lane}`, (bytes) => this.core.addCurve(lane, bytes));
  }

  /** Returns the id under which `identity` is on the roster, if it is. It tries until it knows. */
  async findCarrierId(identity: Identity): Promise<string | undefined> {
    for (;;) {
      try {
        await this.loadResource(`carriers/${identity.publicKey}`, (bytes) =>
          this.core.addRosterEntry(identity, bytes),
        );
        this.#isEnrolled = true;
        this.#storeDocuments();
        return this.core.findCarrierId(identity);
      } catch (error) {
        if (error instanceof AbsentDocumentError) return undefined;
        await new Wakeup().wait(RETRY_INTERVAL_MS);
      }
    }
  }

  loadResource(
    resource: string,
    addBytes: (bytes: Uint8Array) => void,
    signer?: Identity,
  ): Promise<void> {
    let download = this.#downloads.get(resource);
    if (!download) {
      download = this.loadCopy(resource, addBytes, signer);
      this.#downloads.set(resource, download);
      download.catch(() => this.#downloads.delete(resource));
    }
    return download;
  }

  /** Reads or downloads `resource`, even if `loadResource` has passed it to another reader. */
  async loadCopy(
    resource: string,
    addBytes: (bytes: Uint8Array) => void,
    signer?: Identity,
  ): Promise<void> {
    const { id } = this.terms;
    const decode = (bytes: Uint8Array) => (addBytes(bytes), bytes);
    if (await decodeStoredDocument(this.store, id, resource, decode, signer)) return;
    const bytes = await downloadDocument(this.network, id, resource, decode, signer);
    if (signer) this.store.writeDocument(id, resource, bytes, signer);
    else this.#unstored.set(resource, bytes);
    this.#storeDocuments();
  }

  #storeDocuments(): void {
    if (!this.#isEnrolled) return;
    for (const [resource, bytes] of this.#unstored)
      this.store.writeDocument(this.terms.id, resource, bytes);
    this.#unstored.clear();
  }
}
