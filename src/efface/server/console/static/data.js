// Saves an access request's records and summaries, as the JSON lines that `efface request data` prints.

import { postForText, save } from "./api.js";
import { action, badge, card, el, fill, name, notice, working } from "./dom.js";
import { markedList } from "./lists.js";
import { may } from "./roles.js";
import { count } from "./words.js";

const ITEMS_A_CALL = 1000;
const KINDS = { records: "record", artifacts: "artifact" };
const WOULD_ROUND = "This browser would round large numbers in the data. Use a newer one, or the command efface request data.";

/** Keeps each number as it is written, since `meta` may have more digits than a script's numbers. */
const parseExactly = (text) => JSON.parse(text, (_, value, { source }) => (typeof value === "number" ? JSON.rawJSON(source) : value));

export function dataCard(grant, request, signal) {
  if (!may(grant, "erase") || !may(grant, "read")) return card("Data", el("p", {}, "To download them, a token needs both the erase and the read role."));
  const result = el("div");

  async function saveData() {
    if (!JSON.rawJSON) throw new Error(WOULD_ROUND);
    const [parts, shared, counts] = [[], [], { records: 0, artifacts: 0 }];
    const sum = () => `${count(counts.records, "record")} and ${count(counts.artifacts, "summary", "summaries")}`;
    let cursor;
    do {
      fill(result, working(`Reading the data: ${sum()} so far…`));
      const page = parseExactly(await postForText("/v1/lookup/request/data", { ...request, cursor, limit: ITEMS_A_CALL }));
      if (signal.aborted) return;
      for (const [list, kind] of Object.entries(KINDS)) {
        parts.push(new Blob(page[list].map((item) => `${JSON.stringify({ [kind]: item })}\n`)));
        counts[list] += page[list].length;
        shared.push(...page[list].filter((item) => item.shared).map(({ id, tenant }) => [id, mark(kind, tenant)]));
      }
      cursor = page.next;
    } while (cursor);
    if (!counts.records && !counts.artifacts) return fill(result, notice("warn", "No record or summary is stored for the matches now, so nothing was saved."));
    save(new Blob(parts, { type: "application/jsonl" }), "data.jsonl");
    fill(
      result,
      notice("good", `Saved ${sum()}.`),
      shared.length > 0 && notice("warn", `Review ${count(shared.length, "item")} marked "shared" before you hand the file over, for other people's data.`),
      markedList("Shared items", shared),
    );
  }

  return card(
    "Data",
    el("p", {}, "The file has what is stored now, without the rows of outside stores. No erasure reaches it, so delete it once it is handed over."),
    el("p", {}, el("button", { class: "primary", onclick: action(result, saveData) }, "Download the data")),
    result,
  );
}

const mark = (kind, tenant) => () => el("span", {}, kind === "artifact" && [badge("summary", "plain"), " "], name(tenant));
