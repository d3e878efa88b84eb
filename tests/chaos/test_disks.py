"""Damage excuses a revocation only when it takes the disk's newest rollback counter."""

import random

import pytest

from efface.base.config import layout, settings
from efface.chaos.disks import Disk
from efface.chaos.history import ROLLBACK_COUNTER_LOST
from efface.cluster.etcd.notes import SLOT_BYTES, Notebook, memory_path, notes_path


@pytest.mark.parametrize(("offset", "lost"), [(12, True), (SLOT_BYTES + 12, False), (SLOT_BYTES // 2, False)])
async def test_only_the_newest_slot_dates_the_disk(tmp_path, offset, lost):
    layout.init_cluster(tmp_path / "cluster", ["127.0.0.1:7700"], None, {})
    disk = Disk(tmp_path / "disk")
    config = settings.load(tmp_path / "cluster" / "n1", disk.data)
    notebook = Notebook(config)
    for rollback_counter in (1, 2):
        await notebook.save(rollback_counter)
    memory_path(config.cluster_id, "n1").unlink()

    def flip(_):
        data = bytearray(notes_path(config).read_bytes())
        data[offset] ^= 1
        notes_path(config).write_bytes(data)
        return "etcd/notes"

    assert (ROLLBACK_COUNTER_LOST in disk.harm(flip, random.Random(0))) == lost
