// One key's work in one round. Nothing is sent before the book that holds it has been synced.

import {
  Awards,
  Book,
  type Download,
  type Identity,
  type ItemView,
  type Kind,
  type MergeView,
  type OfferView,
  type OutcomeView,
  Recovery,
  type SavedLaneView,
  type Scope,
  type Transfer,
} from "tally-web";

import { OTHER_TAB_MESSAGE, isWriteConflict } from "../database";
import { getLastResponseTime, runOperation, selectHomeShard } from "../http";
import type { JobRunner } from "../jobs";
import { UnpublishedDocumentError, readCopy } from "../loaded-round";
import type { LoadedRound, Monitor } from "../monitor";
import { Observable, Wakeup } from "../signal";
import { formatError } from "../ui/dom";
import {
  type OtherTransfer,
  announceTransfer,
  listOtherTransfers,
  waitForOtherTransfer,
} from "./tab-transfers";
import { BookVault } from "./vault";

/** The shortest time between two updates of the view while verdicts arrive. */
const REFRESH_INTERVAL_MS = 200;

/** A failed attempt has asked every node, so the interval between attempts doubles up to a limit. */
const MIN_RETRY_INTERVAL_MS = 4_000;
const MAX_RETRY_INTERVAL_MS = 900_000;
/** The longest pause between two deliveries of the same items, or two attempts before a claim. */
const MAX_RESUME_INTERVAL_MS = 30_000;

/** How long a transfer waits for a first response of any node, and for a later one, before a warning. */
const FIRST_RESPONSE_TIMEOUT_MS = 10_000;
const RESPONSE_TIMEOUT_MS = 30_000;

/** How long a recovery waits for verdicts. It then continues, and is repeated later. */
const RECOVERY_VERDICT_TIMEOUT_MS = 30_000;

/** A comparison of several nodes' lists that is delayed for longer starts with one node's list. */
const MAX_DIRECT_COMPARISON_DELAY_MS = 500;

/** A standing that needs more jobs than this waits for a running recovery. */
const MAX_EARLY_OPENING_JOB_COUNT = 16;

export function isUnsent(item: ItemView | undefined): boolean {
  return item?.isSent === false;
}

export function isUndecided(item: ItemView | undefined): boolean {
  return item?.isSent === true && item.status === "unknown";
}

/** Returns whether the unsent prices of `current` differ from `previous`, other than by being sent. */
function hasOtherDraft(previous: SavedLaneView[], current: SavedLaneView[]): boolean {
  const finalLanes = new Set(current.flatMap(({ lane, isFinal }) => (isFinal ? lane : [])));
  const formatDraft = (lanes: SavedLaneView[]) =>
    lanes
      .filter(({ lane, bid }) => isUnsent(bid) && !finalLanes.has(lane))
      .map(({ lane, price }) => `${lane} ${price ?? ""}`)
      .join();
  return formatDraft(previous) !== formatDraft(current);
}

/** Returns `updates`, with each index replaced by that element of `previous`. */
function applyUpdates<View extends object>(previous: View[], updates: (View | number)[]): View[] {
  return updates.map((update) =>
    typeof update === "number" ? (previous[update] as View) : update,
  );
}

export class Session extends Observable {
  /** The lanes with a saved bid. It is a new array after each change. */
  lanes: SavedLaneView[] = [];
  /** The outcome on each lane, once the round has a result. */
  outcomes: OutcomeView[] = [];
  /** The number of confirmed bids on cleared lanes whose declaration has not been sent. */
  claimableCount = 0;
  /** The lanes whose bids are from another device, and are declared only once confirmed. */
  unconfirmedLanes: number[] = [];
  /** This browser's prices that do not count, because another device bid first, by lane. */
  readonly displacedPrices = new Map<number, string | undefined>();
  readonly awards = new Awards();
  /** Why the book could not be compared with the committee's record. */
  recoveryError: string | undefined;
  /** Whether the book has been compared with the closed set of bids. */
  hasAllBids = false;
  /** Whether the book may lack bids that only a postponed comparison of several nodes' lists finds. */
  isComparisonPending = false;
  /** Why it is not known whether the exchange has posted the awards. */
  awardsError: string | undefined;
  /** Whether the nodes have answered the last request for the notice that they do not have it. */
  isNoticeUnpublished = false;
  readonly #startedSteps = new Set<string>();
  readonly #awardsWakeup = new Wakeup();
  /** Those of the steps that wait for their next attempt. */
  readonly #retryWakeups = new Set<Wakeup>();
  #lastRecovery: Promise<unknown> = Promise.resolve();
  /** The step during which the book must not be changed otherwise. */
  task: { label: string; fraction?: number } | undefined;
  /** The number of deliveries that wait for verdicts, including those of other tabs. */
  deliveryCount = 0;
  /** Whether a transfer hears no node. Its attempts leave none to the watch, which cannot tell then. */
  get isUnanswered(): boolean {
    return this.deliveryCount > 0 && this.#silenceStartTime === getLastResponseTime();
  }
  /** The time of the last response before a timeout. */
  #silenceStartTime: number | undefined;
  error: string | undefined;
  /** The outcome of loading saved bids, until the next task. */
  mergeReport: MergeView | undefined;
  #isAwardReported = false;
  /** Whether another tab has changed the unsent bids, which this one's entries would replace. */
  #hasOutdatedPrices = false;
  #resumeIntervalMs = MIN_RETRY_INTERVAL_MS;
  /** Each resolves when all transfers of its kind that have started so far have ended. */
  readonly #transferEnds: Record<Kind, Promise<unknown>> = {
    bid: Promise.resolve(),
    claim: Promise.resolve(),
  };
  /** The lock names of the other tabs' transfers whose end this tab waits for. */
  readonly #awaitedTransfers = new Set<string>();
  #lastTask: Promise<unknown> = Promise.resolve();
  #refreshTimer: number | undefined;
  readonly #book: Book;
  /** The last result of `#listLanes`, which is ahead of `lanes` during a task. */
  #bookLanes: SavedLaneView[] = [];
  /** What the vault holds. */
  #savedBytes: Uint8Array | undefined;

  private constructor(
    readonly round: LoadedRound,
    readonly identity: Identity,
    private readonly monitor: Monitor,
    private readonly jobs: JobRunner,
    private readonly vault: BookVault,
  ) {
    super();
    this.#book = new Book(round.core, identity);
  }

  /** Loads the saved bids, and resumes a submission that was interrupted. */
  static async open(
    round: LoadedRound,
    identity: Identity,
    monitor: Monitor,
    jobs: JobRunner,
  ): Promise<Session> {
    const { id } = round.terms;
    void selectHomeShard(monitor.network, round.core);
    const vault = await BookVault.open(identity, monitor.network.getRoundFingerprint(id), id);
    const session = new Session(round, identity, monitor, jobs, vault);
    await session.#loadBook();
    session.refresh();
    void session.#runTask(() => session.#resumeDeliveries());
    return session;
  }

  /** Rereads the book, as is needed after the round's result or awards have loaded. */
  refresh(): void {
    clearTimeout(this.#refreshTimer);
    this.#refreshTimer = undefined;
    const previous = new Map(this.lanes.map((saved) => [saved.lane, saved]));
    this.lanes = this.#listLanes();
    for (const { lane, isUnconfirmed, price } of this.lanes) {
      const own = previous.get(lane);
      if (isUnconfirmed && own && !own.isUnconfirmed && own.price !== price)
        this.displacedPrices.set(lane, own.price);
    }
    this.monitor.setOwnLanes(
      this.round,
      this.lanes.map(({ lane }) => lane),
    );
    this.unconfirmedLanes = [...this.#book.listUnconfirmedLanes(this.round.core)];
    this.outcomes = applyUpdates(
      this.outcomes,
      this.awards.updateOutcomes(this.round.core, this.identity, this.#book),
    );
    this.claimableCount =
      this.#book.countUndeclaredBids(this.round.core) +
      this.lanes.filter(({ claim }) => isUnsent(claim)).length;
    this.notify();
  }

  /**
   * Takes over what another tab has saved since this one last did. It then resends the undecided
   * items, and with `shouldResume` also if nothing was saved.
   */
  async adoptSavedBook(shouldResume = false): Promise<void> {
    await this.#runExclusively(async () => {
      if ((await this.#adoptBook()) || shouldResume) await this.#resumeDeliveries();
    }).catch((error: unknown) => this.#showError(error));
  }

  /** Starts what the round's progress calls for: recovering bids from the key, and loading awards. */
  followRound(): void {
    const { monitor, round } = this;
    if (monitor.round !== round || round.terms.hasPublicClaims || this.isCancelled) return;
    if (round.hasResult) void this.#runStep("recovery", () => this.#recoverItems("closed_set"));
    else if (monitor.phase) void this.#runStep("early recovery", () => this.#compareLists());
    if (monitor.hasAwards && !this.#isAwardReported) {
      this.#isAwardReported = true;
      this.checkAwardsNow();
    }
    if (monitor.phase ? monitor.phase === "completed" : round.hasResult)
      void this.#runStep("awards", () => this.#loadAwards(), this.#awardsWakeup);
  }

  /** Repeats the steps that have failed, because the nodes answer again. */
  retrySteps(): void {
    for (const wakeup of this.#retryWakeups) wakeup.set();
  }

  get isCancelled(): boolean {
    return this.monitor.round === this.round && this.monitor.phase === "cancelled";
  }

  get isClaiming(): boolean {
    return this.monitor.round === this.round && this.monitor.phase === "claiming";
  }

  /** Gets the bids that other devices have sent since the last recovery. */
  async checkOtherDevices(): Promise<void> {
    if (this.round.terms.hasPublicClaims || this.isCancelled) return;
    // `recoveryError` reports a failure.
    await this.#recoverItems(this.round.hasResult ? "closed_set" : "display").catch(
      () => undefined,
    );
  }

  /** Does what `checkOtherDevices` does, at a time at which the nodes can serve every page. */
  async scheduleDeviceCheck(): Promise<void> {
    if (this.round.hasResult || this.round.terms.hasPublicClaims) await this.checkOtherDevices();
    else await this.#compareLists().catch(() => undefined);
  }

  checkAwardsNow(): void {
    this.#awardsWakeup.set();
  }

  /** Returns what the file of `exportDispute` reveals. */
  describeDispute(): string | undefined {
    return this.awards.describeDispute(this.round.core, this.identity, this.#book);
  }

  async exportAwardProof(): Promise<Uint8Array> {
    const job = this.awards.createProofJob(this.round.core, this.identity, this.#book);
    const [proof = new Uint8Array()] = await this.jobs.runJobs(this.round, [job]);
    return proof;
  }

  exportDispute(): Uint8Array {
    return this.awards.exportDispute(this.round.core, this.identity, this.#book);
  }

  /** The name that the saved bids have in the directory of `tally carrier`. */
  get bookFileName(): string {
    const { id } = this.round.terms;
    return `${this.monitor.network.getRoundFingerprint(id).slice(0, 12)}-${id}.bids`;
  }

  /** Returns the saved bids as a file. It reveals the prices. */
  exportBook(): Uint8Array {
    return this.#book.encode();
  }

  exportReceipts(): Uint8Array {
    return this.#book.exportReceipts(this.round.core);
  }

  mergeBook(bytes: Uint8Array): Promise<boolean> {
    return this.#runTask(async () => {
      const report = this.#book.merge(this.round.core, bytes);
      await this.#commitBook();
      this.mergeReport = report;
      await this.#resumeDeliveries();
    });
  }

  /** Makes the `reviewed` offers the only unsent bids, and sends them if `shouldSend` is set. */
  submitOffers(reviewed: OfferView[], shouldSend: boolean): Promise<boolean> {
    return this.#runTask(async () => {
      if (this.#hasOutdatedPrices) throw new Error(`Nothing new was sent. ${OTHER_TAB_MESSAGE}`);
      const offers = this.#removeDisplacedOffers(reviewed);
      const outputs = await this.#runJobs(
        "Encrypting",
        this.#book.createBidJobs(this.identity, offers),
      );
      this.#book.replaceUnsentBids(offers, outputs);
      await (shouldSend ? this.#startDeliveries("bid", true) : this.#commitBook());
    });
  }

  /** Declares this browser's bids, and those from another device on `confirmedLanes`. */
  submitClaims(confirmedLanes: number[] = []): Promise<boolean> {
    return this.#runTask(async () => {
      for (const lane of confirmedLanes) this.#book.confirmBid(lane);
      const jobs = this.#book.createClaimJobs(this.round.core, this.identity);
      for (const output of await this.#runJobs("Proving claims", jobs))
        this.#book.addJobOutput(output);
      await this.#startDeliveries("claim", true);
    });
  }

  /** Resends the sent items that have no verdict, with the same bytes. */
  resendUndecided(kind: Kind): Promise<boolean> {
    return this.#runTask(() => this.#startDeliveries(kind, false));
  }

  #listLanes(): SavedLaneView[] {
    this.#bookLanes = applyUpdates(this.#bookLanes, this.#book.updateLanes(this.round.core));
    return this.#bookLanes;
  }

  /** Returns those of `offers` on whose lane no bid of another device has been found since the review. */
  #removeDisplacedOffers(offers: OfferView[]): OfferView[] {
    const finalLanes = this.lanes.filter((saved) => saved.isFinal);
    const finalPrices = new Map(finalLanes.map(({ lane, price }) => [lane, price]));
    for (const { lane, roundedPrice } of offers)
      if (finalPrices.has(lane) && finalPrices.get(lane) !== roundedPrice)
        this.displacedPrices.set(lane, roundedPrice);
    return offers.filter(({ lane }) => !finalPrices.has(lane));
  }

  /** Repeats `step` until it succeeds, unless a step of this `name` was started before. */
  async #runStep(name: string, step: () => Promise<void>, wakeup = new Wakeup()): Promise<void> {
    if (this.#startedSteps.has(name)) return;
    this.#startedSteps.add(name);
    for (let intervalMs = MIN_RETRY_INTERVAL_MS; !this.isCancelled; intervalMs *= 2) {
      try {
        await step();
        return;
      } catch {
        const { progress } = this.monitor.overview;
        const mayBeClaiming = this.round.hasResult && (progress?.round ?? 0) <= this.round.terms.id;
        const limitMs = mayBeClaiming ? MAX_RESUME_INTERVAL_MS : MAX_RETRY_INTERVAL_MS;
        this.#retryWakeups.add(wakeup);
        await wakeup.wait(Math.min(intervalMs, limitMs) * (0.5 + Math.random()));
        this.#retryWakeups.delete(wakeup);
      }
    }
  }

  async #loadAwards(): Promise<void> {
    const { awards, identity, round } = this;
    const prefix = `carriers/${identity.publicKey}`;
    try {
      await round.loadResource(
        `${prefix}/standing`,
        (bytes) => awards.addStanding(round.core, identity, bytes),
        identity,
      );
      await this.#openLanes();
      if (awards.isAwaitingNotice) await this.#waitForNotice(`${prefix}/notice`);
      await this.#openLanes();
      // A lane has no outcome without the result, whose download can take longer.
      await round.loadDocument("overview");
      this.refresh();
      // The round's own copy is dropped if a proof in it is false, but a dispute needs that copy.
      if (this.outcomes.some((outcome) => outcome.needsOpenings))
        await round.loadCopy("awards", (bytes) => awards.addOpenings(round.core, bytes));
      this.awardsError = undefined;
    } catch (error) {
      this.awardsError = error instanceof UnpublishedDocumentError ? undefined : formatError(error);
      throw error;
    } finally {
      this.refresh();
    }
  }

  /** Decrypts the standing or the notice that was loaded last, which takes milliseconds per lane. */
  async #openLanes(): Promise<void> {
    const { awards, identity, round } = this;
    const createJobs = () => awards.createOpeningJobs(round.core, identity, this.#book);
    // Without a saved bid, opening a lane repeats the recovery's search for its secret.
    if (createJobs().length > MAX_EARLY_OPENING_JOB_COUNT) await this.#lastRecovery;
    awards.addOpenedLanes(await this.jobs.runJobs(round, createJobs()));
    this.refresh();
  }

  /** A request for a missing notice goes to every node, so it waits for a node's report. */
  async #waitForNotice(resource: string): Promise<void> {
    const { awards, identity, round } = this;
    for (;;) {
      if (this.#isAwardReported) this.#setNoticeUnpublished(false);
      try {
        await round.loadResource(
          resource,
          (bytes) => awards.addNotice(round.core, bytes),
          identity,
        );
        this.#setNoticeUnpublished(false);
        return;
      } catch (error) {
        this.isNoticeUnpublished = error instanceof UnpublishedDocumentError;
        if (!this.isNoticeUnpublished || this.#isAwardReported) throw error;
        this.awardsError = undefined;
        this.refresh();
        await this.#awardsWakeup.wait(MAX_RETRY_INTERVAL_MS);
      }
    }
  }

  #setNoticeUnpublished(isUnpublished: boolean): void {
    if (this.isNoticeUnpublished === isUnpublished) return;
    this.isNoticeUnpublished = isUnpublished;
    this.refresh();
  }

  /** Compares the lists of a weak quorum, unless the result comes first. One node can omit bids. */
  async #compareLists(): Promise<void> {
    const { monitor, round } = this;
    const isNeeded = () => !round.hasResult && !monitor.isCancelled(round.terms.id);
    let delayMs = monitor.drawReadDelayMs();
    if (isNeeded() && (monitor.isInBurst || delayMs > MAX_DIRECT_COMPARISON_DELAY_MS)) {
      this.isComparisonPending = true;
      await this.#recoverItems("one_node");
      do {
        await new Wakeup().wait(delayMs);
        delayMs = monitor.drawReadDelayMs();
      } while (monitor.isInBurst);
    }
    if (isNeeded()) await this.#recoverItems("display");
  }

  /** Adds the accepted items that the book lacks. */
  #recoverItems(scope: Scope): Promise<void> {
    const recovery = this.#lastRecovery.then(() => this.#runRecovery(scope));
    this.#lastRecovery = recovery.catch(() => undefined);
    return recovery;
  }

  async #runRecovery(scope: Scope): Promise<void> {
    const isThorough = scope === "closed_set";
    const { identity, round } = this;
    await this.adoptSavedBook();
    using recovery = new Recovery(round.core, scope);
    const { network } = this.monitor;
    let download: Download | undefined;
    const fetchCopy = () => {
      download = recovery.requestCopy(
        download,
        network,
        round.core,
        identity,
        this.#book,
        performance.now(),
        Date.now(),
      );
      return readCopy(download, network, round.terms.id, (bytes) =>
        recovery.addCopy(round.core, identity, bytes),
      );
    };
    try {
      let hasAllVerdicts = true;
      for (;;) {
        const step = await this.#runExclusively(() => recovery.takeStep(identity, this.#book));
        if (step === "done") break;
        else if (step === "copy") await fetchCopy();
        else if (typeof step !== "string") await this.#openRecordedBids(step);
        else if (!(await this.#fetchVerdicts(step))) hasAllVerdicts = false;
      }
      if (isThorough && !hasAllVerdicts) throw new Error("Some answers are not yet known.");
      this.hasAllBids ||= isThorough;
      this.isComparisonPending &&= scope === "one_node";
      this.recoveryError = recovery.describeUnreadableBids(round.core, this.#book);
    } catch (error) {
      const savedBytes = this.#savedBytes;
      if (isWriteConflict(error)) await this.adoptSavedBook();
      if (this.#savedBytes !== savedBytes) {
        await this.#runRecovery(scope);
        return;
      }
      this.recoveryError = `Bids from another device may be missing. ${formatError(error)}`;
      throw error;
    } finally {
      download?.free();
      this.notify();
    }
  }

  #openRecordedBids(jobs: Uint8Array[]): Promise<void> {
    return this.#runExclusively(async () => {
      for (const output of await this.#runJobs("Recovering bids", jobs))
        this.#book.addJobOutput(output);
    });
  }

  /** Returns whether every sent item of `kind` got its verdict before the timeout. */
  async #fetchVerdicts(kind: Kind): Promise<boolean> {
    const end = new Wakeup();
    await this.#runExclusively(() => this.#startDeliveries(kind, false));
    void this.#transferEnds[kind].then(() => end.set());
    await end.wait(RECOVERY_VERDICT_TIMEOUT_MS);
    return !this.lanes.some((saved) => isUndecided(saved[kind]));
  }

  /** Runs `task` after the earlier ones, since each changes the book. */
  #runExclusively<Result>(task: () => Promise<Result> | Result): Promise<Result> {
    const result = this.#lastTask.then(async () => {
      this.task = { label: "Working" };
      try {
        return await task();
      } finally {
        this.task = undefined;
        this.refresh();
      }
    });
    this.#lastTask = result.catch(() => undefined);
    return result;
  }

  /** Runs a task of the user, shows its error, and returns whether it succeeded. */
  #runTask(task: () => Promise<void>): Promise<boolean> {
    return this.#runExclusively(async () => {
      this.error = this.mergeReport = undefined;
      try {
        await task();
        return true;
      } catch (error) {
        this.error = formatError(error);
        return false;
      }
    });
  }

  #showError(error: unknown): void {
    this.error = formatError(error);
    this.notify();
  }

  #showTask(label: string, fraction?: number): void {
    this.task = { label, fraction };
    this.notify();
  }

  #runJobs(label: string, jobs: Uint8Array[]): Promise<Uint8Array[]> {
    this.#showTask(label, 0);
    return this.jobs.runJobs(this.round, jobs, (fraction) => this.#showTask(label, fraction));
  }

  /** Replaces the book by the saved one if that is newer, and returns whether it was. */
  async #loadBook(): Promise<boolean> {
    const previous = this.#savedBytes;
    await this.vault.load((bytes) => {
      this.#savedBytes = bytes;
      this.#revertBook();
    });
    return this.#savedBytes !== previous;
  }

  /** Does `#loadBook` after the first load, and notes a change of the unsent prices. */
  async #adoptBook(): Promise<boolean> {
    const previous = this.#listLanes();
    if (!(await this.#loadBook())) return false;
    this.#hasOutdatedPrices ||= hasOtherDraft(previous, this.#listLanes());
    return true;
  }

  #revertBook(): void {
    this.#book.restore(this.round.core, this.identity, this.#savedBytes);
  }

  async #writeBook(): Promise<void> {
    const bytes = this.#book.encode();
    await this.vault.save(bytes);
    this.#savedBytes = bytes;
  }

  /** Saves a task's changes, or undoes them so that no later task sends them. */
  async #commitBook(): Promise<void> {
    this.#showTask("Saving");
    try {
      await this.#writeBook();
    } catch (cause) {
      this.#revertBook();
      throw new Error(`Nothing new was sent. ${formatError(cause)}`, { cause });
    }
  }

  async #resumeDeliveries(): Promise<void> {
    const lanes = this.#listLanes();
    try {
      for (const kind of ["bid", "claim"] as const)
        if (lanes.some((lane) => isUndecided(lane[kind]))) await this.#startDeliveries(kind, false);
    } catch (error) {
      if (!isWriteConflict(error) || !(await this.#adoptBook())) throw error;
      await this.#resumeDeliveries();
    }
  }

  /** An outage of any length can end in an extension, so no delivery is given up while the round runs. */
  async #resumeAfterTimeout(): Promise<void> {
    const intervalMs = this.#resumeIntervalMs;
    this.#resumeIntervalMs = Math.min(2 * intervalMs, MAX_RESUME_INTERVAL_MS);
    await new Wakeup().wait(intervalMs * (0.5 + Math.random()));
    await this.#runTask(() => this.#resumeDeliveries());
  }

  /** Sends the undecided items that no running transfer has. Resolves once the book is saved. */
  async #startDeliveries(kind: Kind, shouldSendUnsent: boolean): Promise<void> {
    const { network } = this.monitor;
    const { core } = this.round;
    const scope = `${this.vault.name}/${kind}`;
    const otherTransfers = await listOtherTransfers(scope);
    for (const other of otherTransfers) this.#addTransferEnd(kind, this.#awaitTransfer(other));
    const transfer = this.#book.releaseTransfer(
      network,
      core,
      this.identity,
      kind,
      shouldSendUnsent,
      Uint32Array.from(otherTransfers.flatMap(({ lanes }) => lanes)),
      performance.now(),
    );
    const lanes = transfer.listLanes();
    // A needless save would keep the other tab from saving its verdicts.
    if (otherTransfers.length > 0 && lanes.length === 0 && !shouldSendUnsent) {
      transfer.free();
      return;
    }
    const endAnnouncement = announceTransfer(scope, lanes);
    try {
      await this.#commitBook();
    } catch (error) {
      endAnnouncement();
      transfer.free();
      throw error;
    }
    this.#addTransferEnd(kind, this.#runTransfer(kind, transfer).finally(endAnnouncement));
  }

  #addTransferEnd(kind: Kind, end: Promise<void>): void {
    this.#transferEnds[kind] = this.#transferEnds[kind].then(() => end);
  }

  /** Takes over the verdicts of another tab's transfer, and resends the items that it leaves undecided. */
  async #awaitTransfer(other: OtherTransfer): Promise<void> {
    if (this.#awaitedTransfers.has(other.lockName)) return;
    this.#awaitedTransfers.add(other.lockName);
    this.deliveryCount++;
    await waitForOtherTransfer(other, () => this.adoptSavedBook(true));
    this.deliveryCount--;
    this.notify();
  }

  #checkResponses(transferStartTime: number): void {
    const [now, responseTime] = [performance.now(), getLastResponseTime()];
    const timeoutAt =
      responseTime < transferStartTime
        ? transferStartTime + FIRST_RESPONSE_TIMEOUT_MS
        : responseTime + RESPONSE_TIMEOUT_MS;
    const previous = this.#silenceStartTime;
    if (now >= timeoutAt) this.#silenceStartTime = responseTime;
    else if (previous !== responseTime) this.#silenceStartTime = undefined;
    if (this.#silenceStartTime !== previous) this.notify();
  }

  /** Gets and saves the verdicts. If the page is closed first, a resend fetches them again. */
  async #runTransfer(kind: Kind, transfer: Transfer): Promise<void> {
    this.deliveryCount++;
    const startTime = performance.now();
    const timer = setInterval(() => this.#checkResponses(startTime), 1_000);
    try {
      await runOperation(transfer, this.monitor.network, () => {
        if (this.#book.recordVerdicts(this.round.core, transfer))
          this.#refreshTimer ??= window.setTimeout(() => this.refresh(), REFRESH_INTERVAL_MS);
      }).catch((error: unknown) => {
        transfer.free();
        throw error;
      });
      const lastError = transfer.intoLastError();
      this.refresh();
      if (
        lastError &&
        this.deliveryCount === 1 &&
        this.lanes.some((lane) => isUndecided(lane[kind]))
      ) {
        this.error = `Some answers are not yet known. The last error was: ${lastError}`;
      }
      await this.#writeBook();
    } catch (error) {
      // A tab that has saved since has loaded these items as undecided, and saves their verdicts.
      if (!isWriteConflict(error)) this.error = formatError(error);
    }
    clearInterval(timer);
    this.deliveryCount--;
    this.notify();
    const hasEnded = (this.monitor.overview.progress?.round ?? 0) > this.round.terms.id;
    const hasUndecided = this.lanes.some(
      ({ bid, claim }) => isUndecided(bid) || isUndecided(claim),
    );
    if (hasUndecided && !hasEnded && this.deliveryCount === 0) void this.#resumeAfterTimeout();
    // The name has the lanes, so that a recovery whose verdicts leave them unchanged starts no other.
    const duplicates = this.lanes.filter(({ bid }) => bid.refusal?.code === "duplicate");
    if (duplicates.length > 0 && !this.round.terms.hasPublicClaims)
      void this.#runStep(`duplicates ${duplicates.map(({ lane }) => lane).join()}`, () =>
        this.#recoverItems("display"),
      );
  }
}
