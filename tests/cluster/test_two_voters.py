"""etcd takes one voter at a time, so a cluster that grows to three has two for a moment."""

import contextlib

import pytest

from efface import Client
from efface.api.schemas import Chunk, Record
from efface.base.config import layout
from efface.base.errors import Unavailable
from efface.cluster.etcd.process import RAFT_FOLDER
from efface.node.local import LocalCluster
from tests.cluster.test_membership import SMALL, admit, command, start_newest
from tests.cluster.traffic import wait_for


@pytest.mark.parametrize("lost", [0, 1])
def test_two_of_three_go_on_if_a_voter_is_lost_before_the_third_votes(tmp_path, lost):
    def erase():
        with contextlib.suppress(Unavailable):
            return client.erase("t", "ada")

    with LocalCluster(tmp_path, nodes=1, shards=1, **SMALL) as cluster:
        with Client(cluster.client_toml) as client:
            client.put_records("t", [Record(who, [who], [Chunk("paper")]) for who in ("ada", "bob", "eve")])
            client.erase("t", "eve")
            admit(cluster, "add")
            command(cluster, "add", cluster.reserve())
            obstacle = layout.load_nodes(cluster.folder)[-1].data / RAFT_FOLDER  # which it cannot wipe, as it must
            obstacle.parent.mkdir(parents=True)
            (empty := tmp_path / "empty").mkdir()
            obstacle.symlink_to(empty)
            start_newest(cluster)
            wait_for(lambda: "has caught up, and votes" in cluster.log_path(1).read_text(), "the second voter")
            wait_for(lambda: not (now := client.cluster()).changes and "shares" not in str(now.problems), "the copies")
        cluster.kill(lost)
        obstacle.unlink()
        with Client(cluster.client_toml, urls=[cluster.urls[1 - lost], cluster.urls[2]]) as client:
            wait_for(erase, "an erasure")
            client.put_records("t", [Record("cy", ["cy"], [Chunk("paper")])])
            assert sorted(hit.record for hit in client.search("t", text="paper").hits) == ["bob", "cy"]
            cluster.start(lost)
            cluster.wait_healthy()
            client.erase("t", "ada").wait(60)
