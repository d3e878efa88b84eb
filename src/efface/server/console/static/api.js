// Calls the public API with the user's token, which is kept for this tab only.

import { inPlainWords } from "./words.js";

const TOKEN = "efface-token";
const FILTER = "efface-filter";
const REQUEST = "efface-request";
const UNSETTLED = "efface-unsettled";
const POLL_MS = 2000;
const PATIENCE_MS = 60_000;
export const POLL_PATIENCE_MS = 10_000;

export const session = {
  get token() {
    return sessionStorage.getItem(TOKEN);
  },
  begin: (token) => sessionStorage.setItem(TOKEN, token),
  end: () => sessionStorage.clear(),
  /** That of the list of erasures, or null for one that must not be stored. */
  get filter() {
    return JSON.parse(sessionStorage.getItem(FILTER) ?? "{}");
  },
  set filter(filter) {
    sessionStorage.setItem(FILTER, JSON.stringify(filter));
  },
  /** The `id` and `tenant` of the privacy request that was last shown. The cluster keeps both for good. */
  get request() {
    return JSON.parse(sessionStorage.getItem(REQUEST));
  },
  set request(request) {
    sessionStorage.setItem(REQUEST, JSON.stringify(request));
  },
  /** How many erasures are on their way, or have a report of their failure that nobody has dismissed. */
  get unsettled() {
    return Number(sessionStorage.getItem(UNSETTLED));
  },
  set unsettled(count) {
    if (count > 0) sessionStorage.setItem(UNSETTLED, count);
    else sessionStorage.removeItem(UNSETTLED);
  },
};

async function send(path, patienceMs, options = {}) {
  const { token } = session;
  const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/json" };
  const response = await fetch(path, { ...options, headers, signal: AbortSignal.timeout(patienceMs) }).catch(() => {
    throw new Error("This node does not answer. Try again, or open the console on another node.");
  });
  if (response.ok) return response;
  const { message, code } = (await response.json().catch(() => null))?.error ?? {};
  if (!message) throw new Error(`A proxy answered in place of the node, with HTTP ${response.status}.`);
  if (response.status === 401 && token && token === session.token) dispatchEvent(new Event("token-refused"));
  throw Object.assign(new Error(inPlainWords(message)), { code, status: response.status, refused: response.status < 500 });
}

/** The name goes in the query, since a browser or a proxy would resolve `..` and `/` in a path. */
export const tenantPath = (tenant, rest) => `/v1/tenants/-/${rest}?${new URLSearchParams({ tenant })}`;

export const get = async (path) => (await send(path, POLL_PATIENCE_MS)).json();

export const post = async (path, body, patienceMs) => JSON.parse(await postForText(path, body, patienceMs));

export const postForText = async (path, body, patienceMs = PATIENCE_MS) =>
  (await send(path, patienceMs, { method: "POST", body: JSON.stringify(body) })).text();

export const put = async (path, body) => (await send(path, PATIENCE_MS, { method: "PUT", body: JSON.stringify(body) })).json();

export const remove = async (path) => (await send(path, PATIENCE_MS, { method: "DELETE" })).json();

/** Saves the reply's exact bytes. */
export const download = async (path, filename) => save(await (await send(path, PATIENCE_MS)).blob(), filename);

export function save(blob, filename) {
  const url = URL.createObjectURL(blob);
  Object.assign(document.createElement("a"), { href: url, download: filename }).click();
  setTimeout(() => URL.revokeObjectURL(url), PATIENCE_MS);
}

/** Runs `step` now, then again while the page is shown, until it returns true, gets 404 or `signal` aborts. */
export async function poll(signal, step, onError) {
  for (let first = true; !signal.aborted; first = false) {
    try {
      const done = (first || !document.hidden) && (await step());
      onError(null);
      if (done === true) return;
    } catch (error) {
      onError(error);
      if (error.status === 404) return;
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_MS));
  }
}
