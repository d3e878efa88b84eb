"""`efface restore --folder` as an operator types it, on the folders of real nodes."""

import shutil

from efface import Client
from efface.node.local import LocalCluster
from tests.snapshots.living import QUICK, checked, contents, erase, files_with, summary, ticket, until
from tests.snapshots.test_restore import efface, restored

SAYS = "Writes since the folders were copied are missing"


def names_in(client) -> list[str]:
    return [name for name in ("gone", "joined", "kept", "late") if client.get_record("acme", f"id-{name}-end")]


def test_a_backup_and_later_folders_give_every_record_but_the_erased(tmp_path):
    old, backup = tmp_path / "old", tmp_path / "backup"
    with LocalCluster(old, encrypt=False, **QUICK) as cluster, Client(cluster.client_toml) as client:
        client.put_tenant("acme", shards=2)
        client.put_records("acme", [ticket(name, name) for name in ("gone", "joined", "kept")])
        client.put_artifacts("acme", [summary("mixed", "gone", "kept")])
        until(lambda: client.get_artifact("acme", "mixed"))
        cluster.kill(0)
        shutil.copytree(old / "n1/data", backup)
        cluster.start(0)
        cluster.wait_healthy()
        client.put_records("acme", [ticket("joined", "latecomer"), ticket("late", "late")])
        for subject in "gone", "latecomer":
            erase(client, old, "acme", subject)
        places = ["--snapshots", old / "snapshots", "--bundle", old / "recovery/bundle", "--key", old / "recovery.key"]
        folders = ["--folder", backup, "--folder", old / "n2/data"]
        node = "--node=127.0.0.1:28500"
        assert "is not lost" in efface("restore", tmp_path / "new", node, *places, *folders).output
    before = dict(contents(tmp_path))

    for arguments, said in (
        ([], "Give the nodes' data with --folder"),
        (["--without", "n3"], "need --folder"),
        (["--folder", old / "n2"], f"give {old / 'n2/data'}"),
        (folders, "add --without n3"),
        ([*folders, "--without", "n3"], "holds 1 tenant, 2 records, 2 chunks"),
    ):
        assert said in efface("restore", "--check", *places, *arguments).output
    folders += ["--without", "n3"]
    with (
        restored(tmp_path / "drill", "--drill", *places, *folders, size=1) as group,
        Client(group.client_toml) as drill,
    ):
        assert names_in(drill) == ["kept", "late"]
    assert {path: data for path, data in contents(tmp_path) if "drill" not in path.parts} == before

    with restored(tmp_path / "new", *places, *folders, says=SAYS) as group, Client(group.client_toml) as client:
        assert names_in(client) == ["kept", "late"]
        assert until(lambda: client.get_artifact("acme", "mixed")).text == "wordskeptend"
        outcomes = checked(erase(client, tmp_path / "new", "acme", "late")[0], tmp_path / "new")
        assert [outcomes[name].outcome for name in ("n1", "n4", "snapshots")] == ["abandoned", "verified", "verified"]
    for word in "wordsgoneend", "wordsjoinedend", "wordslateend":
        assert not files_with(tmp_path / "new", word) + files_with(old / "snapshots", word)
    assert all(before[path] == data for folder in (backup, old / "n2") for path, data in contents(folder))


def test_a_check_counts_no_deleted_record(tmp_path):
    old = tmp_path / "old"
    with LocalCluster(old, 1, **QUICK) as cluster, Client(cluster.client_toml) as client:
        client.put_records("acme", [ticket("kept", "kept"), {"id": "deleted", "deleted": True}])
        client.create_snapshot()
    places = ["--snapshots", old / "snapshots", "--bundle", old / "recovery/bundle", "--key", old / "recovery.key"]
    for folders in [], ["--folder", old / "n1/data"]:
        assert "holds 1 tenant, 1 record, 1 chunk" in efface("restore", "--check", *places, *folders).output


def test_two_nodes_of_three_go_on_in_new_places_when_both_are_destroyed(tmp_path):
    """A power cut has taken the end of their own copies of the log, so only their etcd has the erasure."""
    old, synced = tmp_path / "old", tmp_path / "synced"
    with LocalCluster(old, **QUICK) as cluster, Client(cluster.client_toml) as client:
        client.put_records("acme", [ticket(name, name) for name in ("gone", "kept")])
        client.create_snapshot()
        cluster.stop(0)
        shutil.copytree(old / "n1/data/control", synced, ignore=shutil.ignore_patterns("shards"))
        cluster.start(0)
        cluster.wait_healthy()
        client.put_records("acme", [ticket("late", "late")])
        certificate, _ = erase(client, old, "acme", "gone")
    for name in "recovery", "snapshots", "n3":
        shutil.rmtree(old / name)
    for control in old.glob("n?/data/control"):
        for path in control.glob("*.db*"):
            path.unlink()
        shutil.copytree(synced, control, dirs_exist_ok=True)
    given = ["--snapshots", tmp_path / "snapshots", "--bundle", tmp_path / "bundle", "--key", old / "recovery.key"]
    given += ["--folder", old / "n1/data", "--folder", old / "n2/data", "--without", "n3"]
    assert "add --without bundle" in efface("restore", "--check", *given).output
    given += ["--without", "bundle", "--trust-backup"]
    with restored(tmp_path / "new", *given, says=SAYS) as new, Client(new.client_toml) as client:
        assert names_in(client) == ["kept", "late"]
        assert client.certificate(certificate["erasure"])["completed_at"] == certificate["completed_at"]
        listed = erase(client, tmp_path / "new", "acme", "late")[0]["custodians"]
        assert {one["outcome"] for one in listed if one["name"] == "snapshots"} == {"abandoned", "verified"}
        assert client.create_snapshot().state == "ready"
