// Lists of ids, each shown whole, a page at a time.

import { badge, el, name, refresh } from "./dom.js";
import { asWritten, number, spelledOut } from "./words.js";

const PAGE_SIZE = 10;
let made = 0;

/** An id as people read it, over its exact spelling if another id could look the same. */
export function idName(id) {
  const [written, exact] = [asWritten(id), spelledOut(id)];
  return written === exact ? name(written) : el("span", {}, name(written), el("br"), el("small", {}, name(exact)));
}

export const heldBadge = (holds) => badge(["held by ", name(holds.join(", "))], "held");

/** It stays in the Tab order when it is off, so that the keyboard keeps its place on the last page. */
export const pageButton = (id, label, enabled, move) =>
  el("button", { id, type: "button", "aria-disabled": String(!enabled), onclick: () => enabled && move() }, label);

/** `rows` pairs each id with a function that makes its mark. `total` is higher if the node listed only some. */
export function markedList(title, rows, total = rows.length) {
  if (!rows.length) return null;
  const [region, key] = [el("div", { class: "list", role: "group", "aria-label": title }), ++made];
  let first = 0;
  function show(step) {
    first = Math.max(0, first + step * PAGE_SIZE < rows.length ? first + step * PAGE_SIZE : first);
    const shown = rows.slice(first, first + PAGE_SIZE);
    const listed = total > rows.length ? `, of which ${number(rows.length)} are listed` : "";
    refresh(
      region,
      el("ul", { class: "ids" }, shown.map(([id, mark]) => el("li", {}, idName(id), mark?.()))),
      total > shown.length &&
        el(
          "div",
          { class: "pager" },
          el("span", { role: "status" }, `${number(first + 1)} to ${number(first + shown.length)} of ${number(total)}${listed}`),
          pageButton(`previous-${key}`, "Previous", first > 0, () => show(-1)),
          pageButton(`next-${key}`, "Next", first + PAGE_SIZE < rows.length, () => show(1)),
        ),
    );
  }
  show(0);
  return region;
}

/** A token that may see only counts gets no ids, and so no list. */
export const idList = (title, ids, total) => markedList(title, (ids ?? []).map((id) => [id]), total);
