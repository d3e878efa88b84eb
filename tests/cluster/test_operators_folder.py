"""What the commands that change the nodes leave in DIR: client.toml, removed.txt and cluster.pub."""

import tomllib

import apsw
from msgspec import UNSET

from efface import Client
from efface.base.config import layout
from efface.cli import membership
from efface.node.local import LocalCluster
from efface.proof.certificate import head_at, issue
from efface.proof.completion import Completion, custodians_digest, leaf
from efface.proof.merkle import MerkleLog
from efface.proof.receipt import Signer
from tests.cluster.test_identity import certify, verified
from tests.cluster.test_membership import SMALL, admit, command, settled


def listed_urls(cluster):
    return set(tomllib.loads(cluster.client_toml.read_text())["urls"])


def made_up(*configs):
    """A certificate for an erasure that never was, signed with the keys in these nodes' folders."""
    signers = [
        Signer(one.cluster_id, one.me.name, one.node_signing_key, lambda one=one: one.admissions[one.me.name], bytes)
        for one in configs
    ]
    completion = Completion(configs[0].cluster_id, bytes(16), "subject", 9, 1, 2, None, [], {}, [], UNSET, UNSET)
    log = MerkleLog(apsw.Connection(":memory:"))
    index = log.append([leaf(completion, custodians_digest([]))])
    return issue(completion, index, log, signers[0], [head_at(log.size, log, other) for other in signers[1:]])


def test_two_nodes_that_have_left_sign_no_certificate(tmp_path):
    folder, key, earlier = tmp_path / "cluster", tmp_path / "cluster/cluster.pub", tmp_path / "earlier.pub"
    with LocalCluster(folder, nodes=4, shards=1, **SMALL) as cluster, Client(cluster.client_toml) as client:
        earlier.write_bytes(key.read_bytes())
        with Client(cluster.client_toml, urls=cluster.urls[:1]) as first:
            certificates = [certify(first, "before")]
            command(cluster, "remove", "n1", "--yes")
        admit(cluster, "replace", "--yes", "n2")
        forged = made_up(*cluster.configs[:2])
        assert verified(tmp_path, forged, earlier).exit_code == 0
        assert "only nodes that have left the cluster have signed it: n1, n2" in verified(tmp_path, forged, key).output
        certificates.append(certify(client, "meanwhile"))
        settled(cluster, "n3", "n4", "n5")
        for certificate in *certificates, certify(client, "after"):
            assert [verified(tmp_path, certificate, either).exit_code for either in (key, earlier)] == [0, 0]


def test_replace_after_add_is_refused(tmp_path):
    with LocalCluster(tmp_path, shards=1, **SMALL) as cluster:
        command(cluster, "add", address := cluster.reserve())
        assert "admitted already" in command(cluster, "replace", "n1", address, "--yes", exit_code=1)
        assert listed_urls(cluster) >= set(cluster.urls) and len(layout.load_nodes(tmp_path)) == 4


def test_the_client_file_keeps_a_running_node_while_all_are_replaced(tmp_path):
    with LocalCluster(tmp_path, shards=1, **SMALL) as cluster:
        for name in "n1", "n2":
            command(cluster, "replace", name, cluster.reserve(), "--yes")
        assert "start a new node first" in command(cluster, "replace", "n3", cluster.reserve(), "--yes", exit_code=1)
        assert listed_urls(cluster) & set(cluster.urls)


def test_a_replace_that_is_called_off_keeps_the_old_node(tmp_path):
    with LocalCluster(tmp_path, shards=1, **SMALL) as cluster:
        command(cluster, "replace", "n1", cluster.reserve(), "--yes")
        command(cluster, "remove", "n4", "--yes")
        assert listed_urls(cluster) == set(cluster.urls)
        assert [config.me.name for config in layout.load_nodes(tmp_path)] == ["n1", "n2", "n3"]


def test_a_lone_node_takes_no_third_before_the_second_has_started(tmp_path, monkeypatch):
    monkeypatch.setattr(membership, "START_S", 0.0)
    folder, key = tmp_path / "cluster", tmp_path / "cluster/cluster.pub"
    with LocalCluster(folder, nodes=1, shards=1, **SMALL) as cluster, Client(cluster.client_toml) as client:
        command(cluster, "add", address := cluster.reserve())
        command(cluster, "add", address)
        assert "start n2 first" in command(cluster, "add", cluster.reserve(), exit_code=1)
        assert verified(tmp_path, certify(client, "first"), key).exit_code == 0
        command(cluster, "remove", "n2", "--yes", "--wait")
        assert verified(tmp_path, certify(client, "second"), key).exit_code == 0
