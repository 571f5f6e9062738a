// Runs the Rust client's long computations on workers. Jobs and their outputs are opaque bytes.

import type { LoadedRound } from "./monitor";
import type { WorkerReply, WorkerSetup } from "./worker";

/** The bundled worker.ts, inserted by the build. */
declare const WORKER_SOURCE: string;
declare const trustedTypes:
  { createPolicy(name: string, rules: ScriptUrlPolicy): ScriptUrlPolicy } | undefined;

interface ScriptUrlPolicy {
  createScriptURL(url: string): string;
}

/** Each worker holds its own copy of the round, so more would cost memory for little gain. */
const MAX_WORKER_COUNT = 8;
/** Each report of progress redraws the page. */
const MAX_PROGRESS_COUNT = 100;

function createWorkerUrl(): string {
  const url = URL.createObjectURL(new Blob([WORKER_SOURCE], { type: "text/javascript" }));
  if (typeof trustedTypes === "undefined") return url;
  return trustedTypes.createPolicy("worker", { createScriptURL: () => url }).createScriptURL(url);
}

function callWorker(worker: Worker, message: WorkerSetup | Uint8Array): Promise<Uint8Array> {
  return new Promise((resolve, reject) => {
    worker.onmessage = ({ data }: MessageEvent<WorkerReply>) => {
      if ("error" in data) reject(new Error(data.error));
      else resolve(data.output);
    };
    worker.onerror = (event) => reject(new Error(`a worker failed: ${event.message}`));
    worker.postMessage(message);
  });
}

export class JobRunner {
  readonly #workerUrl = createWorkerUrl();

  constructor(
    private readonly module: WebAssembly.Module,
    private readonly committeeText: string,
  ) {}

  /** Returns the outputs of `jobs`, in order. The workers end with the call, and their memory too. */
  async runJobs(
    round: LoadedRound,
    jobs: Uint8Array[],
    onProgress?: (fraction: number) => void,
  ): Promise<Uint8Array[]> {
    const { module, committeeText } = this;
    const setup: WorkerSetup = {
      module,
      committeeText,
      round: round.terms.id,
      documents: round.documents,
    };
    const workerCount = Math.min(jobs.length, navigator.hardwareConcurrency, MAX_WORKER_COUNT);
    const workers = Array.from({ length: workerCount }, () => new Worker(this.#workerUrl));
    const queue = jobs.entries();
    const outputs: Uint8Array[] = [];
    let completedCount = 0;
    const drainQueue = async (worker: Worker) => {
      await callWorker(worker, setup);
      for (const [index, job] of queue) {
        outputs[index] = await callWorker(worker, job);
        completedCount++;
        if (completedCount % Math.ceil(jobs.length / MAX_PROGRESS_COUNT) === 0)
          onProgress?.(completedCount / jobs.length);
      }
    };
    try {
      await Promise.all(workers.map(drainQueue));
      return outputs;
    } finally {
      for (const worker of workers) worker.terminate();
    }
  }
}
