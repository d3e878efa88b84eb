// Requests erasures. What is sent is exactly what was previewed: any edit withdraws the preview.

import { post, query, tenantPath } from "./api.js";
import { action, badge, card, el, field, fill, input, name, notice, select, table, tenantInput } from "./dom.js";
import { TARGETS, count, number } from "./words.js";

const ROWS_SHOWN = 200;

export function erasePage({ grant }) {
  const kinds = Object.entries(TARGETS).filter(([kind]) => kind !== "everything" || grant.role === "admin");
  const tenant = tenantInput(grant, { required: true });
  const kind = select("kind", Object.fromEntries(kinds));
  const ids = input("ids", { required: true, rows: 4 }, "textarea");
  const reference = input("reference");
  const outcome = el("div");
  let edits = 0;

  function oninput() {
    edits += 1;
    ids.disabled = kind.value === "everything";
    fill(outcome);
  }

  const onsubmit = action(outcome, async () => {
    const names = [...new Set(ids.value.split("\n").filter((line) => line.trim()))];
    const targets = ids.disabled ? [{ everything: true }] : names.map((id) => ({ [kind.value]: id }));
    const request = { tenant: tenant.value, targets, reference: reference.value || null };
    const edited = edits;
    const { results } = await post(tenantPath(request.tenant, "lineage"), { targets });
    if (edited !== edits) return;
    fill(outcome, card("What will be erased", preview(targets, results), confirmation(request, results, outcome)));
    focusHeading(outcome);
  });

  const form = el(
    "form",
    { onsubmit, oninput },
    el("div", { class: "row" }, field("Tenant", tenant), field("Target", kind)),
    field("Ids", ids, "One on each line, exactly as stored. A person may have several."),
    field("Reference", reference, "Optional: your case number. It is kept for good, so no personal data."),
    el("button", { class: "primary" }, "Preview"),
  );
  return [card(null, form), outcome];
}

function focusHeading(region) {
  Object.assign(region.querySelector("h2"), { tabIndex: -1 }).focus();
}

const isMiss = (reach) => !reach.erased && !reach.records && !reach.artifacts;

function remark(id, reach) {
  if (reach.erased) return badge("already erased", "plain");
  return isMiss(reach) && badge(id === id.trim() ? "no match" : "no match: note its spaces", "warn");
}

function preview(targets, results) {
  const sum = (key) => results.reduce((total, reach) => total + reach[key], 0);
  const misses = results.filter(isMiss).length;
  const rows = results
    .map((reach, index) => [targets[index].subject ?? targets[index].record ?? TARGETS.everything, reach])
    .sort(([, a], [, b]) => isMiss(b) - isMiss(a))
    .slice(0, ROWS_SHOWN)
    .map(([id, reach]) => [
      name(id),
      ...[reach.records, reach.chunks, reach.artifacts, reach.other_subjects].map(number),
      remark(id, reach),
    ]);
  return [
    misses > 0 && notice("warn", `Nothing matches ${count(misses, "target")}. Check the ids and the tenant for typos.`),
    sum("other_subjects") > 0 && notice("warn", "Other people share some of these records. Each record goes whole."),
    table(["Target", "Records", "Chunks", "Summaries", "Other people", "Note"], rows),
    results.length > ROWS_SHOWN && el("p", {}, `And ${count(results.length - ROWS_SHOWN, "more target")}.`),
  ];
}

function confirmation({ tenant, targets, reference }, results, outcome) {
  const typed = targets[0].everything && input("typed", { required: true });
  const anyway = results.some(isMiss) && el("input", { type: "checkbox", required: true });
  const trouble = el("div");
  const onsubmit = action(trouble, async () => {
    if (typed && typed.value !== tenant) throw new Error("That is not the tenant's name. Nothing was erased.");
    const { erasures } = await post(tenantPath(tenant, "erasures"), { targets, reference });
    const address = erasures.length > 1 ? `erasures?${query({ tenant, reference })}` : `erasure?id=${erasures[0].id}`;
    const follow = el("a", { href: `#${address}` }, "Follow the purge");
    const text = `Blocked ${count(erasures.length, "target")}: no search or read returns the data any more. `;
    fill(outcome, card("Blocked", notice("good", text, follow)));
    focusHeading(outcome);
  });
  return el(
    "form",
    { onsubmit, class: "confirm" },
    el("p", {}, "An erasure cannot be undone, and its id can never be used again in this tenant."),
    anyway && el("label", { class: "check" }, anyway, "Also block what matches nothing now"),
    typed && field(["To erase everything of ", name(tenant), ", type its name"], typed),
    trouble,
    el("button", { class: "danger" }, typed ? "Erase the whole tenant" : `Erase ${count(targets.length, "target")}`),
  );
}
