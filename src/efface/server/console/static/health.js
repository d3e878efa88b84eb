// A banner on every page, so that nothing shown is taken for current when the node behind it has stopped.

import { get, poll } from "./api.js";
import { notice, refresh } from "./dom.js";

const NOT_SERVING = "This node cannot serve now, and accepts no erasure. It may be starting, or cut off from a majority of the nodes.";

/** A tenant's token may not ask after the cluster, and learns only whether this node can serve. */
export function watchHealth(signal, region, asksCluster) {
  async function look() {
    await get("/readyz").catch((error) => {
      throw error.status === 503 ? new Error(NOT_SERVING) : error;
    });
    const { healthy = true } = asksCluster ? await get("/v1/cluster") : {};
    if (!signal.aborted) refresh(region, !healthy && notice("warn", "The cluster has a problem, so a new erasure may be refused or take longer."));
  }
  const stale = (error) => notice("bad", `What is shown may be out of date. ${error.message}`);
  poll(signal, look, (error) => error && refresh(region, stale(error)));
}
