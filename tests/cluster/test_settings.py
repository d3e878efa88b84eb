"""Settings belong to the cluster, and a node that does not fit it or its data folder is refused by name."""

import shutil
import subprocess
import sys
import time

import pytest

from efface.base.config import layout, ownership
from efface.base.disk import RealDisk
from efface.client import Client, Refused
from efface.cluster.control import commands as c
from efface.cluster.control.settings import SharedSettings
from efface.node.local import LocalCluster


def efface(*arguments: object) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "efface", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


@pytest.fixture(scope="module")
def nodes(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("settings"), shards=2, workers=1, stores=1, nightly_at="02:00") as nodes:
        nodes.wait_healthy()
        yield nodes


@pytest.mark.parametrize(("stored", "in_force"), [(0.0001, 2), (1e9, 43200)])
def test_a_cluster_that_has_stored_a_value_outside_the_bounds_works_with_the_nearest(tmp_path, stored, in_force):
    nodes = LocalCluster(tmp_path, 1, shards=1, workers=1, stores=1)
    file = nodes.configs[0].folder / "node.toml"
    file.write_text(file.read_text().replace("evict_after_s = 3600.0", f"evict_after_s = {stored}"))
    with nodes, Client(nodes.client_toml) as client:
        assert client.settings()["evict_after_s"] == in_force
        assert client.put_settings({"evict_after_s": 60})["evict_after_s"] == 60


def test_a_change_reaches_every_node_and_outlives_their_files(nodes):
    assert efface("settings", "-c", nodes.client_toml, "snapshot_keep=30", "nightly_at=").returncode == 0
    nodes.stop(1)
    shutil.rmtree(nodes.data(1))  # like a node that is added: all that it has is the file of day one
    nodes.start(1)
    nodes.wait_healthy()
    for config in nodes.configs:
        with Client(nodes.client_toml, urls=[config.me.url(False)]) as client:
            now = client.settings()
            assert (now["snapshot_keep"], now["nightly_at"], now["encrypt"]) == (30, "", True)
            assert client.put_settings(now) == now


def test_an_edit_that_does_nothing_is_named_and_a_file_of_day_one_is_not(nodes):
    def warnings():
        return [warning for warning in client.cluster().warnings if "node.toml" in warning]

    def warnings_with(text):
        nodes.stop(1)
        file.write_text(text)
        nodes.start(1)
        nodes.wait_healthy()
        deadline_s = time.monotonic() + 30  # health does not wait for a warning to reach every node
        while not (found := warnings()) and text != before and time.monotonic() < deadline_s:
            time.sleep(0.1)
        return found

    file = nodes.configs[1].folder / "node.toml"
    before = file.read_text()
    with Client(nodes.client_toml) as client:
        client.put_settings({"snapshot_keep": 30})
        for _ in range(2):
            [warning] = warnings_with(before.replace("../recovery/bundle", "../elsewhere"))
            assert warning.startswith("n2: ") and "bundle_path" in warning and "snapshot_keep" not in warning
        assert warnings_with(before) == []


@pytest.mark.parametrize(
    ("change", "status", "cause"),
    [
        ({"encrypt": False}, 409, "encrypt is fixed"),
        ({"snapshot_dir": "/elsewhere"}, 409, "snapshot move"),
        ({"workers": 3}, 400, "node.toml"),
        ({"snapshot_kep": 3}, 400, "unknown setting 'snapshot_kep'"),
        ({"snapshot_keep": 0}, 400, "snapshot_keep"),
        ({"snapshot_keep": 2**64}, 400, "snapshot_keep"),
        ({"spread_at_chunks": str(2**70)}, 400, "spread_at_chunks"),
        ({"evict_after_s": 0.0001}, 400, "evict_after_s is 2 to 43200"),
        ({"evict_after_s": 86400}, 400, "evict_after_s is 2 to 43200"),
        ({"snapshot_dir": 5}, 400, "snapshot_dir needs a path"),
        ({"bundle_path": "~\0x"}, 400, "bundle_path needs a path"),
    ],
)
def test_a_change_that_cannot_be_made_changes_nothing(nodes, change, status, cause):
    with Client(nodes.client_toml) as client:
        before = client.settings()
        with pytest.raises(Refused, match=cause) as refusal:
            client.put_settings({"purge_interval_s": 77} | change)
        assert (refusal.value.status, client.settings()) == (status, before)


@pytest.mark.parametrize(
    ("line", "edited", "emptied"),
    [
        ("stores = 1", "stores = 2", False),
        ("encrypt = true", "encrypt = false", False),
        ("tls = false", "tls = true", False),
        ("encrypt = true", "encrypt = false", True),
    ],
)
def test_a_node_whose_file_differs_on_a_fixed_setting_stops(nodes, line, edited, emptied):
    file = nodes.configs[2].folder / "node.toml"
    nodes.stop(2)
    file.write_text((before := file.read_text()).replace(line, edited))
    if emptied:
        shutil.rmtree(nodes.data(2))
    ran = efface("node", file.parent)
    assert (ran.returncode, f"put `{line}` back" in ran.stderr) == (1, True)
    file.write_text(before)
    nodes.start(2)
    nodes.wait_healthy()


def test_another_nodes_data_is_refused(nodes, tmp_path):
    shutil.copy(nodes.data(0) / "owner.json", tmp_path)
    nodes.stop(2)
    stranger = layout.init_cluster(tmp_path / "other", [f"127.0.0.1:{nodes.configs[2].me.port}"])[0]
    assert "holds the data of n1:" in efface("node", nodes.configs[2].folder, "--data", tmp_path).stderr
    assert "n1 of another cluster" in efface("node", stranger.folder, "--data", tmp_path).stderr
    nodes.start(2)
    nodes.wait_healthy()


def test_no_flipped_bit_in_the_note_of_ownership_stops_a_node(tmp_path):
    (config,), disk = layout.init_cluster(tmp_path, ["127.0.0.1:7700"]), RealDisk(tmp_path)
    ownership.record(disk, config, {"stores": config.settings.stores})
    sound = (tmp_path / ownership.FILE).read_bytes()
    for at in range(len(sound)):
        (tmp_path / ownership.FILE).write_bytes(sound[:at] + bytes([sound[at] ^ 1 << at % 8]) + sound[at + 1 :])
        ownership.check(disk, config)
        assert b'"node":"n1"' in (tmp_path / ownership.FILE).read_bytes()


def test_upgraded_files_that_differ_give_the_safer_value_and_a_new_node_gives_none():
    settings, day_one = SharedSettings(), {"builtin_workers": True, "snapshot_keep": 7}
    settings.seed(c.SeedSettings("n4", day_one), 1, ["n1", "n4"])
    settings.seed(c.SeedSettings("n1", {"builtin_workers": False, "snapshot_keep": 30}), 2, ["n1", "n4"])
    settings.seed(c.SeedSettings("n5", day_one | {"snapshot_keep": 99}), 3, ["n1", "n4", "n5"])
    assert settings.values == {"builtin_workers": False, "snapshot_keep": 30}
