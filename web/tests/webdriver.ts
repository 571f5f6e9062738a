// The few WebDriver commands that the tests need. Playwright drives only its own builds of Firefox
// and WebKit, and not those that users have.

import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";

import { reservePorts, waitUntil } from "./committee";

const ELEMENT_KEY = "element-6066-11e4-a52e-4f735466cecf";

export class WebDriver {
  #url = "";
  #process: ChildProcess | undefined;

  async start(program: string, capabilities: object): Promise<void> {
    const [port = 0] = await reservePorts(1);
    this.#url = `http://127.0.0.1:${port}`;
    this.#process = spawn(program, [`--port=${port}`], { stdio: "ignore" });
    await once(this.#process, "spawn");
    await waitUntil(`${program} listens`, () =>
      this.sendCommand("/status").then(Boolean, () => false),
    );
    const { sessionId } = await this.sendCommand<{ sessionId: string }>("/session", {
      capabilities: { alwaysMatch: capabilities },
    });
    this.#url += `/session/${sessionId}`;
  }

  async stop(): Promise<void> {
    await fetch(this.#url, { method: "DELETE" }).catch(() => undefined);
    this.#process?.kill();
  }

  /** Sends a `POST` if there is a `body`, and otherwise a `GET`. */
  async sendCommand<Value>(path: string, body?: object): Promise<Value> {
    const response = await fetch(
      this.#url + path,
      body && {
        method: "POST",
        headers: { "content-type": "application/json" },
        body: JSON.stringify(body),
      },
    );
    const { value } = (await response.json()) as { value: Value };
    if (!response.ok) throw new Error(`${path} failed: ${JSON.stringify(value)}`);
    return value;
  }

  runScript<Value>(script: string): Promise<Value> {
    return this.sendCommand("/execute/sync", { script, args: [] });
  }

  /** Returns the path of the first element that matches `xpath`, once there is one. */
  async waitForElement(xpath: string): Promise<string> {
    let id: string | undefined;
    await waitUntil(`the page has ${xpath}`, async () => {
      const elements = await this.sendCommand<Record<string, string>[]>("/elements", {
        using: "xpath",
        value: xpath,
      });
      id = elements[0]?.[ELEMENT_KEY];
      return id !== undefined;
    }).catch(async (cause: unknown) => {
      throw new Error(
        `the page shows: ${await this.runScript<string>("return document.body.innerText")}`,
        { cause },
      );
    });
    return `/element/${id ?? ""}`;
  }

  async clickButton(label: string): Promise<void> {
    await this.sendCommand(
      `${await this.waitForElement(`//button[.="${label}" and not(@disabled)]`)}/click`,
      {},
    );
  }

  /** Types `text` into an input, or chooses the file with that path. */
  async enterText(xpath: string, text: string): Promise<void> {
    await this.sendCommand(`${await this.waitForElement(xpath)}/value`, { text });
  }
}
