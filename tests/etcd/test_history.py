"""What a machine's cache remembers of the nodes that have run on it."""

import pytest
from msgspec.structs import replace

from efface.base.config.layout import init_cluster
from efface.cluster.etcd.history import had_data, note_data


@pytest.fixture
def node(tmp_path, monkeypatch):
    """Its own folder takes no file."""
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    [config] = init_cluster(tmp_path / "cluster", ["127.0.0.1:7700"])
    return replace(config, folder=config.folder / "node.toml")


def test_a_node_is_not_taken_for_its_namesake_of_another_restore(node):
    note_data(node)
    assert had_data(node) and not had_data(replace(node, admin_token_hash=bytes(32)))


def test_an_earlier_releases_mark_counts(node, tmp_path):
    (tmp_path / f"{node.cluster_id}-n1.started").touch()
    assert had_data(node)
