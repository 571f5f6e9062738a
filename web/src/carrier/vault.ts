// The stored key and bids.
//
// The key is encrypted with the passphrase, and the bids with a key derived from the signing key.
// A forgotten passphrase therefore loses nothing as long as the key backup exists.

import { Identity } from "tally-web";

import { readRecord, readRevision, writeRecord } from "../database";
import {
  type Ciphertext,
  decrypt,
  derivePassphraseKey,
  deriveRecordKey,
  encrypt,
} from "../encryption";

const PBKDF2_ITERATIONS = 600_000;
const KEY_RECORD_NAME = "key";

interface KeyRecord extends Ciphertext {
  salt: Uint8Array<ArrayBuffer>;
  iterations: number;
  isBackedUp: boolean;
}

/** The one signing key that this browser holds. */
export class KeyVault {
  private constructor(
    private revision: number,
    private record: KeyRecord | undefined,
  ) {}

  static async open(): Promise<KeyVault> {
    if (!isSecureContext)
      throw new Error("To bid, open this page from a saved file or over HTTPS.");
    const stored = await readRecord<KeyRecord | undefined>(KEY_RECORD_NAME);
    return new KeyVault(stored?.revision ?? 0, stored?.value);
  }

  get hasKey(): boolean {
    return this.record !== undefined;
  }

  get isBackedUp(): boolean {
    return this.record?.isBackedUp ?? false;
  }

  async storeKey(identity: Identity, passphrase: string, isBackedUp: boolean): Promise<void> {
    const salt = crypto.getRandomValues(new Uint8Array(16));
    const key = await derivePassphraseKey(passphrase, salt, PBKDF2_ITERATIONS);
    await this.#write({
      ...(await encrypt(key, identity.encode())),
      salt,
      iterations: PBKDF2_ITERATIONS,
      isBackedUp,
    });
    // Asks the browser not to evict the data when its disk is full. It may decline.
    if ("storage" in navigator) void navigator.storage.persist().catch(() => false);
  }

  async unlockKey(passphrase: string): Promise<Identity> {
    if (!this.record) throw new Error("This browser has no key.");
    const key = await derivePassphraseKey(passphrase, this.record.salt, this.record.iterations);
    return Identity.decode(await decrypt(key, this.record, "The passphrase is wrong."));
  }

  async markBackedUp(): Promise<void> {
    if (this.record && !this.isBackedUp) await this.#write({ ...this.record, isBackedUp: true });
  }

  async removeKey(): Promise<void> {
    await this.#write(undefined);
  }

  async #write(record: KeyRecord | undefined): Promise<void> {
    this.revision = await writeRecord(KEY_RECORD_NAME, this.revision, record);
    this.record = record;
  }
}

/** The saved bids of one key in one round. */
export class BookVault {
  #revision = 0;
  #loadCount = 0;
  #lastSave: Promise<unknown> = Promise.resolve();

  private constructor(
    readonly name: string,
    private readonly key: CryptoKey,
  ) {}

  static async open(identity: Identity, fingerprint: string, round: number): Promise<BookVault> {
    const name = `book/${fingerprint}/${round}/${identity.publicKey}`;
    return new BookVault(name, await deriveRecordKey(identity, name));
  }

  /** Passes the saved bids to `onLoad`, unless this tab has loaded or saved that revision. */
  load(onLoad: (bytes: Uint8Array) => void): Promise<void> {
    return this.#runInOrder(async () => {
      if (this.#revision > 0 && (await readRevision(this.name)) === this.#revision) return;
      const stored = await readRecord<Ciphertext>(this.name);
      if (!stored) return;
      onLoad(await decrypt(this.key, stored.value, "The bids saved in this browser are damaged."));
      this.#revision = stored.revision;
      this.#loadCount++;
    });
  }

  /** Resolves when `bytes` are synced. Saves take effect in the order of the calls. */
  save(bytes: Uint8Array): Promise<void> {
    const loadCount = this.#loadCount;
    return this.#runInOrder(async () => {
      // Bytes from before a load lack what the other tab has saved, so they match no revision.
      const revision = loadCount === this.#loadCount ? this.#revision : -1;
      this.#revision = await writeRecord(this.name, revision, await encrypt(this.key, bytes));
    });
  }

  #runInOrder(access: () => Promise<void>): Promise<void> {
    const result = this.#lastSave.then(access, access);
    this.#lastSave = result;
    return result;
  }
}
