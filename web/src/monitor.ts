// Follows the committee's status, and loads the verified documents of the selected round.

import {
  type CommitteeView,
  type EndingView,
  type Network,
  type Overview,
  type Phase,
  Watch,
} from "tally-web";

import type { DocumentStore } from "./document-store";
import { runOperation, selectHomeShard } from "./http";
import {
  LoadedRound,
  RETRY_INTERVAL_MS,
  RoundEndedError,
  UnpublishedDocumentError,
  downloadEnding,
  readEnding,
} from "./loaded-round";
import { Observable, Wakeup } from "./signal";
import { formatError } from "./ui/dom";

export type { LoadedRound };

/** Nodes delete old rounds, so a missing ending is requested again only rarely. */
const ENDING_RETRY_INTERVAL_MS = 60_000;
/** One node can report awards that no node serves, and each attempt asks all of them. */
const AWARDS_RETRY_INTERVAL_MS = 300_000;

/** The phase of the selected round, which may also be an earlier or a future one. */
export type RoundPhase = Phase | "absent" | "ended" | "completed";

/** The phases in which a round has a result, or may have one. */
const PHASES_WITH_RESULT: RoundPhase[] = ["claiming", "concluding", "ended", "completed"];

export class Monitor extends Observable {
  readonly committee: CommitteeView;
  overview: Overview;
  /** The round in the URL, if there is one. */
  requestedRound: number | undefined;
  /** Whether the view that has the counts of awards is shown. */
  #showsAwardCounts = false;
  #loadFailure: { round: number | undefined; message: string | undefined } | undefined;
  readonly #rounds = new Map<number | undefined, LoadedRound>();
  readonly #endings = new Map<number | undefined, EndingView>();
  readonly #requestedEndings = new Set<number>();
  /** The cancelled rounds that have no terms, because their keys were never generated. */
  readonly #roundsWithoutTerms = new Set<number>();
  /** The round that is shown while no node has reported a status. */
  #offlineRound: number | undefined;
  /** The ended rounds whose ending no node has served. */
  readonly #missingEndings = new Set<number>();
  /** The rounds that have no ending by the word of a weak quorum, since their committee left them. */
  readonly #abandonedRounds = new Set<number>();
  #hasSuccessor = false;
  /** When the awards of each round were last requested after a node had reported them. */
  readonly #awardRequestTimes = new Map<number, number>();
  /** The rounds whose awards were requested. */
  readonly #requestedAwards = new Set<number>();
  /** The rounds that the page has shown before their awards were posted. */
  readonly #followedRounds = new Set<number>();
  /** The last close that the nodes reported for each round. */
  readonly #closeTimes = new Map<number | undefined, number | undefined>();
  #closeTimer: number | undefined;
  readonly #watch: Watch;
  readonly #watchWakeup = new Wakeup();
  readonly #loadWakeup = new Wakeup();

  constructor(
    readonly network: Network,
    private readonly store: DocumentStore,
  ) {
    super();
    this.committee = network.describe();
    this.#watch = new Watch(network, performance.now(), Date.now());
    this.overview = this.#watch.getOverview(performance.now());
  }

  /** The requested round, or else the latest one that the exchange has created. */
  get selectedRound(): number | undefined {
    const { progress } = this.overview;
    if (this.requestedRound !== undefined || !progress)
      return this.requestedRound ?? this.#offlineRound;
    return progress.phase !== "awaiting_manifest"
      ? progress.round
      : Math.max(progress.round - 1, this.committee.firstRound);
  }

  /** The selected round, once its manifest and keys are verified. */
  get round(): LoadedRound | undefined {
    return this.#rounds.get(this.selectedRound);
  }

  /** How the selected round ended, once that is verified. */
  get ending(): EndingView | undefined {
    return this.#endings.get(this.selectedRound);
  }

  /** Why a document that the selected round should have is not loaded. */
  get loadError(): string | undefined {
    const failure = this.#loadFailure;
    return failure?.round === this.selectedRound ? failure?.message : undefined;
  }

  /** The close of the selected round, including extensions. */
  get closeTime(): number | undefined {
    return this.ending?.closeTime ?? this.#closeTimes.get(this.selectedRound);
  }

  get phase(): RoundPhase | undefined {
    const { progress, cancelledRounds } = this.overview;
    const round = this.selectedRound;
    if (this.ending) return this.ending.cancellationText ? "cancelled" : "completed";
    if (round !== undefined && round < this.committee.firstRound) return "absent";
    if (this.isAbandoned) return "cancelled";
    if (!progress || round === undefined) return undefined;
    if (round === progress.round) return progress.phase;
    if (round > progress.round) return "awaiting_manifest";
    if (cancelledRounds.includes(round)) return "cancelled";
    // A certified result excludes a cancellation, but an earlier committee may have abandoned the round.
    const mayBeAbandoned =
      this.network.getRoundFingerprint(round) !== this.committee.fingerprint && !this.hasAwards;
    const hasResult = this.#missingEndings.has(round) && this.round?.results;
    return hasResult && !mayBeAbandoned ? "completed" : "ended";
  }

  /** Whether an attempt to load the ending of the selected round has failed. */
  get isEndingMissing(): boolean {
    return this.selectedRound !== undefined && this.#missingEndings.has(this.selectedRound);
  }

  /** When the outage hold of the selected round ends, if it has one. */
  get holdEndTime(): number | undefined {
    const { progress } = this.overview;
    return progress?.round === this.selectedRound ? progress?.holdEndTime : undefined;
  }

  /** Whether the committee of the selected round has left it without an ending. */
  get isAbandoned(): boolean {
    const { selectedRound: round } = this;
    return round !== undefined && !this.ending && this.#abandonedRounds.has(round);
  }

  /** Whether the page has verified the certificate of a successor that runs. */
  get hasSuccessor(): boolean {
    return this.#hasSuccessor;
  }

  reportSuccessor(): void {
    this.#hasSuccessor = true;
    this.notify();
  }

  /** Whether a weak quorum runs another committee, or no other node answers. That is no proof. */
  get isReportedAsReplaced(): boolean {
    const { availability, otherCommitteeCount } = this.overview;
    if (availability === "available" || availability === "connecting") return false;
    return otherCommitteeCount >= (availability === "unreachable" ? 1 : this.committee.weakQuorum);
  }

  /** Whether a node says that the exchange has posted the awards of the selected round. */
  get hasAwards(): boolean {
    return this.overview.awardedRounds.some((round) => round === this.selectedRound);
  }

  isCancelled(round: number): boolean {
    const ending = this.#endings.get(round);
    if (ending) return ending.cancellationText !== undefined;
    return this.#abandonedRounds.has(round) || this.overview.cancelledRounds.includes(round);
  }

  /** Whether bidding is open, or may be because no node has answered and no result is stored. */
  get mayBeBidding(): boolean {
    return this.phase ? this.phase === "bidding" : !this.round?.hasResult;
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
    const latest = this.overview.progress?.round;
    if (latest === undefined) return this.store.rounds;
    const length = Math.max(0, latest - this.committee.firstRound + 1);
    return Array.from({ length }, (_, index) => latest - index);
  }

  requestRound(round: number | undefined, showsAwardCounts: boolean): void {
    this.#showsAwardCounts = showsAwardCounts;
    this.requestedRound = round;
    this.#update();
  }

  /** Says on which `lanes` of `round` the carrier has bids. */
  setOwnLanes(round: LoadedRound, lanes: number[]): void {
    const hasChanged = lanes.join() !== round.ownLanes.join();
    round.ownLanes = lanes;
    if (hasChanged && round.excerptLanes) this.#loadWakeup.set();
  }

  /** Says whether an upload may follow just before the close, so that connections are ready. */
  setHasUnsentBids(hasUnsentBids: boolean): void {
    this.#watch.setHasUnsentBids(hasUnsentBids);
    this.#watchWakeup.set();
  }

  /** Whether a crowd's last uploads need the nodes, so that optional reads must wait. */
  get isInBurst(): boolean {
    return this.#watch.isInBurst(performance.now());
  }

  /** Returns a random delay for a read of several nodes that every page makes. */
  drawReadDelayMs(): number {
    return this.#watch.getReadSpreadMs() * Math.random();
  }

  /** Returns an iCalendar file with the claim period of `round`. */
  createClaimCalendar(round: LoadedRound): string {
    return this.#watch.createClaimCalendar(round.core, Date.now());
  }

  /** Polls and loads until the page is closed. */
  async run(): Promise<void> {
    await Promise.all([
      runOperation(this.#watch, this.network, () => this.#update(), this.#watchWakeup),
      this.#loadDocuments(),
      this.#readStoredEndings(),
    ]);
  }

  #update(): void {
    this.overview = this.#watch.getOverview(performance.now());
    if (this.overview.availability !== "connecting") this.#offlineRound = this.store.rounds[0];
    const { progress } = this.overview;
    if (progress?.closeTime) this.#closeTimes.set(progress.round, progress.closeTime);
    this.#recordWithdrawals();
    // Bidding ends by the clock, also if no node says so.
    clearTimeout(this.#closeTimer);
    const deadline = this.getDeadline();
    if (deadline && deadline.remainingMs > 0 && deadline.remainingMs < 3_600_000)
      this.#closeTimer = window.setTimeout(() => this.#update(), deadline.remainingMs + 10);
    const { selectedRound = 0 } = this;
    void this.#loadEnding(selectedRound);
    if (this.overview.possiblyCancelledRounds.includes(selectedRound - 1))
      void this.#loadEnding(selectedRound - 1);
    this.#loadWakeup.set();
    this.notify();
  }

  #recordWithdrawals(): void {
    const { progress } = this.overview;
    if (progress) this.#rounds.get(progress.round)?.addWithdrawnLanes(progress.withdrawnLanes);
  }

  async #readStoredEndings(): Promise<void> {
    for (const id of this.store.rounds) {
      const ending = await readEnding(this.network, this.store, id);
      if (ending) this.#endings.set(id, ending);
    }
    this.notify();
  }

  async #loadEnding(id: number): Promise<void> {
    if (id < this.committee.firstRound || id >= (this.overview.progress?.round ?? id)) return;
    if (this.#requestedEndings.has(id) || this.#endings.has(id)) return;
    this.#requestedEndings.add(id);
    try {
      this.#endings.set(id, await downloadEnding(this.network, this.store, id));
      this.#update();
    } catch (error) {
      if (error instanceof RoundEndedError) {
        this.#abandonedRounds.add(id);
        this.#update();
        return;
      }
      // The first failure may only mean that the nodes are still storing the ending.
      const intervalMs = this.#missingEndings.has(id)
        ? ENDING_RETRY_INTERVAL_MS
        : RETRY_INTERVAL_MS;
      setTimeout(() => {
        this.#requestedEndings.delete(id);
        this.#update();
      }, intervalMs);
      this.#missingEndings.add(id);
      this.#update();
    }
  }

  async #loadDocuments(): Promise<never> {
    for (;;) {
      const id = this.selectedRound;
      let message: string | undefined;
      try {
        if (id !== undefined) await this.#loadRound(id);
      } catch (error) {
        message = `${formatError(error)} The page keeps trying.`;
        this.#watch.confirmStatus(performance.now());
        this.#watchWakeup.set();
      }
      const shownError = this.loadError;
      this.#loadFailure = { round: id, message };
      if (this.loadError !== shownError) this.notify();
      // Each attempt asks every node, so the statuses that arrive meanwhile start no further one.
      const retryAt = performance.now() + RETRY_INTERVAL_MS;
      do await this.#loadWakeup.wait(retryAt - performance.now());
      while (message && id === this.selectedRound && performance.now() < retryAt);
    }
  }

  /** Loads what the phase of round `id` has published. */
  async #loadRound(id: number): Promise<void> {
    const ending = !this.#rounds.has(id) && (await readEnding(this.network, this.store, id));
    if (ending) this.#endings.set(id, ending);
    if (id !== this.selectedRound) return;
    const { phase } = this;
    if (phase === "awaiting_manifest" || phase === "key_generation" || phase === "absent") return;
    if (phase === "ended" && !this.#missingEndings.has(id)) return;
    if (this.overview.progress && !this.hasAwards) this.#followedRounds.add(id);
    if (phase ? this.#roundsWithoutTerms.has(id) : !this.store.rounds.includes(id)) return;
    let round = this.#rounds.get(id);
    if (!round) {
      try {
        round = await LoadedRound.open(this.network, this.store, id, () => this.notify());
      } catch (error) {
        if (phase !== "cancelled" || !(error instanceof UnpublishedDocumentError)) throw error;
        this.#roundsWithoutTerms.add(id);
        return;
      }
      this.#rounds.set(id, round);
      if (this.network.hasPlacements && id === this.overview.progress?.round)
        void selectHomeShard(this.network, round.core);
      this.#recordWithdrawals();
      this.#watch.addRound(performance.now(), round.core);
      this.#watchWakeup.set();
      this.notify();
    }
    if (phase ? !PHASES_WITH_RESULT.includes(phase) : !(await round.hasStoredResult())) return;
    if (phase === "claiming" && !this.#showsAwardCounts && !round.results) {
      // A crowd's overviews would fill the nodes' links, so the carrier's own lanes come first.
      round.overviewDueAt ??= performance.now() + this.drawReadDelayMs();
      if (performance.now() < round.overviewDueAt && (await round.loadExcerpt())) return;
    }
    await round.loadResult();
    if (phase === "completed" && id === this.selectedRound) await this.#loadAwardCounts(round);
  }

  async #loadAwardCounts(round: LoadedRound): Promise<void> {
    const { id, hasPublicClaims } = round.terms;
    // In a large round, the user asks for counts that were posted before the page showed the round.
    const isAwaited = this.#showsAwardCounts && this.#followedRounds.has(id) && this.hasAwards;
    if (round.isLoadedOnDemand && !round.documents.totals && !isAwaited) return;
    const { hasAwards } = this;
    const retryAt = (this.#awardRequestTimes.get(id) ?? -Infinity) + AWARDS_RETRY_INTERVAL_MS;
    const isDue = hasAwards && performance.now() >= retryAt;
    // A request for missing awards goes to many nodes, so a view without the counts waits for a report.
    if (!hasPublicClaims && !this.#showsAwardCounts && !hasAwards) {
      await round.loadDocument("totals");
      return;
    }
    if (!hasPublicClaims && this.#requestedAwards.has(id) && !isDue) return;
    await round.loadAwardCounts();
    this.#requestedAwards.add(id);
    if (hasAwards) this.#awardRequestTimes.set(id, performance.now());
  }
}
