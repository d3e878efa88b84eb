"""The threads of one folder. They are its own, so that a mount that hangs holds up no other.

A call in a dead mount never returns, and nothing ends its thread. Once all are held so, new ones take over: when the
folder may have been mounted anew, or else after a pause that doubles, so that a long outage leaves few threads behind.
"""

import asyncio
import contextlib
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from efface.base.tasks import Signal

T = TypeVar("T")

THREADS = 16
STUCK_S = 10.0
LOOK_S = 1.0

_OWN_DISKS = {b"ext4", b"xfs", b"btrfs", b"zfs", b"tmpfs", b"overlay"}
_LOCAL = _OWN_DISKS | {b"nsfs", b"proc", b"sysfs", b"cgroup", b"cgroup2", b"devpts", b"mqueue", b"squashfs"}


def mounts() -> bytes:
    """Reading this touches no file system, so it cannot hang."""
    return Path("/proc/self/mountinfo").read_bytes()


def _point(fields: list[bytes]) -> str:
    return os.fsdecode(fields[4])


def _kind(fields: list[bytes]) -> bytes:
    return fields[fields.index(b"-", 6) + 1]


def _mounts_for(root: Path) -> list[list[bytes]]:
    """Those above it, and remote ones, to which a link may lead. Containers mount and unmount others all day."""
    lines = map(bytes.split, mounts().splitlines())
    return [fields for fields in lines if _kind(fields) not in _LOCAL or root.is_relative_to(_point(fields))]


def is_on_own_disk(root: Path) -> bool:
    """Then no call there hangs. It follows no link, and touches no folder before it knows that folder's mount."""
    kinds = {_point(fields): _kind(fields) for fields in map(bytes.split, mounts().splitlines())}
    if any("\\" in point and kind not in _OWN_DISKS for point, kind in kinds.items()):  # its name is escaped
        return False
    folders = *reversed(root.parents), root
    return root.is_absolute() and all(
        kinds.get(str(folder), b"ext4") in _OWN_DISKS and not os.path.islink(folder) for folder in folders
    )


class _Pool(ThreadPoolExecutor):
    def __init__(self, root: Path) -> None:
        super().__init__(THREADS)
        self.mounts = _mounts_for(root)
        self.begun_s: list[float] = []  # of the calls that run

    def timed(self, action: Callable[[], T]) -> T:
        self.begun_s.append(begun_s := time.monotonic())
        try:
            return action()
        finally:
            self.begun_s.remove(begun_s)

    @property
    def stuck_s(self) -> float:
        begun_s = self.begun_s.copy()
        return time.monotonic() - max(begun_s) if len(begun_s) == THREADS else 0


class Threads:
    def __init__(self, root: Path) -> None:
        self._root, self._pool = root, _Pool(root)
        self._stuck: list[_Pool] = []

    async def run(self, action: Callable[[], T]) -> T:
        loop, ended = asyncio.get_running_loop(), Signal()

        def tell(_: object) -> None:
            with contextlib.suppress(RuntimeError):  # a call that hung may outlast the loop
                loop.call_soon_threadsafe(ended.notify)

        while True:
            pool = self._current()
            call = pool.submit(pool.timed, action)
            call.add_done_callback(tell)
            try:
                while pool is self._current() or not call.cancel():  # only one that has not begun goes to a new pool
                    await ended.wait(LOOK_S)
                    if call.done():
                        return call.result()
            finally:
                call.cancel()

    def _current(self) -> _Pool:
        if (stuck_s := self._pool.stuck_s) > STUCK_S:
            self._stuck = [pool for pool in self._stuck if pool.begun_s]
            if stuck_s > STUCK_S * 2 ** len(self._stuck) or _mounts_for(self._root) != self._pool.mounts:
                self._stuck.append(self._pool)
                self._pool = _Pool(self._root)
        return self._pool
