"""Lets the processes of a node take turns at heavy writing. Side by side, Linux throttles them, and wakes them for each
write (journal/purging-in-turns.md).

The turns only save time. So a holder that stands still is waited for briefly, and then passed by everybody.
"""

import fcntl
import os
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

T = TypeVar("T")

LONGEST_TURN_S = 1.0
LOOK_AGAIN_S = 0.004


def in_turn(folder: Path, work: Callable[[], T]) -> T:
    """For a thread. The turn is a lock on the folder, whose time of change says when it was last taken."""
    lock = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        with suppress(OSError):  # a file system may have no such locks
            while not _take(lock) and abs(time.time() - os.fstat(lock).st_mtime) < LONGEST_TURN_S:
                time.sleep(LOOK_AGAIN_S)
        return work()
    finally:
        os.close(lock)


def _take(lock: int) -> bool:
    try:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    os.utime(lock)
    return True
