// Places a legal hold, and says of each target that it has no record of.

import { put, tenantPath } from "./api.js";
import { action, card, el, field, fill, focusHeading, input, name, notice, select, tenantInput, textarea, working } from "./dom.js";
import { idList } from "./lists.js";
import { byLine, label, repeatsNotice, targetsIn } from "./targets.js";
import { ERASABLE, count } from "./words.js";

const CONTACT = /\S@\S+\.\p{L}|\+\d{7}/u;

export function holdPath(tenant, id) {
  if (/^\.{0,2}$/.test(id)) throw new Error("A browser cannot send a case number that is empty or only dots.");
  return tenantPath(tenant, `holds/${encodeURIComponent(id)}`);
}

export function placing({ grant, kept, reportLate, done }) {
  let draft = kept.holds ?? {};
  const tenant = tenantInput(grant, { required: true, value: draft.tenant });
  const id = input("case", { required: true, value: draft.id });
  const kind = select("kind", ERASABLE, draft.kind);
  const ids = textarea("ids", draft.ids, { required: true, rows: 3, disabled: kind.value === "everything" });
  const outcome = el("div", {}, draft.outcome);
  kept.holdOutcome = outcome;

  function oninput() {
    ids.disabled = kind.value === "everything";
    draft = kept.holds = { tenant: tenant.value, id: id.value.trim(), kind: kind.value, ids: ids.value };
    fill(outcome);
  }

  const onsubmit = action(outcome, async () => {
    oninput();
    const sent = draft;
    if (CONTACT.test(sent.id)) throw new Error("The case number holds an e-mail address or a phone number, and would be kept for good."); // before it is in a URL
    const [path, targets] = [holdPath(sent.tenant, sent.id), sent.kind === "everything" ? [{ everything: true }] : targetsIn(sent.kind, sent.ids)];
    controls.disabled = true;
    fill(outcome, working("Placing the hold…"));
    try {
      sent.outcome = placed(await put(path, { targets }).catch(byLine(targets, sent.ids)), targets, sent);
      fill(kept.holdOutcome, sent.outcome); // the page may have been left and opened again meanwhile
      focusHeading(kept.holdOutcome);
      done();
    } catch (error) {
      const message = error.refused ? error.message : `The hold may not be in force. Send it again. ${error.message}`;
      if (!outcome.isConnected) reportLate(["The hold ", name(sent.id), ` failed after you left its page. ${message}`], "Your last hold may not be in force. Sign in and send it again.");
      throw new Error(message);
    } finally {
      controls.disabled = false;
    }
  });

  const controls = el(
    "fieldset",
    {},
    el("div", { class: "row" }, field("Tenant", tenant), field("Case number", id), field("Target", kind)),
    el("small", { class: "note" }, "The case number is kept for good, so no personal data."),
    field("Ids", ids, "One on each line. Keep your own copy: a hold's targets cannot be read back."),
    el("button", { class: "primary" }, "Place the hold"),
  );
  return [card("New hold", el("form", { onsubmit, oninput }, controls)), outcome];
}

function placed({ id, tenant, already_erased: erased, unmatched, unknown_tenant }, targets, { kind, ids }) {
  const labels = (places) => places.map((place) => label(targets[place]));
  const keeps = targets.length - erased.length - unmatched.length;
  return card(
    "Placed",
    notice(keeps ? "good" : "plain", name(id), " came into force in ", name(tenant), `, and found records of ${count(keeps, "target")} to keep.`),
    kind !== "everything" && repeatsNotice(kind, ids),
    unknown_tenant && notice("bad", "This tenant is not known to have held data. Check its name."),
    erased.length > 0 && [notice("bad", `It came too late for ${count(erased.length, "target")}, which an erasure has taken.`), idList("Already erased", labels(erased))],
    unmatched.length > 0 && [
      notice("warn", `No record matches ${count(unmatched.length, "target")}. Check the spelling. Records that come later are kept.`),
      idList("Unmatched", labels(unmatched)),
    ],
  );
}
