"""A restored cluster's control store never holds the lost cluster's log, and a later node needs all of it."""

from efface import Client
from efface.base.config import layout
from efface.cluster.etcd.notes import memory_path
from efface.node.local import LocalCluster
from efface.node.ports import reserve_block
from tests.snapshots.living import QUICK, ticket, until
from tests.snapshots.test_restore import efface, restored

ENTRIES = 1100  # more than a page, so that the new node for a while knows only of voters that are lost


def test_a_node_that_joins_a_restored_cluster_gets_the_whole_log(tmp_path):
    old, new = tmp_path / "old", tmp_path / "new"
    with LocalCluster(old, **QUICK) as cluster, Client(cluster.client_toml) as client:
        client.put_records("acme", [ticket(name, name) for name in ("gone", "kept")])
        client.create_snapshot()
        [erasure] = client.erase("acme", "gone").wait(90)
        for number in range(ENTRIES):
            client.put_tenant(f"t{number}")
    places = ["--snapshots", old / "snapshots", "--bundle", old / "recovery/bundle", "--key", old / "recovery.key"]
    port, marker = reserve_block()
    with marker, restored(new, *places) as group:
        assert not any("appending the missing entries" in group.log_path(node).read_text() for node in range(3))
        added = efface("cluster", "add", new, f"127.0.0.1:{port}")
        assert added.exit_code == 0, added.output
        group.configs.append(config := layout.load_nodes(new)[-1])
        try:
            group.start(3)
            group.wait_healthy()
            with Client(group.client_toml, urls=[group.urls[3]]) as client:
                assert until(lambda: client.get_record("acme", "id-kept-end"))
                assert not client.get_record("acme", "id-gone-end")
                assert client.erasure(erasure.id).state == "complete"
        finally:
            group.kill(3)
            memory_path(config.cluster_id, config.me.name).unlink(missing_ok=True)
