// Turns a pasted list into the targets of a call, and a refusal of one of them back into its line.

import { TARGETS } from "./words.js";

export const label = (target) => target.subject ?? target.record ?? TARGETS.everything;

// A mail program puts a separator after each address. Any other id may really end in one.
const AFTER_ADDRESS = /(\S@[^\s@,;]+\.\p{L}[^\s@,;.]*)\s*[,;][\s,;]*$/u;

const idsByLine = (kind, text) => text.split("\n").map((line) => (kind === "subject" ? line.replace(AFTER_ADDRESS, "$1") : line));

export const targetsIn = (kind, text) => [...new Set(idsByLine(kind, text).filter((line) => line.trim()))].map((id) => ({ [kind]: id }));

/** The node names a target by its place in the call, which has no blank lines and no repeats. */
export const byLine = (targets, text) => (error) => {
  error.message = error.message.replace(/^Target (\d+)/, (_, place) => {
    const target = targets[place - 1];
    const id = label(target);
    const line = idsByLine(Object.keys(target)[0], text).indexOf(id) + 1;
    return line ? `Line ${line}` : `The id ${id}`;
  });
  throw error;
};
