// Requests erasures. What is sent is exactly what was previewed: any edit withdraws the preview.

import { post, tenantPath } from "./api.js";
import { action, answering, badge, card, checkbox, el, field, fill, focusHeading, input, name, notice, select, table, tenantInput, textarea } from "./dom.js";
import { followErasures } from "./erasures.js";
import { heldBadge, idList, idName, markedList } from "./lists.js";
import { isHeld, lossBadges, marked, sharedRecords, summariesNotice } from "./losses.js";
import { remains } from "./remains.js";
import { may } from "./roles.js";
import { dangerButton, guard, sendErasure } from "./sending.js";
import { byLine, label, repeatsNotice, targetsIn } from "./targets.js";
import { DEFERRAL, ERASABLE, NO_MATCH, count, number, spelledOut, time, unreadRows } from "./words.js";

const ROWS_SHOWN = 200;
const TENANT_HELD = "This tenant cannot be erased until its legal holds are released. ";
let listsMade = 0;

export function erasePage({ grant, kept, reportLate }) {
  const kinds = Object.entries(ERASABLE).filter(([kind]) => kind !== "everything" || may(grant));
  let draft = kept.erase ?? {}; // what the form holds, and the answer once that is `done`
  const tenant = tenantInput(grant, { required: true, value: draft.tenant });
  const kind = select("kind", Object.fromEntries(kinds), draft.kind);
  const ids = textarea("ids", draft.ids, { required: true, rows: 4, disabled: kind.value === "everything" });
  const reference = input("reference", { value: draft.reference });
  const outcome = el("div", {}, draft.done);
  const { ask, withdraw } = answering(outcome);
  const earlier = el("div");
  const showEarlier = () => fill(earlier, earlierBatches(kept, outcome, showEarlier));
  showEarlier();
  kept.showBatches = showEarlier;

  function oninput() {
    ids.disabled = kind.value === "everything";
    draft = kept.erase = { tenant: tenant.value, kind: kind.value, ids: ids.value, reference: reference.value };
    withdraw();
    showEarlier();
  }

  /** Only the ids near those that were `typed` are offered: an id near those in turn may be a stranger's. */
  function askPreview(typed, included = []) {
    const targets = [...typed, ...included];
    const request = { tenant: tenant.value, targets, reference: reference.value.trim() || null };
    async function reaching() {
      // `check` changes nothing, and gets the refusal that the reference would get.
      if (request.reference) await post(tenantPath(request.tenant, "erasures"), { targets, reference: request.reference, check: true });
      return post(tenantPath(request.tenant, "lineage"), { targets });
    }
    ask(() => reaching().catch(byLine(targets, ids.value)), (reaches) => showPreview(request, reaches, typed));
  }

  function showPreview(request, reaches, typed) {
    const { targets } = request;
    if (targets[0].everything && isHeld(reaches.results[0])) return fill(outcome, notice("bad", TENANT_HELD, heldBadge(reaches.results[0].held_by)));
    const ofTyped = reaches.results.slice(0, typed.length);
    const near = nearIds(targets, ofTyped);
    const include = (chosen) => askPreview(typed, [...targets.slice(typed.length), ...chosen.map((subject) => ({ subject }))]);
    const repeats = !ids.disabled && repeatsNotice(kind.value, ids.value);
    const parts = [repeats, preview(targets, reaches), losses(targets, reaches), near.length > 0 && nearOffer(near, ofTyped, include), leftovers(reaches)];
    const form = confirmation(request, reaches, near, { controls, outcome, draft, kept, reportLate });
    if (targets.length > typed.length) guard(form.querySelector("button"));
    fill(outcome, card("What will be erased", parts, form));
    focusHeading(outcome);
  }

  function onsubmit(event) {
    event.preventDefault();
    oninput();
    askPreview(ids.disabled ? [{ everything: true }] : targetsIn(kind.value, ids.value));
  }

  const controls = el(
    "fieldset",
    {},
    el("div", { class: "row" }, field("Tenant", tenant), field("Target", kind)),
    field("Ids", ids, "One on each line. A person may have several."),
    field("Reference", reference, "Optional: your case number. It is kept for good, so no personal data."),
    el("button", { class: "primary" }, "Preview"),
  );
  return [card(null, el("form", { onsubmit, oninput }, controls)), outcome, earlier];
}

/** A batch's outcome outlasts its form, so that its list can be followed up in the next. */
function earlierBatches(kept, outcome, redraw) {
  const dismiss = (batch) => () => {
    kept.batches.delete(batch);
    redraw();
  };
  return [...(kept.batches ?? [])]
    .filter((batch) => batch.done !== outcome.firstChild)
    .reverse()
    .map((batch) => card(batch.title, batch.show("Follow this earlier batch"), el("button", { onclick: dismiss(batch) }, "Dismiss")));
}

const isMiss = (reach) => !reach.erased && !reach.records && !reach.deleted_records && !reach.artifacts;

function remark(id, reach, unread) {
  if (reach.found === false) return badge("already blocked, no match", "warn");
  if (reach.erased) return badge(reach.found ? "already blocked, had records" : "already blocked", "plain");
  if (isMiss(reach) && unread) return badge(`may be in an unread store${/^\s|[\s,;]$/.test(id) ? ": note its ends" : ""}`, "warn");
  if (isMiss(reach) && /[,;]$/.test(id)) return badge(`no match: note the ${id.at(-1)} at its end`, "warn");
  if (isMiss(reach)) return badge(id === id.trim() ? "no match" : "no match: note its spaces", "warn");
  return lossBadges(reach);
}

function preview(targets, { results, total, unknown_tenant, unread_stores }) {
  const unread = unread_stores.length > 0;
  const misses = results.filter(isMiss).length;
  const held = results.filter(isHeld).length;
  const shown = Math.max(ROWS_SHOWN, misses + held);
  const rows = results
    .map((reach, index) => [label(targets[index]), reach])
    .sort(([, a], [, b]) => isHeld(b) - isHeld(a) || isMiss(b) - isMiss(a))
    .slice(0, shown)
    .map(([id, reach]) => [
      idName(id),
      ...[reach.records, reach.chunks, reach.artifacts, reach.other_subjects].map(number),
      [isHeld(reach) && heldBadge(reach.held_by), remark(id, reach, unread)],
    ]);
  return [
    held > 0 && notice("bad", `A legal hold would defer the erasure of ${count(held, "target")}. ${DEFERRAL} That cannot be cancelled.`),
    unread && notice("plain", `${unreadRows(unread_stores)} They are not counted here, and an erasure takes them too.`),
    unread && misses > 0 && notice("warn", `The cluster knows no record of ${count(misses, "target")}, but unread rows may have some.`),
    !unread && unknown_tenant && notice("bad", "This tenant is not known to have held data. Check its name."),
    !unread && !unknown_tenant && misses > 0 && notice("warn", `Nothing matches ${count(misses, "target")}. ${NO_MATCH}`),
    table(["Target", "Records", "Chunks", "Summaries", targets[0].record ? "People" : "Other people", "Note"], rows),
    results.length > shown && el("p", {}, `And ${count(results.length - shown, "more target")}.`),
    total.targets < results.length && el("p", {}, "Some targets are spellings of one id, and will share an erasure."),
    results.length > 1 &&
      el("p", {}, `In all: ${count(total.records, "record")} and ${count(total.artifacts, "summary", "summaries")}.`),
  ];
}

function losses(targets, reaches) {
  const { total } = reaches;
  const people = count(total.other_subjects, "person", "people");
  const whose = targets[0].record ? `What is erased belongs to ${people}.` : `Other people share these records: ${people}.`;
  const { records, summaries } = marked(reaches);
  return [
    total.other_subjects > 0 && notice("warn", `${whose} ${total.shared_records ? sharedRecords(total) : "Each record goes whole."}`),
    markedList("Shared records", records, total.shared_records),
    summariesNotice(total),
    markedList("Lost summaries", summaries, total.lost_artifacts),
  ];
}

function nearIds(targets, results) {
  const asked = new Set(targets.map(label));
  return [...new Set(results.flatMap((reach) => reach.near))].filter((id) => !asked.has(id));
}

const atLeast = (results) => (results.some((reach) => reach.near?.length < reach.near_count) ? "At least " : "");

function nearOffer(near, results, include) {
  const ticked = new Set();
  const some = el("button", { disabled: true, onclick: () => include(near.filter((id) => ticked.has(id))) }, "Include the ticked ones");
  const tick = (id) => () => {
    const onchange = ({ target }) => {
      ticked[target.checked ? "add" : "delete"](id);
      some.disabled = !ticked.size;
    };
    return checkbox(false, { "aria-label": `Include ${spelledOut(id)}`, checked: ticked.has(id), onchange });
  };
  const several = near.length > 1;
  return [
    notice("warn", `${atLeast(results)}${count(near.length, "stored id is", "stored ids are")} spelled almost the same or linked by an alias, and would stay.`),
    markedList("Near spellings", near.map((id) => [id, several ? tick(id) : null])),
    el("p", { class: "row" }, el("button", { onclick: () => include(near) }, several ? "Include them all" : "Include them"), several && some),
  ];
}

function leftovers({ results, total }) {
  const all = (key) => [...new Set(results.flatMap((reach) => reach[key]))];
  const counts = { mentions_count: total.mentions, named_artifacts_count: total.named_artifacts };
  return remains({ mentions: all("mentions"), named_artifacts: all("named_artifacts"), ...counts });
}

const unreadChoice = () => checkbox(true, { type: "radio", name: "unread" });

function confirmation(request, { results, unknown_tenant, unread_stores }, near, { controls, outcome, draft, kept, reportLate }) {
  const { tenant, targets, reference } = request;
  const matches = targets.filter((_, index) => !isMiss(results[index]));
  const typed = targets[0].everything && input("typed", { required: true });
  const unread = unread_stores.length > 0;
  // An id that may be in an unread store is neither erased nor left out by default.
  const leave = unread && matches.length > 0 && matches.length < targets.length && unreadChoice();
  const anyway = matches.length < targets.length && (leave ? unreadChoice() : checkbox(!matches.length));
  const declined = near.length > 0 && checkbox(true);
  const chosen = () => ((leave ? !leave.checked : anyway.checked || !matches.length) ? targets : matches);
  const caption = () => (typed ? "Erase the whole tenant" : `Erase ${count(chosen().length, "target")}`);
  const button = dangerButton(caption());
  const trouble = el("div");

  const onsubmit = action(trouble, async () => {
    if (typed && typed.value !== tenant) throw new Error("That is not the tenant's name. Nothing was erased.");
    const sent = chosen();
    const body = { targets: sent, reference, require_tenant: !unknown_tenant };
    await sendErasure({ what: ["An erasure in ", name(tenant)], fieldsets: [controls, own], trouble, button, reportLate }, async () => {
      const reply = await post(tenantPath(tenant, "erasures"), body).catch(byLine(sent, draft.ids));
      const held = reply.erasures.flatMap(({ id, held_by }, index) => (id ? [] : [[label(sent[index]), () => heldBadge(held_by)]]));
      const missed = sent.filter((target, index) => reply.erasures[index].id && !(reply.erasures[index].found ?? matches.includes(target)));
      const unsent = sent === targets ? [] : targets.filter((_, index) => isMiss(results[index]));
      const erasures = reply.erasures.filter((erasure) => erasure.id);
      const show = (link) => [
        held.length > 0 && [notice("bad", `A legal hold defers the erasure of ${count(held.length, "target")}. ${DEFERRAL}`), markedList("Deferred", held)],
        erasures.length > 0 && blocked(request, erasures, missed, kept, unread_stores, link),
        unsent.length > 0 && leftOut(unsent, unread_stores),
      ];
      const heading = !held.length ? "Blocked" : erasures.length ? "Partly deferred" : "Deferred";
      const title = [`${heading} earlier in `, name(tenant), reference && [", under ", name(reference)], `, at ${time(Date.now())}`];
      fill(outcome, (draft.done = card(heading, show("Follow the purge"))));
      if (targets.length > 1 || held.length) (kept.batches ??= new Set()).add({ done: draft.done, title, show });
      kept.showBatches(); // the page may have been left and opened again meanwhile
      focusHeading(outcome);
    });
  });

  const own = el(
    "fieldset",
    {},
    el("p", {}, "An erasure cannot be undone, and its id can never be used again in this tenant."),
    declined && el("label", { class: "check" }, declined, "The ids that would stay are other people: leave them"),
    anyway && el("label", { class: "check" }, anyway, unread ? "Erase the ids that may be in an unread store" : "Also block what matches nothing now"),
    leave && el("label", { class: "check" }, leave, "Leave those ids out, with any rows that they have there"),
    typed && field(["To erase everything of ", name(tenant), ", type its name"], typed),
    trouble,
    button,
  );
  return el("form", { onsubmit, onchange: () => fill(button, caption()), class: "confirm" }, own);
}

function blocked({ tenant, reference }, erasures, missed, kept, unread, link) {
  const ids = [...new Set(erasures.map((erasure) => erasure.id))];
  const to = ids.length > 1 ? { href: "#erasures", onclick: () => followErasures(kept, { tenant, reference }) } : { href: `#erasure?id=${ids[0]}` };
  const follow = el("a", to, ids.length > 1 && !reference ? "See all of this tenant's erasures" : link);
  const found = missed.length < erasures.length;
  const effect = found ? "no search or read returns the data any more" : "whatever arrives later is refused";
  const [doubt, heading] = unread.length
    ? [`The cluster knows no record of ${count(missed.length, "target")} yet. ${unreadRows(unread)} The erasure waits for that.`, "Blocked, and still to be looked for"]
    : [`No stored record matched ${count(missed.length, "target")}. ${NO_MATCH}`, "Blocked with no match"];
  const merged = ids.length < erasures.length && `Spellings of one id share an erasure, so there ${ids.length > 1 ? "are" : "is"} ${count(ids.length, "erasure")}. `;
  return [
    notice(found ? "good" : "plain", `Blocked ${count(erasures.length, "target")}: ${effect}. `, merged, follow),
    // The preview knows only what is stored now, so only an erasure's own page can say that there never was a record.
    missed.length > 0 && [notice("warn", doubt), idList(heading, missed.map(label))],
  ];
}

function leftOut(unsent, unread) {
  const list = textarea(`left-out-${++listsMade}`, unsent.map(label).join("\n"), { readonly: true, rows: Math.min(unsent.length, 8) });
  return [
    notice("warn", `Left out ${count(unsent.length, "target")} that ${unread.length ? `may have rows in ${unread.join(", ")}` : "matched nothing"}.`),
    field("Not erased", list, "Copy them to follow them up. This page keeps them until you dismiss them, reload or sign out."),
  ];
}
