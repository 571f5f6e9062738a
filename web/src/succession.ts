// Follows a successor that the committee has certified. The Content Security Policy stays the pinned
// one, so the page reaches only the nodes that both committees have.

import { Chain, type Network } from "tally-web";

import { putRecord, readRecord } from "./database";
import { runOperation } from "./http";
import type { Monitor } from "./monitor";
import { Wakeup } from "./signal";
import { Actions } from "./ui/actions";
import { createElement, createNotice, createRow, formatError } from "./ui/dom";

/** The pause after nodes have supplied no successor. It doubles up to the limit. */
const MIN_RETRY_INTERVAL_MS = 5_000;
const MAX_RETRY_INTERVAL_MS = 900_000;

const NEW_PAGE_ADVICE = "A new page exists: get it from the exchange.";

export class Succession {
  /** Says that the committee has changed, and asks for what needs a confirmation. */
  readonly element = createElement("div");
  readonly #chain: Chain;
  readonly #pinnedFingerprint: string;

  private constructor(pinnedText: string) {
    this.#chain = new Chain(pinnedText);
    this.#pinnedFingerprint = this.#chain.fingerprint;
  }

  /** Continues the pinned committee with the stored successors, which are verified again. */
  static async open(pinnedText: string): Promise<Succession> {
    const succession = new Succession(pinnedText);
    try {
      const stored = await readRecord<string>(succession.#recordName);
      if (stored) succession.#chain.addSuccessors(stored.value);
    } catch {
      // Without a readable record, the nodes supply the successors again.
    }
    succession.#chain.acceptLatest();
    return succession;
  }

  /** The committee file of the latest verified committee. */
  get committeeText(): string {
    return this.#chain.text;
  }

  get #recordName(): string {
    return `chain/${this.#pinnedFingerprint}`;
  }

  /** Waits until the nodes run a successor of the committee of `monitor`, and offers it. */
  async watchNodes(monitor: Monitor): Promise<void> {
    const [chain, { network, committee }, wakeup] = [this.#chain, monitor, new Wakeup()];
    if (chain.fingerprint !== this.#pinnedFingerprint) {
      const counts = `${chain.countReachableNodes()} of its ${committee.nodes.length} nodes`;
      const text = `The committee has certified a successor, and this page reaches ${counts}. `;
      this.element.replaceChildren(createNotice("warning", text, NEW_PAGE_ADVICE));
    }
    monitor.subscribe(() => wakeup.set());
    let intervalMs = MIN_RETRY_INTERVAL_MS;
    while (!chain.fork && chain.fingerprint === committee.fingerprint) {
      await wakeup.wait(MIN_RETRY_INTERVAL_MS);
      // So a faulty node's status causes no request while a round runs.
      if (!monitor.overview.mayBeReplaced || !network.takeOtherCommitteeReport()) continue;
      await this.#downloadChains(network, committee.weakQuorum);
      if (chain.fork || chain.fingerprint !== committee.fingerprint) break;
      await new Wakeup().wait(intervalMs * (0.5 + Math.random()));
      intervalMs = Math.min(2 * intervalMs, MAX_RETRY_INTERVAL_MS);
    }
    await this.#offerSuccessor(monitor);
  }

  /** Adds the chains of up to `count` nodes. */
  async #downloadChains(network: Network, count: number): Promise<void> {
    using download = network.createChainDownload(performance.now());
    for (let remaining = count; remaining > 0;) {
      await runOperation(download, network);
      const { body } = download;
      if (!body) return;
      try {
        this.#chain.addSuccessors(new TextDecoder().decode(body));
        download.requestNextCopy(performance.now());
        remaining--;
      } catch (error) {
        download.rejectBody(performance.now(), network, formatError(error));
      }
    }
  }

  async #offerSuccessor(monitor: Monitor): Promise<void> {
    const chain = this.#chain;
    if (chain.fork) {
      const text = `Do not bid with this page: ${chain.fork}.`;
      this.element.replaceChildren(createNotice("error", text));
      return;
    }
    monitor.reportSuccessor();
    const [changes, actions] = [chain.listTrustChanges(), new Actions()];
    const acceptSuccessor = async () => {
      await putRecord(this.#recordName, chain.text);
      location.reload();
    };
    const label = changes.length > 0 ? "The exchange has confirmed this fingerprint" : "Continue";
    const button = actions.createButton(label, acceptSuccessor, "primary");
    this.element.replaceChildren(
      createNotice(
        "warning",
        "The committee has certified a successor",
        changes.length > 0 && `, but ${changes.join("; ")}`,
        ". Its fingerprint is ",
        createElement("code", {}, chain.fingerprint),
        `. ${NEW_PAGE_ADVICE}`,
        createRow(button),
      ),
      actions.errors,
    );
    // A page that shows no round has no input that a reload would discard.
    if (changes.length === 0 && !monitor.round) await actions.runAction(button, acceptSuccessor);
  }
}
