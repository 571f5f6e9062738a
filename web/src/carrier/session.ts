// One key's work in one round. Nothing is sent before the book that holds it has been synced.

import {
  Awards,
  Book,
  type Identity,
  type ItemView,
  type Kind,
  type MergeView,
  type OfferView,
  type OutcomeView,
  Recovery,
  type SavedLaneView,
  type Transfer,
} from "tally-web";

import { runOperation } from "../http";
import type { JobRunner } from "../jobs";
import { UnpublishedDocumentError } from "../loaded-round";
import type { LoadedRound, Monitor } from "../monitor";
import { Observable, Wakeup } from "../signal";
import { formatError } from "../ui/dom";
import { BookVault } from "./vault";

/** The shortest time between two updates of the view while verdicts arrive. */
const REFRESH_INTERVAL_MS = 200;

/** A failed attempt has asked every node, so the interval between attempts doubles up to a limit. */
const MIN_RETRY_INTERVAL_MS = 4_000;
const MAX_RETRY_INTERVAL_MS = 900_000;

export function isUnsent(item: ItemView | undefined): boolean {
  return item?.isSent === false;
}

export function isUndecided(item: ItemView | undefined): boolean {
  return item?.isSent === true && item.status === "unknown";
}

export class Session extends Observable {
  /** The lanes with a saved bid. It is a new array after each change. */
  lanes: SavedLaneView[] = [];
  /** The outcome on each lane, once the round has a result. */
  outcomes: OutcomeView[] = [];
  /** The number of bids on cleared lanes that have no declaration. */
  undeclaredCount = 0;
  readonly awards = new Awards();
  /** Why the book could not be compared with the committee's record. */
  recoveryError: string | undefined;
  /** Why it is not known whether the exchange has posted the awards. */
  awardsError: string | undefined;
  readonly #startedSteps = new Set<string>();
  readonly #awardsWakeup = new Wakeup();
  readonly #idleWakeups = new Set<Wakeup>();
  /** The step during which the book must not be changed otherwise. */
  task: { label: string; fraction?: number } | undefined;
  /** The number of deliveries that wait for verdicts. */
  deliveryCount = 0;
  error: string | undefined;
  /** The outcome of loading saved bids, until the next task. */
  mergeReport: MergeView | undefined;
  #lastTask: Promise<unknown> = Promise.resolve();
  #refreshTimer: number | undefined;
  #book: Book;
  /** What the vault holds. */
  #savedBytes: Uint8Array | undefined;

  private constructor(
    readonly round: LoadedRound,
    private readonly identity: Identity,
    private readonly monitor: Monitor,
    private readonly jobs: JobRunner,
    private readonly vault: BookVault,
  ) {
    super();
    this.#book = new Book(round.core, identity);
    this.subscribe(() => this.#idleWakeups.forEach((wakeup) => wakeup.set()));
  }

  /** Loads the saved bids, and resumes a submission that was interrupted. */
  static async open(
    round: LoadedRound,
    identity: Identity,
    monitor: Monitor,
    jobs: JobRunner,
  ): Promise<Session> {
    const vault = await BookVault.open(identity, monitor.committee.fingerprint, round.terms.id);
    const session = new Session(round, identity, monitor, jobs, vault);
    session.#savedBytes = await vault.load();
    session.#revertBook();
    session.refresh();
    void session.#runTask(() => session.#resumeDeliveries());
    return session;
  }

  /** Rereads the book, as is needed after the round's result or awards have loaded. */
  refresh(): void {
    clearTimeout(this.#refreshTimer);
    this.#refreshTimer = undefined;
    this.lanes = this.#book.listLanes(this.round.core);
    this.outcomes = this.awards.listOutcomes(this.round.core, this.identity, this.#book);
    this.undeclaredCount = this.#book.countUndeclaredBids(this.round.core);
    this.notify();
  }

  /** Starts what the round's progress calls for: recovering bids from the key, and loading awards. */
  followRound(): void {
    const { monitor, round } = this;
    if (monitor.round !== round || round.terms.hasPublicClaims) return;
    if (round.results) void this.#runStep("recovery", () => this.#recoverItems(true));
    else if (monitor.phase === "bidding" && this.lanes.length === 0)
      void this.#runStep("early recovery", () => this.#recoverItems(false));
    if (monitor.phase ? monitor.phase === "completed" : round.results)
      void this.#runStep("awards", () => this.#loadAwards(), this.#awardsWakeup);
  }

  checkAwardsNow(): void {
    this.#awardsWakeup.set();
  }

  exportDispute(): Uint8Array {
    return this.awards.exportDispute(this.round.core, this.identity, this.#book);
  }

  /** The name that the saved bids have in the directory of `tally carrier`. */
  get bookFileName(): string {
    return `${this.monitor.committee.fingerprint.slice(0, 12)}-${this.round.terms.id}.bids`;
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

  /** Makes `offers` the only unsent bids, and sends them if `shouldSend` is set. */
  submitOffers(offers: OfferView[], shouldSend: boolean): Promise<boolean> {
    return this.#runTask(async () => {
      const outputs = await this.#runJobs(
        "Encrypting",
        this.#book.createBidJobs(this.identity, offers),
      );
      this.#book.replaceUnsentBids(offers, outputs);
      await (shouldSend ? this.#startDeliveries("bid", true) : this.#commitBook());
    });
  }

  submitClaims(): Promise<boolean> {
    return this.#runTask(async () => {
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

  /** Repeats `step` until it succeeds, unless a step of this `name` was started before. */
  async #runStep(name: string, step: () => Promise<void>, wakeup = new Wakeup()): Promise<void> {
    if (this.#startedSteps.has(name)) return;
    this.#startedSteps.add(name);
    for (let intervalMs = MIN_RETRY_INTERVAL_MS; ; intervalMs *= 2) {
      try {
        await step();
        return;
      } catch {
        await wakeup.wait(Math.min(intervalMs, MAX_RETRY_INTERVAL_MS) * (0.5 + Math.random()));
      }
    }
  }

  async #loadAwards(): Promise<void> {
    const { awards, identity, round } = this;
    const prefix = `carriers/${identity.publicKey}`;
    try {
      await round.loadResource(`${prefix}/standing`, (bytes) =>
        awards.addStanding(round.core, identity, bytes),
      );
      this.refresh();
      if (awards.isAwaitingNotice)
        await round.loadResource(`${prefix}/notice`, (bytes) =>
          awards.addNotice(round.core, bytes),
        );
      this.awardsError = undefined;
    } catch (error) {
      this.awardsError = error instanceof UnpublishedDocumentError ? undefined : formatError(error);
      throw error;
    } finally {
      this.refresh();
    }
  }

  /** Adds the accepted items that the book lacks. See `Recovery` for `isThorough`. */
  async #recoverItems(isThorough: boolean): Promise<void> {
    const { identity, round } = this;
    using recovery = new Recovery(round.core, isThorough);
    const copies = round.downloadCopies(`carriers/${identity.publicKey}/submissions`, (bytes) =>
      recovery.addCopy(round.core, identity, bytes),
    );
    try {
      for await (const _ of copies) if (await this.#applyRecovery(recovery)) break;
      this.recoveryError = recovery.describeUnreadableBids(round.core, this.#book);
    } catch (error) {
      this.recoveryError = formatError(error);
      throw error;
    } finally {
      this.notify();
    }
  }

  /** Runs the steps of `recovery` until it needs another copy, and returns whether it is done. */
  async #applyRecovery(recovery: Recovery): Promise<boolean> {
    for (;;) {
      const wakeup = new Wakeup();
      this.#idleWakeups.add(wakeup);
      while (this.task || this.deliveryCount > 0) await wakeup.wait(MIN_RETRY_INTERVAL_MS);
      this.#idleWakeups.delete(wakeup);
      const step = recovery.takeStep(this.identity, this.#book);
      if (step === "copy" || step === "done") return step === "done";
      const hasSucceeded = await this.#runTask(async () => {
        if (typeof step === "string") return this.#startDeliveries(step, false);
        for (const output of await this.#runJobs("Recovering bids", step))
          this.#book.addJobOutput(output);
      });
      if (!hasSucceeded) throw new Error(this.error);
    }
  }

  /** Runs `task` after the earlier ones, and returns whether it succeeded. */
  #runTask(task: () => Promise<void>): Promise<boolean> {
    const result = this.#lastTask.then(() => this.#executeTask(task));
    this.#lastTask = result;
    return result;
  }

  async #executeTask(task: () => Promise<void>): Promise<boolean> {
    this.error = this.mergeReport = undefined;
    this.task = { label: "Working" };
    try {
      await task();
      return true;
    } catch (error) {
      this.error = formatError(error);
      return false;
    } finally {
      this.task = undefined;
      this.refresh();
    }
  }

  #showTask(label: string, fraction?: number): void {
    this.task = { label, fraction };
    this.notify();
  }

  #runJobs(label: string, jobs: Uint8Array[]): Promise<Uint8Array[]> {
    this.#showTask(label, 0);
    return this.jobs.runJobs(this.round, jobs, (fraction) => this.#showTask(label, fraction));
  }

  #revertBook(): void {
    this.#book.free();
    this.#book = new Book(this.round.core, this.identity);
    if (this.#savedBytes) this.#book.merge(this.round.core, this.#savedBytes);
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
    const lanes = this.#book.listLanes(this.round.core);
    for (const kind of ["bid", "claim"] as const) {
      if (lanes.some((lane) => isUndecided(lane[kind]))) await this.#startDeliveries(kind, false);
    }
  }

  async #startDeliveries(kind: Kind, shouldSendUnsent: boolean): Promise<void> {
    const { network } = this.monitor;
    const { core } = this.round;
    const transfer = this.#book.releaseTransfer(
      network,
      core,
      this.identity,
      kind,
      shouldSendUnsent,
      performance.now(),
    );
    await this.#commitBook();
    void this.#runTransfer(kind, transfer);
  }

  /** Gets and saves the verdicts. If the page is closed first, a resend fetches them again. */
  async #runTransfer(kind: Kind, transfer: Transfer): Promise<void> {
    this.deliveryCount++;
    try {
      await runOperation(transfer, this.monitor.network, () => {
        if (this.#book.recordVerdicts(this.round.core, transfer))
          this.#refreshTimer ??= window.setTimeout(() => this.refresh(), REFRESH_INTERVAL_MS);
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
      this.error = formatError(error);
    }
    this.deliveryCount--;
    this.notify();
  }
}
