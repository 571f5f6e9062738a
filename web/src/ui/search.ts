// Finds lanes by their words, or by a route such as "Chicago-Dallas" or "from Chicago".

import type { LaneView } from "tally-web";

type Field = "origin" | "destination" | "details" | "all";
/** The folded texts that a lane must contain, and where. */
type Interpretation = [Field, string][];

const ASCII_LETTERS = "abcdefghijklmnopqrstuvwxyz".split("");
const ASCII_SPELLINGS = ASCII_LETTERS.flatMap((first) =>
  ["", ...ASCII_LETTERS].map((second) => first + second),
);
const ROUTE_SEPARATOR = /->|[\p{Pd}→>/]/gu;
const ROUTE_KEYWORDS = new Map<string, Field>([
  ["from", "origin"],
  ["to", "destination"],
]);

const collator = new Intl.Collator("en", { sensitivity: "base" });
const foldedLetters = new Map<string, string>();
const foldedLanes = new WeakMap<LaneView, Record<Field, string>>();

/** Returns the ASCII spelling of a letter that has no Unicode decomposition, such as ł, ø or æ. */
function foldLetter(letter: string): string {
  let folded = foldedLetters.get(letter);
  folded ??= ASCII_SPELLINGS.find((ascii) => collator.compare(ascii, letter) === 0) ?? letter;
  foldedLetters.set(letter, folded);
  return folded;
}

/** Returns the words of `text` without case, accents and punctuation. */
function splitWords(text: string): string[] {
  const folded = text
    .toUpperCase()
    .normalize("NFKD")
    .replace(/\p{M}/gu, "")
    .toLowerCase()
    .replace(/(?![a-z])\p{Script=Latin}/gu, foldLetter);
  return folded.match(/[\p{L}\p{N}]+/gu) ?? [];
}

function foldText(text: string): string {
  return splitWords(text).join(" ");
}

function foldLane(lane: LaneView): Record<Field, string> {
  let texts = foldedLanes.get(lane);
  if (!texts) {
    const [origin, destination] = [foldText(lane.origin), foldText(lane.destination)];
    const details = foldText(lane.details.map(([, text]) => text).join(" "));
    const all = [foldText(lane.id), origin, destination, details].join(" | ");
    foldedLanes.set(lane, (texts = { origin, destination, details, all }));
  }
  return texts;
}

/** Assigns each word to the origin, or to the end of the route that the last keyword has named. */
function parseRoute(words: string[]): Interpretation {
  let field: Field = "origin";
  return words.flatMap((word): Interpretation => {
    field = ROUTE_KEYWORDS.get(word) ?? field;
    return ROUTE_KEYWORDS.has(word) ? [] : [[field, word]];
  });
}

/** A hyphen can separate the ends of a route, or be part of a name or an id, so each is tried. */
function listInterpretations(query: string): Interpretation[] {
  const words = splitWords(query);
  const routes = [...query.matchAll(ROUTE_SEPARATOR)].map(({ index }) =>
    parseRoute([...splitWords(query.slice(0, index)), "to", ...splitWords(query.slice(index))]),
  );
  const terms = query.split(/\s+/).map(foldText);
  const isRoute = words.some((word) => ROUTE_KEYWORDS.has(word)) || terms.slice(1, -1).includes("");
  if (isRoute) return [[["all", words.join(" ")]], parseRoute(words), ...routes];
  return [terms.map((term) => ["all", term]), ...routes];
}

/** Returns the predicate that selects the lanes that match `query`. */
export function createLaneMatcher(query: string): (lane: LaneView) => boolean {
  if (splitWords(query).length === 0) return () => true;
  const interpretations = listInterpretations(query.trim());
  return (lane) => {
    const texts = foldLane(lane);
    return interpretations.some((conditions) =>
      conditions.every(
        ([field, text]) => texts[field].includes(text) || texts.details.includes(text),
      ),
    );
  };
}
