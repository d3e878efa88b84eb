"""Whether a node is about to run out of memory, by its own doing."""

import contextlib
import math
import os
import resource
import time

import psutil

from efface.base import resources

RESERVE_SHARE = 0.05
MOST_RESERVE_BYTES = 4 << 30
LEAST_OWN_SHARE = 0.25  # a node that has less is not what fills the machine, and refusing writes would free nothing
ADDRESS_RESERVE_BYTES = 128 << 20
FRESH_S, STALEST_S = 0.25, 2.0
FASTEST_GROWTH_BYTES_S = 2 << 30
PAUSE_A_LOOK = 50  # times what it took: finding the node's processes is slow where there are many others

_UNMEASURABLE = OSError, ValueError, LookupError, psutil.Error


class Headroom:
    """For a process that the node's supervisor has started."""

    def __init__(self) -> None:
        self._is_short, self._due_s = False, -math.inf

    def is_short(self) -> bool:
        """Cheap enough to ask before every write. What cannot be measured is not short."""
        with contextlib.suppress(*_UNMEASURABLE):
            if (now_s := time.monotonic()) >= self._due_s:
                self._is_short, self._due_s = False, now_s + FRESH_S
                self._is_short, pause_s = _look()
                self._due_s += min(max(pause_s, PAUSE_A_LOOK * (time.monotonic() - now_s)), STALEST_S)
            return self._is_short or _lacks_addresses()
        return False


def room_to_grow() -> float:
    """The memory that is left, as a multiple of what the node has. Endless unless the node is what fills it."""
    room = math.inf
    with contextlib.suppress(*_UNMEASURABLE):
        for left_bytes, limit_bytes in resources.memory_left():
            least_bytes = LEAST_OWN_SHARE * limit_bytes
            if limit_bytes - left_bytes >= least_bytes and (own_bytes := _node_bytes()) >= least_bytes:
                room = min(room, (left_bytes - _reserve_bytes(limit_bytes)) / own_bytes)
    return room


def _reserve_bytes(limit_bytes: int) -> float:
    return min(RESERVE_SHARE * limit_bytes, MOST_RESERVE_BYTES)


def _look() -> tuple[bool, float]:
    """Whether the node is short, and for how long it cannot become so."""
    pause_s = math.inf
    for left_bytes, limit_bytes in resources.memory_left():
        spare_bytes = left_bytes - _reserve_bytes(limit_bytes)
        if spare_bytes < 0 and _node_bytes() >= LEAST_OWN_SHARE * limit_bytes:
            return True, 0.0
        pause_s = min(pause_s, spare_bytes / FASTEST_GROWTH_BYTES_S)
    return False, pause_s


def _node_bytes() -> int:
    """Resident. Of shared memory, which is mostly the index, only the most that one process has."""
    sizes = []
    for process in psutil.Process(os.getppid()).children():
        with contextlib.suppress(psutil.NoSuchProcess):
            sizes.append(process.memory_info())
    return int(sum(size.rss - size.shared for size in sizes) + max(size.shared for size in sizes))


def _lacks_addresses() -> bool:
    limit_bytes = resource.getrlimit(resource.RLIMIT_AS)[0]
    if limit_bytes == resource.RLIM_INFINITY:
        return False
    return bool(limit_bytes - psutil.Process().memory_info().vms < ADDRESS_RESERVE_BYTES)
