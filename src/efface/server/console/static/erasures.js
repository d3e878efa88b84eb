// The list of erasures, one page at a time, under the progress of all that match its tenant and reference.

import { POLL_PATIENCE_MS, post, session } from "./api.js";
import { CASE_HELD, caseFile, isCaseHeld } from "./case.js";
import { action, badge, card, el, field, fill, input, name, notice, refresh, select, table, tenantInput } from "./dom.js";
import { pageButton } from "./lists.js";
import { STATES, TARGETS, count, number, outcome, time, timeLeft } from "./words.js";

const PAGE_SIZE = 25;
const LATEST_DAY = "9999-12-30";
const FORGOTTEN = "The reload cleared your filter, so this counts all erasures.";

export const stateOf = ({ state, abandoned = [] }) =>
  el("span", {}, badge(state), abandoned.map((holder) => [" ", badge(`not checked: ${holder}`, "warn")]));

const listOf = (filter) => ({ filter: Object.fromEntries(Object.entries(filter).filter(([, value]) => value)), cursors: [null] });

/** The filter is kept in memory and sent in a body, since anyone may type a person's id into it. */
function filterErasures(kept, filter) {
  kept.erasures = listOf(filter);
  session.filter = Object.keys(kept.erasures.filter).length ? null : {};
}

/** The cluster has accepted a batch's tenant and reference, and keeps them for good, so they may outlast a reload. */
export function followErasures(kept, { tenant, reference }) {
  kept.erasures = listOf({ tenant, reference });
  session.filter = kept.erasures.filter;
}

export const listAfterReload = () => ({ ...listOf(session.filter ?? {}), forgotten: !session.filter });

function lookUp({ first, last, ...query }) {
  const until = last && new Date(Date.parse(last) + 24 * 3600 * 1000).toISOString();
  return post("/v1/lookup/erasures", { ...query, since: first, until }, POLL_PATIENCE_MS);
}

export function erasuresPage({ grant, kept, watch }) {
  const [progress, list, proof] = [el("div"), el("div"), el("div")];
  if (!kept.erasures) filterErasures(kept, {});
  const once = (show) => watch(() => show().then(() => true));

  async function showList() {
    const { filter, cursors } = kept.erasures;
    const cursor = cursors.at(-1);
    const isCurrent = () => filter === kept.erasures?.filter && cursor === kept.erasures.cursors.at(-1);
    const page = await lookUp({ ...filter, cursor, limit: PAGE_SIZE });
    if (!isCurrent()) return;
    // It moves from the page that is shown, whatever is on its way.
    const button = (label, enabled, to) =>
      pageButton(label, label, enabled, () => {
        kept.erasures.cursors = to;
        once(showList);
      });
    refresh(
      list,
      page.erasures.length ? erasureTable(page.erasures) : el("p", { class: "empty" }, "No erasure matches."),
      el(
        "div",
        { class: "pager" },
        el("span", {}, `Page ${number(cursors.length)} · ${count(page.total, "erasure")}`),
        button("Newer", cursors.length > 1, cursors.slice(0, -1)),
        button("Older", page.next !== null, [...cursors, page.next]),
      ),
    );
  }

  async function showProgress() {
    const { filter } = kept.erasures;
    const total = async (state) => (await lookUp({ ...filter, state, limit: 1 })).total;
    const held = Boolean(filter.reference) && (await isCaseHeld(filter));
    // The last state first, so that an erasure that moves on meanwhile is not counted twice.
    const totals = {};
    for (const state of Object.keys(STATES).reverse()) totals[state] = await total(state);
    const all = await total();
    if (filter === kept.erasures?.filter) refresh(progress, kept.erasures.forgotten && notice("warn", FORGOTTEN), held && notice("bad", CASE_HELD), progressBar(totals, all));
  }

  const showBoth = () => Promise.all([showList(), showProgress()]);

  const showProof = () => fill(proof, kept.erasures.filter.reference && caseFile(grant, kept.erasures.filter));

  function apply(filter) {
    filterErasures(kept, filter);
    fill(progress);
    fill(list);
    showProof();
    once(showBoth);
  }

  watch(showBoth);
  showProof();
  return [card("Progress", progress), card(null, filters(grant, kept.erasures.filter, apply), list), proof];
}

function filters(grant, { tenant, reference, state, first, last }, apply) {
  const states = Object.fromEntries(Object.keys(STATES).map((state) => [state, state]));
  const controls = [
    ["Tenant", tenantInput(grant, { value: tenant })],
    ["Reference", input("reference", { value: reference })],
    ["State", select("state", { "": "any", ...states }, state)],
    ["First day", input("first", { type: "date", value: first, max: LATEST_DAY })],
    ["Last day", input("last", { type: "date", value: last, max: LATEST_DAY })],
  ];
  const trouble = el("div");
  const onsubmit = action(trouble, () => {
    const filter = Object.fromEntries(controls.map(([, { id, value }]) => [id, id === "reference" ? value.trim() : value]));
    if (filter.last && filter.first > filter.last) throw new Error("The first day is after the last day.");
    fill(trouble);
    apply(filter);
  });
  const fields = controls.map(([label, control]) => field(label, control));
  const note = el("small", { class: "note" }, "A tenant or a reference must match exactly, in letter case too. Days are in UTC.");
  return el("form", { onsubmit }, el("div", { class: "row" }, fields, el("button", {}, "Filter")), note, trouble);
}

export const erasureLink = ({ id }) => el("a", { id: `row-${id}`, class: "code", href: `#erasure?id=${id}` }, id.slice(0, 12));

function progressBar(totals, all) {
  const order = Object.keys(STATES).reverse();
  const part = (state) => {
    const span = el("span", { class: state });
    span.style.flexGrow = totals[state];
    return span;
  };
  return [
    el("p", { class: "lead" }, el("strong", {}, number(totals.complete)), ` of ${count(all, "erasure")} complete`),
    el("div", { class: "bar", "aria-hidden": "true" }, order.filter((state) => totals[state]).map(part)),
    el("p", { class: "legend" }, order.map((state) => el("span", {}, badge(state), ` ${number(totals[state])}`))),
  ];
}

export function erasureTable(erasures) {
  return table(
    ["Erasure", "State", "Tenant", "Target", "Removed", "Reference", "Blocked", "Time"],
    erasures.map((erasure) => [
      erasureLink(erasure),
      stateOf(erasure),
      name(erasure.tenant),
      TARGETS[erasure.target],
      erasure.found === false ? badge(outcome(erasure), "warn") : outcome(erasure),
      name(erasure.references.join(", ") || "–"),
      time(erasure.blocked_at),
      timeLeft(erasure),
    ]),
  );
}
