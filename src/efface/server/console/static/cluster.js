// The cluster's health, as the node that serves this page sees it.

import { get, poll } from "./api.js";
import { badge, card, el, name, notice, refresh, table } from "./dom.js";
import { may } from "./roles.js";
import { count, duration, number } from "./words.js";

function workers({ waiting, unserved }) {
  if (!unserved) return badge("taking them", "good");
  return badge(unserved === waiting ? "none" : `none for ${number(unserved)} of them`, "warn");
}

function jobsCard({ recipes, partial }) {
  const rows = recipes.map((one) => [name(one.recipe), number(one.waiting), duration(1000 * one.oldest_s), workers(one)]);
  return card(
    "Waiting jobs",
    partial && notice("warn", "The jobs of some shards are not counted: their primaries did not answer."),
    rows.length > 0 ? table(["Recipe", "Waiting", "Oldest", "Workers"], rows) : !partial && el("p", {}, "No job waits."),
  );
}

const listCard = (title, lines) => lines.length > 0 && card(title, el("ul", {}, lines.map((line) => el("li", {}, line))));

export function clusterPage({ grant, signal, watch }) {
  const [region, jobs] = [el("div"), el("div")];
  watch(async () => {
    const { nodes, shards, healthy, problems, warnings = [] } = await get("/v1/cluster").catch((error) => {
      refresh(region, notice("warn", "The cluster's health is not known."));
      throw error;
    });
    const serves = healthy || (await get("/readyz").catch(() => false));
    const erasures = serves ? "New erasures may be refused, or take longer to complete." : "This node accepts no erasure now.";
    const rows = nodes.map((node) => [
      node.name,
      badge(node.state, node.state === "active" ? "good" : "warn"),
      el("span", { class: "code" }, node.url),
      node.zone || "–",
      node.control ? "yes" : "no",
    ]);
    const inSync = `${count(shards, "shard")}, each with all its replicas in sync.`;
    const sound = warnings.length
      ? notice("warn", `Needs attention: ${count(warnings.length, "warning")}. The cluster has ${inSync}`)
      : notice("good", `Healthy: ${inSync}`);
    refresh(
      region,
      healthy ? sound : notice(serves ? "warn" : "bad", `Not healthy. ${erasures} What has been erased stays hidden.`),
      listCard("Problems", problems),
      listCard("Warnings", warnings),
      card("Nodes", table(["Name", "State", "Address", "Zone", "Control node"], rows)),
    );
  });
  if (!may(grant, "worker", "audit")) return [region];
  const unknown = card("Waiting jobs", el("p", {}, "Not known."));
  const countJobs = async () => refresh(jobs, jobsCard(await get("/v1/jobs/backlogs")));
  poll(signal, countJobs, (error) => error && refresh(jobs, unknown));
  return [region, jobs];
}
