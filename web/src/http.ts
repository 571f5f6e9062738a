// Drives the Rust client's state machines with `fetch` and a timer. They decide every request, and
// nothing here interprets a response.

import {
  type Download,
  type HttpRequest,
  HttpResponse,
  type Network,
  type Round,
  type Transfer,
  type Watch,
} from "tally-web";

import { updateRoutes } from "./routes";
import { Wakeup } from "./signal";
import { formatError } from "./ui/dom";

/** `fetch` includes the name lookup, which takes this long if the first resolver is dead. */
const LOOKUP_ALLOWANCE_MS = 5_000;

let lastResponseTime = -Infinity;

/** Returns the value of `performance.now` when a node last sent a byte. */
export function getLastResponseTime(): number {
  return lastResponseTime;
}

async function readBody(
  response: Response,
  maxSize: number,
  onChunk: (size: number) => void,
): Promise<Uint8Array> {
  const chunks: Uint8Array<ArrayBuffer>[] = [];
  let size = 0;
  await response.body?.pipeTo(
    new WritableStream<Uint8Array<ArrayBuffer>>({
      write(chunk) {
        size += chunk.length;
        if (size > maxSize) throw new Error(`the response exceeds ${maxSize} bytes`);
        chunks.push(chunk);
        onChunk(size);
      },
    }),
  );
  const body = new Uint8Array(size);
  chunks.reduce((offset, chunk) => (body.set(chunk, offset), offset + chunk.length), 0);
  return body;
}

/** Sends `request`. A failure or timeout is also a response. */
async function sendRequest(
  network: Network,
  request: HttpRequest,
  controller: AbortController,
  onProgress: (size: number) => void,
): Promise<HttpResponse> {
  let timer: number | undefined;
  const restartTimer = (timeoutMs: number) => {
    clearTimeout(timer);
    timer = window.setTimeout(
      () => controller.abort(new Error(`timeout after ${timeoutMs} ms`)),
      timeoutMs,
    );
  };
  restartTimer(request.timeoutMs + LOOKUP_ALLOWANCE_MS);
  const { body } = request;
  try {
    const response = await fetch(request.url, {
      cache: request.isDocument ? "default" : "no-store",
      credentials: "omit",
      redirect: "error",
      signal: controller.signal,
      // Without a content type there is no CORS preflight, which would cost a round trip.
      ...(body && { method: "POST", body: body as BodyInit }),
    });
    const retryAfter = response.headers.get("retry-after");
    if (retryAfter) network.handleRetryAfter(performance.now(), request, retryAfter);
    const bodyTimeoutMs = request.getBodyTimeoutMs(response.ok);
    const handleChunk = (size: number) => {
      lastResponseTime = performance.now();
      if (size === 0 || bodyTimeoutMs === undefined)
        restartTimer(bodyTimeoutMs ?? request.idleTimeoutMs);
      if (response.ok) onProgress(size);
    };
    handleChunk(0);
    return request.parseResponse(
      response.status,
      await readBody(response, request.maxResponseSize, handleChunk),
    );
  } catch (error) {
    return HttpResponse.fromFailure(formatError(error));
  } finally {
    clearTimeout(timer);
  }
}

/** Does `sendRequest`, and follows the firms' placements if the machine does not run the shard. */
async function sendRoutedRequest(
  network: Network,
  request: HttpRequest,
  controller: AbortController,
  onProgress: (size: number) => void,
  isPending: () => boolean,
): Promise<HttpResponse> {
  const response = await sendRequest(network, request, controller, onProgress);
  const refresh = isPending() && network.takeRefresh(performance.now(), request, response);
  if (!refresh) return response;
  const refreshEnd = refreshPlacements(network, refresh);
  if (!response.isMisrouted) return response;
  await refreshEnd;
  using rerouted = network.rerouteRequest(request);
  if (!rerouted) return response;
  response.free();
  return await sendRequest(network, rerouted, controller, onProgress);
}

async function refreshPlacements(network: Network, refresh: HttpRequest): Promise<void> {
  using request = refresh;
  using response = await sendRequest(network, request, new AbortController(), () => undefined);
  updateRoutes(network, response.body);
}

/** Moves the page's connection to a machine of its shard in `round`. */
export async function selectHomeShard(network: Network, round: Round): Promise<void> {
  using download = network.selectHomeShard(performance.now(), round);
  if (download) await runOperation(download, network);
  updateRoutes(network, download?.body);
}

/** Runs `operation` to its end. `onPoll` follows each event, and `wakeup` causes one from outside. */
export async function runOperation(
  operation: Transfer | Download | Watch,
  network: Network,
  onPoll?: () => void,
  wakeup = new Wakeup(),
): Promise<void> {
  const controllers = new Map<number, AbortController>();
  const cancelRequest = (id: number) => {
    controllers.get(id)?.abort();
    controllers.delete(id);
  };
  const exchange = async (id: number, pending: HttpRequest) => {
    using request = pending;
    const controller = new AbortController();
    controllers.set(id, controller);
    const isPending = () => controllers.has(id);
    const onProgress = (size: number) => {
      if (!isPending()) return;
      operation.handleProgress(performance.now(), network, id, request, size);
      wakeup.set();
    };
    const response = await sendRoutedRequest(network, request, controller, onProgress, isPending);
    // A request that was cancelled says nothing about its node.
    if (!controllers.delete(id)) {
      response.free();
      return;
    }
    operation.handleResponse(performance.now(), network, id, request, response);
    wakeup.set();
  };
  for (;;) {
    for (using command of operation.pollCommands(performance.now(), network)) {
      const request = command.takeRequest();
      if (request) void exchange(command.id, request);
      else cancelRequest(command.id);
    }
    onPoll?.();
    const { nextWakeupMs } = operation;
    if (nextWakeupMs === undefined) break;
    await wakeup.wait(Math.ceil(nextWakeupMs - performance.now()));
  }
  for (const id of controllers.keys()) cancelRequest(id);
}
