"""Measures the real machine: the kernel's counts for the node's processes, its cores and its disk."""

import contextlib
import os
import tempfile
import time
from functools import partial
from operator import add, sub
from pathlib import Path
from typing import IO

from efface.base.sensors import Sensors, Totals
from efface.base.threads import Threads

_NETWORK = Path("/proc/net/snmp")
_PAGE_BYTES = 4096
# A sound disk writes the pieces side by side. One of 100 IOPS needs 80 ms for them, and one of 1 MiB/s 250 ms.
_PIECES, _PIECE_BYTES = 8, 32 << 10


class RealSensors(Sensors):
    def __init__(self, data: Path) -> None:
        self._data, self._thread = data, Threads(1, "sensors")
        self._scratch: dict[bool, IO[bytes]] = {}  # files that have no name, and hold only zeros
        self._siblings = Path(f"/proc/{os.getppid()}/task/{os.getppid()}/children")
        self._by_process: dict[str, Totals] = {}
        self._totals = Totals()

    def totals(self) -> Totals:
        """A process counts from the first time that it is seen. Where the kernel keeps no counts, all stay zero."""
        before, self._by_process = self._by_process, {}
        with contextlib.suppress(OSError):
            for pid in self._siblings.read_text().split():
                self._by_process[pid] = now = _totals_of(pid)
                self._totals = Totals(*map(add, self._totals, map(sub, now, before.get(pid, now))))
            names, values = (line.split() for line in _NETWORK.read_bytes().splitlines() if line.startswith(b"Tcp:"))
            sent, resent = (int(values[names.index(name)]) for name in (b"OutSegs", b"RetransSegs"))
            self._totals = self._totals._replace(sent_packets=sent, resent_packets=resent)
        return self._totals

    def process_cpu_s(self) -> float:
        return time.process_time()

    def spin(self, cpu_s: float) -> float:
        began_s, used_s = time.monotonic(), time.process_time()
        while time.process_time() < used_s + cpu_s:
            pass
        return max(0.0, time.monotonic() - began_s - (time.process_time() - used_s))

    async def time_disk(self, is_heavy: bool) -> float:
        return await self._thread.start(partial(self._time_disk, is_heavy))

    def _time_disk(self, is_heavy: bool) -> float:
        """It overwrites, so that the file system's journal takes no part. The gaps keep the writes from merging."""
        pieces, size = (_PIECES, _PIECE_BYTES) if is_heavy else (1, _PAGE_BYTES)
        if is_heavy not in self._scratch:
            self._scratch[is_heavy] = self._make_scratch((2 * pieces - 1) * size)
        fd, began_s = self._scratch[is_heavy].fileno(), time.monotonic()
        for piece in range(pieces):
            os.pwrite(fd, bytes(size), 2 * piece * size)
        os.fdatasync(fd)
        os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)
        os.pread(fd, _PAGE_BYTES, 0)
        return time.monotonic() - began_s

    def _make_scratch(self, size: int) -> IO[bytes]:
        with contextlib.ExitStack() as on_failure:
            file = on_failure.enter_context(tempfile.TemporaryFile(dir=self._data, buffering=0))
            file.write(bytes(size))
            os.fdatasync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
            on_failure.pop_all()
        return file


def _read_short(path: str) -> bytes:
    """In three system calls, where a file object makes seven."""
    fd = os.open(path, os.O_RDONLY)
    try:
        return os.read(fd, _PAGE_BYTES)
    finally:
        os.close(fd)


def _totals_of(pid: str) -> Totals:
    """The work of all its threads, and the waits of the main one."""
    cpu_clock = ~int(pid) << 3 | 2  # what clock_getcpuclockid(3) returns, which Python lacks
    wait_ns = _read_short(f"/proc/{pid}/schedstat").split()[1]
    io = dict(line.split(b": ") for line in _read_short(f"/proc/{pid}/io").splitlines())
    return Totals(time.clock_gettime(cpu_clock), int(wait_ns) / 1e9, int(io[b"write_bytes"]), int(io[b"wchar"]))
