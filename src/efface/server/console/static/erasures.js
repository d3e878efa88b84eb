// The list of erasures, one page at a time, under the progress of all that match its tenant and reference.

import { get, query } from "./api.js";
import { badge, card, el, field, input, name, refresh, select, table, tenantInput } from "./dom.js";
import { STATES, TARGETS, count, number, outcome, time, timeLeft } from "./words.js";

const PAGE_SIZE = 25;

export function erasuresPage({ grant, parameters: { tenant, reference, state }, watch }) {
  const [progress, list] = [el("div"), el("div")];
  const cursors = [null];

  async function showList() {
    const cursor = cursors.at(-1);
    const page = await get("/v1/erasures", { tenant, reference, state, cursor, limit: PAGE_SIZE });
    if (cursor !== cursors.at(-1)) return;
    const button = (label, enabled, move) => {
      const onclick = () => {
        if (!enabled || cursor !== cursors.at(-1)) return;
        move();
        watch(() => showList().then(() => true));
      };
      return el("button", { id: label, "aria-disabled": String(!enabled), onclick }, label);
    };
    refresh(
      list,
      page.erasures.length ? rows(page.erasures) : el("p", { class: "empty" }, "No erasure matches."),
      el(
        "div",
        { class: "pager" },
        el("span", {}, `Page ${number(cursors.length)} · ${count(page.total, "erasure")}`),
        button("Newer", cursors.length > 1, () => cursors.pop()),
        button("Older", page.next !== null, () => cursors.push(page.next)),
      ),
    );
  }

  async function showProgress() {
    const total = async (state) => (await get("/v1/erasures", { tenant, reference, state, limit: 1 })).total;
    // The last state first, so that an erasure that moves on meanwhile is not counted twice.
    const totals = {};
    for (const state of Object.keys(STATES).reverse()) totals[state] = await total(state);
    refresh(progress, progressBar(totals, await total()));
  }

  watch(() => Promise.all([showList(), showProgress()]));
  return [card("Progress", progress), card(null, filters(grant, tenant, reference, state), list)];
}

function filters(grant, tenant, reference, state) {
  const states = Object.fromEntries(Object.keys(STATES).map((state) => [state, state]));
  const controls = [
    ["Tenant", tenantInput(grant, { value: tenant })],
    ["Reference", input("reference", { value: reference })],
    ["State", select("state", { "": "any", ...states }, state)],
  ];
  function onsubmit(event) {
    event.preventDefault();
    location.hash = `erasures?${query(Object.fromEntries(controls.map(([, { id, value }]) => [id, id === "reference" ? value.trim() : value])))}`;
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
