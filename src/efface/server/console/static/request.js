// One privacy request: its state, and then its erasures and their proof, or its data.

import { POLL_PATIENCE_MS, post, session } from "./api.js";
import { caseFile } from "./case.js";
import { dataCard } from "./data.js";
import { badge, card, el, fill, name, notice, refresh, terms } from "./dom.js";
import { erasureTable, followErasures } from "./erasures.js";
import { DEFERRAL, REQUEST_TYPES, count, time } from "./words.js";

const ERASURES_SHOWN = 25;
const UNMATCHED = "Nobody had these ids or aliases, so nothing was blocked or found. If the person has another id, set the aliases, and send a request with a new case number.";
const MAY_HAVE_MISSED = "A loss of data or an outside store may hide a match.";

/** The case number goes in the body, since anyone may type a person's id in its place. */
export const lookUpRequest = (request) => post("/v1/lookup/request", request, POLL_PATIENCE_MS);

export function showRequest(kept, request) {
  kept.request = request;
  location.hash = "#request";
}

/** For a dry run or a status. */
export const doubts = ({ near, unknown_tenants: unknown }) => [
  near > 0 && notice("warn", `Not matched, but spelled almost the same or linked by an alias: ${count(near, "stored id")}. A preview under New erasure lists those of a tenant.`),
  unknown > 0 && notice("warn", `${count(unknown, "listed tenant")} never held data. Check the spelling.`),
];

export function requestPage({ grant, kept, signal, watch }) {
  const { request } = kept;
  if (!request) return [notice("plain", "Look a request up under ", el("a", { href: "#requests" }, "Requests"), ".")];
  session.request = request;
  const filter = { tenant: request.tenant ?? grant.tenant ?? undefined, reference: request.id };
  const [region, result] = [el("div"), el("div")];
  watch(async () => {
    const status = await lookUpRequest(request);
    const listed = status.type === "erasure" && status.found && (await post("/v1/lookup/erasures", { ...filter, limit: ERASURES_SHOWN }, POLL_PATIENCE_MS));
    refresh(region, headline(status), doubts(status), card(null, facts(status)), listed?.total > 0 && erasuresCard(listed, () => followErasures(kept, filter)));
    if (status.state === "complete") fill(result, status.type === "access" ? dataCard(grant, request, signal) : caseFile(grant, filter));
    return ["complete", "unmatched"].includes(status.state);
  });
  return [region, result];
}

function headline({ type, state, found, held, near, unknown_tenants: unknown }) {
  if (state === "held") return notice("bad", `A legal hold defers the erasure of ${count(held, "subject")}. ${DEFERRAL} The request then goes on by itself.`);
  if (state === "unmatched") return [notice("warn", UNMATCHED), found === null && notice("warn", MAY_HAVE_MISSED)];
  if (type === "access") return null;
  const rest = state === "complete" ? "Each erasure's certificate says what was checked." : "The proof is ready once every erasure is complete.";
  if (near > 0 || unknown > 0) return notice("warn", `The matches are blocked, but some of the person's data may have been left out. ${rest}`);
  return notice("good", `Every match is blocked: no search or read returns the data any more. ${rest}`);
}

const facts = (status) =>
  terms({
    "Case number": name(status.id),
    Type: REQUEST_TYPES[status.type],
    State: badge(status.state),
    Matched: status.found ? `${count(status.records, "record")} in ${count(status.tenants, "tenant")}` : "nobody",
    Requested: time(status.requested_at),
  });

const erasuresCard = ({ erasures, total }, onclick) =>
  card(
    "Erasures under this case number",
    erasureTable(erasures),
    total > erasures.length && el("p", {}, el("a", { id: "all", href: "#erasures", onclick }, `See all ${count(total, "erasure")}`)),
  );
