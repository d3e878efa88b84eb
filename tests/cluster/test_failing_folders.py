"""Real nodes, of which one loses its data folder while it runs, or cannot load it."""

from efface import Client
from efface.api.schemas import Chunk, Record
from efface.node.local import LocalCluster
from tests.cluster.traffic import wait_for
from tests.snapshots.living import contents

SETTINGS = {
    "shards": 2,
    "workers": 1,
    "stores": 1,
    "purge_interval_s": 0.5,
    "evict_after_s": 8,
    "snapshot_interval_s": 0,
}


def outcomes_of_erasing(client):
    erasure = client.erase("acme", "ada")
    erasure.wait(120)
    return {(each["name"], each["outcome"]) for each in client.certificate(erasure.ids[0])["custodians"]}


def test_a_node_whose_folder_goes_from_under_it_signs_nothing_and_says_why(tmp_path):
    with (
        LocalCluster(tmp_path / "nodes", **SETTINGS) as nodes,
        Client(nodes.client_toml, urls=nodes.urls[:2]) as client,
    ):
        nodes.wait_healthy()
        client.put_records("acme", [Record("ticket", ["ada"], [Chunk("a secret")])])
        nodes.data(2).rename(tmp_path / "unmounted")
        nodes.data(2).mkdir(exist_ok=True)
        outcomes = outcomes_of_erasing(client)
        assert ("n3", "revoked") in outcomes and ("n3", "verified") not in outcomes
        wait_for(lambda: nodes.exited() == [2], "the node to stop")
        assert "has gone from under the running node" in nodes.log_path(2).read_text()


def restart_with_a_spoilt_replica(nodes, aside):
    shards = nodes.data(0) / "shards"
    wait_for(lambda: any(path.suffix == ".seg" for path, _ in contents(shards)), "the write to reach the first node")
    nodes.kill(0)
    [replica] = {segment.parents[1] for segment in shards.rglob("*.seg")}
    replica.rename(aside)
    replica.symlink_to(replica)  # so that it cannot be listed
    nodes.start(0)


def test_the_first_node_is_revoked_if_its_store_ends_at_every_start(tmp_path):
    with (
        LocalCluster(tmp_path / "nodes", **SETTINGS) as nodes,
        Client(nodes.client_toml, urls=nodes.urls[1:]) as client,
    ):
        nodes.wait_healthy()
        client.put_records("acme", [Record("ticket", ["ada"], [Chunk("a secret")])])
        restart_with_a_spoilt_replica(nodes, tmp_path / "aside")
        assert ("n2", "verified") in outcomes_of_erasing(client)
        assert any("revoking n1" in nodes.log_path(node).read_text() for node in (1, 2))
        nodes.wait_healthy()  # the revocation has deleted that replica


def test_a_node_whose_store_ends_at_every_start_says_so_and_is_well_once_it_has_been_revoked(tmp_path):
    """The time to its eviction is short only once it has said so, or a slow start would race with that."""
    with (
        LocalCluster(tmp_path / "nodes", **SETTINGS | {"evict_after_s": 3600}) as nodes,
        Client(nodes.client_toml, urls=nodes.urls[1:]) as client,
    ):
        nodes.wait_healthy()
        client.put_records("acme", [Record("ticket", ["ada"], [Chunk("a secret")])])
        restart_with_a_spoilt_replica(nodes, tmp_path / "aside")
        wait_for(lambda: "store0 process keeps ending" in " ".join(client.cluster().problems), "the node to say so")
        client.put_settings({"evict_after_s": SETTINGS["evict_after_s"]})
        assert ("n2", "verified") in outcomes_of_erasing(client)
        assert any("revoking n1" in nodes.log_path(node).read_text() for node in (1, 2))
        nodes.wait_healthy()
