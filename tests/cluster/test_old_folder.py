"""On real nodes: one node's `shards` folder comes back from an old copy, and no file of it ever showed a digest."""

import shutil

from efface import Client
from efface.api import schemas as s
from efface.base.digests import Digests
from efface.node.local import LocalCluster


def test_an_old_shards_folder_never_serves_a_certified_person(tmp_path):
    with LocalCluster(tmp_path / "nodes", shards=1, workers=1, stores=1, purge_interval_s=0.5) as nodes:
        shards, old = nodes.data(1) / "shards", tmp_path / "old"
        with Client(nodes.client_toml) as client:
            client.put_records("acme", [s.Record("ticket", ["bob"], [s.Chunk("a secret")])])
            shutil.copytree(shards, old)
            later = (
                s.Record("ticket", ["bob", "ada"], [s.Chunk("a secret")]),
                s.Record("new", ["bob"], [s.Chunk("a word")]),
            )
            client.put_records("acme", later)
            client.erase("acme", "ada").wait(60)
        digests = Digests(nodes.configs[1].audit_key)
        bob = digests.of(digests.tenant("acme"), "subject", "bob")
        segments = list(shards.rglob("*.seg"))
        assert segments and not any(bob in path.read_bytes() for path in segments)

        nodes.stop()
        shutil.rmtree(shards)
        shutil.copytree(old, shards)
        for node in range(3):
            nodes.start(node)
        with Client(nodes.client_toml, urls=[nodes.urls[1]]) as client:
            for _ in range(200):
                assert [hit.record for hit in client.search("acme", "a").hits] == ["new"]
        nodes.wait_healthy()
        assert "older than the rest of its disk" in nodes.log_path(1).read_text()
