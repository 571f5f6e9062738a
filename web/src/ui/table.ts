// A searchable table that renders one page of rows, so that its cost is the same for any round.

import type { LaneView } from "tally-web";

import { type Child, createElement, createHint, createUserText, setChildren } from "./dom";
import { formatCount } from "./format";
import { createLaneMatcher } from "./search";

export interface Column<Row> {
  title: string;
  /** `number` aligns right. On a phone, `double` takes two columns and `wide` a whole line. */
  className?: "number" | "double" | "number double" | "wide";
  render: (row: Row) => Child | Child[];
}

export interface TableOptions<Row> {
  label: string;
  columns: Column<Row>[];
  getLane: (row: Row) => LaneView;
  /** Named subsets that the user can choose, besides all rows. */
  filters?: Record<string, (row: Row) => boolean>;
}

/** What the user has chosen in a table. */
interface TableState {
  search: string;
  filter: string;
  pageIndex: number;
  isSearchFocused: boolean;
}

/** A card whose table can take over from that of the card that it replaces. */
export interface TableCard {
  element: HTMLElement;
  table: Pick<LaneTable<unknown>, "getState" | "restoreState">;
}

const PAGE_SIZE = 25;

export function renderLane(lane: LaneView): Child[] {
  const route = createElement(
    "span",
    { className: "route" },
    createUserText(lane.origin),
    " → ",
    createUserText(lane.destination),
  );
  return [createElement("strong", {}, createUserText(lane.id)), route];
}

export function createDetailList(lane: LaneView): Child {
  const details = lane.details.map(([name, text]) =>
    createElement(
      "li",
      {},
      createUserText(name),
      " ",
      createElement("span", {}, createUserText(text)),
    ),
  );
  return details.length > 0 && createElement("ul", { className: "details" }, ...details);
}

/** As `renderLane`, with the terms that a carrier needs to set a price. */
export function renderLaneDetails(lane: LaneView): Child[] {
  const units = lane.maxUnits > 1 && createHint(`Up to ${lane.maxUnits} units a carrier`);
  return [...renderLane(lane), createDetailList(lane), units];
}

export class LaneTable<Row> {
  readonly element: HTMLElement;
  #rows: Row[] = [];
  #pageIndex = 0;
  readonly #search = createElement("input", {
    type: "search",
    placeholder: "Search lane, origin or destination",
  });
  readonly #filter = createElement("select");
  readonly #body = createElement("tbody");
  readonly #range = createElement("span", { role: "status" });
  readonly #previous = createElement(
    "button",
    { onclick: () => this.#showPage(this.#pageIndex - 1) },
    "Previous",
  );
  readonly #next = createElement(
    "button",
    { onclick: () => this.#showPage(this.#pageIndex + 1) },
    "Next",
  );
  readonly #toolbar = createElement(
    "div",
    { className: "row toolbar" },
    this.#search,
    this.#filter,
  );

  constructor(private readonly options: TableOptions<Row>) {
    const { label, columns, filters = {} } = options;
    this.#search.ariaLabel = `Search ${label}`;
    this.#filter.ariaLabel = `Filter ${label}`;
    this.#filter.append(
      new Option("All", ""),
      ...Object.keys(filters).map((name) => new Option(name)),
    );
    this.#filter.hidden = !options.filters;
    this.#search.oninput = this.#filter.onchange = () => this.#showPage(0);
    const headers = columns.map(({ title, className = "" }) =>
      createElement("th", { scope: "col", className }, title),
    );
    this.element = createElement(
      "div",
      {},
      this.#toolbar,
      createElement(
        "table",
        { ariaLabel: label },
        createElement("thead", {}, createElement("tr", {}, ...headers)),
        this.#body,
      ),
      createElement("div", { className: "row pager" }, this.#range, this.#previous, this.#next),
    );
  }

  /** Replaces the rows, and keeps the search, the filter and the page. */
  setRows(rows: Row[]): void {
    this.#rows = rows;
    this.#toolbar.hidden = rows.length <= 5 && !this.#search.value && !this.#filter.value;
    this.#showPage(this.#pageIndex);
  }

  getState(): TableState {
    return {
      search: this.#search.value,
      filter: this.#filter.value,
      pageIndex: this.#pageIndex,
      isSearchFocused: document.activeElement === this.#search,
    };
  }

  /** The table must be in the document, so that it can take the focus. */
  restoreState({ search, filter, pageIndex, isSearchFocused }: TableState): void {
    this.#search.value = search;
    this.#filter.value = filter in (this.options.filters ?? {}) ? filter : "";
    this.#pageIndex = pageIndex;
    this.setRows(this.#rows);
    if (isSearchFocused) this.#search.focus({ preventScroll: true });
  }

  selectFilter(name: string): void {
    this.#search.value = "";
    this.#filter.value = name;
    this.#pageIndex = 0;
    this.setRows(this.#rows);
  }

  #findMatches(): Row[] {
    const isMatch = createLaneMatcher(this.#search.value);
    const rows = this.#rows.filter(this.options.filters?.[this.#filter.value] ?? (() => true));
    return rows.filter((row) => isMatch(this.options.getLane(row)));
  }

  #showPage(pageIndex: number): void {
    const matches = this.#findMatches();
    const lastPageIndex = Math.max(0, Math.ceil(matches.length / PAGE_SIZE) - 1);
    this.#pageIndex = Math.min(pageIndex, lastPageIndex);
    const start = this.#pageIndex * PAGE_SIZE;
    const rows = matches.slice(start, start + PAGE_SIZE);
    setChildren(this.#body, ...rows.map((row) => this.#renderRow(row)));
    this.#range.textContent = rows.length
      ? `${formatCount(start + 1)}–${formatCount(start + rows.length)} of ${formatCount(matches.length)}`
      : "No lane matches.";
    this.#range.hidden = rows.length > 0 && rows.length === this.#rows.length;
    this.#previous.disabled = this.#pageIndex === 0;
    this.#next.disabled = this.#pageIndex === lastPageIndex;
    this.#previous.hidden = this.#next.hidden = lastPageIndex === 0;
  }

  #renderRow(row: Row): HTMLElement {
    const cells = this.options.columns.map(({ title, className = "", render }) => {
      const cell = createElement("td", { className }, ...[render(row)].flat());
      cell.dataset.title = title;
      return cell;
    });
    return createElement("tr", {}, ...cells);
  }
}
