"""Real nodes, of which one loses its data folder while it runs, or cannot load it."""

import os
import signal

from efface import Client
from efface.api.schemas import Chunk, Record
from efface.node.local import LocalCluster
from tests.cluster.test_sick_nodes import pid_of
from tests.cluster.traffic import wait_for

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


def test_the_first_node_is_revoked_if_its_store_ends_at_every_start(tmp_path):
    with (
        LocalCluster(tmp_path / "nodes", **SETTINGS) as nodes,
        Client(nodes.client_toml, urls=nodes.urls[1:]) as client,
    ):
        nodes.wait_healthy()
        client.put_records("acme", [Record("ticket", ["ada"], [Chunk("a secret")])])
        # Not the whole node, whose slow start would count towards its eviction before it could say anything.
        os.kill(store := pid_of(nodes, 0, "efface-store"), signal.SIGSTOP)
        [replica] = {segment.parents[1] for segment in (nodes.data(0) / "shards").rglob("*.seg")}
        replica.rename(tmp_path / "aside")
        replica.symlink_to(replica)  # so that it cannot be listed
        os.kill(store, signal.SIGKILL)
        wait_for(lambda: "store0 process keeps ending" in " ".join(client.cluster().problems), "the node to say so")
        assert ("n2", "verified") in outcomes_of_erasing(client)
        assert any("revoking n1" in nodes.log_path(node).read_text() for node in (1, 2))
        replica.unlink(missing_ok=True)
        nodes.wait_healthy()
