// The worker of jobs.ts. Its first message is a `WorkerSetup`, and every later one is a job.

import initializeModule, { type DocumentKind, Network, type Round } from "tally-web";

export interface WorkerSetup {
  module: WebAssembly.Module;
  committeeText: string;
  round: number;
  documents: Partial<Record<DocumentKind, Uint8Array>>;
}

export type WorkerReply = { output: Uint8Array } | { error: string };

let round: Round | undefined;

async function handleMessage(message: WorkerSetup | Uint8Array): Promise<Uint8Array> {
  if (message instanceof Uint8Array) {
    if (!round) throw new Error("the worker got a job before its setup");
    return round.runJob(message);
  }
  await initializeModule({ module_or_path: message.module });
  const { terms = new Uint8Array(), ...documents } = message.documents;
  round = new Network(message.committeeText, 0).decodeRound(message.round, terms);
  for (const [kind, bytes] of Object.entries(documents))
    round.addDocument(kind as DocumentKind, bytes);
  return new Uint8Array();
}

onmessage = ({ data }: MessageEvent<WorkerSetup | Uint8Array>) => {
  handleMessage(data).then(
    (output) => postMessage({ output } satisfies WorkerReply),
    (error: unknown) =>
      postMessage({
        error: error instanceof Error ? error.message : String(error),
      } satisfies WorkerReply),
  );
};
