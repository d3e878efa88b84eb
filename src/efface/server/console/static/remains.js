// What an erasure leaves that holds a person's e-mail address, for the officer to deal with.

import { el, name, notice } from "./dom.js";
import { count, number, spelledOut } from "./words.js";

/** Every id, or for a token that may see only counts, none. */
export function idList(ids = [], total = ids.length) {
  if (!ids.length) return null;
  const more = total > ids.length && el("li", {}, `and ${number(total - ids.length)} more`);
  return el("ul", { class: "ids", tabindex: 0 }, ids.map((id) => el("li", {}, name(spelledOut(id)))), more);
}

export function remains({ mentions, mentions_count, named_artifacts, named_artifacts_count }) {
  return [
    mentions_count > 0 && [
      notice("warn", `The address is also in ${count(mentions_count, "other record")}, which this does not erase.`),
      idList(mentions, mentions_count),
    ],
    named_artifacts_count > 0 && [
      notice("warn", `The address is in the id of ${count(named_artifacts_count, "summary", "summaries")}. A rebuilt one keeps its id.`),
      idList(named_artifacts, named_artifacts_count),
    ],
  ];
}
