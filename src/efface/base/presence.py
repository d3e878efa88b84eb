"""Lets a process prove that no node of a cluster on its host holds a lease (cluster/bundling/leasing.py).

Before a node takes a lease, it puts a read lock on one byte of the folder /dev/shm. All processes of that boot share
the lock, so the kernel lifts it just when the last one that could use the lease has ended. A lock cannot be deleted,
and one query covers all nodes at one instant.

Virtual machines that were cloned from one memory image look like one host, and do not see each other's locks. So each
start of a node also leaves a random trace in that folder, which a clone made before that start lacks. A trace that is
lost only means that nothing is proved.
"""

import contextlib
import fcntl
import hashlib
import os
import secrets
import stat
import struct
import time
from collections.abc import Iterator
from pathlib import Path
from typing import IO

FOLDER = Path("/dev/shm")
BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
_FLOCK = struct.Struct("hhqqi4x")  # kind, whence, start, length, pid
_GENERATION_BITS = 20
_TRACES = "efface-starts-"  # a file for each user
_TRACES_BYTES = 1 << 20  # 65,536 starts; then the file begins again


class Presence:
    """Where no lock can be seen, nothing is ever proved."""

    host = b""  # equal only where the same locks are seen, or on a clone of that machine. Empty if it is unknown
    trace = b""  # of this start

    def has_trace(self, trace: bytes) -> bool:
        """Whether that start of a node happened on this very machine."""
        return False

    def hold(self, generation: int) -> None:
        """Marks this boot of the node as one that may have a lease in this generation of the bundle."""

    def release(self) -> None:
        """Takes the marks of this boot back."""

    def is_vacant(self, generation: int) -> bool:
        """Whether no process on this host has the mark of this generation, or of an earlier one."""
        return False

    def close(self) -> None:
        """The mark lasts until every process that has inherited it has closed it or ended."""


class LockedPresence(Presence):
    def __init__(self, cluster: str, machine: str, folder: int) -> None:
        self._folder, found = folder, os.fstat(folder)
        self._first = int.from_bytes(hashlib.sha256(cluster.encode()).digest()[:5]) << _GENERATION_BITS
        # While any process has the folder open, the kernel gives its numbers to no other.
        named = f"{BOOT_ID.read_text()} {found.st_dev} {found.st_ino} {machine}"
        self.host = hashlib.sha256(named.encode()).digest()[:16]
        self.trace = secrets.token_bytes(8) + time.time_ns().to_bytes(8)  # clones may draw the same random numbers
        with contextlib.suppress(OSError), self._open(f"{_TRACES}{os.geteuid()}", "ab") as traces:
            if traces.tell() >= _TRACES_BYTES:
                traces.truncate(0)
            traces.write(self.trace)

    def has_trace(self, trace: bytes) -> bool:
        for path in FOLDER.glob(f"{_TRACES}*") if trace else ():
            with contextlib.suppress(OSError), self._open(path.name, "rb") as traces:
                if trace in traces.read(2 * _TRACES_BYTES):
                    return True
        return False

    @contextlib.contextmanager
    def _open(self, name: str, mode: str) -> Iterator[IO[bytes]]:
        """Any user can put a link or a pipe into that folder."""

        def opener(name: str, flags: int) -> int:
            return os.open(name, flags | os.O_NOFOLLOW | os.O_NONBLOCK, 0o644, dir_fd=self._folder)

        with open(name, mode, opener=opener) as file:
            if not stat.S_ISREG((found := os.fstat(file.fileno())).st_mode) or found.st_nlink > 1:
                raise OSError(f"{name} is not a file of traces")
            yield file

    def hold(self, generation: int) -> None:
        self._ask(fcntl.F_OFD_SETLK, fcntl.F_RDLCK, generation, 1)

    def release(self) -> None:
        self._ask(fcntl.F_OFD_SETLK, fcntl.F_UNLCK, 0, 1 << _GENERATION_BITS)

    def is_vacant(self, generation: int) -> bool:
        return self._ask(fcntl.F_OFD_GETLK, fcntl.F_WRLCK, 0, generation + 1) == fcntl.F_UNLCK

    def close(self) -> None:
        os.close(self._folder)

    def _ask(self, command: int, kind: int, start: int, length: int) -> int:
        reply = fcntl.fcntl(self._folder, command, _FLOCK.pack(kind, os.SEEK_SET, self._first + start, length, 0))
        return int(_FLOCK.unpack(reply)[0])


def open_presence(cluster: str, machine: str = "localhost") -> Presence:
    with contextlib.suppress(OSError), contextlib.ExitStack() as on_failure:
        on_failure.callback(os.close, folder := os.open(FOLDER, os.O_RDONLY | os.O_DIRECTORY))
        presence = LockedPresence(cluster, machine, folder)
        presence.is_vacant(0)  # which fails where the kernel has no such locks
        on_failure.pop_all()
        return presence
    return Presence()
