// Starts the WebAssembly module with the pinned committee, and shows the view that the URL names.

import initializeModule, { Network } from "tally-web";

import { openAwardCheck } from "./award-check";
import { createCarrierView } from "./carrier/view";
import { DocumentStore } from "./document-store";
import { JobRunner } from "./jobs";
import { Monitor } from "./monitor";
import { createBanner } from "./round/banner";
import { createRoundView } from "./round/view";
import { restoreRoutes } from "./routes";
import { Succession } from "./succession";
import {
  closeRoundDialogs,
  createChangeGuard,
  createElement,
  createNotice,
  formatError,
  openDialog,
  trackPressedButtons,
} from "./ui/dom";

/** Returns the bytes that the `<template>` with `id` holds in base64. */
function readEmbeddedBytes(id: string): Uint8Array<ArrayBuffer> {
  const template = document.getElementById(id) as HTMLTemplateElement;
  const text = template.content.textContent;
  if (text.startsWith("{")) {
    throw new Error("This file is a template. Pin a committee into it with `tally page`.");
  }
  const binary = atob(text);
  const bytes = new Uint8Array(binary.length);
  for (let index = 0; index < bytes.length; index++) bytes[index] = binary.charCodeAt(index);
  return bytes;
}

/** Returns the same seed after a reload, so that the same node's cached documents are used. */
function loadNodeSeed(): number {
  const seed = Math.floor(Math.random() * 2 ** 32);
  try {
    const stored = sessionStorage.getItem("tally-node-seed");
    if (stored) return Number(stored);
    sessionStorage.setItem("tally-node-seed", String(seed));
  } catch {
    // Without storage, a reload downloads the documents again.
  }
  return seed;
}

function createRoundSelector(monitor: Monitor, onSelect: (round: string) => void): HTMLElement {
  const select = createElement("select", {
    ariaLabel: "Round",
    onchange: () => onSelect(select.value),
  });
  monitor.subscribe(() => {
    const rounds = monitor.listRounds();
    if (select.options.length !== rounds.length + 1) {
      const options = rounds.map((round) => new Option(`Round ${round}`, String(round)));
      select.replaceChildren(new Option("Latest", ""), ...options);
    }
    select.value = String(monitor.requestedRound ?? "");
  });
  return select;
}

function openNotices(): void {
  const { content } = document.getElementById("notices") as HTMLTemplateElement;
  openDialog("Licences", createElement("pre", {}, content.textContent));
}

async function startPage(): Promise<void> {
  const pinnedText = new TextDecoder().decode(readEmbeddedBytes("committee"));
  const module = await WebAssembly.compile(readEmbeddedBytes("module")).catch((cause: unknown) => {
    throw new Error(
      "This browser cannot run the page. It needs Chrome or Edge 111, Firefox 128, Safari 16.4, or a later version.",
      { cause },
    );
  });
  await initializeModule({ module_or_path: module });
  const succession = await Succession.open(pinnedText);
  const { committeeText } = succession;
  const network = new Network(committeeText, loadNodeSeed());
  await restoreRoutes(network);
  const monitor = new Monitor(network, await DocumentStore.open(network));
  const jobs = new JobRunner(module, committeeText);
  const roundGuard = createChangeGuard();
  monitor.subscribe(() => roundGuard([monitor.selectedRound], closeRoundDialogs));
  const views = [
    {
      name: "round",
      link: createElement("a", {}, "Round"),
      element: createRoundView(monitor, jobs),
    },
    {
      name: "bid",
      link: createElement("a", {}, "My bids"),
      element: createCarrierView(monitor, jobs),
    },
  ];

  // The fragment is `#round` or `#bid`, with an optional round number: `#round/12`.
  const parseRoute = () => {
    const [, name = "round", round] = /^#(round|bid)(?:\/(\d{1,15}))?$/.exec(location.hash) ?? [];
    return { name, round };
  };
  const formatRoute = (name: string, round?: string) => (round ? `#${name}/${round}` : `#${name}`);
  const applyRoute = () => {
    const route = parseRoute();
    for (const { name, link, element } of views) {
      link.href = formatRoute(name, route.round);
      link.ariaCurrent = name === route.name ? "page" : null;
      element.hidden = name !== route.name;
    }
    monitor.requestRound(
      route.round === undefined ? undefined : Number(route.round),
      route.name === "round",
    );
  };

  const { fingerprint, threshold, nodes } = monitor.committee;
  document.body.append(
    createElement(
      "header",
      {},
      createElement("strong", { className: "brand" }, "tally"),
      createElement("nav", {}, ...views.map((view) => view.link)),
      createRoundSelector(
        monitor,
        (round) => (location.hash = formatRoute(parseRoute().name, round)),
      ),
    ),
    createElement(
      "main",
      {},
      succession.element,
      createBanner(monitor),
      ...views.map((view) => view.element),
    ),
    createElement(
      "footer",
      {},
      `This file trusts only what ${threshold} of the ${nodes.length} nodes of one committee sign. Committee fingerprint: `,
      createElement("code", {}, fingerprint),
      " ",
      createElement(
        "button",
        { className: "link", onclick: () => openAwardCheck(network) },
        "Check an award",
      ),
      " ",
      createElement("button", { className: "link", onclick: openNotices }, "Licences"),
    ),
  );
  trackPressedButtons();
  addEventListener("hashchange", applyRoute);
  applyRoute();
  await Promise.all([monitor.run(), succession.watchNodes(monitor)]);
}

startPage().catch((error: unknown) => {
  document.body.prepend(createNotice("error", formatError(error)));
});
