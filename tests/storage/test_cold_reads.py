"""Blocks come out alike from the page cache, through it and past it, and wherever the system refuses one of those."""

import ctypes
import errno
import os
import platform
import re
import struct
from collections import Counter, deque
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from efface.base.disk import RealDisk
from efface.engine.storage import spans
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.inspect import Inspection
from efface.engine.storage.reader import ChunkReader, Reads
from efface.engine.storage.segment_store import SegmentStore
from efface.engine.storage.spans import FileSpans, Spans
from efface.engine.storage.steps import take_some
from tests.fakes.disk import MemoryDisk
from tests.index.harness import record
from tests.storage.test_segment_store import FOLDER, shapes

CIPHER, DATA = Cipher(bytes(32)), bytes(range(251)) * 4000
PREADV2, IO_SETUP, IO_GETEVENTS, IO_SUBMIT, OPENAT2, CACHESTAT = 327, 206, 208, 209, 437, 451  # on x86-64


def stored(disk):
    store = SegmentStore(disk, FOLDER, CIPHER)
    list(store.load())
    locators = [locator for own in store.put(shapes()) for locator in own]
    chunks = ChunkReader(disk, CIPHER).read_all(FOLDER, locators)
    assert all(chunks)
    return locators, chunks


@pytest.mark.parametrize("is_direct", [False, True])
def test_blocks_of_every_shape_are_read_natively(tmp_path, is_direct):
    locators, chunks = stored(disk := RealDisk(tmp_path))
    reader = ChunkReader.for_searches(disk, CIPHER)
    for _ in range(2):  # at first no file is open
        asked = [Reads.of_slice(FOLDER, locators[at : at + 300], is_direct) for at in range(0, len(locators), 300)]
        reader.fetch(asked, may_wait=False)
        reader.fetch(asked, may_wait=True)
        assert [chunk for reads in asked for chunk in reader.chunks_in(reads)] == chunks
    assert not reader.unwiped_buffers()


def test_cold_blocks_are_asked_for_once_and_together_and_awaited_only_if_allowed(monkeypatch):
    locators, chunks = stored(disk := MemoryDisk())
    reader, read, steps = ChunkReader(disk, CIPHER), disk.read, []
    monkeypatch.setattr(disk, "read_cached", lambda *_: steps.append("ask") or b"")
    monkeypatch.setattr(disk, "read", lambda *given: steps.append("wait") or read(*given))
    reader.fetch([reads := Reads.of_slice(FOLDER, locators)], may_wait=False)
    assert (steps, reads.is_done) == (["ask"] * len(locators), False)
    steps.clear()
    reader.fetch([reads], may_wait=True)
    assert (reader.chunks_in(reads), steps.index("wait")) == (chunks, len(locators))


def test_a_slice_is_read_past_the_cache_only_while_that_mostly_lacks_it(monkeypatch):
    def ways():
        asked = [Reads.of_slice(FOLDER, locators[:30]) for _ in range(160)]
        for reads in asked:
            reader.fetch([reads], may_wait=False)
            reader.fetch([reads], may_wait=True)
        return Counter(reads.is_direct for reads in asked[80:])

    locators, _ = stored(disk := MemoryDisk())
    reader = ChunkReader(disk, CIPHER)
    with monkeypatch.context() as patch:
        patch.setattr(disk, "read_cached", lambda *_: b"")
        assert ways() == {True: 60, False: 20}
    assert ways() == {False: 80}


def test_a_reader_with_no_key_yet_finds_nothing():
    locators, _ = stored(disk := MemoryDisk())
    assert ChunkReader(disk, lambda _: None).read_all(FOLDER, locators[:2]) == [None, None]


@pytest.fixture
def files(tmp_path):
    (tmp_path / "file").write_bytes(DATA)
    return FileSpans(tmp_path)


def drop_from_cache(path, kept):
    with path.open("rb") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), kept, 0, os.POSIX_FADV_DONTNEED)


def counted(name):
    return int(Path("/proc/thread-self/io").read_text().partition(f"{name}: ")[2].split()[0])


def check_every_way(files, data=DATA):
    offsets = [*range(1, len(data), 3001), *range(len(data), 0, -3001), len(data) - 7, len(data) + 5]
    count = len(offsets) + 1
    asked = Spans(["file"] * len(offsets) + ["none"], [*offsets, 0], [2000] * count, [0] * count)
    expected = [data[at : at + 2000] for at in offsets] + [b""]
    assert all(found in (b"", own) for found, own in zip(files.cached(asked), expected, strict=True))
    for kept in len(data), len(data) // 2, 0:
        drop_from_cache(files._root / "file", kept)
        assert files.read_directly(asked) == expected
    assert files.read(asked, [0]) == expected
    assert not files.unwiped_buffers()


def test_spans_are_read_as_asked_and_from_the_file_that_has_the_name_now(files, tmp_path):
    check_every_way(files)
    RealDisk(tmp_path).remove("file")
    (tmp_path / "file").write_bytes(DATA[::-1])
    check_every_way(files, DATA[::-1])


def test_the_loop_opens_no_file_that_it_would_wait_for_and_a_groups_first_miss_ends_it(files, monkeypatch):
    monkeypatch.setattr(os, "open", None)
    asked = Spans(["file", "none", "file", "file"], [0] * 4, [3] * 4, [0, 0, 0, 1])
    assert files.cached(asked) in ([DATA[:3], b"", b"", DATA[:3]], [b""] * 4)  # some file systems cannot tell


def test_neighbours_are_read_in_one_call_and_each_gets_its_own_bytes(files):
    offsets = [5, 5, 1700, 7000, 50_000, 49_000, len(DATA) - 3000, len(DATA) - 10, len(DATA) + 1]
    asked = Spans(["file"] * 9, offsets, [2000] * 9, [0] * 9)
    expected = [DATA[at : at + 2000] for at in offsets]
    assert files.read_directly(asked) == files.read(asked, [0]) == expected
    first, second, found, third = counted("syscr"), counted("syscr"), files.cached(asked), counted("syscr")
    assert found in (expected, [b""] * 9)
    assert third - second - (second - first) <= 4


@pytest.mark.skipif([*map(int, re.findall(r"\d+", platform.release())[:2])] < [6, 5], reason="Linux cannot tell")
def test_a_direct_read_takes_what_the_page_cache_has(files):
    before = counted("read_bytes")
    assert files.read_directly(Spans(["file"], [4000], [200], [0])) == [DATA[4000:4200]]
    assert counted("read_bytes") == before


async def test_a_verification_brings_no_content_into_the_page_cache(tmp_path):
    store = SegmentStore(RealDisk(tmp_path), FOLDER, CIPHER)
    list(store.load())
    store.put([record(f"r{n}", ("-" * 1500, None)) for n in range(3000)])
    for path in tmp_path.rglob("*.seg"):
        drop_from_cache(path, 0)
    inspection, before = Inspection(RealDisk(tmp_path), FOLDER, CIPHER, b"", audit=False), counted("read_bytes")
    take_some(deque([inspection]), 1 << 40)
    assert inspection.findings.clean
    assert counted("read_bytes") - before < 1.5 * inspection.findings.bytes_read


def test_no_more_files_stay_open_than_the_limit_leaves_room_for(tmp_path, monkeypatch):
    monkeypatch.setattr(spans, "_MOST_OPEN_FILES", 40)
    files, before = FileSpans(tmp_path), len(os.listdir("/proc/self/fd"))
    for name in map(str, range(200)):
        (tmp_path / name).write_text(name)
        asked = Spans([name], [0], [3], [0])
        assert files.cached(asked) == [name.encode()] or files.read(asked, [0]) == [name.encode()]
        assert files.read_directly(asked) == [name.encode()]
    assert 30 <= len(os.listdir("/proc/self/fd")) - before <= 40


def test_a_buffer_that_keeps_what_was_read_is_found(files, monkeypatch):
    class Unwiping:
        def __getattr__(self, name, lib=spans.lib):
            return (lambda *_: None) if name == "wipe_room" else getattr(lib, name)

    monkeypatch.setattr(spans, "lib", Unwiping())
    files.read(Spans(["file"], [1], [3], [0]), [0])
    assert files.unwiped_buffers() == 1


def test_a_file_system_with_no_direct_reads_is_read_through_its_cache(files, monkeypatch):
    def open_(path, flags, real=os.open):
        if flags & os.O_DIRECT:
            raise OSError(errno.EINVAL, "Invalid argument")
        return real(path, flags)

    monkeypatch.setattr(os, "open", open_)
    check_every_way(files)


def refuse_to_this_thread(calls, error):
    """As a container's seccomp profile does."""
    steps = [(0x20, 0, 0, 0)]
    for call in calls:
        steps += (0x15, 0, 1, call), (0x06, 0, 0, 0x50000 | error)
    steps.append((0x06, 0, 0, 0x7FFF0000))
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    prctl = ctypes.CDLL(None).prctl
    if prctl(38, 1, 0, 0, 0) or prctl(22, 2, struct.pack("HP", len(steps), ctypes.addressof(code)), 0, 0):
        pytest.skip("this system has no seccomp")


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the numbers of the system calls are x86-64's")
@pytest.mark.parametrize("error", [errno.EPERM, errno.ENOSYS, errno.EOPNOTSUPP, errno.EINVAL])
@pytest.mark.parametrize(
    "calls", [[PREADV2], [IO_SETUP], [IO_SUBMIT], [IO_GETEVENTS], [PREADV2, IO_SETUP], [OPENAT2, CACHESTAT]]
)
def test_all_is_read_where_system_calls_are_refused(files, calls, error):
    with ThreadPoolExecutor(1) as thread:
        thread.submit(refuse_to_this_thread, calls, error).result()
        thread.submit(check_every_way, files).result()
