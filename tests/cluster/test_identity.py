"""What a node's folder opens in a real cluster with TLS, before and after the node is removed."""

import contextlib
import http.client
import json
import shutil
import subprocess
import sys

import pytest
import uvloop
from click.testing import CliRunner
from msgspec.structs import replace

from efface import Client
from efface.api.schemas import NewKeys
from efface.base.config import pki
from efface.base.config.settings import ETCD_CLIENT_PORT, ETCD_PEER_PORT, load
from efface.base.errors import Refused, Unavailable
from efface.base.net.rpc import Address
from efface.base.net.tcp import TcpNetwork
from efface.base.notices import Checkup
from efface.cli.main import main
from efface.cluster.keys import keeper
from efface.cluster.keys.data_key import GetDataKey
from efface.node.local import LocalCluster
from tests.cluster.test_membership import SMALL, admit, command, settled, stops_by_itself
from tests.cluster.traffic import wait_for

ROLES = ("supervisor", "log", "coordinator", "serve", "store")
EVERY_PORT = {*ROLES, "etcd client", "etcd peer"}


def answers(folder, node, calls):
    """The names of those calls that `node` answers for a node's folder."""

    async def ask():
        network = TcpNetwork(replace(config := load(folder), data=folder / "none"), Address(config.me.name, "log"))
        network.learn(node.name, node.host, node.port)
        answered = set()
        for role, call in calls.items():
            with contextlib.suppress(Unavailable):
                await network.call(Address(node.name, role), call, 30)
                answered.add(role)
        await network.close()
        return answered

    return uvloop.run(ask())


def opened(folder, node):
    found = answers(folder, node, dict.fromkeys(ROLES, Checkup([])))
    for name, offset in (("etcd client", ETCD_CLIENT_PORT), ("etcd peer", ETCD_PEER_PORT)):
        tls = pki.peer_context(folder, server=False)
        connection = http.client.HTTPSConnection(node.host, node.port + offset, timeout=30, context=tls)
        with contextlib.suppress(OSError), contextlib.closing(connection):
            connection.request("GET", "/version")
            if b"etcdserver" in connection.getresponse().read():
                found.add(name)
    return found


def copy_of(folder, to):
    return shutil.copytree(folder, to, ignore=shutil.ignore_patterns("data"))


def verified(tmp_path, certificate, key):
    (tmp_path / "certificate.json").write_text(json.dumps(certificate))
    return CliRunner().invoke(main, ["verify", str(tmp_path / "certificate.json"), "--key", str(key)])


def certify(client, subject):
    client.put_records("acme", [{"id": f"of-{subject}", "subjects": [subject], "chunks": [{"text": "hello"}]}])
    (erasure,) = client.erase("acme", subject).wait(90)
    return client.certificate(erasure.id)


def test_a_removed_nodes_folder_opens_no_port(tmp_path):
    folder = tmp_path / "cluster"
    with LocalCluster(folder, nodes=4, shards=1, tls=True, **SMALL) as cluster:
        first = cluster.configs[0].me
        before_renewal = copy_of(folder / "n4", tmp_path / "earlier")
        command(cluster, "rotate-certs")
        copies = [before_renewal, copy_of(folder / "n4", tmp_path / "later")]
        for copy in copies:
            assert opened(copy, first) == EVERY_PORT
        assert not answers(copies[0], first, {"coordinator": GetDataKey()})

        command(cluster, "remove", "n4", "--yes", "--wait")
        stops_by_itself(cluster, 3)
        for config in cluster.configs[:3]:
            wait_for(lambda me=config.me: not opened(copies[0], me), "every port to shut")
            assert not opened(copies[1], config.me)
        assert opened(folder / "n2", first) == EVERY_PORT

        cluster.stop(0, 1, 2)
        cluster.start(0)  # alone, so that it can ask nobody
        wait_for(lambda: "supervisor" in opened(folder / "n2", first), "the node to listen")
        assert not opened(copies[1], first)


def test_a_removed_nodes_folders_lose_the_key_with_which_it_signed(tmp_path):
    """n4 leaves in good order, and n5 is down. Only the operator's command can reach the folder of that one."""
    folder = tmp_path / "cluster"

    def can_sign(node):
        return load(folder / f"n{node + 1}").node_signing_key == cluster.configs[node].node_signing_key

    with LocalCluster(folder, nodes=5, shards=1, **SMALL) as cluster, Client(cluster.client_toml) as client:
        client.remove_node("n4")
        stops_by_itself(cluster, 3)
        assert not can_sign(3)
        cluster.stop(4)
        client.put_settings({"evict_after_s": 10})
        command(cluster, "remove", "n5", "--yes", "--wait")
        assert list(filter(can_sign, range(5))) == [0, 1, 2]
        assert verified(tmp_path, certify(client, "first"), folder / "cluster.pub").exit_code == 0
        started = subprocess.run(
            [sys.executable, "-m", "efface", "node", folder / "n5"], capture_output=True, timeout=120
        )
        assert started.returncode == 0 and b"has been removed" in started.stderr + started.stdout
        assert not list((cluster.configs[4].data / keeper.FOLDER).glob("*"))


def test_certificates_outlive_growth_and_a_change_of_key(tmp_path):
    folder, key = tmp_path / "cluster", tmp_path / "cluster/cluster.pub"
    with LocalCluster(folder, nodes=1, shards=1, **SMALL) as cluster, Client(cluster.client_toml) as client:
        alone = certify(client, "first")
        admit(cluster, "add")
        admit(cluster, "add")
        settled(cluster, "n1", "n2", "n3")
        grown = certify(client, "second")
        assert "signed by n1\n" in verified(tmp_path, alone, key).output
        assert " and n" in verified(tmp_path, grown, key).output

        earlier = shutil.copy(key, tmp_path / "earlier.pub")
        (folder / "signing.key").unlink()
        assert "rotate-keys" in command(cluster, "add", cluster.reserve(), exit_code=1)
        before = client.keys()
        command(cluster, "rotate-keys")
        late_try = NewKeys(before.authority, {name: node.admission for name, node in before.nodes.items()})
        with pytest.raises(Refused, match="has been replaced"):
            client.rotate_keys(late_try)
        rotated = certify(client, "third")
        for certificate in (alone, grown, rotated, client.certificate(alone["erasure"])):
            assert verified(tmp_path, certificate, key).exit_code == 0
        assert "not endorsed" in verified(tmp_path, rotated, earlier).output
        assert [entry.action for entry in client.audit()].count("rotate_keys") == 1
        admit(cluster, "add")
        settled(cluster, "n1", "n2", "n3", "n4")


def test_monitoring_needs_only_its_own_role_and_look_ups_are_listed(tmp_path):
    with LocalCluster(tmp_path, nodes=1, shards=1, **SMALL) as cluster, Client(cluster.client_toml) as admin:
        token, officer = admin.create_token("metrics"), admin.create_token("audit")
        me = cluster.configs[0].me
        statuses = {}
        for path in ("/metrics", "/v1/cluster", "/v1/erasures", "/v1/tenants/acme/lineage?subject=u"):
            with contextlib.closing(http.client.HTTPConnection(me.host, me.port, timeout=30)) as connection:
                connection.request("GET", path, headers={"Authorization": f"Bearer {token.token}"})
                statuses[path] = connection.getresponse().status
        assert list(statuses.values()) == [200, 403, 403, 403]
        with Client(cluster.client_toml, token=officer.token) as client:
            client.preview("acme", "ada@example.com", "bob@example.com")
        shown = CliRunner().invoke(main, ["audit", "--config", str(cluster.client_toml)]).output
        assert "preview: 1 call, 2 targets" in shown and "lineage: forbidden" in shown and "ada" not in shown


def test_a_removal_ends_only_once_the_nodes_open_connections_to_etcd_are_closed(tmp_path):
    def is_answered(connection):
        with contextlib.suppress(OSError, http.client.HTTPException):
            connection.request("GET", "/version")
            return b"etcdserver" in connection.getresponse().read()
        return False

    with LocalCluster(tmp_path, nodes=4, shards=1, **SMALL) as cluster, contextlib.ExitStack() as stack:
        tls = pki.peer_context(cluster.configs[3].folder, server=False)
        connections = [
            http.client.HTTPSConnection(config.me.host, config.me.port + port, timeout=30, context=tls)
            for config in cluster.configs[:3]
            for port in (ETCD_CLIENT_PORT, ETCD_PEER_PORT)
        ]
        for connection in connections:
            stack.callback(connection.close)
            assert is_answered(connection)
        command(cluster, "remove", "n4", "--yes", "--wait")
        assert not any(map(is_answered, connections))
        settled(cluster, "n1", "n2", "n3")
        restarts = [cluster.log_path(node).read_text().count("starting etcd again") for node in range(3)]
        assert restarts == [1, 1, 1]
