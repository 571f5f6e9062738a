// Encrypts what the page stores. In Chromium, every file:// page can read every other's storage.

import type { Identity } from "tally-web";

const AES_KEY = { name: "AES-GCM", length: 256 };

export interface Ciphertext {
  iv: Uint8Array<ArrayBuffer>;
  data: ArrayBuffer;
}

async function deriveKey(
  secret: Uint8Array,
  parameters: Pbkdf2Params | HkdfParams,
): Promise<CryptoKey> {
  const material = await crypto.subtle.importKey(
    "raw",
    secret as BufferSource,
    parameters.name,
    false,
    ["deriveKey"],
  );
  return crypto.subtle.deriveKey(parameters, material, AES_KEY, false, ["encrypt", "decrypt"]);
}

export function derivePassphraseKey(
  passphrase: string,
  salt: BufferSource,
  iterations: number,
): Promise<CryptoKey> {
  const secret = new TextEncoder().encode(passphrase.normalize("NFC"));
  return deriveKey(secret, { name: "PBKDF2", hash: "SHA-256", salt, iterations });
}

/** Returns the key of the record `name`, which only the holder of `identity` can derive. */
export function deriveRecordKey(identity: Identity, name: string): Promise<CryptoKey> {
  const info = new TextEncoder().encode(`tally v1 browser storage ${name}`);
  return deriveKey(identity.encode(), {
    name: "HKDF",
    hash: "SHA-256",
    salt: new Uint8Array(),
    info,
  });
}

export async function encrypt(key: CryptoKey, plaintext: Uint8Array): Promise<Ciphertext> {
  const iv = crypto.getRandomValues(new Uint8Array(12));
  return {
    iv,
    data: await crypto.subtle.encrypt({ name: "AES-GCM", iv }, key, plaintext as BufferSource),
  };
}

export async function decrypt(
  key: CryptoKey,
  { iv, data }: Ciphertext,
  failureMessage: string,
): Promise<Uint8Array> {
  try {
    return new Uint8Array(await crypto.subtle.decrypt({ name: "AES-GCM", iv }, key, data));
  } catch (cause) {
    throw new Error(failureMessage, { cause });
  }
}
