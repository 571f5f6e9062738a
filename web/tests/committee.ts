// A committee of real node processes on loopback, set up with the commands that operators use.

import { type ChildProcess, execFile, spawn } from "node:child_process";
import { generateKeyPairSync } from "node:crypto";
import { once } from "node:events";
import {
  copyFileSync,
  mkdtempSync,
  openSync,
  readFileSync,
  readdirSync,
  rmSync,
  writeFileSync,
} from "node:fs";
import { readFile } from "node:fs/promises";
import http from "node:http";
import https from "node:https";
import { type Server, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { pathToFileURL } from "node:url";
import { promisify } from "node:util";

/** A `tally` program, the page that belongs to it, and the settings that its nodes need in tests. */
export interface Build {
  binary: string;
  template: string;
  settings: Record<string, number>;
}

export const CURRENT_BUILD: Build = {
  binary: resolve(
    process.env.TALLY_BINARY ?? join(import.meta.dirname, "../../target/debug/tally"),
  ),
  template: join(import.meta.dirname, "../dist/template.html"),
  settings: { "policy.min_period_ms": 0 },
};

/** The longest wait for a condition. It covers a close, a claim period and a busy machine. */
export const TIMEOUT_MS = 240_000;
/**
 * No command can extend a claim period, so this is 20 times what a test's claims need on an idle
 * machine. Start the commands that claim before the close, with `--wait`.
 */
export const CLAIM_PERIOD_S = 60;
/** The options of a round that `keepRoundOpen` extends, and whose awards a test waits for. */
export const SHORT_ROUND = `--close +45s --claim-period ${CLAIM_PERIOD_S}s`;

/** The range of the nodes' ports, which starts at an even one. */
const FIRST_PORT = Number(process.env.TEST_FIRST_PORT ?? 10_000);
const PORT_COUNT = Number(process.env.TEST_PORT_COUNT ?? 6_000);

const CERTIFICATE_COMMAND =
  "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -keyout api.key -out api.pem -subj /CN=node " +
  "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE";

interface Node {
  apiUrl: string;
  settings: Record<string, string>;
  process?: ChildProcess;
}

interface Status {
  is_recovering: boolean;
  accepted_bid_count: number;
}

/** Returns a server on `port`, or `undefined` if the port is in use. */
function bindPort(port: number): Promise<Server | undefined> {
  const server = createServer().listen(port, "127.0.0.1");
  return once(server, "listening").then(
    () => server,
    () => undefined,
  );
}

/**
 * Returns unused ports below the ephemeral range, which no outgoing connection can take meanwhile.
 * Each is even, and a listener on the next port reserves it against concurrent test files.
 */
export async function reservePorts(count: number): Promise<number[]> {
  const ports: number[] = [];
  while (ports.length < count) {
    const port = FIRST_PORT + 2 * Math.floor((Math.random() * PORT_COUNT) / 2);
    const reservation = (await bindPort(port + 1))?.unref();
    const server = reservation && (await bindPort(port));
    if (!server) continue;
    await new Promise((resolve) => server.close(resolve));
    ports.push(port);
  }
  return ports;
}

export async function waitUntil(
  description: string,
  condition: () => Promise<boolean> | boolean,
  timeoutMs = TIMEOUT_MS,
): Promise<void> {
  const deadline = Date.now() + timeoutMs;
  while (!(await condition())) {
    if (Date.now() > deadline) throw new Error(`timed out waiting until ${description}`);
    await sleep(50);
  }
}

/** Returns the lines of a roster with `count` carriers whose secret keys are discarded. */
export function createRosterRows(count: number): string {
  const createRow = (_: unknown, index: number) => {
    // Exporting a generated `KeyObject` can deadlock Node 20 in a garbage collection.
    const { publicKey } = generateKeyPairSync("ed25519", {
      publicKeyEncoding: { type: "spki", format: "der" },
      privateKeyEncoding: { type: "pkcs8", format: "der" },
    });
    return `MC-${index},${publicKey.subarray(-32).toString("hex")}\n`;
  };
  return Array.from({ length: count }, createRow).join("");
}

export class Committee {
  readonly directory = mkdtempSync(join(tmpdir(), "tally-web-"));
  /** The page as a carrier opens it after saving it. */
  readonly pageUrl = pathToFileURL(join(this.directory, "tally.html")).href;
  readonly nodes: Node[] = [];
  #testnet: ChildProcess | undefined;

  constructor(private build = CURRENT_BUILD) {}

  async start(nodeCount: number, scheme: "http" | "https" = "http"): Promise<void> {
    this.#stopAtExit();
    await this.run("exchange key new");
    const exchangeKey = /[0-9a-f]{64}/.exec(await this.run("exchange key show"))?.[0] ?? "";
    const hasTls = scheme === "https";
    if (hasTls)
      await promisify(execFile)("openssl", CERTIFICATE_COMMAND.split(" "), { cwd: this.directory });
    const ports = await reservePorts(2 * nodeCount);
    for (let index = 0; index < nodeCount; index++) {
      const [peerAddress, apiAddress] = ports.splice(0, 2).map((port) => `127.0.0.1:${port}`) as [
        string,
        string,
      ];
      await this.run(
        `identity create --key-directory keys-${index} --peer-address ${peerAddress} --api-url ${scheme}://${apiAddress} --output member-${index}.toml --name`,
        index === 0 ? "<b>Firm</b> & Sons" : `Firm ${index + 1}`,
        ...(hasTls ? ["--api-certificate", "api.pem"] : []),
      );
      const settings = {
        committee: "committee.toml",
        key_directory: `keys-${index}`,
        data_directory: `data-${index}`,
        peer_listen: peerAddress,
        api_listen: apiAddress,
        ...(hasTls && { "api.tls_certificate": "api.pem", "api.tls_key": "api.key" }),
      };
      this.nodes.push({ apiUrl: `${scheme}://${apiAddress}`, settings });
    }
    await this.run(
      `committee assemble --exchange-key ${exchangeKey}`,
      ...this.nodes.map((_, index) => `member-${index}.toml`),
    );
    await this.pinPage("tally.html");
    await Promise.all(this.nodes.map((node) => this.startNode(node)));
  }

  /** Starts `tally testnet up` with `options` instead, and returns the coordinators' origins. */
  async startTestnet(options: string): Promise<string[]> {
    this.#stopAtExit();
    const command = `--json testnet up testnet ${options}`.split(" ");
    const child = spawn(this.build.binary, command, {
      cwd: this.directory,
      stdio: ["ignore", "pipe", "inherit"],
    });
    this.#testnet = child;
    let output = "";
    child.stdout.on("data", (chunk: Buffer) => (output += chunk.toString()));
    await waitUntil("the testnet runs", () => output.endsWith("}\n"));
    for (const name of ["committee.toml", "exchange.key"])
      copyFileSync(join(this.directory, "testnet", name), join(this.directory, name));
    await this.pinPage("tally.html");
    return (JSON.parse(output) as { api_urls: string[] }).api_urls;
  }

  #stopAtExit(): void {
    process.once("exit", () => this.stop());
    for (const signal of ["SIGINT", "SIGTERM"]) process.once(signal, () => process.exit(1));
  }

  /** Enrols six carriers, the first in the directory `carrier`, and creates a round. */
  async openRound(laneSheet: string, options = "--close +1h"): Promise<void> {
    const ids = ["carrier", "B", "C", "D", "E", "F"];
    await Promise.all(ids.map((id) => this.run(`carrier init ${id} --directory ${id}`)));
    await this.run("exchange roster enrol", ...ids.map((id) => `${id}/enrolment.toml`));
    this.writeFile("lanes.csv", laneSheet);
    await this.createRound(options);
  }

  /**
   * Creates a round from `lanes.csv`. It has no outage hold unless `options` name one, since a stall
   * of the machine for 2 s at the close would otherwise hold the result for 10 minutes.
   */
  async createRound(options = "--close +1h", ...extraArguments: string[]): Promise<void> {
    const hold = options.includes("--outage-hold") ? "" : "--outage-hold 0s ";
    await this.run(`exchange create --lanes lanes.csv ${hold}${options}`, ...extraArguments);
  }

  /** Bids with the command, as the carrier in `directory`. `rows` are lines of lane and price. */
  submitPrices(directory: string, rows: string): Promise<string> {
    const path = this.writeFile(`${directory}.csv`, `lane_id,price\n${rows}`);
    return this.run(`carrier submit --directory ${directory}`, path);
  }

  /**
   * Keeps the close 45 s ahead until the returned function is called, so that slow steps do not miss
   * it and the wait for it stays short.
   */
  keepRoundOpen(): () => Promise<void> {
    const controller = new AbortController();
    const { signal } = controller;
    const extendRepeatedly = async () => {
      while (!signal.aborted) {
        // An extension fails while a test has stopped the quorum.
        await this.run("exchange extend --close +45s --timeout 10s").catch(() => undefined);
        await sleep(5_000, undefined, { signal, ref: false }).catch(() => undefined);
      }
    };
    const loop = extendRepeatedly();
    return () => (controller.abort(), loop);
  }

  /** Claims with the command as each carrier in `directories`, as soon as the round has a result. */
  async claimAfterResult(directories: string[], ...options: string[]): Promise<void> {
    await Promise.all(
      directories.map((id) => this.run(`carrier claim --wait 10m --directory ${id}`, ...options)),
    );
  }

  /** Waits until every node has the same bids. A receipt proves only that a quorum has one. */
  async waitForEqualBidCounts(): Promise<void> {
    await waitUntil("all nodes have the same number of bids", async () => {
      const statuses = await Promise.all(this.nodes.map((node) => this.#getStatus(node)));
      return new Set(statuses.map((status) => status.accepted_bid_count)).size === 1;
    });
  }

  /** Pauses `node`. Its threads can run for a while after the signal, so this waits for each. */
  async pauseNode({ process }: Node): Promise<void> {
    process?.kill("SIGSTOP");
    const directory = `/proc/${process?.pid ?? ""}/task`;
    const isStopped = (thread: string) =>
      readFile(join(directory, thread, "status"), "utf8").then(
        (status) => /^State:\s+[TZX]/m.test(status),
        () => true,
      );
    await waitUntil("the node is paused", async () =>
      (await Promise.all(readdirSync(directory).map(isStopped))).every(Boolean),
    );
  }

  /** Pauses `nodes` during `run`. Time without a quorum does not count towards a claim period. */
  async runWhilePaused<Result>(nodes: Node[], run: () => Promise<Result>): Promise<Result> {
    await Promise.all(nodes.map((node) => this.pauseNode(node)));
    try {
      return await run();
    } finally {
      for (const node of nodes) node.process?.kill("SIGCONT");
    }
  }

  /** Returns the output of `tally page`. */
  pinPage(name: string): Promise<string> {
    return this.run(`page --output ${name} --template`, this.build.template);
  }

  /** Runs `tally` with the words of `command` and then `extraArguments`, and returns its output. */
  async run(command: string, ...extraArguments: string[]): Promise<string> {
    const options = { cwd: this.directory, maxBuffer: 1 << 28 };
    return (
      await promisify(execFile)(
        this.build.binary,
        [...command.split(" "), ...extraArguments],
        options,
      )
    ).stdout;
  }

  /** Waits until the committee is in `round`. A cancelled round ends only with its checkpoint. */
  async waitForRound(round: number): Promise<void> {
    await waitUntil("the committee is in the next round", () =>
      this.run("round status --json").then(
        (output) => (JSON.parse(output) as { round: number }).round === round,
        () => false,
      ),
    );
  }

  /** Runs `command` until it succeeds and prints `text`. */
  async waitForOutput(command: string, text: string): Promise<void> {
    await waitUntil(`"${command}" prints "${text}"`, async () =>
      (await this.run(command).catch(() => "")).includes(text),
    );
  }

  writeFile(name: string, content: string | Buffer): string {
    const path = join(this.directory, name);
    writeFileSync(path, content, { mode: 0o600 });
    return path;
  }

  readFile(name: string): Buffer {
    return readFileSync(join(this.directory, name));
  }

  /** Starts `node`, and waits until it has caught up. */
  async startNode(node: Node): Promise<void> {
    const index = this.nodes.indexOf(node);
    const lines = Object.entries({ ...node.settings, ...this.build.settings }).map(
      ([name, value]) => `${name} = ${JSON.stringify(value)}\n`,
    );
    this.writeFile(`node-${index}.toml`, lines.join(""));
    const log = openSync(join(this.directory, `node-${index}.log`), "a");
    node.process = spawn(this.build.binary, ["node", "--config", `node-${index}.toml`], {
      cwd: this.directory,
      stdio: ["ignore", log, log],
    });
    await waitUntil(`node ${index + 1} is ready`, async () => {
      if (node.process?.exitCode !== null)
        throw new Error(this.readFile(`node-${index}.log`).toString());
      return this.#getStatus(node).then(
        (status) => !status.is_recovering,
        () => false,
      );
    });
  }

  async stopNodes(nodes: Node[], signal: NodeJS.Signals): Promise<void> {
    for (const { process } of nodes) if (process?.kill(signal)) await once(process, "exit");
  }

  /** Restarts every node with `build`, and replaces the page. */
  async upgrade(build: Build): Promise<void> {
    await this.stopNodes(this.nodes, "SIGTERM");
    this.build = build;
    await this.pinPage("tally.html");
    await Promise.all(this.nodes.map((node) => this.startNode(node)));
  }

  async #getStatus({ apiUrl }: Node): Promise<Status> {
    const url = `${apiUrl}/v1/status`;
    const request = url.startsWith("https")
      ? https.get(url, { ca: this.readFile("api.pem") })
      : http.get(url);
    const [response] = (await once(request, "response")) as [http.IncomingMessage];
    const status = (await json(response)) as Status;
    if (response.statusCode !== 200) throw new Error(`${url} failed: ${JSON.stringify(status)}`);
    return status;
  }

  stop(): void {
    this.#testnet?.kill("SIGKILL");
    for (const node of this.nodes) node.process?.kill("SIGKILL");
    try {
      rmSync(this.directory, { recursive: true, force: true });
    } catch {
      // A node can still create a file after its signal. The call at the exit deletes the rest.
    }
  }
}
