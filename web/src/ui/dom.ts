// Builds elements. Strings only ever become text nodes, and the CSP forbids parsing one as HTML.

export type Child = Node | string | false | undefined;
export type Tone = "good" | "warning" | "error" | "neutral";

const CLICK_TIMEOUT_MS = 400;

export function createElement<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  properties: Partial<Omit<HTMLElementTagNameMap[Tag], "innerHTML" | "outerHTML">> = {},
  ...children: Child[]
): HTMLElementTagNameMap[Tag] {
  const element = Object.assign(document.createElement(tag), properties);
  setChildren(element, ...children);
  return element;
}

/** The button that a pointer has pressed, and the changes that wait for its click. */
let press: { button: Element; changes: Map<Element, Child[]> } | undefined;

/** Makes `setChildren` keep a pressed button, since replacing it would lose the click. */
export function trackPressedButtons(): void {
  addEventListener("pointerdown", ({ target }) => {
    const button = target instanceof Element && target.closest("button");
    if (button) press = { button, changes: press?.changes ?? new Map<Element, Child[]>() };
  });
  const applyChanges = () => {
    const changes = press?.changes ?? [];
    press = undefined;
    for (const [parent, children] of changes) setChildren(parent, ...children);
  };
  // The event has its target by now, and its handler sees the current page.
  addEventListener("click", applyChanges, { capture: true });
  // After a touch, the click comes in a later task. None comes if the pointer has left the button.
  for (const type of ["pointerup", "pointercancel", "contextmenu"])
    addEventListener(type, () => {
      const released = press;
      setTimeout(() => press === released && applyChanges(), CLICK_TIMEOUT_MS);
    });
}

export function setChildren(parent: Element, ...children: Child[]): void {
  if (press && parent.contains(press.button)) press.changes.set(parent, children);
  else
    parent.replaceChildren(...children.filter((child) => child !== false && child !== undefined));
}

/**
 * Returns a function that calls `render` only when one of its dependencies has changed, so that
 * a status poll does not disturb focus, selection or a screen reader.
 */
export function createChangeGuard(): (dependencies: unknown[], render: () => void) => void {
  let previous: unknown[] | undefined;
  return (dependencies, render) => {
    if (previous?.every((value, index) => value === dependencies[index])) return;
    previous = dependencies;
    render();
  };
}

export function formatError(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

/** Returns text from another party, isolated so that its direction cannot reorder its neighbours. */
export function createUserText(text: string): HTMLElement {
  return createElement("bdi", {}, text);
}

export function createNotice(tone: Tone, ...children: Child[]): HTMLElement {
  return createElement(
    "div",
    { className: `notice ${tone}`, role: tone === "error" ? "alert" : null },
    ...children,
  );
}

export function createBadge(tone: Tone, text: string): HTMLElement {
  return createElement("span", { className: `badge ${tone}` }, text);
}

export function createHint(...children: Child[]): HTMLElement {
  return createElement("p", { className: "hint" }, ...children);
}

export function createCard(title: string, ...children: Child[]): HTMLElement {
  return createElement(
    "section",
    { className: "card", ariaLabel: title },
    createElement("h2", {}, title),
    ...children,
  );
}

export function createRow(...children: Child[]): HTMLElement {
  return createElement("div", { className: "row" }, ...children);
}

export function createFigures(figures: [label: string, value: Child][]): HTMLElement {
  const createFigure = ([label, value]: [string, Child]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value));
  return createElement("dl", { className: "figures" }, ...figures.map(createFigure));
}

/** Opens a modal dialog, which is removed when it closes. */
export function openDialog(title: Child, ...children: Child[]): HTMLDialogElement {
  const closeButton = createElement(
    "button",
    { className: "close", ariaLabel: "Close", onclick: () => dialog.close() },
    "×",
  );
  const dialog = createElement(
    "dialog",
    { onclose: () => dialog.remove() },
    closeButton,
    createElement("h2", { id: "dialog-title" }, title),
    ...children,
  );
  dialog.setAttribute("aria-labelledby", "dialog-title");
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

/** As `openDialog`, for content of the selected round. */
export function openRoundDialog(title: Child, ...children: Child[]): HTMLDialogElement {
  return Object.assign(openDialog(title, ...children), { className: "of-round" });
}

export function closeRoundDialogs(): void {
  for (const dialog of document.querySelectorAll<HTMLDialogElement>("dialog.of-round"))
    dialog.close();
}
