"""A tenant gets more shards on real nodes, asked and unasked, while it is written, searched and erased from."""

import shutil

import pytest

from efface import Client
from efface.base.errors import Refused
from efface.node.local import LocalCluster
from tests.cluster.traffic import Traffic, record, wait_for
from tests.snapshots.test_restore import restored

SMALL = {"workers": 1, "stores": 2, "purge_interval_s": 0.5}


def is_spread(client: Client, shards: int) -> bool:
    info = client.get_tenant("acme")
    return info.shards >= shards and not info.spreading


def test_a_growing_tenant_is_spread_unasked_and_further_when_asked(tmp_path):
    with LocalCluster(tmp_path, shards=6, spread_at_chunks=4000, **SMALL) as nodes, Client(nodes.client_toml) as client:
        client.put_records("acme", [record(number, "everyone") for number in range(3000)])
        assert client.condense("acme") == 15
        with Traffic(nodes, ["acme"]):
            client.put_records("acme", [record(number, "everyone") for number in range(3000, 5000)])
            wait_for(lambda: is_spread(client, 2), "the tenant to be spread")
            client.put_tenant("acme", shards=6)
            nodes.kill(0)
            nodes.start(0)
            wait_for(lambda: is_spread(client, 6), "the tenant to be spread further")

        with pytest.raises(Refused, match="can only get more"):
            client.put_tenant("acme", shards=5)
        reached = client.lineage("acme", subject="everyone")
        assert (len(reached.records), len(reached.artifacts)) == (5000, 15)
        client.erase("acme", "everyone").wait(120)
        assert client.search("acme", "word1 word2999 word4999").hits == []


def test_a_snapshot_from_before_a_move_is_rebuilt_from_and_restored(tmp_path):
    old, names = tmp_path / "old", [f"r{number}" for number in range(60)]
    with LocalCluster(old, shards=3, **SMALL) as nodes, Client(nodes.client_toml) as client:
        client.put_records("acme", [record(number) for number in range(60)])
        snapshot = client.create_snapshot()
        client.put_tenant("acme", shards=3)
        wait_for(lambda: is_spread(client, 3), "the tenant to be spread")
        client.put_records("acme", [record(number, "latecomer") for number in range(30)])
        client.erase("acme", "latecomer").wait(120)
        assert client.rebuild(snapshot.id).state == "done"
        assert client.suggest("acme", "ph").suggestions[0].count == 30
    for config in nodes.configs:
        shutil.rmtree(config.data)

    sources = ["--snapshots", old / "snapshots", "--bundle", old / "recovery/bundle", "--key", old / "recovery.key"]
    with restored(tmp_path / "new", *sources) as group, Client(group.client_toml) as client:
        assert [name for name in names if client.get_record("acme", name)] == names[30:]
        wait_for(lambda: is_spread(client, 3), "the tenant to be spread again")
        assert [name for name in names if client.get_record("acme", name)] == names[30:]
