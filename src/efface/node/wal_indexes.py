"""Keeps the index of each write-ahead log in the node's shared memory, where SQLite would map a file named `*-shm`.

That index has no checksums, and damage to it makes a reader take an older page for the newest. Nothing in it has to
outlive the processes, so it need not be on a disk.
"""

import contextlib
import ctypes
import os
from collections.abc import Mapping

import apsw

from efface.base import memory
from efface.cluster.control import local_log
from efface.erasure import ledger_store
from efface.node.page_checks import checked_vfs

_Open = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_char_p, ctypes.c_int, ctypes.c_int, use_errno=True)
_in_use: list[object] = []  # SQLite has only the address


def create() -> dict[str, int]:
    """By the name of the file that each stands for."""
    names = (f"{database}.db-shm" for database in (local_log.DATABASE, ledger_store.DATABASE))
    return {name: memory.create_shared(f"efface-{name}") for name in names}


def use(indexes: Mapping[str, int]) -> None:
    """Before this process opens a database. SQLite locks these descriptors as it would the files."""
    vfs = checked_vfs()
    open_file = _Open(vfs.xGetSystemCall("open") or 0)
    is_called = False

    def open_file_or_index(path: bytes, flags: int, mode: int) -> int:
        nonlocal is_called
        is_called = True
        if (index := indexes.get(os.path.basename(os.fsdecode(path)))) is None:
            return int(open_file(path, flags, mode))
        try:
            return os.dup(index)
        except OSError as error:
            ctypes.set_errno(error.errno or 0)
            return -1

    _in_use.append(replacement := _Open(open_file_or_index))
    vfs.xSetSystemCall("open", ctypes.cast(replacement, ctypes.c_void_p).value or 0)
    # SQLite offers this hook for its own tests, and any release may change it.
    with contextlib.suppress(apsw.CantOpenError):
        apsw.Connection(os.devnull, flags=apsw.SQLITE_OPEN_READONLY, vfs=vfs.name).close()
    if not is_called:
        raise RuntimeError(f"SQLite {apsw.sqlite_lib_version()} ignores xSetSystemCall: install the locked apsw")
