"""Real nodes, of which three are destroyed with a shard."""

from efface import Client
from efface.api.schemas import Chunk, Record
from efface.bundle.recovery_records import manifest_of
from efface.node.local import LocalCluster
from efface.shard.recovery.completeness import AGAIN_S
from tests.cluster.test_membership import command
from tests.cluster.traffic import wait_for


def test_a_lost_shard_holds_up_no_other_tenant_and_comes_back_by_itself(tmp_path):
    settings = {"evict_after_s": 6, "purge_interval_s": 0.2, "snapshot_interval_s": 0}
    with LocalCluster(tmp_path, nodes=7, shards=7, **settings) as cluster, Client(cluster.client_toml) as client:
        tenants = [f"t{number}" for number in range(7)]
        for tenant in tenants:
            client.put_records(tenant, [Record(name, [name], [Chunk("word")]) for name in ("ann", "bob")])
        client.create_snapshot(wait=True)
        client.put_records("t0", [Record("late", ["eve"], [Chunk("word")])])
        homes = {tenant: set(client.get_tenant(tenant).urls) for tenant in tenants}

        for url in homes["t0"]:
            cluster.kill(cluster.urls.index(url))
        manifest = tmp_path / "recovery/bundle" / manifest_of(0)
        aside = manifest.rename(tmp_path / "aside")  # so that the shard stays lost
        erasing = {tenant: client.erase(tenant, "ann") for tenant in tenants}
        neighbours = [tenant for tenant in tenants if homes[tenant] & homes["t0"] and homes[tenant] != homes["t0"]]
        assert neighbours
        for tenant in neighbours:
            erasing[tenant].wait(60)
        assert "lost shard (0)" in client.erasure(erasing["t0"].ids[0]).waiting_on[0].reason

        aside.rename(manifest)
        erasing["t0"].wait(60 + AGAIN_S)
        assert sorted(hit.record for hit in client.search("t0", text="word").hits) == ["bob", "late"]


def test_an_operator_gives_a_lost_shard_up_sooner(tmp_path):
    settings = {"workers": 1, "stores": 1, "evict_after_s": 30, "purge_interval_s": 0.2, "snapshot_interval_s": 0}
    with LocalCluster(tmp_path, nodes=7, shards=1, **settings) as cluster, Client(cluster.client_toml) as client:
        client.put_records("t0", [Record(name, [name], [Chunk("word")]) for name in ("ann", "bob")])
        client.create_snapshot(wait=True)
        client.put_records("t0", [Record("late", ["eve"], [Chunk("word")])])
        assert "has a replica up" in command(cluster, "give-up", "--shard", "0", "--yes", exit_code=1)
        for url in (lost := client.get_tenant("t0").urls):
            cluster.kill(cluster.urls.index(url))
        [erasure] = (erasing := client.erase("t0", "ann")).ids
        for url in sorted(set(cluster.urls).difference(lost)):  # the command may ask any node
            with Client(cluster.client_toml, urls=[url]) as one:
                wait_for(lambda one=one: "lost shard (0)" in str(one.erasure(erasure).waiting_on), "it to be lost")

        told = command(cluster, "give-up", "--shard", "0", "--yes")
        assert "refilled from the snapshot" in told and "\n  t0\n" in told and "1 open erasure" in told
        assert "No acknowledged write is lost" in told
        erasing.wait(60)
        assert sorted(hit.record for hit in client.search("t0", text="word").hits) == ["bob", "late"]
