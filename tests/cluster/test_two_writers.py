"""A command and a node that runs from DIR write the same file."""

import os

from efface.base.config import layout
from efface.cluster.etcd import history


def test_a_node_that_notes_its_peers_takes_no_draft_from_a_command(tmp_path, monkeypatch):
    config = layout.init_cluster(tmp_path, layout.loopback_addresses(7700, 3), 1, {})[0]

    def note_meanwhile(_):
        monkeypatch.undo()
        history.note_peers(config, config.founders[:2])

    monkeypatch.setattr(os, "fsync", note_meanwhile)
    history.introduce(config, config.founders[::-1], has_run=False)
    assert os.fsync is not note_meanwhile, "the node has not written meanwhile"
    (written,) = config.folder.glob("*.peers")
    assert all(member.name in written.read_text() for member in config.founders)
