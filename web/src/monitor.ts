// Follows the committee's status, and loads the verified documents of the selected round.

import type {
  CommitteeView,
  DocumentKind,
  LaneResultView,
  LaneView,
  Network,
  Overview,
  Phase,
  Round,
  RoundView,
} from "tally-web";

import { downloadDocument, sendRequest } from "./http";
import { Observable, Wakeup } from "./signal";
import { formatError } from "./ui/dom";

/** The time between status requests while the round only waits for a deadline, and otherwise. */
const IDLE_POLL_INTERVAL_MS = 5_000;
const ACTIVE_POLL_INTERVAL_MS = 1_500;
/** How long a refresh waits for a silent node before it asks the remaining ones. */
const PROBE_HEDGE_DELAY_MS = 700;

/** The phase of the selected round, which may also be an earlier or a future one. */
export type RoundPhase = Phase | "completed";

/** A round whose documents the Rust client has verified. */
export interface LoadedRound {
  readonly core: Round;
  readonly terms: RoundView;
  readonly lanes: LaneView[];
  /** The verified bytes, from which workers rebuild `core`. */
  readonly documents: Partial<Record<DocumentKind, Uint8Array>>;
  results?: LaneResultView[];
}

export class Monitor extends Observable {
  readonly committee: CommitteeView;
  overview: Overview;
  /** Whether the first refresh has ended. */
  hasPolled = false;
  /** The round in the URL, if there is one. */
  requestedRound: number | undefined;
  /** Why a document that should exist is not loaded. */
  loadError: string | undefined;
  readonly #rounds = new Map<number | undefined, LoadedRound>();
  /** The nodes in the order in which they are asked next, so that polls visit all of them. */
  readonly #pollOrder: number[];
  readonly #pollWakeup = new Wakeup();
  readonly #loadWakeup = new Wakeup();

  constructor(readonly network: Network) {
    super();
    this.committee = network.describe();
    this.overview = network.getOverview(performance.now());
    this.#pollOrder = [...network.rankNodes(performance.now())];
    document.addEventListener("visibilitychange", () => this.#pollWakeup.set());
  }

  /** The requested round, or else the latest one that has opened. */
  get selectedRound(): number | undefined {
    const { progress } = this.overview;
    if (this.requestedRound !== undefined || !progress) return this.requestedRound;
    const isOpened = progress.phase !== "awaiting_manifest" && progress.phase !== "key_generation";
    return isOpened ? progress.round : Math.max(progress.round - 1, this.committee.firstRound);
  }

  /** The selected round, once its manifest and keys are verified. */
  get round(): LoadedRound | undefined {
    return this.#rounds.get(this.selectedRound);
  }

  get phase(): RoundPhase | undefined {
    const { progress, cancelledRounds } = this.overview;
    const round = this.selectedRound;
    if (!progress || round === undefined) return undefined;
    if (round === progress.round) return progress.phase;
    if (round > progress.round) return "awaiting_manifest";
    return cancelledRounds.includes(round) ? "cancelled" : "completed";
  }

  /** Returns the time to the end of bidding or claiming on the nodes' clocks. */
  getDeadline(): { time: number; remainingMs: number } | undefined {
    const { progress, clockOffsetMs } = this.overview;
    const time =
      this.phase === "bidding"
        ? progress?.closeTime
        : this.phase === "claiming"
          ? progress?.claimDeadline
          : undefined;
    return time === undefined
      ? undefined
      : { time, remainingMs: time - performance.now() - clockOffsetMs };
  }

  /** Returns the rounds of this committee, the latest first. */
  listRounds(): number[] {
    const latest = this.overview.progress?.round ?? -1;
    const length = Math.max(0, latest - this.committee.firstRound + 1);
    return Array.from({ length }, (_, index) => latest - index);
  }

  requestRound(round: number | undefined): void {
    this.requestedRound = round;
    this.#update();
  }

  /** Polls and loads until the page is closed. */
  async run(): Promise<void> {
    await Promise.all([this.#pollStatuses(), this.#loadDocuments()]);
  }

  #update(): void {
    this.overview = this.network.getOverview(performance.now());
    this.#loadWakeup.set();
    this.notify();
  }

  async #pollStatuses(): Promise<never> {
    for (;;) {
      if (!document.hidden || !this.hasPolled) await this.#refreshStatuses();
      const remainingMs = this.getDeadline()?.remainingMs;
      const isIdle =
        remainingMs === undefined
          ? this.overview.progress?.phase === "awaiting_manifest"
          : remainingMs > IDLE_POLL_INTERVAL_MS;
      await this.#pollWakeup.wait(isIdle ? IDLE_POLL_INTERVAL_MS : ACTIVE_POLL_INTERVAL_MS);
    }
  }

  /** Asks just enough nodes to include an honest one, and the others only if some fail. */
  async #refreshStatuses(): Promise<void> {
    const probeNodes = async (nodes: number[]) => {
      const probes = nodes.map(async (node) => {
        using request = this.network.createProbe(node, performance.now());
        using response = await sendRequest(request);
        this.network.handleResponse(performance.now(), request, response);
        return response.isStatus;
      });
      return (await Promise.all(probes)).every(Boolean);
    };
    const sleep = () => new Wakeup().wait(PROBE_HEDGE_DELAY_MS);
    const firstNodes = this.#pollOrder.splice(0, this.committee.weakQuorum);
    const otherNodes = [...this.#pollOrder];
    this.#pollOrder.push(...firstNodes);
    const first = probeNodes(firstNodes);
    if (!(await Promise.race([first, sleep()]))) {
      const all = Promise.all([first, probeNodes(otherNodes)]);
      await Promise.race([all, sleep()]);
      this.#update();
      await all;
    }
    this.hasPolled = true;
    this.#update();
  }

  #findMissingDocument(): DocumentKind | undefined {
    const { phase, round } = this;
    if (!phase || phase === "awaiting_manifest" || phase === "key_generation") return undefined;
    if (!round) return "round";
    const hasResult = phase === "claiming" || phase === "concluding" || phase === "completed";
    if (hasResult && !round.documents.result) return "result";
    return phase === "completed" && !round.documents.claims ? "claims" : undefined;
  }

  async #loadDocuments(): Promise<never> {
    for (;;) {
      const kind = this.#findMissingDocument();
      const id = this.selectedRound;
      const error = kind && id !== undefined ? await this.#loadDocument(id, kind) : undefined;
      this.loadError = id === this.selectedRound ? error : undefined;
      this.notify();
      if (!kind || error) await this.#loadWakeup.wait(IDLE_POLL_INTERVAL_MS);
    }
  }

  /** Tries each node until one serves a document that verifies, or returns the last error. */
  async #loadDocument(id: number, kind: DocumentKind): Promise<string | undefined> {
    let lastError = "";
    for (const node of this.network.rankNodes(performance.now())) {
      try {
        const url = this.network.getDocumentUrl(node, id, kind);
        const bytes = await downloadDocument(url, this.committee.maxDocumentSize);
        const round = this.#rounds.get(id);
        if (round) {
          round.core.addDocument(kind, bytes);
          round.documents[kind] = bytes;
          round.results = round.core.listResults();
        } else {
          const core = this.network.decodeRound(id, bytes);
          const documents = { round: bytes };
          this.#rounds.set(id, {
            core,
            terms: core.describe(),
            lanes: core.listLanes(),
            documents,
          });
        }
        return undefined;
      } catch (error) {
        lastError = `node ${node}: ${formatError(error)}`;
      }
    }
    return `No node served a valid ${kind} document for round ${id} (${lastError}). The page keeps trying.`;
  }
}
