// Draws a lineage from left to right: the target, its records, what was made from them, and all their copies.

import { svg } from "./dom.js";
import { TARGETS, count, number } from "./words.js";

const [WIDTH, HEIGHT, BOX_WIDTH, PAD, ROW, DOT] = [1040, 372, 212, 14, 26, 12];
const TITLE_HEIGHT = 42;
const LABEL_CHARS = 24;

export function picture(target, { records, artifacts, totals }) {
  const box = (column, y, height) => ({ x: 1 + (column * (WIDTH - BOX_WIDTH - 2)) / 3, y, height });
  const start = box(0, 146, 80);
  const sources = box(1, 54, 264);
  const chunks = box(2, 1, 144);
  const summaries = box(2, 165, 206);
  const copies = box(3, 94, 184);
  const titles = [
    count(totals.records, "record"),
    count(totals.chunks, "chunk"),
    count(totals.artifacts, "summary", "summaries"),
    count(totals.copies, "stored copy", "stored copies"),
  ];
  return svg(
    "svg",
    { class: "picture", viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": titles.join(", ") },
    [[start, sources], [sources, chunks], [sources, summaries], [chunks, copies], [summaries, copies]].map(edge),
    frame(start, "target", TARGETS[target.kind], names(start, [target.id], 1)),
    frame(sources, "records", titles[0], names(sources, records, totals.records)),
    frame(chunks, "chunks", titles[1], dots(chunks, totals.chunks)),
    frame(summaries, "summaries", titles[2], names(summaries, artifacts, totals.artifacts)),
    frame(copies, "copies", titles[3], dots(copies, totals.copies)),
  );
}

function edge([from, to]) {
  const [x1, y1, x2, y2] = [from.x + BOX_WIDTH, from.y + from.height / 2, to.x, to.y + to.height / 2];
  const middle = (x1 + x2) / 2;
  return svg("path", { class: "edge", d: `M${x1} ${y1}C${middle} ${y1} ${middle} ${y2} ${x2} ${y2}` });
}

function frame({ x, y, height }, kind, title, content) {
  return svg(
    "g",
    { class: kind, transform: `translate(${x} ${y})` },
    svg("rect", { class: "box", width: BOX_WIDTH, height, rx: 10 }),
    svg("text", { class: "title", x: PAD, y: 27 }, title),
    content,
  );
}

const more = (total, y) => svg("text", { class: "more", x: PAD, y }, `and ${number(total)} more`);

function names({ height }, ids, total) {
  const room = Math.floor((height - TITLE_HEIGHT - 6) / ROW);
  const shown = ids.slice(0, total > room ? room - 1 : room);
  const top = (index) => TITLE_HEIGHT + index * ROW;
  const row = (id, index) => {
    const letters = [...id];
    const label = letters.length > LABEL_CHARS ? `${letters.slice(0, LABEL_CHARS - 1).join("")}…` : id;
    return [
      svg("rect", { class: "item", x: PAD - 4, y: top(index), width: BOX_WIDTH - 2 * PAD + 8, height: 22, rx: 5 }),
      svg("text", { class: "id", x: PAD + 2, y: top(index) + 15 }, label, svg("title", {}, id)),
    ];
  };
  return [shown.map(row), total > shown.length && more(total - shown.length, top(shown.length) + 15)];
}

function dots({ height }, total) {
  const across = Math.floor((BOX_WIDTH - 2 * PAD + 3) / DOT);
  const shown = Math.min(total, across * Math.floor((height - TITLE_HEIGHT - ROW) / DOT));
  const dot = (_, index) => {
    const [x, y] = [PAD + (index % across) * DOT, TITLE_HEIGHT + Math.floor(index / across) * DOT];
    return svg("rect", { class: "dot", x, y, width: DOT - 3, height: DOT - 3, rx: 2 });
  };
  return [Array.from({ length: shown }, dot), total > shown && more(total - shown, height - 12)];
}
