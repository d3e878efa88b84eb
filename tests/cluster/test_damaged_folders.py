"""Damage to any kind of file in a node's folder is not believed, and the node is mended from its peers."""

import os
from itertools import cycle
from pathlib import Path

import pytest

from efface import Client
from tests.cluster.live import once, own_cluster, ticket, within
from tests.damage import DAMAGES, kind_of

KINDS = [
    "*-n?.peers",
    "*-n?.started",
    "data/control/ledger.db",
    "data/control/ledger.db-copied",
    "data/control/ledger.db-wal",
    "data/control/log.db",
    "data/control/log.db-copied",
    "data/control/log.db-wal",
    "data/control/shards/*/*",
    "data/etcd/barred.crl",
    "data/etcd/notes",
    "data/etcd/raft/member/snap/db",
    "data/etcd/raft/member/wal/*-*.wal",
    "data/etcd/version",
    "data/keys/*",
    "data/owner.json",
    "data/roll",
    "data/shards/*/*/*/*.seg",
]
ETCD_SNAPSHOT = "data/etcd/raft/member/snap/*-*.snap"  # only once its log is long
UNREAD = (".tmp", ".new", ".broken")  # after a restart
KEPT = {f"r{number}" for number in range(30)}


def files(nodes, node):
    """One of each kind that the node has written itself."""
    config = nodes.configs[node]
    paths = [*config.folder.glob(f"{config.cluster_id}-*")]
    paths += [Path(parent, name) for parent, _, names in os.walk(config.data) for name in names]  # folders come and go
    names = {
        path: str(path.relative_to(config.folder)).replace(f"-{config.me.name}.", "-n?.") for path in sorted(paths)
    }
    return {kind_of(name): path for path, name in names.items() if path.is_file() and not name.endswith(UNREAD)}


def is_back(nodes, node):
    """Whatever it answers meanwhile must be right."""
    assert not nodes.exited()
    status, reply = once(nodes, "POST", "/v1/tenants/shop/search", {"text": "hello", "k": 100}, node)
    assert status in (0, 200, 503)
    if status != 200:
        return False
    found = {hit["record"] for hit in reply["hits"]}
    assert found <= KEPT and (reply.get("partial") or found == KEPT)
    return all(once(nodes, "GET", "/v1/cluster", node=each)[1].get("healthy") for each in range(3))


@pytest.mark.parametrize("damage", DAMAGES)
def test_each_kind_of_file_is_mended(tmp_path, damage):
    with own_cluster(tmp_path, 3, shards=1) as (nodes, client):
        client.put_records("shop", [ticket(name, "bob") for name in KEPT])
        client.create_snapshot()
        for node, kind in zip(cycle(range(3)), KINDS):
            print("next is", kind)
            assert client.put_records("shop", [ticket(kind, kind)])[0].status == "stored"
            [erasure] = client.erase("shop", kind).wait(120)
            within(60, lambda node=node: set(KINDS) <= set(files(nodes, node)))
            assert set(files(nodes, node)) - {ETCD_SNAPSHOT} == set(KINDS)
            nodes.kill(node)
            data = damage((path := files(nodes, node)[kind]).read_bytes())
            path.unlink() if data is None else path.write_bytes(data)
            nodes.start(node)
            assert within(120, lambda node=node: is_back(nodes, node))
            with Client(nodes.client_toml, urls=[nodes.urls[node]]) as mended:
                assert mended.put_records("shop", [ticket("late", kind)])[0].status == "erased"
                assert mended.certificate(erasure.id)["log"]["index"] == client.certificate(erasure.id)["log"]["index"]
