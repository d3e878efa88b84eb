// Turns a pasted list into the targets of a call, and a refusal of one of them back into its line.

import { TARGETS } from "./words.js";

export const label = (target) => target.subject ?? target.record ?? TARGETS.everything;

export const targetsIn = (kind, text) => [...new Set(text.split("\n").filter((line) => line.trim()))].map((id) => ({ [kind]: id }));

/** The node names a target by its place in the call, which has no blank lines and no repeats. */
export const byLine = (targets, text) => (error) => {
  error.message = error.message.replace(/^Target (\d+)/, (_, place) => {
    const id = label(targets[place - 1]);
    const line = text.split("\n").indexOf(id) + 1;
    return line ? `Line ${line}` : `The id ${id}`;
  });
  throw error;
};
