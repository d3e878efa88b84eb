"""Chunks that are not in the page cache are all asked for before any is awaited."""

from collections import Counter

import pytest

from efface.engine.storage.cipher import Cipher
from efface.engine.storage.reader import ChunkReader
from efface.engine.storage.segment_store import SegmentStore
from tests.fakes.disk import MemoryDisk
from tests.storage.test_segment_store import FOLDER, shapes


@pytest.fixture
def stored():
    store = SegmentStore(disk := MemoryDisk(), FOLDER, cipher := Cipher(bytes(32)))
    list(store.load())
    locators, reader = [locator for own in store.put(shapes()) for locator in own], ChunkReader(disk, cipher)
    warm = reader.read_all(FOLDER, locators, may_wait=True)
    assert all(warm)
    return disk, reader, locators, warm


def test_cold_chunks_are_asked_for_together_and_awaited_only_if_allowed(stored, monkeypatch):
    disk, reader, locators, warm = stored
    read, steps = disk.read, []
    monkeypatch.setattr(disk, "read_cached", lambda *_: steps.append("ask") or b"")
    monkeypatch.setattr(disk, "read", lambda *given: steps.append("wait") or read(*given))
    with pytest.raises(BlockingIOError):
        reader.read_all(FOLDER, locators, may_wait=False)
    assert steps == ["ask"] * (len(locators) + 401)
    steps.clear()
    assert reader.read_all(FOLDER, locators, may_wait=True) == warm
    assert steps.index("wait") == len(locators)


def test_a_disk_that_answers_soon_is_polled_and_not_awaited(stored, monkeypatch):
    disk, reader, locators, warm = stored
    locators, warm = locators[:3], warm[:3]  # a huge block, as some of the rest are, always goes to the thread
    read, asked = disk.read, Counter()

    def read_at_third_try(path, offset, length):
        asked[path, offset] += 1
        return read(path, offset, length) if asked[path, offset] >= 3 else b""

    monkeypatch.setattr(disk, "read_cached", read_at_third_try)
    monkeypatch.setattr(disk, "read", None)
    for _ in range(50):
        asked.clear()
        assert reader.read_all(FOLDER, locators, may_wait=False) == warm


def test_a_slow_disk_is_hardly_polled_again(stored, monkeypatch):
    disk, reader, locators, _ = stored
    asked = []
    monkeypatch.setattr(disk, "read_cached", lambda *given: asked.append(given) or b"")
    for _ in range(2):
        asked.clear()
        with pytest.raises(BlockingIOError):
            reader.read_all(FOLDER, locators, may_wait=False)
    assert len(asked) == len(locators) + 21
