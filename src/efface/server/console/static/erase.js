// Requests erasures. What is sent is exactly what was previewed: any edit withdraws the preview.

import { post, tenantPath } from "./api.js";
import { action, answering, badge, card, el, field, fill, input, name, notice, select, table, tenantInput } from "./dom.js";
import { filterErasures } from "./erasures.js";
import { idList, markedList } from "./lists.js";
import { marked, sharedRecords, summariesNotice } from "./losses.js";
import { remains } from "./remains.js";
import { NO_MATCH, TARGETS, count, number, spelledOut } from "./words.js";

const ROWS_SHOWN = 200;
const GUARD_MS = 1000;

export function erasePage({ grant, kept, reportLate }) {
  const kinds = Object.entries(TARGETS).filter(([kind]) => kind !== "everything" || grant.role === "admin");
  const tenant = tenantInput(grant, { required: true });
  const kind = select("kind", Object.fromEntries(kinds));
  const ids = input("ids", { required: true, rows: 4 }, "textarea");
  const reference = input("reference");
  const outcome = el("div");
  const { ask, withdraw } = answering(outcome);

  function oninput() {
    ids.disabled = kind.value === "everything";
    withdraw();
  }

  /** Only the ids near those that were `typed` are offered: an id near those in turn may be a stranger's. */
  function askPreview(typed, included = []) {
    const targets = [...typed, ...included];
    const request = { tenant: tenant.value, targets, reference: reference.value.trim() || null };
    const reaching = () => post(tenantPath(request.tenant, "lineage"), { targets }).catch(byLine(targets, ids.value.split("\n")));
    ask(reaching, (reaches) => showPreview(request, reaches, typed));
  }

  function showPreview(request, reaches, typed) {
    const { targets } = request;
    const ofTyped = reaches.results.slice(0, typed.length);
    const near = nearIds(targets, ofTyped);
    const include = () => askPreview(typed, [...targets.slice(typed.length), ...near.map((subject) => ({ subject }))]);
    const parts = [preview(targets, reaches), losses(targets, reaches), near.length > 0 && nearOffer(near, ofTyped, include), leftovers(reaches)];
    const form = confirmation(request, reaches, near, { controls, outcome, kept, reportLate });
    if (targets.length > typed.length) guard(form.querySelector("button"));
    fill(outcome, card("What will be erased", parts, form));
    focusHeading(outcome);
  }

  function onsubmit(event) {
    event.preventDefault();
    const names = [...new Set(ids.value.split("\n").filter((line) => line.trim()))];
    askPreview(ids.disabled ? [{ everything: true }] : names.map((id) => ({ [kind.value]: id })));
  }

  const controls = el(
    "fieldset",
    {},
    el("div", { class: "row" }, field("Tenant", tenant), field("Target", kind)),
    field("Ids", ids, "One on each line. A person may have several."),
    field("Reference", reference, "Optional: your case number. It is kept for good, so no personal data."),
    el("button", { class: "primary" }, "Preview"),
  );
  return [card(null, el("form", { onsubmit, oninput }, controls)), outcome];
}

/** The node names a target by its place in the call, which has no blank lines and no repeats. */
const byLine = (targets, lines) => (error) => {
  const lineOf = (place, index) => {
    const line = lines.indexOf(label(targets[index])) + 1;
    return line ? `line ${line}` : place;
  };
  throw new Error(error.message.replace(/`(?:\$\.)?targets\[(\d+)\][^`]*`/, lineOf).replace(/^l/, "L"));
};

/** The new button may land under a pointer that is still clicking on the preview that it replaces. */
function guard(button) {
  button.disabled = true;
  setTimeout(() => (button.disabled = false), GUARD_MS);
}

function focusHeading(region) {
  Object.assign(region.querySelector("h2"), { tabIndex: -1 }).focus();
}

const isMiss = (reach) => !reach.erased && !reach.records && !reach.artifacts;

const label = (target) => target.subject ?? target.record ?? TARGETS.everything;

function remark(id, reach) {
  if (reach.found === false) return badge("already blocked, no match", "warn");
  if (reach.erased) return badge(reach.found ? "already blocked, had records" : "already blocked", "plain");
  if (isMiss(reach)) return badge(id === id.trim() ? "no match" : "no match: note its spaces", "warn");
  return [
    reach.shared_records > 0 && badge(`${number(reach.shared_records)} shared`, "warn"),
    reach.lost_artifacts > 0 && badge(`${count(reach.lost_artifacts, "summary", "summaries")} lost`, "bad"),
  ];
}

function preview(targets, { results, total, unknown_tenant }) {
  const misses = results.filter(isMiss).length;
  const shown = Math.max(ROWS_SHOWN, misses);
  const rows = results
    .map((reach, index) => [label(targets[index]), reach])
    .sort(([, a], [, b]) => isMiss(b) - isMiss(a))
    .slice(0, shown)
    .map(([id, reach]) => [
      name(spelledOut(id)),
      ...[reach.records, reach.chunks, reach.artifacts, reach.other_subjects].map(number),
      remark(id, reach),
    ]);
  return [
    unknown_tenant && notice("bad", "This tenant is not known to have held data. Check its name."),
    !unknown_tenant && misses > 0 && notice("warn", `Nothing matches ${count(misses, "target")}. ${NO_MATCH}`),
    table(["Target", "Records", "Chunks", "Summaries", targets[0].record ? "People" : "Other people", "Note"], rows),
    results.length > shown && el("p", {}, `And ${count(results.length - shown, "more target")}.`),
    total.targets < results.length && el("p", {}, `These ${number(results.length)} spellings name ${count(total.targets, "target")}.`),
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

const nearOffer = (near, results, onclick) => [
  notice(
    "warn",
    `${atLeast(results)}${count(near.length, "stored id is", "stored ids are")} spelled almost the same, and would stay.`,
  ),
  idList("Near spellings", near),
  el("p", {}, el("button", { onclick }, "Include them")),
];

function leftovers({ results, total }) {
  const all = (key) => [...new Set(results.flatMap((reach) => reach[key]))];
  const counts = { mentions_count: total.mentions, named_artifacts_count: total.named_artifacts };
  return remains({ mentions: all("mentions"), named_artifacts: all("named_artifacts"), ...counts });
}

/** Enter ticks it. A browser would instead send the form, and so erase. */
function checkbox(required) {
  function onkeydown(event) {
    if (event.key !== "Enter") return;
    event.preventDefault();
    if (!event.repeat) event.target.click();
  }
  return el("input", { type: "checkbox", required, onkeydown });
}

function confirmation({ tenant, targets, reference }, { results, total, unknown_tenant }, near, { controls, outcome, kept, reportLate }) {
  const matches = targets.filter((_, index) => !isMiss(results[index]));
  const typed = targets[0].everything && input("typed", { required: true });
  const anyway = matches.length < targets.length && checkbox(!matches.length);
  const declined = near.length > 0 && checkbox(true);
  const chosen = () => (anyway.checked || !matches.length ? targets : matches);
  // Only the node knows which spellings are one person, and it has counted them only for the whole list.
  const size = () =>
    chosen().length === targets.length
      ? count(total.targets, "target")
      : count(chosen().length, total.targets < targets.length ? "spelling" : "target");
  const caption = () => (typed ? "Erase the whole tenant" : `Erase ${size()}`);
  // The second click of a double click was aimed at whatever stood here before.
  const button = el("button", { class: "danger", onclick: (event) => event.detail > 1 && event.preventDefault() }, caption());
  const trouble = el("div");

  const onsubmit = action(trouble, async () => {
    if (typed && typed.value !== tenant) throw new Error("That is not the tenant's name. Nothing was erased.");
    const sent = chosen();
    // An edit would take this form away, and the answer would then stand under ids that were never sent.
    controls.disabled = own.disabled = true;
    fill(trouble, notice("plain", "Sending the erasure…"));
    try {
      const reply = await post(tenantPath(tenant, "erasures"), { targets: sent, reference, require_tenant: !unknown_tenant });
      const missed = sent.filter((target, index) => !(reply.erasures[index].found ?? matches.includes(target)));
      fill(outcome, blocked(kept, tenant, reference, reply.erasures, missed, targets.length - sent.length));
      focusHeading(outcome);
    } catch (error) {
      const message = error.refused ? error.message : `The erasure may not have arrived, and is safe to send again. ${error.message}`;
      const anonymous = error.refused ? "Your last erasure was refused, and erased nothing." : "Your last erasure may not have arrived. Sign in and send it again.";
      if (!own.isConnected) reportLate(["An erasure in ", name(tenant), ` failed after you left its page. ${message}`], anonymous);
      throw new Error(message);
    } finally {
      controls.disabled = own.disabled = false;
      button.focus();
    }
  });

  const own = el(
    "fieldset",
    {},
    el("p", {}, "An erasure cannot be undone, and its id can never be used again in this tenant."),
    declined && el("label", { class: "check" }, declined, "The ids spelled almost the same are other people: leave them"),
    anyway && el("label", { class: "check" }, anyway, "Also block what matches nothing now"),
    typed && field(["To erase everything of ", name(tenant), ", type its name"], typed),
    trouble,
    button,
  );
  return el("form", { onsubmit, onchange: () => fill(button, caption()), class: "confirm" }, own);
}

function blocked(kept, tenant, reference, erasures, missed, unsent) {
  const ids = [...new Set(erasures.map((erasure) => erasure.id))];
  const to = ids.length > 1 ? { href: "#erasures", onclick: () => filterErasures(kept, { tenant, reference }) } : { href: `#erasure?id=${ids[0]}` };
  const follow = el("a", to, ids.length > 1 && !reference ? "See all of this tenant's erasures" : "Follow the purge");
  const found = missed.length < erasures.length;
  const effect = found ? "no search or read returns the data any more" : "whatever arrives later is refused";
  return card(
    "Blocked",
    notice(found ? "good" : "plain", `Blocked ${count(ids.length, "target")}: ${effect}. `, follow),
    // The preview knows only what is stored now, so only an erasure's own page can say that there never was a record.
    missed.length > 0 && [notice("warn", `No stored record matched ${count(missed.length, "target")}. ${NO_MATCH}`), idList("Blocked with no match", missed.map(label))],
    unsent > 0 && notice("warn", `Left out ${count(unsent, "target")} that matched nothing.`),
  );
}
