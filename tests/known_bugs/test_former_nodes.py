"""A node that has been removed still reaches the cluster."""

import contextlib
import http.client

from efface.base.config import pki
from efface.base.config.settings import ETCD_CLIENT_PORT
from tests.cluster.live import efface, own_cluster, within
from tests.known_bugs.marks import known_bug
from tests.set_up import need


@known_bug("removed_node_keeps_etcd_connection", strict=False)
def test_a_removed_nodes_open_connection_to_etcd_is_closed(tmp_path):
    with own_cluster(tmp_path, 4, shards=1) as (nodes, _):
        voter, tls = nodes.configs[0].me, pki.peer_context(nodes.configs[3].folder, server=False)
        connection = http.client.HTTPSConnection(voter.host, voter.port + ETCD_CLIENT_PORT, timeout=30, context=tls)

        def is_answered():
            with contextlib.suppress(OSError, http.client.HTTPException):
                connection.request("GET", "/version")
                return b"etcdserver" in connection.getresponse().read()
            return False

        with contextlib.closing(connection):
            need(is_answered(), "a member to be answered")
            need(efface(nodes, "cluster", "remove", nodes.folder, "n4", "--yes", "--wait").exit_code == 0, "a removal")
            assert within(15, lambda: not is_answered())
