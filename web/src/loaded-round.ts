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

import { runOperation } from "./http";
import { Wakeup } from "./signal";
import { formatError } from "./ui/dom";

/** The time after which a document that no node served is requested again. */
export const RETRY_INTERVAL_MS = 5_000;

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

/** A weak quorum says that the document does not exist, and no node serves it. */
class AbsentDocumentError extends Error {}

/** Yields what `decode` makes of each node's copy of `resource` for which it does not throw. */
async function* downloadCopies<T>(
  network: Network,
  round: number,
  resource: string,
  decode: (bytes: Uint8Array) => T,
): AsyncGenerator<T, never> {
  using download = new Download(network, round, resource, performance.now());
  for (;;) {
    await runOperation(download, network);
    const { body } = download;
    if (!body) {
      const message = `No node served a valid document for round ${round} (${download.exampleFailure}).`;
      throw download.isAbsent(network) ? new AbsentDocumentError(message) : new Error(message);
    }
    try {
      yield decode(body);
      download.requestNextCopy(performance.now());
    } catch (error) {
      download.rejectBody(performance.now(), network, formatError(error));
    }
  }
}

/** Returns the first value of `downloadCopies`. */
async function downloadDocument<T>(
  ...parameters: Parameters<typeof downloadCopies<T>>
): Promise<T> {
  for await (const value of downloadCopies(...parameters)) return value;
  throw new Error("downloadCopies ends only by throwing");
}

/** Loads how round `id` ended. A round that was cancelled early has this, but no terms. */
export function downloadEnding(network: Network, id: number): Promise<EndingView> {
  return downloadDocument(network, id, "ending", (bytes) => network.decodeEnding(id, bytes));
}

export class LoadedRound {
  readonly terms: RoundView;
  readonly lanes: LaneView[];
  results?: LaneResultView[];
  /** The downloads that are running or have succeeded, by resource. */
  readonly #downloads = new Map<string, Promise<void>>();

  private constructor(
    private readonly network: Network,
    readonly core: Round,
    /** The verified bytes in the order of their loading, from which workers rebuild `core`. */
    readonly documents: Partial<Record<DocumentKind, Uint8Array>>,
    private readonly onChange: () => void,
  ) {
    this.terms = core.describe();
    this.lanes = core.listLanes();
  }

  /** Loads the terms of round `id`. `onChange` follows each further document. */
  static open(network: Network, id: number, onChange: () => void): Promise<LoadedRound> {
    return downloadDocument(
      network,
      id,
      RESOURCES.terms,
      (terms) => new LoadedRound(network, network.decodeRound(id, terms), { terms }, onChange),
    );
  }

  loadDocument(kind: DocumentKind): Promise<void> {
    return this.loadResource(RESOURCES[kind], (bytes) => {
      this.core.addDocument(kind, bytes);
      this.documents[kind] = bytes;
      if (this.documents.overview ?? this.documents.result) this.results = this.core.listResults();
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
    await this.loadDocument("openings").catch(() => undefined);
  }

  /** Yields what `decode` makes of the copies of `resource`, each from another node. */
  downloadCopies<T>(resource: string, decode: (bytes: Uint8Array) => T): AsyncGenerator<T, never> {
    return downloadCopies(this.network, this.terms.id, resource, decode);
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
        return identity.findCarrierId(this.core);
      } catch (error) {
        if (error instanceof AbsentDocumentError) return undefined;
        await new Wakeup().wait(RETRY_INTERVAL_MS);
      }
    }
  }

  loadResource(resource: string, addBytes: (bytes: Uint8Array) => void): Promise<void> {
    let download = this.#downloads.get(resource);
    if (!download) {
      download = downloadDocument(this.network, this.terms.id, resource, addBytes);
      this.#downloads.set(resource, download);
      download.catch(() => this.#downloads.delete(resource));
    }
    return download;
  }
}
