// Signs in, and shows the page that the address names. Ids of people and records never appear in an address.

import { get, poll, session } from "./api.js";
import { clusterPage } from "./cluster.js";
import { action, badge, card, el, field, fill, input, name, notice, refresh } from "./dom.js";
import { erasePage } from "./erase.js";
import { erasurePage } from "./erasure.js";
import { erasuresPage, listAfterReload } from "./erasures.js";
import { findPage } from "./find.js";
import { watchHealth } from "./health.js";
import { holdsPage } from "./holds.js";
import { lineagePage } from "./lineage.js";
import { requestPage } from "./request.js";
import { requestsPage } from "./requests.js";
import { may } from "./roles.js";

const WRONG_ROLE = "The console needs a token with the erase, audit, legal or admin role.";
const UNSETTLED = "An erasure, hold or release that you sent before the reload has failed, or may not have arrived. Look it up, or send it again.";

const isOfficer = (grant) => may(grant, "erase", "audit");

const PAGES = {
  erasures: { title: "Erasures", show: erasuresPage, allows: isOfficer },
  erasure: { title: "Erasure", show: erasurePage, allows: isOfficer, under: "erasures" },
  erase: { title: "New erasure", show: erasePage, allows: (grant) => may(grant, "erase") },
  requests: { title: "Requests", show: requestsPage, allows: isOfficer },
  request: { title: "Request", show: requestPage, allows: isOfficer, under: "requests" },
  holds: { title: "Holds", show: holdsPage, allows: (grant) => may(grant, "legal", "audit") },
  find: { title: "Find", show: findPage, allows: isOfficer },
  lineage: { title: "Lineage", show: lineagePage, allows: isOfficer },
  cluster: { title: "Cluster", show: clusterPage, allows: (grant) => grant.tenant === null },
};

const [main, nav, account, late] = ["main", "nav", "#account", "#late"].map((selector) => document.querySelector(selector));
let grant = null;
let kept = { erasures: listAfterReload(), request: session.request }; // what the pages remember, until the user signs out
let shown = new AbortController();

function open(title) {
  shown.abort();
  shown = new AbortController();
  document.title = `${title} · efface`;
  const [heading, trouble] = [el("h1", { tabindex: -1 }, title), el("div")];
  fill(main, heading, trouble);
  heading.focus();
  return trouble;
}

function showPage() {
  if (!grant) return;
  const allowed = Object.keys(PAGES).filter((key) => PAGES[key].allows(grant));
  const [wanted, search] = location.hash.slice(1).split("?");
  const key = allowed.includes(wanted) ? wanted : allowed[0];
  const page = PAGES[key];
  const link = (to) =>
    el("a", { href: `#${to}`, onclick: () => choose(to, key), "aria-current": to === (page.under ?? key) && "page" }, PAGES[to].title);
  fill(nav, allowed.filter((to) => !PAGES[to].under).map(link));
  if (!page) {
    fill(open("Nothing to show"), notice("warn", WRONG_ROLE));
    return;
  }
  const trouble = open(page.title);
  const watch = (step) => poll(shown.signal, step, (error) => refresh(trouble, error && notice("bad", error.message)));
  const banner = el("div");
  trouble.before(banner);
  watchHealth(shown.signal, banner, grant, key !== "cluster");
  const parameters = Object.fromEntries(new URLSearchParams(search));
  main.append(...page.show({ grant, kept, signal: shown.signal, parameters, watch, reportLate: reporterFor(grant) }));
}

/** The link to the page that is shown starts it afresh, and so does one to a page whose work is done. Back does not. */
function choose(to, from) {
  if (to === from || kept[to]?.done) delete kept[to];
  if (location.hash === `#${to}`) showPage();
}

/** A report stays above every page until it is dismissed. Only its own user may read it: others are told no `details`. */
const reporterFor = (user) => (details, anonymous) => {
  if (user === grant) {
    const onclick = () => {
      report.remove();
      session.unsettled -= 1;
    };
    const report = notice("bad", details, " ", el("button", { onclick }, "Dismiss"));
    session.unsettled += 1;
    late.append(report);
  } else if (!grant) {
    main.querySelector("h1").after(notice("bad", anonymous));
  }
};

async function signIn() {
  const { token } = session;
  const granted = await get("/v1/whoami").catch((error) => {
    if (error.status !== 403) throw error;
  });
  if (token !== session.token) return;
  if (!granted) return signOut(WRONG_ROLE);
  grant = granted;
  const leave = el("button", { onclick: () => signOut() }, "Sign out");
  fill(account, badge(grant.roles.join(", "), "plain"), grant.tenant !== null && name(grant.tenant), leave);
  if (session.unsettled) {
    session.unsettled = 0;
    reporterFor(grant)(UNSETTLED);
  }
  showPage();
}

function signOut(reason) {
  session.end();
  grant = null;
  kept = {};
  for (const region of [nav, account, late]) fill(region);
  const trouble = open("Sign in");
  fill(trouble, reason && notice("bad", reason));
  const token = input("token", { type: "password", required: true });
  const onsubmit = action(trouble, () => {
    const text = token.value.trim().replace(/^(authorization:\s*)?bearer\s+/i, "");
    if (!/^[!-~]+$/.test(text)) throw new Error("That is not a token: a token has no spaces, accents or hidden characters.");
    session.begin(text);
    return signIn();
  });
  const hint = "An erase, audit, legal or admin token. It is kept in this tab only.";
  const form = el("form", { onsubmit }, field("Token", token, hint), el("button", { class: "primary" }, "Sign in"));
  main.append(el("div", { class: "narrow" }, card(null, form)));
  token.focus();
}

/** After a reload. A node that cannot answer says nothing of the token, so that is kept. */
function resume() {
  const trouble = open("Signing in");
  fill(account, el("button", { onclick: () => signOut() }, "Sign out"));
  const { signal } = shown;
  const report = (error) => error && !signal.aborted && refresh(trouble, notice("bad", `The cluster cannot answer now. ${error.message}`));
  poll(signal, signIn, report);
}

addEventListener("hashchange", showPage);
addEventListener("token-refused", () => signOut("That token is unknown or has been revoked."));
if (session.token) resume();
else signOut();
