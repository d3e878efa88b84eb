"""Six real nodes of eleven go on without five voters, and with no operator."""

import contextlib

from efface import Client
from efface.base.errors import Unavailable
from efface.node.local import LocalCluster
from tests.cluster.live import within
from tests.cluster.test_membership import SMALL
from tests.cluster.traffic import record


def test_six_of_eleven_nodes_go_on_without_five_voters(tmp_path):
    def erases():
        with contextlib.suppress(Unavailable):
            return client.erase("a", "u1")

    with (
        LocalCluster(tmp_path, nodes=11, shards=1, **SMALL) as cluster,
        Client(cluster.client_toml, urls=cluster.urls[:4]) as client,
    ):
        cluster.wait_healthy()
        client.put_records("a", [record(1), record(2)])
        for node in range(4, 9):
            cluster.kill(node)
        assert within(120, erases)
        assert [bool(client.get_record("a", f"r{number}")) for number in (1, 2)] == [False, True]
