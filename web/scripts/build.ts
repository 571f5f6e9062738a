// Builds dist/template.html: the whole page in one file, without a committee.

import { execFileSync } from "node:child_process";
import { createHash } from "node:crypto";
import { mkdirSync, readFileSync, readdirSync, writeFileSync } from "node:fs";
import { homedir } from "node:os";
import { join, resolve } from "node:path";

import { buildSync } from "esbuild";

import { collectNotices } from "./notices";

const PACKAGE = "--package=tally-web";
const TARGET = "wasm32-unknown-unknown";
/** The oldest supported versions, as docs/pages.md states them. */
const BROWSERS = ["chrome111", "edge111", "firefox128", "safari16.4", "ios16.4"];
/**
 * The bindings make their classes disposable only if this symbol exists. The fallback is the one
 * that esbuild's translation of `using` looks for.
 */
const PRELUDE = '"use strict";\nSymbol.dispose ??= Symbol.for("Symbol.dispose");';

const webDirectory = resolve(import.meta.dirname, "..");
const rootDirectory = resolve(webDirectory, "..");
const targetDirectory = resolve(rootDirectory, process.env.CARGO_TARGET_DIR ?? "target");
const buildDirectory = join(webDirectory, "build");

function runCargo(command: string, options: string[], env = process.env): void {
  execFileSync("cargo", [command, "--locked", ...options], {
    cwd: rootDirectory,
    env,
    stdio: "inherit",
  });
}

/** Compiles crates/tally-web, generates its bindings and returns the WebAssembly module. */
function buildModule(): Buffer {
  runCargo("fetch", [`--target=${TARGET}`]);
  // Panic locations contain absolute paths, which would make the hash depend on the machine.
  const registry = join(process.env.CARGO_HOME ?? join(homedir(), ".cargo"), "registry", "src");
  const sysroot = execFileSync("rustc", ["--print=sysroot"], { encoding: "utf8" }).trim();
  const commit =
    /^commit-hash: (.*)$/m.exec(execFileSync("rustc", ["-vV"], { encoding: "utf8" }))?.[1] ?? "";
  const flags = [
    // Speeds up encryption (journal/browser-page.md).
    "-Ctarget-feature=+simd128",
    `--remap-path-prefix=${rootDirectory}=/tally`,
    ...readdirSync(registry).map((name) => `--remap-path-prefix=${join(registry, name)}=/registry`),
    `--remap-path-prefix=${join(sysroot, "lib/rustlib/src/rust")}=/rustc/${commit}`,
  ];
  runCargo(
    "rustc",
    [PACKAGE, "--lib", "--crate-type=cdylib", "--profile=web", `--target=${TARGET}`],
    {
      ...process.env,
      CARGO_ENCODED_RUSTFLAGS: flags.join("\x1f"),
    },
  );
  const input = join(targetDirectory, TARGET, "web", "tally_web.wasm");
  runCargo("run", [
    PACKAGE,
    "--features=bindgen",
    "--example=bindgen",
    "--",
    input,
    buildDirectory,
  ]);
  return readFileSync(join(buildDirectory, "tally_web_bg.wasm"));
}

function bundle(entryPoint: string, define: Record<string, string> = {}): string {
  const { outputFiles } = buildSync({
    absWorkingDir: webDirectory,
    entryPoints: [entryPoint],
    bundle: true,
    // The script stays readable, so that a carrier can inspect the file that handles its prices.
    minify: false,
    format: "iife",
    target: BROWSERS,
    banner: { js: PRELUDE },
    alias: { "tally-web": "./build/tally_web.js" },
    define,
    write: false,
  });
  return outputFiles.map((file) => file.text).join("");
}

function getCspHash(text: string): string {
  return `'sha256-${createHash("sha256").update(text).digest("base64")}'`;
}

const module = buildModule();
const script = bundle("src/main.ts", { WORKER_SOURCE: JSON.stringify(bundle("src/worker.ts")) });
const style = bundle("src/style.css");
const replacements: Record<string, string> = {
  SCRIPT_HASH: getCspHash(script),
  STYLE_HASH: getCspHash(style),
  STYLE: `<style>${style}</style>`,
  SCRIPT: `<script>${script}</script>`,
  NOTICES: collectNotices(rootDirectory, TARGET).replaceAll("&", "&amp;").replaceAll("<", "&lt;"),
  MODULE: module.toString("base64"),
};
// `tally page` fills in the other placeholders.
const template = readFileSync(join(webDirectory, "src/index.html"), "utf8").replace(
  /(?:<!-- )?\{\{(\w+)\}\}(?: -->)?/g,
  (placeholder, name: string) => replacements[name] ?? placeholder,
);
mkdirSync(join(webDirectory, "dist"), { recursive: true });
writeFileSync(join(webDirectory, "dist/template.html"), template);
console.log(`${createHash("sha256").update(template).digest("hex")}  dist/template.html`);
