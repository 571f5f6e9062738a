// Collects the licence notices of the code that the page embeds.

import { execFileSync } from "node:child_process";
import { readFileSync, readdirSync } from "node:fs";
import { dirname, join } from "node:path";

interface Package {
  name: string;
  version: string;
  license: string | null;
  authors: string[];
  source: string | null;
  manifest_path: string;
}

const NOTICE_FILE = /^(licen[cs]e|copying|copyright|notice)/i;

function readNotices({ name, license, authors, manifest_path }: Package): string[] {
  if (!license) throw new Error(`crate ${name} declares no licence`);
  const directory = dirname(manifest_path);
  const names = readdirSync(directory, { withFileTypes: true })
    .filter((entry) => entry.isFile() && NOTICE_FILE.test(entry.name))
    .map((entry) => entry.name)
    .sort();
  if (names.length === 0)
    return [`Licensed under ${license} by ${authors.join(", ") || "its authors"}.`];
  // Where the licensee can choose, the page takes the code under the MIT licence.
  const isMitEnough = !license.includes("AND") && names.some((name) => /mit/i.test(name));
  return names
    .filter((name) => !(isMitEnough && /apache/i.test(name)))
    .map((name) => readFileSync(join(directory, name), "utf8"));
}

/** Returns each distinct notice once, after the names of the components that it covers. */
export function collectNotices(rootDirectory: string, target: string): string {
  const runCargo = (options: string) =>
    execFileSync("cargo", [...options.split(" "), "--locked"], {
      cwd: rootDirectory,
      encoding: "utf8",
      maxBuffer: 1 << 28,
    });
  const tree = runCargo(
    `tree --package=tally-web --target=${target} --edges=normal,no-proc-macro --prefix=none`,
  );
  const linked = new Set(tree.split("\n").map((line) => line.split(" ", 2).join(" ")));
  const { packages } = JSON.parse(
    runCargo(`metadata --format-version=1 --filter-platform=${target}`),
  ) as { packages: Package[] };

  const components = new Map<string, string[]>();
  const addNotice = (component: string, notice: string) => {
    const text = notice.replaceAll("\r\n", "\n").trim();
    components.set(text, [...(components.get(text) ?? []), component]);
  };
  const ownLicence = readFileSync(join(rootDirectory, "LICENSE"), "utf8");
  addNotice("tally", ownLicence);
  addNotice(
    "The Rust standard library",
    ownLicence.replace(/^Copyright.*$/m, "Copyright (c) The Rust Project Contributors"),
  );
  addNotice(
    "esbuild's runtime helpers",
    readFileSync(join(rootDirectory, "web/node_modules/esbuild/LICENSE.md"), "utf8"),
  );
  for (const crate of packages) {
    const label = `${crate.name} v${crate.version}`;
    if (crate.source && linked.has(label))
      for (const notice of readNotices(crate)) addNotice(label, notice);
  }
  return [...components]
    .map(([text, labels]) => `=== ${labels.join(", ")}\n\n${text}\n`)
    .join("\n");
}
