// One erasure: its facts, its timeline, and what it waits for or else its proof.

import { download, get } from "./api.js";
import { action, badge, card, el, name, refresh, table } from "./dom.js";
import { STATES, TARGETS, time, timeLeft } from "./words.js";

export function erasurePage({ parameters: { id = "" }, watch }) {
  const path = `/v1/erasures/${encodeURIComponent(id)}`;
  const region = el("div");
  watch(async () => {
    const erasure = await get(path);
    const complete = erasure.state === "complete";
    refresh(
      region,
      el("div", { class: "columns" }, card("Request", facts(erasure)), card("Timeline", timeline(erasure))),
      complete ? card("Proof", proof(path, erasure)) : card("Waiting for", waiting(erasure)),
    );
    return complete;
  });
  return [region];
}

function facts(erasure) {
  const rows = {
    Id: el("span", { class: "code" }, erasure.id),
    State: badge(erasure.state),
    Tenant: name(erasure.tenant),
    Target: TARGETS[erasure.target],
    Reference: name(erasure.reference ?? "–"),
    "Asked by token": el("span", { class: "code" }, erasure.requested_by),
    Due: `${time(erasure.due_at)} (${timeLeft(erasure)})`,
  };
  return el("dl", {}, Object.entries(rows).map(([term, value]) => [el("dt", {}, term), el("dd", {}, value)]));
}

function timeline(erasure) {
  const reached = Object.keys(STATES).indexOf(erasure.state);
  const step = ([state, meaning], index) => {
    const at = erasure.timeline.find((step) => step.state === state)?.at;
    const attributes = { class: index <= reached && "reached", "aria-current": index === reached && "step" };
    return el("li", attributes, el("strong", {}, state), at && el("time", {}, time(at)), el("small", {}, meaning));
  };
  return el("ol", { class: "timeline" }, Object.entries(STATES).map(step));
}

function waiting({ waiting_on }) {
  if (!waiting_on.length) return el("p", {}, "Nothing: it is about to move on.");
  return table(["Holder", "Kind", "Why"], waiting_on.map(({ name, kind, reason }) => [name, kind, reason]));
}

function proof(path, { id }) {
  const trouble = el("div");
  const button = (what, extension, attributes) => {
    const onclick = action(trouble, () => download(`${path}/${what}`, `${what}-${id}.${extension}`));
    return el("button", { onclick, ...attributes }, `Download ${what}`);
  };
  const command = el("code", {}, "efface verify CERTIFICATE --key cluster.pub");
  return [
    el("p", {}, "The report is for people. Anyone can check the signed certificate offline, with ", command, "."),
    el("div", { class: "row" }, button("certificate", "json", { class: "primary" }), button("report", "html")),
    trouble,
  ];
}
