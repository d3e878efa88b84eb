// Opens a privacy request across tenants after a dry run, or looks one up. Any edit withdraws the dry run.

import { post } from "./api.js";
import { action, answering, card, checkbox, el, field, fill, focusHeading, input, name, notice, select, tenantInput, textarea, working } from "./dom.js";
import { matchTable, reachesOf, sharing } from "./matches.js";
import { doubts, lookUpRequest, showRequest } from "./request.js";
import { may } from "./roles.js";
import { dangerButton, guard, sendErasure } from "./sending.js";
import { byLine, label, repeatsNotice, targetsIn } from "./targets.js";
import { REQUEST_TYPES, count, time } from "./words.js";

const NOBODY = "Nobody has these ids or aliases now. Check the spelling. A person who is stored under a user id is found by an address only if it is among the aliases.";
const AMBIGUOUS = "Several people in one tenant have the same alias, so this request would be refused. Choose the right one.";

export function requestsPage(page) {
  return [may(page.grant, "erase") && newRequest(page), lookUpCard(page)].flat().filter(Boolean);
}

function newRequest({ grant, kept, reportLate }) {
  const draft = kept.requests ?? {};
  const type = select("type", REQUEST_TYPES, draft.type);
  const id = input("case", { required: true, value: draft.id });
  const ids = textarea("ids", draft.ids, { required: true, rows: 3 });
  const tenants = textarea("tenants", grant.tenant ?? draft.tenants, { rows: 2, readonly: grant.tenant !== null });
  const outcome = el("div");
  const { ask, withdraw } = answering(outcome);

  function oninput() {
    kept.requests = { type: type.value, id: id.value, ids: ids.value, tenants: tenants.value };
    withdraw();
  }

  function preview(isNarrowed = false) {
    oninput();
    const [targets, listed] = [targetsIn("subject", ids.value), tenants.value.split("\n").filter((line) => line.trim())];
    const request = { id: id.value.trim(), type: type.value, subjects: targets.map(label), tenants: grant.tenant === null && listed.length ? listed : "*" };
    ask(() => dryRun(request).catch(byLine(targets, ids.value)), (found) => {
      fill(outcome, found.earlier ? taken(found.earlier, kept) : card("Whom it matches", repeatsNotice("subject", ids.value), matched(request, found)));
      if (isNarrowed) outcome.querySelectorAll(".danger").forEach(guard);
      focusHeading(outcome);
    });
  }

  function narrow(subjects, some) {
    [ids.value, tenants.value] = [subjects.join("\n"), some.join("\n")];
    preview(true);
  }

  function matched(request, found) {
    const { matches, ambiguous } = found;
    const tenantCount = new Set(matches.map((match) => match.tenant)).size;
    return [
      ambiguous && notice("bad", AMBIGUOUS),
      matches.length ? el("p", {}, `${count(matches.length, "subject")} in ${count(tenantCount, "tenant")}.`) : notice("warn", NOBODY),
      doubts(found),
      matches.length > 0 && matchTable(request, found, narrow),
      ambiguous ? otherTenants(request, matches, narrow) : confirmation(request, matches, { controls, kept, reportLate }),
    ];
  }

  function onsubmit(event) {
    event.preventDefault();
    preview();
  }

  const controls = el(
    "fieldset",
    {},
    el("div", { class: "row" }, field("Type", type), field("Case number", id)),
    el("small", { class: "note" }, "The case number is kept for good, so no personal data."),
    field("Ids", ids, "One person's e-mail addresses and international phone numbers, one on each line. With one tenant, any id."),
    field("Tenants", tenants, grant.tenant === null && "One on each line, or none for all."),
    el("button", { class: "primary" }, "Preview"),
  );
  return [card("New request", el("form", { onsubmit, oninput }, controls)), outcome];
}

/** A case number that is taken would never match again, whomever the dry run finds. */
async function dryRun(request) {
  const found = await post("/v1/requests", { ...request, dry_run: true });
  const earlier = await lookUpRequest({ id: request.id }).catch((error) => (error.code === "unknown_request" ? null : Promise.reject(error)));
  return earlier ? { earlier } : { ...found, reaches: await reachesOf(found.matches) };
}

const taken = ({ id, type, requested_at }, kept) =>
  card(
    "This case number is taken",
    notice("warn", `An ${type} request has had it since ${time(requested_at)}, and never matches again. For a new request, give another.`),
    el("button", { onclick: () => showRequest(kept, { id }) }, "Show that request"),
  );

/** A request for the chosen person is for one tenant, so the rest would be forgotten. */
function otherTenants({ subjects }, matches, narrow) {
  const crowded = sharing(matches);
  const others = matches.map((match) => match.tenant).filter((tenant) => !crowded.has(tenant));
  return (
    others.length > 0 && [
      notice("warn", `That choice covers one tenant. Send a request with another case number for the rest: ${count(others.length, "tenant")} with a single match.`),
      !others.some((tenant) => /[\r\n]/.test(tenant)) && el("button", { onclick: () => narrow(subjects, others) }, "Preview the rest"),
    ]
  );
}

function confirmation(request, matches, { controls, kept, reportLate }) {
  const erases = request.type === "erasure";
  const caption = !matches.length ? "Log the request" : erases ? `Erase ${count(matches.length, "subject")}` : "Open the request";
  const button = erases ? dangerButton(caption) : el("button", { class: "primary" }, caption);
  const trouble = el("div");

  async function send() {
    const draft = kept.requests;
    await post("/v1/requests", request);
    if (kept.requests === draft) delete kept.requests;
    if (button.isConnected) showRequest(kept, { id: request.id });
  }

  const onsubmit = action(trouble, () => {
    if (erases) return sendErasure({ what: ["The request ", name(request.id)], fieldsets: [controls, own], trouble, button, reportLate }, send);
    fill(trouble, working("Opening the request…"));
    return send();
  });

  const own = el(
    "fieldset",
    {},
    erases && el("p", {}, "It erases whoever matches when it arrives. That cannot be undone, and their ids can never be used again in their tenants."),
    !matches.length && el("label", { class: "check" }, checkbox(true), "Use up this case number, to record that nobody matched"),
    trouble,
    button,
  );
  return el("form", { onsubmit, class: "confirm" }, own);
}

function lookUpCard({ grant, kept }) {
  const [id, owner, trouble] = [input("sought", { required: true }), tenantInput(grant), el("div")];
  const { ask, withdraw } = answering(trouble);

  function onsubmit(event) {
    event.preventDefault();
    const sought = { id: id.value.trim(), tenant: owner.value || undefined };
    ask(() => lookUpRequest(sought), () => trouble.isConnected && showRequest(kept, sought));
  }

  const fields = [field("Request", id), grant.tenant === null && field("Made by a token of", owner)];
  const hint = grant.tenant === null ? "Give its case number, and a tenant only if that tenant's own token made it." : "Give its case number.";
  const row = el("div", { class: "row" }, fields, el("button", {}, "Show"));
  return card("Earlier request", el("form", { onsubmit, oninput: withdraw }, row, el("small", { class: "note" }, hint), trouble));
}
