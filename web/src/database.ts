// Durable records in IndexedDB. Each write names the revision that it replaces, so that two tabs
// cannot overwrite each other's key or bids.

export interface Stored<Value> {
  revision: number;
  value: Value;
}

export const OTHER_TAB_MESSAGE =
  "Another tab has changed the saved data. Reload this page to continue.";

class ConflictError extends Error {}

/** Returns whether `error` or its cause is that of a write which another tab's has preceded. */
export function isWriteConflict(error: unknown): boolean {
  return error instanceof ConflictError || (error instanceof Error && isWriteConflict(error.cause));
}

const DATABASE_VERSION = 1;
const STORE_NAME = "records";

let database: Promise<IDBDatabase> | undefined;

function createStorageError(error: DOMException | null): Error {
  return new Error(
    `This browser cannot store data for the page: ${error?.name ?? "unknown error"}.`,
  );
}

function waitForRequest<Result>(request: IDBRequest<Result>): Promise<Result> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(createStorageError(request.error));
  });
}

async function openStore(mode: IDBTransactionMode): Promise<IDBObjectStore> {
  if (!database) {
    const request = indexedDB.open("tally", DATABASE_VERSION);
    request.onupgradeneeded = () => request.result.createObjectStore(STORE_NAME);
    database = waitForRequest(request);
  }
  const connection = await database;
  try {
    // By default, a transaction completes before its data is synced.
    return connection
      .transaction(STORE_NAME, mode, { durability: "strict" })
      .objectStore(STORE_NAME);
  } catch (cause) {
    throw new Error(
      "The browser has closed or cleared this page's storage. Reload this page to continue.",
      { cause },
    );
  }
}

export async function readRecord<Value>(name: string): Promise<Stored<Value> | undefined> {
  return (await waitForRequest((await openStore("readonly")).get(name))) as
    Stored<Value> | undefined;
}

/** A separate entry lets a comparison skip reading a value of many megabytes. */
function getRevisionName(name: string): string {
  return `${name}/revision`;
}

export async function readRevision(name: string): Promise<number> {
  const request = (await openStore("readonly")).get(getRevisionName(name));
  return ((await waitForRequest(request)) as number | undefined) ?? 0;
}

export async function listRecordNames(prefix: string): Promise<string[]> {
  const range = IDBKeyRange.bound(prefix, `${prefix}\uffff`);
  return (await waitForRequest((await openStore("readonly")).getAllKeys(range))) as string[];
}

/** Writes a record whose value is the same in every tab, and so needs no revision. */
export async function putRecord(name: string, value: unknown): Promise<void> {
  await waitForRequest((await openStore("readwrite")).put({ revision: 0, value }, name));
}

/** Replaces `revision` of a record, which is 0 if there is none, and returns the new revision. */
export async function writeRecord(name: string, revision: number, value: unknown): Promise<number> {
  const store = await openStore("readwrite");
  const revisionName = getRevisionName(name);
  return new Promise((resolve, reject) => {
    const request = store.get(revisionName);
    request.onsuccess = () => {
      if ((request.result ?? 0) === revision) {
        store.put(revision + 1, revisionName);
        store.put({ revision: revision + 1, value }, name);
      } else {
        reject(new ConflictError(OTHER_TAB_MESSAGE));
      }
    };
    store.transaction.oncomplete = () => resolve(revision + 1);
    store.transaction.onabort = () => reject(createStorageError(store.transaction.error));
  });
}
