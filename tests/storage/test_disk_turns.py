"""Heavy writing takes turns among a node's processes, and no holder can stop the others. Each disk stands for one."""

import asyncio
import errno
import threading
import time
from unittest.mock import Mock

import pytest

from efface.base import disk_turns
from efface.base.disk import RealDisk


@pytest.fixture
def disks(tmp_path):
    (tmp_path / "shards").mkdir()
    return [RealDisk(tmp_path) for _ in range(3)]


async def test_no_two_write_at_once_and_each_process_has_one_thread_wait(disks, monkeypatch):
    monkeypatch.setattr(disk_turns, "LONGEST_TURN_S", 1e12)
    writing = []

    def write():
        writing.append(None)
        time.sleep(0.002)
        return len(writing), writing.pop()

    results = await asyncio.gather(*(disk.run_in_turn("shards", write) for disk in disks for _ in range(8)))
    assert {at_once for at_once, _ in results} == {1}
    assert all(len(disk._threads._pool.inboxes) <= 2 for disk in disks)


async def test_a_frozen_holder_is_waited_for_once_and_then_passed_by_all(disks, monkeypatch):
    monkeypatch.setattr(disk_turns, "LONGEST_TURN_S", 0.05)
    has_turn, thawed = threading.Event(), threading.Event()
    frozen = asyncio.ensure_future(disks[0].run_in_turn("shards", lambda: (has_turn.set(), thawed.wait())))
    await asyncio.to_thread(has_turn.wait)
    try:
        assert await disks[1].run_in_turn("shards", lambda: "done") == "done"
        monkeypatch.setattr(time, "sleep", sleep := Mock())
        assert [await disk.run_in_turn("shards", lambda: "done") for disk in disks[1:]] == ["done"] * 2
        assert not sleep.called and not frozen.done()
    finally:
        thawed.set()
        await frozen


async def test_a_failed_write_ends_its_turn(disks, monkeypatch):
    monkeypatch.setattr(disk_turns, "LONGEST_TURN_S", 1e12)
    with pytest.raises(OSError, match="full"):
        await disks[0].run_in_turn("shards", Mock(side_effect=OSError(errno.ENOSPC, "full")))
    assert await disks[1].run_in_turn("shards", lambda: "done") == "done"


async def test_a_file_system_without_locks_takes_no_turns(disks, monkeypatch):
    monkeypatch.setattr("fcntl.flock", Mock(side_effect=OSError(errno.ENOLCK, "no locks")))
    assert await disks[0].run_in_turn("shards", lambda: "done") == "done"
