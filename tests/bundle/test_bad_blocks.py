"""EIO is damage only if one block keeps giving it while the storage around it answers. Otherwise it is an outage."""

import asyncio
import errno
import io
import os
import random
from pathlib import Path

import pytest

from efface.base import bad_blocks
from efface.base.bad_blocks import BLOCK_BYTES, FILLER
from efface.base.disk import RealDisk
from efface.bundle.stores import folder, folder_reads
from efface.bundle.stores.folder import FolderStore
from efface.bundle.stores.objects import ArchiveError
from efface.cluster.etcd.notes import whole_notes

DATA = random.Random(1).randbytes(3 * BLOCK_BYTES + 10)
AROUND_THE_SECOND = DATA[:BLOCK_BYTES] + FILLER * BLOCK_BYTES + DATA[2 * BLOCK_BYTES :]


class Faults:
    """`fails` takes a file's name and a block's number."""

    def __init__(self):
        self.fails = lambda name, block: False

    def check(self, descriptor, start, size):
        name, length = Path(f"/proc/self/fd/{descriptor}").readlink().name, os.fstat(descriptor).st_size
        end = length if size < 0 else min(length, start + size)
        if any(self.fails(name, block) for block in range(start // BLOCK_BYTES, -(-end // BLOCK_BYTES))):
            raise OSError(errno.EIO, "Input/output error")


@pytest.fixture
def faults(monkeypatch):
    faults, pread, open_path = Faults(), os.pread, Path.open

    class File(io.FileIO):
        def read(self, size=-1):
            faults.check(self.fileno(), self.tell(), size)
            return super().read(size)

    monkeypatch.setattr(
        Path, "open", lambda path, mode="r", *a, **k: File(path) if mode == "rb" else open_path(path, mode, *a, **k)
    )
    monkeypatch.setattr(os, "pread", lambda fd, size, at: faults.check(fd, at, size) or pread(fd, size, at))
    monkeypatch.setattr(folder, "read_if_cached", lambda *_: None)
    monkeypatch.setattr(folder_reads, "ROUND_S", 0.001)
    monkeypatch.setattr(bad_blocks, "PAUSE_S", 0)
    return faults


@pytest.fixture
def store(tmp_path):
    for name in "object", "other":
        (tmp_path / name).write_bytes(DATA)
    return FolderStore(tmp_path)


async def test_a_bad_block_reads_as_filler_and_its_file_can_be_replaced(faults, store):
    faults.fails = lambda name, block: (name, block) == ("object", 1)
    stored = await store.get("object")
    assert stored.data == AROUND_THE_SECOND
    assert await store.get_range("object", 10, 2 * BLOCK_BYTES + 5) == AROUND_THE_SECOND[10 : 2 * BLOCK_BYTES + 5]
    await store.swap("object", b"new", stored.tag)
    assert (await store.get("object")).data == b"new"


async def test_a_place_in_which_every_file_fails_is_away(faults, store):
    faults.fails = lambda name, block: True
    for _ in range(2 * folder_reads.ROUNDS):
        with pytest.raises(ArchiveError, match="object: Input/output error"):
            await store.get("object")
        await asyncio.sleep(folder_reads.ROUND_S)


async def test_a_file_that_fails_for_a_while_is_read_whole_each_time(faults, store):
    for _ in range(3):
        failures = iter(range(folder_reads.ROUNDS - 1, 0, -1))
        faults.fails = lambda name, block, failures=failures: name == "object" and next(failures, 0)
        assert (await store.get("object")).data == DATA


async def test_a_caller_who_gives_up_has_not_waited_in_vain(faults, store, tmp_path):
    faults.fails = lambda name, block: (name, block) == ("object", 1)
    for _ in range(folder_reads.ROUNDS - 1):
        with pytest.raises(folder_reads.Doubted):
            folder_reads.read(tmp_path, tmp_path / "object")
        await asyncio.sleep(2 * folder_reads.ROUND_S)
    assert folder_reads.read(tmp_path, tmp_path / "object") == AROUND_THE_SECOND


def test_a_nodes_own_files_are_read_around_a_bad_block(faults, store, tmp_path):
    faults.fails = lambda name, block: (name, block) == ("object", 1)
    assert RealDisk(tmp_path).read_file("object") == AROUND_THE_SECOND
    assert whole_notes(tmp_path / "object") == []
