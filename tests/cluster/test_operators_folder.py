"""What the commands that change the nodes leave in DIR: client.toml, removed.txt and cluster.pub."""

import tomllib

import apsw
import pytest
from msgspec import UNSET

from efface import Client
from efface.base.config import layout
from efface.base.errors import Unavailable
from efface.cli import membership
from efface.node.local import LocalCluster
from efface.proof.certificate import head_at, issue
from efface.proof.completion import Completion, custodians_digest, leaf
from efface.proof.merkle import MerkleLog
from efface.proof.receipt import Signer
from tests.cluster.test_identity import certify, verified
from tests.cluster.test_membership import SMALL, admit, command, settled, start_newest
from tests.cluster.traffic import wait_for
from tests.set_up import founding_two_nodes


def listed_urls(cluster):
    return set(tomllib.loads(cluster.client_toml.read_text())["urls"])


def made_up(*configs):
    """A certificate for an erasure that never was, signed with all the keys that these nodes had while they ran."""
    signers = [
        Signer(
            one.cluster_id,
            one.me.name,
            one.node_signing_key,
            lambda one=one: one.admissions[one.me.name],
            bytes,
            lambda one=one: one.certificate_secret,
        )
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


@pytest.mark.parametrize("nodes", [2, 3])
@founding_two_nodes
def test_the_client_file_keeps_two_running_nodes_while_all_are_replaced(tmp_path, nodes):
    with LocalCluster(tmp_path, nodes=nodes, shards=1, **SMALL) as cluster:
        command(cluster, "replace", "n1", cluster.reserve(), "--yes")
        assert "one node is replaced at" in command(cluster, "replace", "n2", cluster.reserve(), "--yes", exit_code=3)
        assert len(listed_urls(cluster) & set(cluster.urls)) == 2


def test_remove_deletes_the_folder_of_an_add_that_got_no_clear_answer(tmp_path, monkeypatch):
    def unavailable(*_):
        raise Unavailable("n3 does not answer")

    monkeypatch.setattr(Client, "add_node", unavailable)
    with LocalCluster(tmp_path, nodes=1, shards=1, **SMALL) as cluster:
        command(cluster, "add", cluster.reserve(), exit_code=3)
        assert (tmp_path / "n2").exists()
        assert "only its folder is deleted" in command(cluster, "remove", "n2", "--yes")
        assert not (tmp_path / "n2").exists() and listed_urls(cluster) == set(cluster.urls)


def test_remove_speaks_of_no_key_without_encryption(tmp_path):
    with LocalCluster(tmp_path, nodes=4, shards=1, encrypt=False, **SMALL) as cluster:
        told = command(cluster, "remove", "n4", "--yes", "--wait")
        assert "destroy its disk" in told and "key is destroyed" not in told
        assert "withdraw its access to the recovery bundle" in told


def test_add_says_why_the_second_node_is_kept_out(tmp_path, monkeypatch):
    monkeypatch.setattr(membership, "START_S", 0.0)
    with LocalCluster(tmp_path, nodes=1, shards=1, **SMALL) as cluster, Client(cluster.client_toml) as client:
        certify(client, "first")
        assert client.create_snapshot().state == "ready"
        (tmp_path / "snapshots").rename(tmp_path / "unmounted")
        admit(cluster, "add")
        wait_for(lambda: "does not join" in " ".join(client.cluster().problems), "n2 to be kept out")
        told = command(cluster, "add", cluster.reserve(), exit_code=1)
        assert "n2: it does not join until it sees the snapshots" in told and "start n2" not in told


def test_a_replace_that_is_called_off_keeps_the_old_node(tmp_path):
    with LocalCluster(tmp_path, shards=1, **SMALL) as cluster:
        command(cluster, "replace", "n1", cluster.reserve(), "--yes")
        command(cluster, "remove", "n4", "--yes")
        assert listed_urls(cluster) == set(cluster.urls)
        assert [config.me.name for config in layout.load_nodes(tmp_path)] == ["n1", "n2", "n3"]


def test_remove_follows_a_replacement_whose_new_node_has_yet_to_start(tmp_path, monkeypatch):
    """As on Kubernetes, where the pod is still being scheduled when the chart has been applied."""

    def start_once_awaited(line: str) -> None:
        if "waiting for n4 to start" in line and len(cluster.configs) == 3:
            start_newest(cluster)

    monkeypatch.setattr(membership, "remark", start_once_awaited)
    with LocalCluster(tmp_path, shards=1, **SMALL) as cluster:
        command(cluster, "replace", "n1", cluster.reserve(), "--yes")
        assert "add one first" in command(cluster, "remove", "n2", "--yes", exit_code=1)
        told = command(cluster, "remove", "n1", "--yes", "--wait")
        assert "once its replacement has started" in told and "n1 is removed" in told
        settled(cluster, "n2", "n3", "n4")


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
