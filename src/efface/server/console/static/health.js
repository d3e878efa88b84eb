// A banner on every page, so that nothing shown is taken for current when the node behind it has stopped.

import { get, poll } from "./api.js";
import { notice, refresh } from "./dom.js";

const NOT_SERVING = "This node cannot serve now, and accepts no erasure. It may be starting, or cut off from a majority of the nodes.";
const UNHEALTHY = "The cluster has a problem, so a new erasure may be refused or take longer.";

/** Until an upgrade is finished only the cluster's status can say, which a tenant's token may not ask for. */
const delays = (grant) =>
  get("/v1/delays").catch((error) => {
    if (!error.refused) throw error;
    return grant.tenant === null ? get("/v1/cluster") : {};
  });

export function watchHealth(signal, region, grant, showsDelays) {
  async function look() {
    await get("/readyz").catch((error) => {
      throw error.status === 503 ? new Error(NOT_SERVING) : error;
    });
    const { healthy = true, custodians = [] } = showsDelays ? await delays(grant) : {};
    const silent = custodians.length > 0 && notice("warn", `Erasures cannot complete until the purger of ${custodians.join(", ")} does its work.`);
    if (!signal.aborted) refresh(region, !healthy && notice("warn", UNHEALTHY), silent);
  }
  const stale = (error) => notice("bad", `What is shown may be out of date. ${error.message}`);
  poll(signal, look, (error) => error && refresh(region, stale(error)));
}
