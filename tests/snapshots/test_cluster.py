"""Snapshots on real clusters."""

import re
import shutil
import signal

import pytest

from efface import Client
from efface.api.schemas import Target
from efface.base.config import settings
from efface.base.errors import Refused, Unavailable
from efface.node.local import LocalCluster
from tests.snapshots.living import QUICK, erase, files_with, summary, ticket, until
from tests.snapshots.servers import SERVERS
from tests.snapshots.test_restore import efface


def metric(cluster, name):
    pages = [cluster._get(node, "/metrics").decode() for node in range(len(cluster.configs))]
    return sum(float(re.search(rf"^{name} (\S+)", page, re.M)[1]) for page in pages)


def mount_snapshots(cluster, nodes):
    """Every node looks for the snapshots in its own folder, and only the first few find the shared ones there."""
    (cluster.folder / "snapshots").mkdir()
    for config in cluster.configs:
        node_file = config.folder / settings.NODE_FILE
        node_file.write_text(node_file.read_text().replace("../snapshots", "mount"))
    for config in cluster.configs[:nodes]:
        (config.folder / "mount").symlink_to(cluster.folder / "snapshots")


def test_an_erasure_takes_the_bytes_out_of_every_snapshot_and_a_rebuild_brings_none_back(tmp_path):
    with LocalCluster(tmp_path, encrypt=False, **QUICK) as cluster, Client(cluster.client_toml) as client:
        client.put_tenant("acme", shards=3)
        bystanders = [f"b{n}" for n in range(300)]
        client.put_records("acme", [ticket(name, name) for name in ("gone", "joined", *bystanders)])
        client.put_records("leaver", [ticket("left", "u1")])
        client.put_artifacts("acme", [summary("s1", "joined", "b1"), summary("s2", "gone")])
        until(lambda: client.get_artifact("acme", "s1") and client.get_artifact("acme", "s2"))
        first = client.create_snapshot()
        client.put_records("acme", [ticket("joined", "latecomer", text="wordssecondend"), ticket("newer", "u2")])
        assert (first.state, client.create_snapshot().state) == ("ready", "ready")
        erased = ["wordsgoneend", "id-gone-end", "wordsjoinedend", "wordssecondend", "latecomer", "wordsleftend"]
        assert all(files_with(tmp_path / "snapshots", text) for text in erased)

        for tenant, target in (("acme", "gone"), ("acme", "latecomer"), ("leaver", Target(everything=True))):
            certificate, custodians = erase(client, tmp_path, tenant, target)
            assert custodians["snapshots"].outcome == "verified"
            assert certificate["removed"]["snapshot_items"] > 0
        assert not any(files_with(tmp_path, text) for text in erased)
        assert files_with(tmp_path / "snapshots", "wordsb1end")

        operation = client.rebuild(first.id, wait=False)
        with pytest.raises(Refused, match="being filled"):
            client.delete_snapshot(first.id)
        assert client.rebuild(first.id, wait=False).id == operation.id
        client.put_records("acme", [ticket("meanwhile", "u3")])
        assert (rebuilt := client.rebuild(first.id)).state == "done"
        assert client.cancel_rebuild(rebuilt.id).state == "done"
        assert metric(cluster, "efface_snapshot_items_loaded_total") >= 3 * len(bystanders)
        assert metric(cluster, "efface_items_levelled_total") < len(bystanders)
        assert not any(files_with(tmp_path, text) for text in erased)
        for url in cluster.urls:
            with Client(cluster.client_toml, urls=[url]) as one:
                assert all(one.get_record("acme", f"id-{name}-end") for name in ("newer", "meanwhile", "b0", "b299"))
                assert not one.get_record("acme", "id-joined-end")
        assert until(lambda: client.get_artifact("acme", "s1")).text == "wordsb1end"

        for snapshot in client.snapshots():
            client.delete_snapshot(snapshot.id)
        until(lambda: not files_with(tmp_path / "snapshots", "words"))
        subjects = iter(bystanders)
        until(lambda: "snapshots" not in erase(client, tmp_path, "acme", next(subjects))[1])


def test_another_node_takes_the_archive_over_and_an_unreachable_one_is_named(tmp_path):
    with LocalCluster(tmp_path, evict_after_s=2, **QUICK) as cluster:
        cluster.wait_healthy()
        with Client(cluster.client_toml, urls=cluster.urls[1:]) as client:
            client.put_records("acme", [ticket(name, name) for name in "abc"])
            assert client.create_snapshot().state == "ready"
            assert not files_with(tmp_path, "wordsaend")

            (tmp_path / "snapshots").rename(tmp_path / "unmounted")
            (tmp_path / "snapshots").touch()
            with pytest.raises(Unavailable, match="snapshots' place"), Client(cluster.client_toml, retry_s=1) as hasty:
                hasty.erase("acme", "a")
            assert not client.get_record("acme", "id-a-end")
            assert until(lambda: [problem for problem in client.cluster().problems if "snapshots" in problem])
            (tmp_path / "snapshots").unlink()
            (tmp_path / "unmounted").rename(tmp_path / "snapshots")
            client.erase("acme", "a").wait(90)

            cluster.signal(0, signal.SIGSTOP)
            certificate, custodians = erase(client, tmp_path, "acme", "b")
            assert (custodians["n1"].outcome, certificate["removed"]["snapshot_items"]) == ("revoked", 1)
            cluster.signal(0, signal.SIGCONT)
            cluster.wait_healthy()
            assert client.rebuild(client.create_snapshot().id).state == "done"
            assert [bool(client.get_record("acme", f"id-{name}-end")) for name in "abc"] == [False, False, True]


def test_a_folder_that_the_nodes_do_not_share_fails_the_snapshot_and_no_erasure(tmp_path):
    cluster = LocalCluster(tmp_path, encrypt=False, **QUICK)
    mount_snapshots(cluster, nodes=2)
    with cluster, Client(cluster.client_toml) as client:
        client.put_records("acme", [ticket("a", "a")])
        snapshot = client.create_snapshot()
        assert snapshot.state == "failed"
        assert re.match("n3 cannot see .* must share both", snapshot.detail)
        assert not files_with(tmp_path / "snapshots", "words")
        assert until(lambda: [text for text in client.cluster().warnings if "n3 cannot see" in text])
        assert erase(client, tmp_path, "acme", "a")[1].keys() == {"n1", "n2", "n3"}
        with pytest.raises(Refused, match="is failed"):
            client.rebuild(snapshot.id)


def test_a_bucket_without_credentials_fails_the_snapshot_and_no_process(tmp_path, monkeypatch):
    monkeypatch.delenv("AWS_ENDPOINT_URL", raising=False)
    cluster = LocalCluster(tmp_path, nodes=1, snapshot_dir="s3://efface/snapshots", **QUICK)
    with cluster, Client(cluster.client_toml) as client:
        client.put_records("acme", [ticket("a", "a")])
        taken = client.create_snapshot(wait=False)
        until(lambda: client.snapshots()[0].state == "failed")
        assert [(one.id, "AWS_ENDPOINT_URL" in one.detail) for one in client.snapshots()] == [(taken.id, True)]
        assert erase(client, tmp_path, "acme", "a")[1].keys() == {"n1"}


def test_the_age_of_snapshots_grows_while_none_can_be_taken(tmp_path):
    with LocalCluster(tmp_path, nodes=1, **QUICK) as cluster:
        until(lambda: metric(cluster, "efface_snapshot_age_seconds") > 1)


def test_the_leader_stands_in_for_a_node_that_does_not_share_the_folder(tmp_path):
    cluster = LocalCluster(tmp_path, nodes=4, **QUICK | {"shards": 4})
    assert "n4" not in cluster.configs[0].control
    mount_snapshots(cluster, nodes=3)
    with cluster, Client(cluster.client_toml) as client:
        client.put_tenant("acme", shards=4)
        client.put_records("acme", [ticket(f"r{n}", f"u{n % 2}") for n in range(100)])
        assert client.rebuild(client.create_snapshot().id).state == "done"
        assert metric(cluster, "efface_snapshot_items_loaded_total") == 3 * 100
        assert erase(client, tmp_path, "acme", "u0")[0]["removed"]["snapshot_items"] == 50
        assert not (cluster.configs[3].folder / "mount").exists()


@pytest.mark.parametrize("server", SERVERS)
def test_the_schedule_and_its_retention_in_a_bucket(tmp_path, server, request, monkeypatch):
    for name, value in request.getfixturevalue(server).items():
        monkeypatch.setenv(name, value)
    places = {"snapshot_dir": "s3://efface/scheduled/snapshots", "bundle_path": "s3://efface/scheduled/bundle"}
    cluster = LocalCluster(tmp_path, nodes=1, snapshot_interval_s=1, snapshot_keep=2, **places, **QUICK)
    with cluster, Client(cluster.client_toml) as client:
        client.put_records("acme", [ticket("a", "a")])
        asked = client.create_snapshot()
        assert asked.state == "ready"
        earliest = until(lambda: [s.id for s in client.snapshots() if s.id != asked.id and s.state == "ready"])[-1]
        until(lambda: earliest not in [snapshot.id for snapshot in client.snapshots()])
        assert asked.id in [snapshot.id for snapshot in client.snapshots()]
        assert erase(client, tmp_path, "acme", "a")[0]["removed"]["snapshot_items"] == 1
        with pytest.raises(Refused, match="needs 3 nodes"):
            client.rebuild(asked.id)


def test_a_lost_file_is_replaced_unasked_and_holds_up_no_erasure(tmp_path):
    with LocalCluster(tmp_path, nodes=1, **QUICK) as cluster, Client(cluster.client_toml) as client:
        client.put_records("acme", [ticket("a", "a"), ticket("b", "b")])
        client.create_snapshot()
        for path in tmp_path.glob("snapshots/content-*/*/*"):
            path.unlink()
        assert erase(client, tmp_path, "acme", "a")[1]["snapshots"].outcome == "verified"
        repaired, damaged = client.snapshots()
        assert (repaired.state, damaged.state) == ("ready", "failed") and "2 items of acme" in damaged.detail
        assert erase(client, tmp_path, "acme", "b")[0]["removed"]["snapshot_items"] == 1


def test_deleting_every_snapshot_abandons_an_archive_that_is_destroyed(tmp_path):
    with LocalCluster(tmp_path, nodes=1, **QUICK) as cluster, Client(cluster.client_toml) as client:
        client.put_records("acme", [ticket("a", "a")])
        snapshot = client.create_snapshot()
        cluster.stop()
        shutil.rmtree(tmp_path / "snapshots")
        cluster.start(0)
        cluster.wait_ready()
        with pytest.raises(Unavailable, match="snapshots' place"), Client(cluster.client_toml, retry_s=1) as hasty:
            hasty.erase("acme", "a")
        until(lambda: any("delete every" in problem for problem in client.cluster().problems))
        client.delete_snapshot(snapshot.id)
        assert erase(client, tmp_path, "acme", "a")[1]["snapshots"].outcome == "abandoned"
        assert client.create_snapshot().state == "ready"


def test_init_says_when_separate_machines_are_given_no_place_for_backups(tmp_path):
    nodes = [f"--node=192.0.2.{number}:7700" for number in (1, 2, 3)]
    assert "the cluster will take no data" in efface("init", tmp_path / "a", *nodes).output
    assert "there are no backups" in efface("init", tmp_path / "d", *nodes, "--set=bundle_path=/mnt/bundle").output
    assert "no longer a setting" in efface("init", tmp_path / "c", *nodes, "--set=require_bundle=false").output
    places = ["--set=snapshot_dir=s3://backups/snapshots", "--set=bundle_path=/mnt/bundle"]
    assert "backups" not in efface("init", tmp_path / "b", *nodes, *places).output
