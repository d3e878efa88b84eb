// Looks up what erasing a person or a record would reach.

import { post, tenantPath } from "./api.js";
import { answering, card, el, field, fill, input, notice, select, tenantInput } from "./dom.js";
import { picture } from "./picture.js";
import { TARGETS, count } from "./words.js";

export function lineagePage({ grant }) {
  const tenant = tenantInput(grant, { required: true });
  const kind = select("kind", { subject: TARGETS.subject, record: TARGETS.record });
  const id = input("id", { required: true });
  const outcome = el("div", { "aria-live": "polite" });
  const { ask, withdraw } = answering(outcome);

  function onsubmit(event) {
    event.preventDefault();
    const target = { kind: kind.value, id: id.value };
    ask(() => post(tenantPath(tenant.value, "lookup/lineage"), { [target.kind]: target.id }), (lineage) => show(target, lineage));
  }

  function show(target, lineage) {
    if (!lineage.totals.records && !lineage.totals.artifacts) {
      fill(outcome, notice("warn", "Nothing matches. The id or the tenant may be mistyped, or the records may have been erased, perhaps with someone else's."));
      return;
    }
    const others = lineage.other_subjects;
    const whose =
      target.kind === "record"
        ? `It belongs to ${count(others, "person", "people")}.`
        : `Shared with ${count(others, "other person", "other people")}.`;
    const shared = others > 0 && el("p", {}, whose);
    fill(outcome, card("What an erasure would reach", el("div", { class: "scroll" }, picture(target, lineage)), shared));
  }

  const fields = [field("Tenant", tenant), field("Target", kind), field("Id", id)];
  const form = el("form", { class: "row", onsubmit, oninput: withdraw }, fields, el("button", { class: "primary" }, "Show lineage"));
  return [card(null, form), outcome];
}
