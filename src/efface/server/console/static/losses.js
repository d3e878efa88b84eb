// What other people lose with an erasure: the records that they share, and the summaries that do not come back.

import { badge, notice } from "./dom.js";
import { count, number } from "./words.js";

const isOrAre = (value) => (value === 1 ? "is" : "are");

export function sharedRecords({ records, shared_records: shared }) {
  const goes = shared === 1 ? "goes" : "go";
  return `${number(shared)} of ${count(records, "record")} ${isOrAre(shared)} shared and ${goes} whole.`;
}

export const isHeld = (reach) => reach.held_by?.length > 0;

export const lossBadges = (reach) => [
  reach.deleted_records > 0 && badge(count(reach.deleted_records, "deleted record"), "plain"),
  reach.shared_records > 0 && badge(`${number(reach.shared_records)} shared`, "warn"),
  reach.lost_artifacts > 0 && badge(`${count(reach.lost_artifacts, "summary", "summaries")} lost`, "bad"),
];

export function summariesNotice({ artifacts, lost_artifacts: lost, lost_shared_artifacts: mixed }) {
  const ofAll = (some) => `${number(some)} of ${count(artifacts, "summary", "summaries")}`;
  const sentences = [
    lost < artifacts && `${ofAll(artifacts - lost)} will be rebuilt from what is left.`,
    lost > 0 && `${ofAll(lost)} ${isOrAre(lost)} lost for good.`,
    mixed > 0 && `Other people lose ${count(mixed, "summary", "summaries")} of records that stay, until someone posts ${mixed === 1 ? "it" : "them"} again.`,
  ];
  return artifacts > 0 && notice(mixed ? "warn" : "plain", sentences.filter(Boolean).join(" "));
}

/** For a preview or a lineage: each id with its mark, and those that cost other people most first. */
export function marked({ records = [], artifacts = [], shared_records, lost_artifacts, lost_shared_artifacts }) {
  const rows = (...groups) => {
    const marks = new Map();
    for (const [ids, text, tone] of groups) for (const id of ids.toSorted()) if (!marks.has(id)) marks.set(id, () => text && badge(text, tone));
    return [...marks];
  };
  return {
    records: rows([shared_records, "shared", "warn"], [records, null]),
    summaries: rows(
      [lost_shared_artifacts, "lost, also to others", "bad"],
      [lost_artifacts, "lost for good", "bad"],
      [artifacts, "rebuilt", "plain"],
    ),
  };
}
