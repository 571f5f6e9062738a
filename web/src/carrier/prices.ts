// Entering prices, by sheet or by hand.

import type { LaneView, Notation, OfferView, SavedLaneView } from "tally-web";

import type { JobRunner } from "../jobs";
import { createExportButtons } from "../round/exports";
import { Observable } from "../signal";
import { Actions } from "../ui/actions";
import {
  type Child,
  createBadge,
  createCard,
  createChangeGuard,
  createElement,
  createHint,
  createNotice,
  createRow,
  createUserText,
  formatError,
  setChildren,
} from "../ui/dom";
import { formatAmount, formatCount, formatPrice } from "../ui/format";
import { LaneTable, renderLaneDetails } from "../ui/table";
import { formatBidPrice } from "./items";
import { type OfferRow, openReviewDialog } from "./review";
import { type Session, isUnsent } from "./session";

/** A price that has been entered, but not sent yet. */
interface Entry {
  text: string;
  isTyped: boolean;
  offer?: OfferView;
  error?: string;
}

const NOTATIONS: [Notation, string][] = [
  ["detect", "Either number format"],
  ["point", "Numbers like 1,850.00"],
  ["comma", "Numbers like 1.850,00"],
];

function createList(messages: string[]): HTMLElement {
  const items = messages.map((message) => createElement("li", {}, createUserText(message)));
  return createElement("ul", { tabIndex: 0 }, ...items);
}

/** The entries include the bids that were encrypted for later, so a review shows all that is sent. */
export class PricesCard extends Observable {
  readonly element: HTMLElement;
  readonly #entries = new Map<number, Entry>();
  #savedLanes = new Map<number, SavedLaneView>();
  readonly #fileActions = new Actions();
  readonly #actions = new Actions();
  readonly #sheetReport = createElement("div", { role: "status" });
  readonly #notation = createElement(
    "select",
    { ariaLabel: "Number format" },
    ...NOTATIONS.map(([value, label]) => new Option(label, value)),
  );
  readonly #summary = createElement("span", { className: "hint", role: "status" });
  readonly #reviewButton = this.#actions.createButton(
    "Review bids",
    () => this.openReview(),
    "primary",
  );
  readonly #table = new LaneTable<LaneView>({
    label: "prices",
    getLane: (lane) => lane,
    filters: {
      "With a price": (lane) => this.#entries.has(lane.index),
      Withdrawn: (lane) => this.session.round.withdrawnLanes.has(lane.index),
      "With an error": (lane) => this.#entries.get(lane.index)?.error !== undefined,
    },
    columns: [
      { title: "Lane", className: "wide", render: renderLaneDetails },
      { title: "Demand", className: "number", render: (lane) => formatCount(lane.demand) },
      {
        title: "Price range",
        className: "number double",
        render: (lane) => `${formatPrice(lane.minPrice)} – ${formatAmount(lane.maxPrice, lane)}`,
      },
      { title: "Your lowest price", className: "wide", render: (lane) => this.#renderInput(lane) },
    ],
  });

  constructor(
    private readonly session: Session,
    jobs: JobRunner,
  ) {
    super();
    const { round } = session;
    this.element = createCard(
      "Prices",
      createHint(
        "Enter the lowest price at which you would haul, in the sheet or below. A blank means no bid. The word “decoy” bids no at every price, which hides the lanes that you want.",
      ),
      round.lanes.some((lane) => lane.maxUnits > 1) &&
        createHint(
          "Where a lane takes several units, enter each price with its units, as in “2 x 1850 + 1 x 1900”. A price alone offers one unit. You can win some of your units.",
        ),
      createHint(session.round.terms.bidderList),
      createHint(session.round.terms.awardRule),
      createElement(
        "div",
        { className: "row exports" },
        createExportButtons(round, "lanes", "Lane sheet", jobs, this.#fileActions),
        this.#fileActions.createFileButton(
          "Upload a filled-in sheet",
          ".csv,.xlsx,.txt",
          (bytes, name) => this.#readSheet(bytes, name),
        ),
        this.#notation,
      ),
      this.#fileActions.errors,
      this.#sheetReport,
      this.#table.element,
      createElement(
        "div",
        { className: "row submit" },
        this.#reviewButton,
        this.#summary,
        this.#actions.errors,
      ),
    );
    this.#notation.onchange = () => {
      for (const [lane, entry] of this.#entries) if (entry.isTyped) this.#setText(lane, entry.text);
      this.#render();
    };
    const guard = createChangeGuard();
    session.subscribe(() => {
      this.#updateSummary();
      // Verdicts do not affect this table, and redrawing it would interrupt typing.
      const savedKey = () =>
        session.lanes
          .map(({ lane, isFinal, price }) => `${lane} ${String(isFinal)} ${price ?? ""}`)
          .join();
      if (session.task) return;
      guard([savedKey(), round.withdrawnLanes], () => {
        this.#updateSavedLanes();
        this.#render();
      });
    });
  }

  /** Whether the entries differ from the encrypted bids, so that a reload would lose changes. */
  get hasUnsavedChanges(): boolean {
    const unsent = [...this.#savedLanes.values()].filter((saved) => isUnsent(saved.bid));
    return unsent.length !== this.#entries.size || !unsent.every((saved) => this.#hasEntry(saved));
  }

  /** Returns the lanes with a price that has not been sent, whether encrypted or not. */
  listUnsentLanes(): LaneView[] {
    return this.session.round.lanes.filter(
      ({ index }) => this.#entries.has(index) || isUnsent(this.#savedLanes.get(index)?.bid),
    );
  }

  #hasEntry(saved: SavedLaneView): boolean {
    const offer = this.#entries.get(saved.lane)?.offer;
    return offer !== undefined && offer.roundedPrice === saved.price;
  }

  /** Applies the book's changes to the entries. A price that the user has edited takes precedence. */
  #updateSavedLanes(): void {
    const previous = this.#savedLanes;
    this.#savedLanes = new Map(this.session.lanes.map((saved) => [saved.lane, saved]));
    const replacedLanes = new Set<number>();
    for (const saved of previous.values()) {
      const current = this.#savedLanes.get(saved.lane);
      if (!this.#hasEntry(saved) || (current && current.price === saved.price)) continue;
      this.#entries.delete(saved.lane);
      replacedLanes.add(saved.lane);
    }
    for (const { lane, isFinal, bid, price } of this.session.lanes) {
      const isNew = replacedLanes.has(lane) || !isUnsent(previous.get(lane)?.bid);
      if (isFinal) this.#entries.delete(lane);
      else if (isUnsent(bid) && isNew && !this.#entries.has(lane)) {
        const text = price ?? "decoy";
        const offer = this.session.round.core.parseOffer(lane, text, "point");
        this.#entries.set(lane, { text, isTyped: false, offer });
      }
    }
  }

  /** Replaces the rows. A bid from another device can cause that while the carrier types a price. */
  #render(): void {
    const { activeElement } = document;
    const focused =
      activeElement instanceof HTMLInputElement && activeElement.matches(".price") && activeElement;
    this.#table.setRows(this.session.round.lanes);
    const input = focused && this.#table.element.querySelector<HTMLInputElement>(`#${focused.id}`);
    if (input) {
      input.value = focused.value;
      input.focus({ preventScroll: true });
      input.setSelectionRange(focused.selectionStart, focused.selectionEnd);
    }
    this.#updateSummary();
  }

  #countErrors(): number {
    return [...this.#entries.values()].filter((entry) => entry.error).length;
  }

  #updateSummary(): void {
    const errorCount = this.#countErrors();
    if (errorCount === 0) this.#actions.errors.replaceChildren();
    this.#summary.textContent = `${formatCount(this.#entries.size, "price")} entered${errorCount ? `, ${formatCount(errorCount)} with an error` : ""}`;
    this.#reviewButton.disabled = this.#entries.size === 0;
    this.notify();
  }

  #setText(lane: number, text: string): void {
    try {
      const offer = this.session.round.core.parseOffer(
        lane,
        text,
        this.#notation.value as Notation,
      );
      if (offer) this.#entries.set(lane, { text, isTyped: true, offer });
      else this.#entries.delete(lane);
    } catch (error) {
      this.#entries.set(lane, { text, isTyped: true, error: formatError(error) });
    }
  }

  #renderInput(lane: LaneView): Child {
    const saved = this.#savedLanes.get(lane.index);
    const withdrawal =
      this.session.round.withdrawnLanes.has(lane.index) && createBadge("warning", "Lane withdrawn");
    // A price that was entered before the withdrawal can still be cleared.
    if (withdrawal && !this.#entries.has(lane.index)) return withdrawal;
    if (saved?.isFinal)
      return createElement(
        "div",
        { className: "entry" },
        formatBidPrice(saved.price, lane),
        createBadge("neutral", "Sent"),
      );
    const feedback = createElement("span", { id: `feedback-${lane.index}` });
    const input = createElement("input", {
      id: `price-${lane.index}`,
      className: "price",
      inputMode: lane.maxUnits > 1 ? "text" : "decimal",
      autocomplete: "off",
      spellcheck: false,
      placeholder: "No bid",
      ariaLabel: `Price for lane ${lane.id}`,
      value: this.#entries.get(lane.index)?.text ?? "",
    });
    input.setAttribute("aria-describedby", feedback.id);
    const showFeedback = (shouldShowError: boolean) => {
      const { offer, error } = this.#entries.get(lane.index) ?? {};
      const shownError = shouldShowError ? error : undefined;
      input.ariaInvalid = String(shownError !== undefined);
      feedback.className = shownError ? "field-error" : "hint";
      feedback.textContent =
        shownError ??
        (offer
          ? `${offer.isRoundedUp ? "Rounds up to" : "Bids"} ${formatBidPrice(offer.roundedPrice, lane)}`
          : "");
    };
    input.oninput = () => {
      this.#setText(lane.index, input.value);
      // The first digits of a valid price are usually below the grid, so errors wait for the blur.
      showFeedback(false);
      this.#updateSummary();
    };
    input.onblur = () => showFeedback(true);
    showFeedback(true);
    return createElement("div", { className: "entry" }, input, withdrawal, feedback);
  }

  /** Replaces the entries with those of a sheet, unless it has any error. */
  #readSheet(bytes: Uint8Array, name: string, isConfirmed = false): void {
    const { identity, round } = this.session;
    const { core, lanes } = round;
    const notation = this.#notation.value as Notation;
    const { offers, errors, warnings, otherRound, unverifiedName } = core.readOffers(
      identity,
      bytes,
      notation,
    );
    if ((otherRound !== undefined || warnings.length > 0) && !isConfirmed) {
      const confirm = () => this.#readSheet(bytes, name, true);
      const label = otherRound ? "Use its prices in this round" : "Use its prices anyway";
      setChildren(
        this.#sheetReport,
        createNotice(
          "warning",
          "No price was taken from ",
          createUserText(name),
          otherRound ? `: ${otherRound}.` : " yet.",
          warnings.length > 0 && " Check these cells, since the first bid on a lane is final.",
          warnings.length > 0 && createList(warnings),
          createRow(this.#fileActions.createButton(label, confirm)),
        ),
      );
      return;
    }
    const newOffers: OfferView[] = [];
    for (const offer of offers) {
      const saved = this.#savedLanes.get(offer.lane);
      const lane = lanes[offer.lane];
      if (!saved?.isFinal) newOffers.push(offer);
      else if (lane && saved.price !== offer.roundedPrice)
        errors.push(
          `lane ${lane.id}: your bid of ${formatBidPrice(saved.price, lane)} has been sent, and the first bid is final`,
        );
    }
    if (errors.length > 0) {
      setChildren(
        this.#sheetReport,
        createNotice(
          "error",
          createUserText(name),
          ` has ${formatCount(errors.length, "error")}. No price was taken from it.`,
          createList(errors),
        ),
      );
      return;
    }
    const replacedCount = this.#entries.size;
    this.#entries.clear();
    for (const offer of newOffers)
      this.#entries.set(offer.lane, { text: offer.enteredPrice ?? "decoy", isTyped: false, offer });
    const sentCount = offers.length - newOffers.length;
    setChildren(
      this.#sheetReport,
      createNotice(
        "good",
        `Read ${formatCount(newOffers.length, "price")} from `,
        createUserText(name),
        replacedCount > 0 ? `, replacing the ${formatCount(replacedCount)} entered before.` : ".",
        sentCount > 0 && ` Skipped ${formatCount(sentCount)} that you have already sent.`,
      ),
      unverifiedName && createNotice("warning", "Check ", createUserText(unverifiedName), "."),
    );
    this.#table.selectFilter(newOffers.length > 0 ? "With a price" : "");
    this.#updateSummary();
  }

  #listRows(): OfferRow[] {
    const { round } = this.session;
    return round.lanes.flatMap((lane) => {
      const offer = this.#entries.get(lane.index)?.offer;
      return offer ? [{ lane, offer, isWithdrawn: round.withdrawnLanes.has(lane.index) }] : [];
    });
  }

  async #submitRows(rows: OfferRow[], shouldSend: boolean): Promise<void> {
    scrollTo({ top: 0 });
    this.element.inert = true;
    const offers = rows.map((row) => row.offer);
    if (await this.session.submitOffers(offers, shouldSend)) {
      this.#sheetReport.replaceChildren();
      this.#table.selectFilter("");
      this.#updateSummary();
    }
    this.element.inert = false;
  }

  /** Shows every entry. Only the buttons of this dialog encrypt or send a new bid. */
  openReview(): void {
    const errorCount = this.#countErrors();
    if (errorCount > 0) {
      this.#table.selectFilter("With an error");
      throw new Error(
        `Correct or clear the ${formatCount(errorCount, "price")} with an error first.`,
      );
    }
    const rows = this.#listRows();
    if (rows.length === 0)
      throw new Error("Every price has been cleared, so there is nothing to send.");
    const discardedCount = this.listUnsentLanes().length - rows.length;
    openReviewDialog(rows, discardedCount, (shouldSend) => void this.#submitRows(rows, shouldSend));
  }
}
