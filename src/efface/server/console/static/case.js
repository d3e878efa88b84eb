// Saves the proof of a case.

import { POLL_PATIENCE_MS, post, save } from "./api.js";
import { action, card, el, fill, name, notice, working } from "./dom.js";
import { number } from "./words.js";

const UNFINISHED = "Some erasures of this case are not complete yet.";
export const CASE_HELD = "A legal hold defers an erasure of this case. It is not counted or listed, and the case has no proof until the release.";

/** A deferred target has no erasure, so no list shows it. */
export const isCaseHeld = ({ tenant, reference }) =>
  post("/v1/lookup/certificates", { tenant, reference, limit: 1 }, POLL_PATIENCE_MS).then(
    () => false,
    (error) => error.code === "held",
  );

/** The certificates of every erasure under the reference, whatever else the filter says, as `efface verify` takes them. */
export function caseFile(grant, { tenant: filtered, reference }) {
  const trouble = el("div");
  const scope = (tenant) => ["the case ", name(reference), tenant ? [" in the tenant ", name(tenant)] : " in every tenant"];
  async function saveCase(tenant) {
    fill(trouble, working("Fetching the certificates…"));
    const pages = [];
    const unfinished = (error) => Promise.reject(error.status === 409 ? new Error(error.code === "held" ? CASE_HELD : UNFINISHED) : error);
    do pages.push(await post("/v1/lookup/certificates", { tenant, reference, format: "efface-case-2", cursor: pages.at(-1)?.next }).catch(unfinished));
    while (pages.at(-1).next);
    const certificates = pages.flatMap((page) => page.certificates);
    if (!certificates.length) throw new Error("No erasure has this reference.");
    if (pages.at(-1).lists[0].case.count !== certificates.length) throw new Error("This case gained an erasure meanwhile. Download it again.");
    save(new Blob([JSON.stringify({ ...pages.at(-1), certificates })], { type: "application/json" }), "certificates.json");
    const saved = certificates.length > 1 ? `all ${number(certificates.length)} certificates` : "the one certificate";
    fill(trouble, notice("good", `Saved ${saved} of `, scope(tenant), "."));
  }
  const button = (tenant, ...label) => el("button", { onclick: action(trouble, () => saveCase(tenant)) }, label);
  const whole = button(grant.tenant, "Download the certificates of ", name(reference));
  return card(
    "Proof",
    el("p", {}, "One file holds ", scope(grant.tenant), "."),
    el("div", { class: "row" }, whole, grant.tenant === null && filtered && button(filtered, "Download only this tenant's")),
    trouble,
  );
}
