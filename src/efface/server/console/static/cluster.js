// The cluster's health, as the node that serves this page sees it.

import { get } from "./api.js";
import { badge, card, el, notice, refresh, table } from "./dom.js";
import { count } from "./words.js";

export function clusterPage({ watch }) {
  const region = el("div");
  watch(async () => {
    const { nodes, shards, healthy, problems } = await get("/v1/cluster").catch((error) => {
      refresh(region, notice("warn", "The cluster's health is not known."));
      throw error;
    });
    const rows = nodes.map((node) => [
      node.name,
      badge(node.state, node.state === "active" ? "good" : "warn"),
      el("span", { class: "code" }, node.url),
      node.zone || "–",
      node.control ? "yes" : "no",
    ]);
    refresh(
      region,
      healthy
        ? notice("good", `Healthy: ${count(shards, "shard")}, each with all its replicas in sync.`)
        : notice("warn", "Not healthy. Erasures stay blocked, but may take longer to complete."),
      problems.length > 0 && card("Problems", el("ul", {}, problems.map((problem) => el("li", {}, problem)))),
      card("Nodes", table(["Name", "State", "Address", "Zone", "Control node"], rows)),
    );
  });
  return [region];
}
