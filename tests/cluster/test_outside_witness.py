"""The recovery bundle as the witness of real nodes whose power, volumes or folders all fail at once."""

import asyncio
import shutil
import signal
import time
from unittest.mock import AsyncMock, patch

import pytest
from click.testing import CliRunner

from efface import Client
from efface.base.errors import Unavailable
from efface.bundle import succession
from efface.bundle.stores.folder import FolderStore
from efface.bundle.tail import Bundle
from efface.cli.main import main
from efface.cluster.etcd.notes import memory_path
from efface.node.local import LocalCluster, NodeGroup
from tests.snapshots.living import QUICK, erase, mount_again, ticket, until
from tests.snapshots.test_restore import restored

NODES = range(3)


def cut_power(cluster) -> None:
    for node, config in enumerate(cluster.configs):
        cluster.kill(node)
        memory_path(config.cluster_id, config.me.name).unlink(missing_ok=True)


def is_refused(cluster, reason: bytes = b"data folders are old") -> None:
    """Every node says why, none becomes ready, and the bundle stays as it is."""
    tail = cluster.folder / "recovery/bundle/tail"
    before, said = tail.read_bytes(), [cluster.log_path(node).stat().st_size for node in NODES]
    for node in NODES:
        cluster.start(node)
    until(lambda: all(reason in cluster.log_path(n).read_bytes()[said[n] :] for n in NODES))
    with pytest.raises(Unavailable, match="is not ready"):
        cluster.wait_ready(0.5)
    assert tail.read_bytes() == before


def test_a_backup_of_the_whole_folder_needs_the_word_wherever_it_is_known_to_be_old(tmp_path):
    folder, backup = tmp_path / "cluster", tmp_path / "backup"
    with LocalCluster(folder, **QUICK) as cluster, Client(cluster.client_toml) as client:
        client.put_records("acme", [ticket(name, name) for name in ("gone", "kept")])
        cluster.stop()
        shutil.copytree(folder, backup)
        for node in NODES:
            cluster.start(node)
        cluster.wait_healthy()
        erase(client, folder, "acme", "gone")
        cut_power(cluster)

        elsewhere = NodeGroup(shutil.copytree(backup, tmp_path / "elsewhere"))
        try:
            is_refused(elsewhere, b"--moved")
            moving = CliRunner().invoke(main, ["cluster", "trust-backup", str(elsewhere.folder / "n1"), "--moved"])
            assert moving.exit_code and "lacks erasures of the original" in moving.output
        finally:
            cut_power(elsewhere)

        shutil.rmtree(folder)
        shutil.copytree(backup, folder)
        is_refused(cluster, b"efface cluster trust-backup")
        said = CliRunner().invoke(main, ["cluster", "trust-backup", str(folder / "n1")]).output
        assert "may now start" in said and "Its log ends at 20" in said and "destroy all earlier ones" in said
        assert said.index("place every legal hold") < said.index("repeat every erasure")
        cluster.wait_healthy()
        listed = client.certificate(client.erase("acme", "gone").wait(60)[0].id)["custodians"]
        assert ("restore", "abandoned") in {(each["kind"], each["outcome"]) for each in listed}


def test_no_process_finishes_the_move_in_a_backup_that_was_taken_during_one(tmp_path):
    folder = tmp_path / "cluster"
    with LocalCluster(folder, **QUICK) as cluster:
        cut_power(cluster)
        bundle = Bundle.of(cluster.configs[0], FolderStore(folder / "recovery/bundle"))
        with patch.object(succession, "finish_move", AsyncMock()):
            asyncio.run(succession.move(bundle, FolderStore(folder / "new")))
        shutil.copytree(folder.rename(tmp_path / "backup"), folder)
        is_refused(cluster, b"efface cluster trust-backup")


def test_empty_and_old_folders_are_refused_and_a_bare_majority_starts(tmp_path):
    folder = tmp_path / "cluster"
    with LocalCluster(folder, **QUICK) as cluster, Client(cluster.client_toml) as client:
        client.put_records("acme", [ticket(name, name) for name in ("gone", "kept", "later")])
        cluster.stop()
        for node in NODES:
            shutil.copytree(cluster.data(node), tmp_path / f"backup{node}")
            cluster.start(node)
        cluster.wait_healthy()
        erase(client, folder, "acme", "gone")
        time.sleep(3)
        cut_power(cluster)
        for node in NODES:
            cluster.data(node).rename(tmp_path / f"volume{node}")
        is_refused(cluster)

        cut_power(cluster)
        for node in NODES:
            shutil.rmtree(cluster.data(node))
            (tmp_path / f"backup{node}").rename(cluster.data(node))
        is_refused(cluster)

        for node in NODES:  # one at a time, and with no reboot
            cluster.kill(node)
            shutil.rmtree(cluster.data(node))
            (tmp_path / f"volume{node}").rename(cluster.data(node))
            cluster.start(node)
            time.sleep(2)
        cluster.wait_healthy()
        assert client.get_record("acme", "id-kept-end") and not client.get_record("acme", "id-gone-end")

        cut_power(cluster)
        for node in 0, 1:
            cluster.start(node)
        cluster.wait_ready(60)
        assert client.get_record("acme", "id-kept-end")
        assert client.put_records("acme", [ticket("new", "new")])[0].status == "stored"
        blocked = client.erase("acme", "later")
        cluster.start(2)
        cluster.wait_healthy()
        assert blocked.wait(60)[0].state == "complete"


def test_a_restore_keeps_every_acknowledged_erasure_and_shuts_out_a_cluster_that_thaws(tmp_path):
    old, bundle, names = tmp_path / "old", tmp_path / "old/recovery/bundle", [f"p{number}" for number in range(60)]
    with LocalCluster(old, bundle_lease_s=20, **QUICK) as cluster, Client(cluster.client_toml, retry_s=1) as client:
        cluster.wait_healthy()
        client.put_records("acme", [ticket(name, name) for name in (*names, "unlucky", "kept")])
        client.create_snapshot()
        bundle.rename(tmp_path / "away")
        with pytest.raises(Unavailable, match="recovery bundle"):
            client.erase("acme", "unlucky")
        assert not client.get_record("acme", "id-unlucky-end") and client.get_record("acme", "id-kept-end")
        until(lambda: not client.cluster().healthy)
        mount_again(tmp_path / "away", bundle)
        erasures = [client.erase("acme", name).ids[0] for name in names]
        for node in NODES:
            cluster.signal(node, signal.SIGSTOP)
        places = "--snapshots", old / "snapshots", "--bundle", bundle, "--key", old / "recovery.key"
        with restored(tmp_path / "new", *places) as group, Client(group.client_toml) as heir:
            assert all(heir.erasure(erasure) for erasure in erasures)
            assert [name for name in (*names, "kept") if heir.get_record("acme", f"id-{name}-end")] == ["kept"]
            heir.erase("acme", "kept")
            for node in NODES:
                cluster.signal(node, signal.SIGCONT)
            for call in (
                lambda: client.get_record("acme", "id-kept-end"),
                lambda: client.put_records("acme", [ticket("new", "new")]),
                lambda: client.erase("acme", "new"),
            ) * 2:
                with pytest.raises(Unavailable):
                    call()
            said = cluster.log_path(0).read_bytes()  # of the place whose claim it has read first
            assert b"has taken over the recovery bundle" in said or b"a restore has replaced this cluster" in said
            assert heir.erase("acme", "kept").wait(60)[0].state == "complete"
