// Whom a request's dry run has found, and what each of them has.

import { post, tenantPath } from "./api.js";
import { badge, el, name, notice, table } from "./dom.js";
import { heldBadge, idName } from "./lists.js";
import { isHeld, lossBadges } from "./losses.js";
import { idIn } from "./targets.js";
import { DEFERRAL, count, number } from "./words.js";

const TENANTS_COUNTED = 20; // each costs a call

const byTenant = (matches) => Map.groupBy(matches, (match) => match.tenant);

/** The tenants that have several matches. */
export const sharing = (matches) => new Set([...byTenant(matches)].filter(([, its]) => its.length > 1).map(([tenant]) => tenant));

/** By match, what a plain erasure's preview says. A request does not depend on it, so one that fails is left out. */
export async function reachesOf(matches) {
  const reaches = new Map();
  async function ask([tenant, its]) {
    const preview = await post(tenantPath(tenant, "lineage"), { targets: its.map(({ subject }) => ({ subject })) }).catch(() => null);
    preview?.results.forEach((reach, index) => reaches.set(its[index], reach));
  }
  await Promise.all([...byTenant(matches.filter((match) => match.subject !== null))].slice(0, TENANTS_COUNTED).map(ask));
  return reaches;
}

/** The form would change an id with a line break, or with a separator after its address, into somebody else's. */
const fitsForm = ({ tenant, subject }) => subject !== null && !/[\r\n]/.test(tenant + subject) && idIn("subject", subject) === subject;

export function matchTable({ type }, { matches, ambiguous, reaches }, narrow) {
  const crowded = ambiguous ? sharing(matches) : new Set();
  const choice = (match) => el("button", { onclick: () => narrow([match.subject], [match.tenant]) }, "Choose");
  const note = (match, reach) => {
    if (crowded.has(match.tenant)) return fitsForm(match) && choice(match);
    return type === "erasure" && reach && [isHeld(reach) && heldBadge(reach.held_by), lossBadges(reach)];
  };
  const row = (match) => {
    const reach = reaches.get(match);
    const counts = ["records", "artifacts"].map((key) => (reach ? number(reach[key]) : "–"));
    return [name(match.tenant), match.subject === null ? badge("id lost", "warn") : idName(match.subject), ...counts, note(match, reach)];
  };
  const ordered = matches.toSorted((a, b) => crowded.has(b.tenant) - crowded.has(a.tenant));
  const erased = type === "erasure" && !ambiguous ? [...reaches.values()] : [];
  const [isShared, held] = [erased.some((reach) => reach.shared_records > 0), erased.filter(isHeld).length];
  return [
    held > 0 && notice("bad", `A legal hold would defer the erasure of ${count(held, "subject")}. ${DEFERRAL} That cannot be cancelled.`),
    isShared && notice("warn", "Shared records go whole, so other people lose them too. Lineage lists them."),
    reaches.size < matches.length && notice("plain", "For the subjects marked –, neither records nor legal holds were looked up. The request takes them too."),
    table(["Tenant", "Subject", "Records", "Summaries", "Note"], ordered.map(row)),
  ];
}
