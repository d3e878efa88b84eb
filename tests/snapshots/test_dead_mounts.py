"""A folder whose calls never return, until it is mounted again. A silent pipe stands for the dead mount."""

import asyncio
import itertools
import os
import threading
from pathlib import Path

import pytest

from efface.base.page_cache import read_if_cached
from efface.bundle.stores import folder, threads
from efface.bundle.stores.objects import ArchiveError


@pytest.fixture
def dead(tmp_path, monkeypatch):
    monkeypatch.setattr(threads, "STUCK_S", 0.1)
    monkeypatch.setattr(threads, "LOOK_S", 0.02)
    (tmp_path / "dead").mkdir()
    os.mkfifo(pipe := tmp_path / "dead/tail")
    (tmp_path / "place").symlink_to("dead")
    writer = os.open(pipe, os.O_RDWR)
    yield folder.FolderStore(tmp_path / "place")
    pipe.unlink()
    os.close(writer)


async def hang(store, calls):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(folder, "TIMEOUT_S", 1.0)
        for failure in await asyncio.gather(*(store.get("tail") for _ in range(calls)), return_exceptions=True):
            assert isinstance(failure, ArchiveError)


async def test_a_place_is_used_again_once_it_is_mounted_again(dead, tmp_path):
    await hang(dead, 400)
    (tmp_path / "sound").mkdir()
    (tmp_path / "sound/tail").write_bytes(b"log")
    (tmp_path / "place").unlink()
    (tmp_path / "place").symlink_to("sound")
    async with asyncio.timeout(60):
        assert (await dead.get("tail")).data == b"log"


async def test_a_place_that_stays_dead_takes_few_threads(dead):
    before = threading.active_count()
    await hang(dead, 400)
    assert threading.active_count() - before <= 6 * threads.THREADS


def mount(number, point, kind):
    return f"{number} 1 0:1 / {point} rw - {kind} source rw\n".encode()


async def test_so_it_does_while_containers_come_and_go(dead, monkeypatch):
    own, numbers = threads.mounts(), itertools.count(1000)
    monkeypatch.setattr(threads, "mounts", lambda: own + mount(next(numbers), "/run/container", "overlay"))
    await test_a_place_that_stays_dead_takes_few_threads(dead)


@pytest.mark.parametrize(("point", "kind"), [("/backups", "nfs4"), ("/backups", "ext4"), ("/behind/a/link", "nfs4")])
async def test_a_change_of_mounts_ends_a_long_pause(monkeypatch, point, kind):
    monkeypatch.setattr(threads, "STUCK_S", 0.001)
    monkeypatch.setattr(threads, "mounts", lambda: mount(1, point, kind))
    root = Path("/backups/efface")
    pool, ended, begun = threads.Threads(root), threading.Event(), threading.Barrier(threads.THREADS + 1)
    earlier = threads._Pool(root)
    earlier.begun_s.append(0)
    pool._stuck = [earlier] * 30  # as after days
    hung = [asyncio.create_task(pool.run(lambda: (begun.wait(), ended.wait()))) for _ in range(threads.THREADS)]
    try:
        await asyncio.to_thread(begun.wait)
        waiting = asyncio.create_task(pool.run(lambda: "answered"))
        assert not (await asyncio.wait([waiting], timeout=0.1))[0]
        monkeypatch.setattr(threads, "mounts", lambda: mount(2, point, kind))
        assert await asyncio.wait_for(waiting, 60) == "answered"
    finally:
        ended.set()
        await asyncio.gather(*hung)


async def test_only_a_short_cached_file_on_the_own_disk_is_read_without_a_thread(tmp_path, monkeypatch):
    (tmp_path / "short").write_bytes(b"0123456789")
    (tmp_path / "long").write_bytes(bytes(folder.LOOP_BYTES + 1))
    if not (threads.is_on_own_disk(tmp_path) and read_if_cached(f"{tmp_path}/short", 0, None, 10)):
        pytest.skip("this system cannot tell what is cached")
    calls, run = [], threads.Threads.run
    monkeypatch.setattr(threads.Threads, "run", lambda self, action: calls.append(action) or run(self, action))
    store = folder.FolderStore(tmp_path)
    short = await store.get("short")
    assert (short.data, await store.get_range("short", 8, 20), len(calls)) == (b"0123456789", b"89", 0)
    assert (len((await store.get("long")).data), await store.get("absent"), len(calls)) == (
        folder.LOOP_BYTES + 1,
        None,
        2,
    )
    monkeypatch.setattr(folder, "is_on_own_disk", lambda _: False)
    assert (await folder.FolderStore(tmp_path).get("short"), len(calls)) == (short, 3)
