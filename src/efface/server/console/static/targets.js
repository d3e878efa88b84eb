// Turns a pasted list into the targets of a call, and a refusal of one of them back into its line.

import { notice } from "./dom.js";
import { TARGETS, count, number } from "./words.js";

const REPEATS_NAMED = 20;

export const label = (target) => target.subject ?? target.record ?? TARGETS.everything;

// A mail program puts a separator after each address. Any other id may really end in one.
const AFTER_ADDRESS = /(\S@[^\s@,;]+\.\p{L}[^\s@,;.]*)\s*[,;][\s,;]*$/u;

export const idIn = (kind, line) => (kind === "subject" ? line.replace(AFTER_ADDRESS, "$1") : line);

const idsByLine = (kind, text) => text.split("\n").map((line) => idIn(kind, line));

export const targetsIn = (kind, text) => [...new Set(idsByLine(kind, text).filter((line) => line.trim()))].map((id) => ({ [kind]: id }));

export function repeatsNotice(kind, text) {
  const seen = new Set();
  const lines = idsByLine(kind, text).flatMap((id, index) => (id.trim() && seen.size === seen.add(id).size ? [index + 1] : []));
  const named = `${lines.slice(0, REPEATS_NAMED).join(", ")}${lines.length > REPEATS_NAMED ? ` and ${number(lines.length - REPEATS_NAMED)} more` : ""}`;
  return lines.length > 0 && notice("plain", `${count(lines.length, "line repeats", "lines repeat")} an earlier one, and each id counts once: line ${named}.`);
}

/** The node names a target by its place in the call, which has no blank lines and no repeats. */
export const byLine = (targets, text) => (error) => {
  error.message = error.message.replace(/(?:^Target|(?<=the id of )target) (\d+)/, (_, place, at) => {
    const target = targets[place - 1];
    const id = label(target);
    const line = idsByLine(Object.keys(target)[0], text).indexOf(id) + 1;
    if (at > 0) return line ? `line ${line}` : `a near spelling, ${id}`;
    return line ? `Line ${line}` : `The id ${id}`;
  });
  throw error;
};
