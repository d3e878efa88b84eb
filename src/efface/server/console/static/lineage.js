// Looks up what erasing a person or a record would reach.

import { post, tenantPath } from "./api.js";
import { answering, card, el, field, fill, input, notice, select, tenantInput } from "./dom.js";
import { findErasures } from "./find.js";
import { heldBadge, markedList } from "./lists.js";
import { isHeld, marked, sharedRecords, summariesNotice } from "./losses.js";
import { picture } from "./picture.js";
import { idIn } from "./targets.js";
import { DEFERRAL, TARGETS, count, time, unreadRows } from "./words.js";

const LISTS = ["records", "artifacts", "shared_records", "lost_artifacts", "lost_shared_artifacts"];
const IDS_A_CALL = 10_000;

export function lineagePage({ grant }) {
  const tenant = tenantInput(grant, { required: true });
  const kind = select("kind", { subject: TARGETS.subject, record: TARGETS.record });
  const id = input("id", { required: true });
  const outcome = el("div", { "aria-live": "polite" });
  const { ask, withdraw } = answering(outcome);

  function onsubmit(event) {
    event.preventDefault();
    const target = { tenant: tenant.value, kind: kind.value, id: idIn(kind.value, id.value) };
    ask(() => wholeLineage(target), (lineage) => fill(outcome, reach(target, lineage)));
  }

  const fields = [field("Tenant", tenant), field("Target", kind), field("Id", id)];
  const form = el("form", { class: "row", onsubmit, oninput: withdraw }, fields, el("button", { class: "primary" }, "Show lineage"));
  return [card(null, form), outcome];
}

/** Every page, since the shared records may be on any and are shown first. */
async function wholeLineage({ tenant, kind, id }) {
  const pages = [];
  do pages.push(await post(tenantPath(tenant, "lookup/lineage"), { [kind]: id, cursor: pages.at(-1)?.next, limit: IDS_A_CALL }));
  while (pages.at(-1).next);
  const { records, artifacts } = pages[0].totals;
  if (!records && !artifacts) {
    const targets = [{ [kind]: id }];
    const [found, reaches] = await Promise.all([findErasures(tenant, targets), post(tenantPath(tenant, "lineage"), { targets })]);
    return { erasure: found.erasures[0], unread: reaches.unread_stores };
  }
  return { ...pages[0], ...Object.fromEntries(LISTS.map((list) => [list, pages.flatMap((page) => page[list])])) };
}

function reach(target, lineage) {
  const { totals, other_subjects: others, erasure, unread } = lineage;
  if (erasure) {
    const what = erasure.target === "everything" ? "The whole tenant" : "This id";
    const link = el("a", { href: `#erasure?id=${erasure.id}` }, "See its erasure");
    return notice("plain", `${what} has been blocked since ${time(erasure.blocked_at)}. `, link);
  }
  if (!totals && unread.length) return notice("warn", `The cluster knows no record of this id, but unread rows may have some. ${unreadRows(unread)}`);
  if (!totals) return notice("warn", "Nothing matches. The id or the tenant may be mistyped, or the records were deleted or may have gone with someone else's erasure.");
  const whose =
    target.kind === "record"
      ? `It belongs to ${count(others, "person", "people")}.`
      : `${sharedRecords(totals)} ${count(others, "other person loses", "other people lose")} ${totals.shared_records === 1 ? "it" : "them"} too.`;
  const { records, summaries } = marked(lineage);
  const lists = Object.entries({ Records: records, Summaries: summaries }).filter(([, rows]) => rows.length);
  return [
    card(
      "What an erasure would reach",
      isHeld(lineage) && notice("bad", heldBadge(lineage.held_by), ` An erasure would be deferred. ${DEFERRAL}`),
      others > 0 && notice(totals.shared_records ? "warn" : "plain", whose),
      summariesNotice(totals),
      picture(target, totals),
    ),
    el("div", { class: "columns" }, lists.map(([title, rows]) => card(title, markedList(title, rows)))),
  ];
}
