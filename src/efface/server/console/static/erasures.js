// The list of erasures, one page at a time, under the progress of all that match its tenant and reference.

import { POLL_PATIENCE_MS, post } from "./api.js";
import { badge, card, el, field, fill, input, name, refresh, select, table, tenantInput } from "./dom.js";
import { pageButton } from "./lists.js";
import { STATES, TARGETS, count, number, outcome, time, timeLeft } from "./words.js";

const PAGE_SIZE = 25;

/** The filter is kept in memory and sent in a body, since anyone may type a person's id into it. */
export function filterErasures(kept, filter) {
  kept.erasures = { filter: Object.fromEntries(Object.entries(filter).filter(([, value]) => value)), cursors: [null] };
}

const lookUp = (query) => post("/v1/lookup/erasures", query, POLL_PATIENCE_MS);

export function erasuresPage({ grant, kept, watch }) {
  const [progress, list] = [el("div"), el("div")];
  if (!kept.erasures) filterErasures(kept, {});
  const once = (show) => watch(() => show().then(() => true));

  async function showList() {
    const { filter, cursors } = kept.erasures;
    const cursor = cursors.at(-1);
    const isCurrent = () => filter === kept.erasures.filter && cursor === kept.erasures.cursors.at(-1);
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
      page.erasures.length ? rows(page.erasures) : el("p", { class: "empty" }, "No erasure matches."),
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
    // The last state first, so that an erasure that moves on meanwhile is not counted twice.
    const totals = {};
    for (const state of Object.keys(STATES).reverse()) totals[state] = await total(state);
    const all = await total();
    if (filter === kept.erasures.filter) refresh(progress, progressBar(totals, all));
  }

  const showBoth = () => Promise.all([showList(), showProgress()]);

  function apply(filter) {
    filterErasures(kept, filter);
    fill(progress);
    fill(list);
    once(showBoth);
  }

  watch(showBoth);
  return [card("Progress", progress), card(null, filters(grant, kept.erasures.filter, apply), list)];
}

function filters(grant, { tenant, reference, state }, apply) {
  const states = Object.fromEntries(Object.keys(STATES).map((state) => [state, state]));
  const controls = [
    ["Tenant", tenantInput(grant, { value: tenant })],
    ["Reference", input("reference", { value: reference })],
    ["State", select("state", { "": "any", ...states }, state)],
  ];
  function onsubmit(event) {
    event.preventDefault();
    apply(Object.fromEntries(controls.map(([, { id, value }]) => [id, id === "reference" ? value.trim() : value])));
  }
  const fields = controls.map(([label, control]) => field(label, control));
  return el("form", { class: "row", onsubmit }, fields, el("button", {}, "Filter"));
}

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

function rows(erasures) {
  const link = ({ id }) => el("a", { id: `row-${id}`, class: "code", href: `#erasure?id=${id}` }, id.slice(0, 12));
  return table(
    ["Erasure", "State", "Tenant", "Target", "Removed", "Reference", "Blocked", "Time"],
    erasures.map((erasure) => [
      link(erasure),
      badge(erasure.state),
      name(erasure.tenant),
      TARGETS[erasure.target],
      erasure.found === false ? badge(outcome(erasure), "warn") : outcome(erasure),
      name(erasure.references.join(", ") || "–"),
      time(erasure.blocked_at),
      timeLeft(erasure),
    ]),
  );
}
