// Sends an erasure, or a release that begins some, from a form, so that its failure is never missed.

import { session } from "./api.js";
import { el, fill, working } from "./dom.js";

const GUARD_MS = 1000;

/** The new button may land under a pointer that is still clicking on the preview that it replaces. */
export function guard(button) {
  button.disabled = true;
  setTimeout(() => (button.disabled = false), GUARD_MS);
}

/** The second click of a double click was aimed at whatever stood here before. */
export const dangerButton = (caption) => el("button", { class: "danger", onclick: (event) => event.detail > 1 && event.preventDefault() }, caption);

/** `what` names the erasure in a late report. The `fieldsets` are locked, since an edit would put the answer under ids that were never sent. */
export async function sendErasure({ noun = "erasure", what, fieldsets, trouble, button, reportLate }, send) {
  for (const each of fieldsets) each.disabled = true;
  fill(trouble, working(`Sending the ${noun}…`));
  session.unsettled += 1;
  try {
    await send();
  } catch (error) {
    const message = error.refused ? error.message : `The ${noun} may not have arrived, and is safe to send again. ${error.message}`;
    const anonymous = error.refused ? `Your last ${noun} was refused, and erased nothing.` : `Your last ${noun} may not have arrived. Sign in and send it again.`;
    if (!button.isConnected) reportLate([what, ` failed after you left its page. ${message}`], anonymous);
    throw new Error(message);
  } finally {
    setTimeout(() => (session.unsettled -= 1)); // a reload ends the call too, but then no timer runs
    for (const each of fieldsets) each.disabled = false;
    button.focus();
  }
}
