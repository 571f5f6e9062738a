// Downloads of a round's tables, which tally-sheets writes on a worker.

import { type ExportKind, type SheetFormat, createExportJob } from "tally-web";

import type { JobRunner } from "../jobs";
import type { LoadedRound } from "../monitor";
import { type Actions, saveFile } from "../ui/actions";
import { createElement } from "../ui/dom";

const FORMATS: SheetFormat[] = ["xlsx", "csv"];

export function createExportButtons(
  round: LoadedRound,
  kind: ExportKind,
  label: string,
  jobs: JobRunner,
  actions: Actions,
): HTMLElement {
  const buttons = FORMATS.map((format) => {
    const button = actions.createButton(`↓ ${format}`, async () => {
      if (kind !== "lanes") await round.loadDocument("result");
      if (kind === "awards") await round.loadAwardCounts();
      const job = createExportJob(kind, format, Uint32Array.from(round.withdrawnLanes));
      for (const output of await jobs.runJobs(round, [job])) {
        saveFile(`round-${round.terms.id}-${kind}.${format}`, output);
      }
    });
    button.ariaLabel = `Download ${label.toLowerCase()} as ${format}`;
    return button;
  });
  return createElement("span", { className: "export" }, label, ...buttons);
}
