// Draws a lineage: the target, its records, what was made from them, and all their copies. Each dot is one of them.

import { el } from "./dom.js";
import { idName } from "./lists.js";
import { TARGETS, count, number } from "./words.js";

const DOTS = 60;

export function picture(target, totals) {
  const titles = [
    count(totals.records, "record"),
    count(totals.chunks, "chunk"),
    count(totals.artifacts, "summary", "summaries"),
    count(totals.copies, "stored copy", "stored copies"),
  ];
  const stages = [
    box("target", TARGETS[target.kind], idName(target.id)),
    box("records", titles[0], dots(totals.records, totals.shared_records, "warn", "shared")),
    [
      box("chunks", titles[1], dots(totals.chunks)),
      box("summaries", titles[2], dots(totals.artifacts, totals.lost_artifacts, "bad", "lost for good")),
    ],
    box("copies", titles[3], dots(totals.copies)),
  ];
  const attributes = { class: "picture", role: "img", "aria-label": titles.join(", ") };
  return el("div", attributes, stages.map((boxes) => el("div", { class: "stage" }, boxes)));
}

const box = (kind, title, content) => el("div", { class: `box ${kind}` }, el("strong", {}, title), content);

/** Of more than fit, the marked ones get their share of the dots. */
function dots(total, marked = 0, tone = "", meaning = "") {
  const shown = Math.min(total, DOTS);
  const dot = (_, index) => el("i", { class: index * total < marked * shown && tone });
  return [
    el("div", { class: "dots" }, Array.from({ length: shown }, dot), total > shown && "…"),
    marked > 0 && el("small", { class: tone }, `${number(marked)} ${meaning}`),
  ];
}
