// One erasure: its facts, its timeline, and what it waits for or else its proof.

import { download, get } from "./api.js";
import { action, badge, card, el, name, notice, refresh, table, terms } from "./dom.js";
import { remains } from "./remains.js";
import { NO_MATCH, STATES, TARGETS, outcome, time, timeLeft } from "./words.js";

export function erasurePage({ parameters: { id = "" }, watch }) {
  if (!/^[0-9a-f]{32}$/i.test(id)) return [notice("bad", "There is no such erasure.")];
  const path = `/v1/erasures/${id}`;
  const region = el("div");
  watch(async () => {
    const erasure = await get(path);
    const complete = erasure.state === "complete";
    const left = complete && erasure.target === "subject" && (await get(`${path}/remains`).catch((error) => error));
    refresh(
      region,
      caveats(erasure),
      erasure.target === "redaction" && el("p", {}, "A redaction erases the earlier versions of a record, and leaves the later ones."),
      erasure.found === false && notice("warn", `Nothing was found, so nothing was erased. ${erasure.abandoned ? "" : NO_MATCH}`),
      el("div", { class: "columns" }, card("Request", facts(erasure)), card("Timeline", timeline(erasure))),
      complete ? card("Proof", proof(path, erasure)) : card("Waiting for", waiting(erasure)),
      erasure.outside && card("Outside stores", outsideStores(erasure)),
      left instanceof Error && notice("warn", `Other records could not be searched for the address. ${left.message}`),
      left.mentions_count + left.named_artifacts_count > 0 && card("What is left", remains(left)),
    );
    return complete && (!(left instanceof Error) || left.status === 404);
  });
  return [region];
}

/** What the cluster did not see for itself, as at the top of the report. */
function caveats({ abandoned = [], revoked = [], outside = [] }) {
  const attested = outside.filter((store) => store.outcome === "attested").map((store) => store.name);
  return [
    abandoned.length > 0 &&
      notice("warn", `The cluster could not check ${abandoned.join(", ")}. The data may still be there.`),
    revoked.length > 0 && notice("plain", `The cluster did not inspect ${revoked.join(", ")}, but has destroyed the keys to that data.`),
    attested.length > 0 && notice("plain", `The deletion from ${attested.join(", ")} was reported, and not inspected by the cluster.`),
  ].filter(Boolean);
}

function facts(erasure) {
  const rows = {
    Id: el("span", { class: "code" }, erasure.id),
    State: badge(erasure.state),
    Tenant: name(erasure.tenant),
    Target: TARGETS[erasure.target],
    Removed: outcome(erasure),
    Reference: name(erasure.references.join(", ") || "–"),
    "Asked by token": el("span", { class: "code" }, erasure.requested_by),
    Due: `${time(erasure.due_at)} (${timeLeft(erasure)})`,
  };
  return terms(rows);
}

function timeline(erasure) {
  const reached = Object.keys(STATES).indexOf(erasure.state);
  const isVerified = erasure.state === "complete" && !caveats(erasure).length;
  const partly = !isVerified && { complete: "The copies that the cluster could check are gone, and the certificate is ready." };
  const step = ([state, meaning], index) => {
    const at = erasure.timeline.find((step) => step.state === state)?.at;
    const attributes = { class: index <= reached && "reached", "aria-current": index === reached && "step" };
    return el("li", attributes, el("strong", {}, state), at && el("time", {}, time(at)), el("small", {}, meaning));
  };
  return el("ol", { class: "timeline" }, Object.entries({ ...STATES, ...partly }).map(step));
}

function waiting({ waiting_on }) {
  if (!waiting_on.length) return el("p", {}, "Nothing: it is about to move on.");
  return table(["Holder", "Kind", "Why"], waiting_on.map(({ name, kind, reason }) => [name, kind, reason]));
}

const LEVELS = {
  logical: "No query returns the rows. They may still lie in the store's files, write-ahead logs, replicas and backups.",
  physical: "The store's files were rewritten without the rows. Its write-ahead logs, replicas and backups may keep them.",
};

function outsideStores({ outside }) {
  const rows = outside.map((store) => [
    store.name,
    badge(store.outcome, store.level ? "good" : "warn"),
    store.level ?? "–",
    LEVELS[store.level] ?? "Erasures do not reach it, and it may still hold the rows.",
  ]);
  return [
    table(["Store", "Outcome", "Level", "Meaning"], rows),
    el("p", {}, "What is attested rests on the word of the store's purger. The cluster has not inspected the store."),
    outside.some((store) => store.level) &&
      el("p", {}, "An attested store is covered as of its receipt, and later only for fenced writes, which it can refuse."),
  ];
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
