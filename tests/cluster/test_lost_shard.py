"""Real nodes, of which three are destroyed with a shard."""

from efface import Client
from efface.api.schemas import Chunk, Record
from efface.node.local import LocalCluster
from tests.cluster.test_membership import command


def test_a_lost_shard_holds_up_no_other_tenant_and_is_given_up(tmp_path):
    settings = {"evict_after_s": 6, "purge_interval_s": 0.2, "snapshot_interval_s": 0}
    with LocalCluster(tmp_path, nodes=7, shards=7, **settings) as cluster, Client(cluster.client_toml) as client:
        tenants = [f"t{number}" for number in range(7)]
        for tenant in tenants:
            client.put_records(tenant, [Record(name, [name], [Chunk("word")]) for name in ("ann", "bob")])
        client.create_snapshot(wait=True)
        client.put_records("t0", [Record("late", ["eve"], [Chunk("word")])])
        homes = {tenant: set(client.get_tenant(tenant).urls) for tenant in tenants}
        assert "has a replica up" in command(cluster, "give-up", "--shard", "0", "--yes", exit_code=1)

        for url in homes["t0"]:
            cluster.kill(cluster.urls.index(url))
        erasing = {tenant: client.erase(tenant, "ann") for tenant in tenants}
        neighbours = [tenant for tenant in tenants if homes[tenant] & homes["t0"] and homes[tenant] != homes["t0"]]
        assert neighbours
        for tenant in neighbours:
            erasing[tenant].wait(60)
        assert "lost shard (0)" in client.erasure(erasing["t0"].ids[0]).waiting_on[0].reason

        told = command(cluster, "give-up", "--shard", "0", "--yes")
        assert "refilled from the snapshot" in told and "\n  t0\n" in told and "1 open erasure" in told
        assert "No acknowledged write is lost" in told
        erasing["t0"].wait(60)
        assert sorted(hit.record for hit in client.search("t0", text="word").hits) == ["bob", "late"]
