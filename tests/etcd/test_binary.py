import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from efface.cluster.etcd import binary
from efface.cluster.etcd.binary import NoEtcd, find_etcd
from efface.cluster.etcd.process import Folder
from efface.node.local import LocalCluster
from tests.snapshots.living import until


def fake_etcd(path, says):
    path.write_text(f"#!/bin/sh\necho '{says}'\n")
    path.chmod(0o755)
    return str(path)


def test_the_setting_comes_before_path(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path))
    on_path = fake_etcd(tmp_path / "etcd", "etcd Version: 3.5.21")
    named = fake_etcd(tmp_path / "named", "etcd Version: 3.10.0")
    assert find_etcd(None) == (on_path, (3, 5), 21)
    assert find_etcd(named) == (named, (3, 10), 0)


@pytest.mark.parametrize(("says", "cause"), [("etcd Version: 3.3.27", "too old"), ("hello", "does not report")])
def test_an_unusable_program_is_refused_with_advice(tmp_path, says, cause):
    with pytest.raises(NoEtcd, match=f"{cause}.*apt install etcd-server"):
        find_etcd(fake_etcd(tmp_path / "etcd", says))


def test_a_release_whose_members_can_diverge_is_refused(tmp_path):
    with pytest.raises(NoEtcd, match="can lose writes"):
        find_etcd(fake_etcd(tmp_path / "etcd", "etcd Version: 3.5.2"))


def test_a_named_program_that_is_missing_is_not_replaced(tmp_path):
    with pytest.raises(NoEtcd, match="cannot be run"):
        find_etcd(str(tmp_path / "missing"))


def test_nodes_that_start_together_fetch_once(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    fetches = []

    def fetch(target, package):
        assert package.startswith("etcd ==3.4.16")
        fetches.append(target)
        fake_etcd(tmp_path / "draft", "etcd Version: 3.4.16")
        (tmp_path / "draft").rename(target)

    monkeypatch.setattr(binary, "_fetch", fetch)
    with ThreadPoolExecutor(8) as pool:
        found = set(pool.map(find_etcd, [None] * 8))
    assert fetches == [tmp_path / "efface" / "etcd-3.4"]
    assert found == {(str(fetches[0]), (3, 4), 16)}


@pytest.mark.parametrize("version", ["3.4.16", "3.7.4"])
def test_a_step_back_or_a_jump_is_refused_or_passed_over(tmp_path, monkeypatch, version):
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    wrong = fake_etcd(tmp_path / "etcd", f"etcd Version: {version}")
    with pytest.raises(NoEtcd, match=rf"is etcd {version}, and this cluster runs 3\.5"):
        find_etcd(wrong, (3, 5))
    monkeypatch.setattr(
        binary, "_fetch", lambda to, package: package == "etcd 3.5.*" and fake_etcd(to, "etcd Version: 3.5.30")
    )
    assert find_etcd(None, (3, 5)) == (str(tmp_path / "efface" / "etcd-3.5"), (3, 5), 30)
    assert find_etcd(fake_etcd(tmp_path / "next", "etcd Version: 3.6.1"), (3, 5), True).version == (3, 6)


def test_a_node_given_an_etcd_that_jumps_stops_and_keeps_its_folder(tmp_path):
    with LocalCluster(tmp_path / "cluster", nodes=1, shards=1, workers=1, stores=1) as nodes:
        until((nodes.data(0) / "etcd" / "version").exists)
        nodes.stop(0)
        file = nodes.configs[0].folder / "node.toml"
        later = fake_etcd(tmp_path / "later", "etcd Version: 3.99.0")
        file.write_text(file.read_text().replace("[settings]", f'[settings]\netcd_bin = "{later}"'))
        ran = subprocess.run([sys.executable, "-m", "efface", "node", file.parent], capture_output=True, timeout=60)
        assert (ran.returncode, b"is etcd 3.99.0, and this cluster runs 3." in ran.stderr) == (1, True)
        assert Folder(nodes.configs[0]).has_log()


def test_a_failed_fetch_says_what_to_install(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setattr("sys.executable", fake_etcd(tmp_path / "python", "fetches nothing"))
    with pytest.raises(NoEtcd, match=r"could not be fetched.*apt install etcd-server"):
        find_etcd(None)
