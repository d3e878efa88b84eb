// What an erasure leaves that holds a person's e-mail address or number, for the officer to deal with.

import { notice } from "./dom.js";
import { idList } from "./lists.js";
import { count } from "./words.js";

export function remains({ mentions, mentions_count, named_artifacts, named_artifacts_count }) {
  return [
    mentions_count > 0 && [
      notice("warn", `The address or number is also in ${count(mentions_count, "other record")}, which this does not erase.`),
      idList("Records that stay", mentions, mentions_count),
    ],
    named_artifacts_count > 0 && [
      notice("warn", `The address or number is in the id or text of ${count(named_artifacts_count, "summary", "summaries")}.`),
      idList("Summaries that hold it", named_artifacts, named_artifacts_count),
    ],
  ];
}
