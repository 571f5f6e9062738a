// Creating, importing, unlocking and backing up the carrier's key, and its enrolment request.

import { Identity } from "tally-web";

import type { LoadedRound, Monitor } from "../monitor";
import { updateRoutes } from "../routes";
import { type Action, Actions, saveFile } from "../ui/actions";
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
  openDialog,
  setChildren,
} from "../ui/dom";
import type { KeyVault } from "./vault";

const MIN_PASSPHRASE_LENGTH = 10;

function createField(label: string, input: HTMLInputElement): HTMLElement {
  return createElement("label", {}, label, input);
}

function createForm(
  actions: Actions,
  fields: HTMLElement[],
  label: string,
  action: Action,
): HTMLFormElement {
  const button = createElement("button", { className: "primary" }, label);
  const onsubmit = (event: Event) => {
    event.preventDefault();
    void actions.runAction(button, action);
  };
  return createElement("form", { onsubmit }, ...fields, createRow(button));
}

/** Returns a form that asks for a new passphrase twice. */
function createPassphraseForm(
  actions: Actions,
  label: string,
  onPassphrase: (passphrase: string) => Promise<void>,
): HTMLFormElement {
  const createInput = () =>
    createElement("input", {
      type: "password",
      autocomplete: "new-password",
      required: true,
      minLength: MIN_PASSPHRASE_LENGTH,
    });
  const [passphrase, repetition] = [createInput(), createInput()];
  const fields = [
    createField("New passphrase", passphrase),
    createField("Repeat the passphrase", repetition),
  ];
  return createForm(actions, fields, label, () => {
    if (passphrase.value !== repetition.value) throw new Error("The two passphrases differ.");
    return onPassphrase(passphrase.value);
  });
}

/** The card that leads to an unlocked key. */
export class KeyCard {
  readonly element: HTMLElement;
  identity: Identity | undefined;
  readonly #actions = new Actions();
  readonly #content = createElement("div");
  readonly #lookupGuard = createChangeGuard();
  readonly #carrierIds = new Map<LoadedRound, string | undefined>();
  readonly #guard = createChangeGuard();

  constructor(
    private readonly vault: KeyVault,
    private readonly monitor: Monitor,
    private readonly onUnlock: () => void,
  ) {
    this.element = createCard("Your key", this.#content, this.#actions.errors);
    if (vault.hasKey) this.#showUnlockForm();
    else this.#showChoice();
    monitor.subscribe(() => this.#showKey());
  }

  #showChoice(): void {
    setChildren(
      this.#content,
      createHint(
        "A key signs your bids. It is created in this browser and is never sent anywhere.",
      ),
      createRow(
        this.#actions.createButton(
          "Create a key",
          () => this.#showPassphraseForm(Identity.generate(), false),
          "primary",
        ),
        this.#actions.createFileButton("Import a key file", "", (bytes) => this.#importKey(bytes)),
      ),
    );
  }

  #showPassphraseForm(identity: Identity, isBackedUp: boolean): void {
    const form = createPassphraseForm(this.#actions, "Save the key", async (passphrase) => {
      await this.vault.storeKey(identity, passphrase, isBackedUp);
      this.#setIdentity(identity);
    });
    setChildren(
      this.#content,
      createHint(
        `Choose a passphrase of at least ${MIN_PASSPHRASE_LENGTH} characters. It encrypts the key in this browser's storage.`,
      ),
      form,
    );
    form.querySelector("input")?.focus();
  }

  #importKey(bytes: Uint8Array): void {
    if (!Identity.isBackup(bytes)) {
      this.#showPassphraseForm(Identity.decode(bytes), true);
      return;
    }
    const passphrase = createElement("input", {
      type: "password",
      autocomplete: "off",
      required: true,
    });
    setChildren(
      this.#content,
      createForm(
        this.#actions,
        [createField("Passphrase of the backup", passphrase)],
        "Open the backup",
        () => this.#showPassphraseForm(Identity.decryptBackup(bytes, passphrase.value), true),
      ),
      createRow(this.#actions.createButton("Use another key", () => this.#showChoice(), "link")),
    );
    passphrase.focus();
  }

  #openBackupDialog(identity: Identity): void {
    const actions = new Actions();
    const saveBackup = async (name: string, content: Uint8Array | string) => {
      saveFile(name, content);
      await this.vault.markBackedUp();
      dialog.close();
      this.#showKey();
    };
    const dialog = openDialog(
      "Back up the key",
      createHint(
        "Whoever has the key can bid as you and read your past prices, so the backup has its own passphrase. Nobody can reset it: keep it in a password manager.",
      ),
      createPassphraseForm(actions, "Download the backup", (passphrase) =>
        saveBackup("key.backup", identity.encryptBackup(passphrase)),
      ),
      createRow(
        actions.createButton(
          "Download without a passphrase",
          () => saveBackup("secret.key", identity.encode()),
          "link",
        ),
      ),
      actions.errors,
    );
  }

  #showUnlockForm(): void {
    const passphrase = createElement("input", {
      type: "password",
      autocomplete: "current-password",
      required: true,
    });
    setChildren(
      this.#content,
      createHint(
        "Unlock your key to bid, to see your bids, or to finish an interrupted submission.",
      ),
      createForm(this.#actions, [createField("Passphrase", passphrase)], "Unlock", async () =>
        this.#setIdentity(await this.vault.unlockKey(passphrase.value)),
      ),
      createRow(
        this.#actions.createButton("Forgot the passphrase?", () => this.#confirmRemoval(), "link"),
      ),
    );
  }

  #setIdentity(identity: Identity): void {
    this.identity = identity;
    this.monitor.network.setHomeKey(identity);
    updateRoutes(this.monitor.network);
    this.#showKey();
    this.onUnlock();
  }

  #showKey(): void {
    const { identity } = this;
    if (!identity) return;
    const { round, phase, selectedRound, committee } = this.monitor;
    this.#lookupGuard(
      [round],
      () =>
        void round?.findCarrierId(identity).then((id) => {
          this.#carrierIds.set(round, id);
          this.#showKey();
        }),
    );
    // Before the first round, there is no roster.
    const isEnrolmentKnown = round
      ? this.#carrierIds.has(round)
      : phase === "awaiting_manifest" && selectedRound === committee.firstRound;
    this.#guard([round, isEnrolmentKnown, this.vault.isBackedUp], () => {
      const carrierId = round && this.#carrierIds.get(round);
      const needsEnrolment = isEnrolmentKnown && carrierId === undefined;
      const backupButton = this.#actions.createButton(
        "Back up the key",
        () => this.#openBackupDialog(identity),
        this.vault.isBackedUp ? "" : "primary",
      );
      const details: Child[] = [
        createHint("Public key: ", createElement("code", {}, identity.publicKey)),
        createRow(
          this.vault.isBackedUp && backupButton,
          this.#actions.createButton("Remove the key from this browser", () =>
            this.#confirmRemoval(),
          ),
        ),
        !isEnrolmentKnown && this.#createEnrolmentForm(identity),
      ];
      setChildren(
        this.#content,
        !this.vault.isBackedUp &&
          createNotice(
            "warning",
            "The only copy of this key is in this browser. Download a backup and keep it private: whoever has the file can bid as you.",
            createRow(backupButton),
          ),
        !isEnrolmentKnown && createHint("Your enrolment is shown once the round has loaded."),
        needsEnrolment && this.#createEnrolmentForm(identity),
        carrierId !== undefined &&
          createElement(
            "p",
            {},
            createBadge("good", "Enrolled"),
            " as ",
            createElement("strong", {}, createUserText(carrierId)),
          ),
        createElement("details", {}, createElement("summary", {}, "Manage the key"), ...details),
      );
    });
  }

  #createEnrolmentForm(identity: Identity): HTMLElement {
    const { round } = this.monitor;
    const carrierId = createElement("input", { required: true, autocomplete: "off" });
    return createElement(
      "div",
      {},
      round &&
        this.#carrierIds.has(round) &&
        createElement(
          "p",
          {},
          createBadge("warning", "Not enrolled"),
          ` This key is not on the roster of round ${round.terms.id}.`,
        ),
      createHint(
        "To enrol, send an enrolment request to the exchange. It holds no secret, and takes effect in the next round that opens.",
      ),
      createForm(
        this.#actions,
        [createField("Your carrier ID", carrierId)],
        "Download enrolment request",
        () => {
          saveFile("enrolment.toml", identity.createEnrolmentRequest(carrierId.value.trim()));
        },
      ),
    );
  }

  #confirmRemoval(): void {
    const actions = new Actions();
    const removeKey = async () => {
      await this.vault.removeKey();
      location.reload();
    };
    openDialog(
      "Remove the key from this browser?",
      createElement(
        "p",
        {},
        "You can then import your key backup with a new passphrase, or use another key. The bids saved here stay, encrypted, and return when their key is imported.",
      ),
      createNotice(
        "warning",
        this.vault.isBackedUp
          ? "Without the backup file, the key and its award claims are permanently lost."
          : "No backup of this key was ever downloaded. The key and its award claims will be permanently lost.",
      ),
      createRow(actions.createButton("Remove the key", removeKey)),
      actions.errors,
    );
  }
}
