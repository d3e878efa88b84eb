"""Chunks that are not in the page cache are all asked for before any is awaited."""

import pytest

from efface.engine.storage.cipher import Cipher
from efface.engine.storage.reader import ChunkReader
from efface.engine.storage.segment_store import SegmentStore
from tests.fakes.disk import MemoryDisk
from tests.storage.test_segment_store import FOLDER, shapes


def test_cold_chunks_are_asked_for_together_and_awaited_only_if_allowed(monkeypatch):
    store = SegmentStore(disk := MemoryDisk(), FOLDER, cipher := Cipher(bytes(32)))
    list(store.load())
    locators, reader = [locator for own in store.put(shapes()) for locator in own], ChunkReader(disk, cipher)
    warm, read, steps = reader.read_all(FOLDER, locators, may_wait=True), disk.read, []
    monkeypatch.setattr(disk, "read_cached", lambda *_: steps.append("ask") or b"")
    monkeypatch.setattr(disk, "read", lambda *given: steps.append("wait") or read(*given))
    with pytest.raises(BlockingIOError):
        reader.read_all(FOLDER, locators, may_wait=False)
    assert steps == ["ask"] * len(locators)
    assert all(warm) and reader.read_all(FOLDER, locators, may_wait=True) == warm
    assert steps.index("wait") == 2 * len(locators)
