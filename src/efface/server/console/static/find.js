// Finds the erasure of each person or record, and changes nothing.

import { post, tenantPath } from "./api.js";
import { answering, badge, card, el, field, fill, name, notice, select, table, tenantInput, textarea } from "./dom.js";
import { erasureLink, stateOf } from "./erasures.js";
import { heldBadge, idName } from "./lists.js";
import { byLine, label, repeatsNotice, targetsIn } from "./targets.js";
import { TARGETS, count, number, outcome, time } from "./words.js";

const NOT_COVERED =
  "Find covers only records that were erased by their own id. For one that went with its person, find the person. " +
  "A redaction is listed under Erasures, with the id that its write returned.";

export const findErasures = (tenant, targets) => post(tenantPath(tenant, "erasures/find"), { targets });

export function findPage({ grant, kept }) {
  const last = kept.find ?? {};
  const tenant = tenantInput(grant, { required: true, value: last.tenant });
  const kind = select("kind", { subject: TARGETS.subject, record: TARGETS.record }, last.kind);
  const ids = textarea("ids", last.ids, { required: true, rows: 4 });
  const result = el("div", { "aria-live": "polite" });
  const { ask, withdraw } = answering(result);

  function find() {
    const asked = (kept.find = { tenant: tenant.value, kind: kind.value, ids: ids.value });
    const targets = targetsIn(asked.kind, asked.ids);
    ask(() => findErasures(asked.tenant, targets).catch(byLine(targets, asked.ids)), (found) => fill(result, answer(targets, found, repeatsNotice(asked.kind, asked.ids))));
  }

  function onsubmit(event) {
    event.preventDefault();
    find();
  }

  if (kept.find) find();
  const form = el(
    "form",
    { onsubmit, oninput: withdraw },
    el("div", { class: "row" }, field("Tenant", tenant), field("Target", kind)),
    field("Ids", ids, "One on each line. Nobody is erased by this."),
    el("button", { class: "primary" }, "Find erasures"),
  );
  return [card(null, form), result];
}

function answer(targets, { erasures, unknown_tenant, held_by: holds = [] }, repeats) {
  const found = erasures.filter(Boolean).length;
  const ofRecords = "record" in targets[0];
  const cells = (erasure) => [
    erasureLink(erasure),
    stateOf(erasure),
    erasure.target === "everything" ? "with the whole tenant" : outcome(erasure),
    name(erasure.references.join(", ") || "–"),
    time(erasure.blocked_at),
  ];
  const rows = erasures
    .map((erasure, index) => [erasure, idName(label(targets[index])), holds[index]?.length > 0 && heldBadge(holds[index])])
    .sort(([a], [b]) => Boolean(a) - Boolean(b))
    .map(([erasure, id, held]) => [id, ...(erasure ? cells(erasure) : [badge(ofRecords ? "none by this id" : "none", "warn"), held, "", "", ""])]);
  return card(
    `${number(found)} of ${count(targets.length, "target")} ${found === 1 ? "has" : "have"} an erasure`,
    unknown_tenant && notice("warn", "This tenant is not known to have held data. Check its name."),
    repeats,
    holds.length > 0 && notice("bad", "A held target has no erasure yet. If one was asked for, it begins when its last hold is released."),
    ofRecords && found < targets.length && notice("warn", NOT_COVERED),
    table(["Target", "Erasure", "State", "Removed", "Reference", "Blocked"], rows),
  );
}
