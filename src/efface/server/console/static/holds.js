// Lists legal holds, a page at a time, and releases one.

import { get, remove } from "./api.js";
import { action, badge, card, el, field, fill, focusHeading, input, name, notice, refresh, table, tenantInput, working } from "./dom.js";
import { erasureLink } from "./erasures.js";
import { markedList, pageButton } from "./lists.js";
import { holdPath, placing } from "./placing.js";
import { may } from "./roles.js";
import { dangerButton, sendErasure } from "./sending.js";
import { count, number, time } from "./words.js";

const PAGE_SIZE = 25;
const BREACHED = "A breached hold has lost something to an erasure that was acknowledged on the other side of a fork of the control log.";

export function holdsPage({ grant, kept, watch, reportLate }) {
  const [list, releasing, tenant] = [el("div"), el("div"), tenantInput(grant)];
  const isLegal = may(grant, "legal");
  let view = { tenant: "", cursors: [""] };

  async function showList() {
    const shown = view;
    const query = Object.entries({ tenant: shown.tenant, cursor: shown.cursors.at(-1), limit: PAGE_SIZE }).filter(([, value]) => value);
    const { holds, next } = await get(`/v1/holds?${new URLSearchParams(query)}`);
    if (shown !== view) return;
    const button = (label, enabled, cursors) => pageButton(label, label, enabled, () => show({ ...shown, cursors }));
    const pager = [
      el("span", {}, `Page ${number(shown.cursors.length)}`),
      button("Older", shown.cursors.length > 1, shown.cursors.slice(0, -1)),
      button("Newer", next !== null, [...shown.cursors, next]),
    ];
    refresh(
      list,
      holds.some((hold) => hold.breached) && notice("bad", BREACHED),
      holds.length ? table(["Hold", "Tenant", "State", "Placed", "Deferred erasures", ...(isLegal ? [""] : [])], holds.map(row)) : el("p", { class: "empty" }, "No hold."),
      (next !== null || shown.cursors.length > 1) && el("div", { class: "pager" }, pager),
    );
  }

  function show(next = view) {
    view = { ...next };
    watch(() => showList().then(() => true));
  }

  function row(hold) {
    const onclick = () => {
      fill(releasing, release(hold, { grant, reportLate, region: releasing, done: show }));
      focusHeading(releasing);
    };
    const state = [hold.in_force ? badge("in force", "good") : badge("not yet in force", "warn"), hold.breached && badge("breached", "bad")];
    const cells = [name(hold.id), name(hold.tenant), state, time(hold.placed_at), number(hold.deferred)];
    return isLegal ? [...cells, el("button", { id: `release ${JSON.stringify([hold.tenant, hold.id])}`, onclick }, "Release…")] : cells;
  }

  function onsubmit(event) {
    event.preventDefault();
    fill(list, working("Asking the cluster…"));
    show({ tenant: tenant.value, cursors: [""] });
  }

  watch(showList);
  tenant.id = "of";
  const filter = grant.tenant === null && el("form", { class: "row", onsubmit }, field("Only those of", tenant), el("button", {}, "Filter"));
  return [card(null, filter, list), releasing, ...(isLegal ? placing({ grant, kept, reportLate, done: show }) : [])];
}

function release({ id, tenant, deferred }, { grant, reportLate, region, done }) {
  const [typed, button, trouble] = [input("typed", { required: true }), dangerButton("Release the hold"), el("div")];

  const onsubmit = action(trouble, () => {
    if (typed.value.trim() !== id) throw new Error("That is not the hold's case number. Nothing was released.");
    return sendErasure({ noun: "release", what: ["The release of ", name(id)], fieldsets: [own], trouble, button, reportLate }, async () => {
      const { erasures } = await remove(holdPath(tenant, id));
      const begun = erasures.map((erasure) => [erasure, may(grant, "erase", "audit") ? () => erasureLink({ id: erasure }) : null]);
      const released = notice("good", name(id), ` is released, which has begun ${count(erasures.length, "erasure")}. Send again any deletion or redaction that it has refused.`);
      const shown = card("Released", released, markedList("Erasures", begun));
      if (button.isConnected) fill(region, shown);
      else region.prepend(shown);
      focusHeading(region);
      done();
    });
  });

  const own = el(
    "fieldset",
    {},
    notice("warn", `It defers the erasure of ${count(deferred, "target")}. The release erases at once whatever it defers by then, unless another hold keeps that.`),
    el("p", {}, "A release cannot be undone, and the case number cannot be used for a hold in this tenant again."),
    field("Type the hold's case number", typed),
    trouble,
    el("div", { class: "row" }, button, el("button", { type: "button", onclick: () => fill(region) }, "Cancel")),
  );
  return card(["Release ", name(id), " in ", name(tenant)], el("form", { onsubmit }, own));
}
