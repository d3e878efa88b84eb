// Builds the page. A string only ever becomes a text node or an attribute's value, never markup.

export function el(tag, attributes = {}, ...children) {
  const node = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") node.addEventListener(name.slice("on".length), value);
    else if (value !== false && value != null) node.setAttribute(name, value === true ? "" : value);
  }
  node.append(...present(children));
  return node;
}

const present = (children) => children.flat(Infinity).filter((child) => child !== false && child != null);

export const fill = (region, ...children) => region.replaceChildren(...present(children));

/** Like fill, for content that is polled: leaves it alone if nothing changed, and keeps the keyboard's place. */
export function refresh(region, ...children) {
  const next = el("div", {}, children);
  if (next.innerHTML === region.innerHTML) return;
  const focused = region.contains(document.activeElement) && document.activeElement.id;
  region.replaceChildren(...next.childNodes);
  if (focused) document.getElementById(focused)?.focus({ preventScroll: true });
}

export const card = (title, ...children) => el("section", { class: "card" }, title && el("h2", {}, title), children);

export const notice = (tone, ...children) => el("p", { class: `notice ${tone}`, role: "alert" }, children);

export const working = (text) => el("p", { class: "notice plain working", role: "status" }, text);

export const badge = (text, tone = text) => el("span", { class: `badge ${tone}` }, text);

/** Isolated, so that right-to-left marks in a user's text cannot reorder what stands around it. */
export const name = (text) => el("bdi", { class: "name" }, text);

export const field = (label, control, hint) =>
  el("div", { class: "field" }, el("label", { for: control.id }, label), control, hint && el("small", {}, hint));

/** The browser must not remember what is typed here, nor send it to a spelling service: ids are personal data. */
export const input = (id, attributes = {}, tag = "input") =>
  el(tag, { id, autocomplete: "off", autocapitalize: "off", spellcheck: "false", ...attributes });

export const textarea = (id, value, attributes) => Object.assign(input(id, attributes, "textarea"), { value: value ?? "" });

export const select = (id, labels, chosen) =>
  el(
    "select",
    { id },
    Object.entries(labels).map(([value, label]) => el("option", { value, selected: value === chosen }, label)),
  );

/** Enter ticks it. A browser would instead send the form, and so erase. */
export function checkbox(required, attributes = {}) {
  function onkeydown(event) {
    if (event.key !== "Enter") return;
    event.preventDefault();
    if (!event.repeat) event.target.click();
  }
  return el("input", { type: "checkbox", required, onkeydown, ...attributes });
}

export const tenantInput = (grant, attributes = {}) =>
  input("tenant", grant.tenant === null ? attributes : { value: grant.tenant, readonly: true });

/** On a narrow screen each row is a block, in which a cell shows its own `data-heading`. */
export function table(headings, rows) {
  const row = (cells, tag) => el("tr", {}, cells.map((cell, index) => el(tag, { "data-heading": headings[index] }, cell)));
  const body = el("tbody", {}, rows.map((cells) => row(cells, "td")));
  return el("div", { class: "scroll" }, el("table", {}, el("thead", {}, row(headings, "th")), body));
}

export const terms = (rows) => el("dl", {}, Object.entries(rows).map(([term, value]) => [el("dt", {}, term), el("dd", {}, value)]));

export function focusHeading(region) {
  Object.assign(region.querySelector("h2"), { tabIndex: -1 }).focus();
}

/** Wraps an event handler so that it runs once at a time, and its failure is shown in `region`. */
export function action(region, handler) {
  let running = false;
  return async (event) => {
    event.preventDefault();
    if (running) return;
    running = true;
    try {
      await handler();
    } catch (error) {
      fill(region, notice("bad", error.message));
    } finally {
      running = false;
    }
  };
}

/** For a region that shows the reply to what a form holds now. `withdraw` empties it, and drops any reply on its way. */
export function answering(region) {
  let asked = 0;
  function withdraw() {
    fill(region);
    return ++asked;
  }
  async function ask(request, show) {
    const mine = withdraw();
    fill(region, working("Asking the cluster…"));
    try {
      const reply = await request();
      if (mine === asked) show(reply);
    } catch (error) {
      if (mine === asked) fill(region, notice("bad", error.message));
    }
  }
  return { ask, withdraw };
}
