"""Finds the children that are stuck for good, so that the supervisor starts them again.

Other nodes take a stuck node's roles within seconds, but its erasures would wait until it is revoked. A restart loads
every replica again, so a child that is busy, however long, is left alone.
"""

import asyncio
import mmap
import time
from pathlib import Path

from efface.base.tasks import to_tick_s

LOOK_S = 1.0
STUCK_LOOKS = 60  # counted, so that a pause of the whole node blames nobody


class LeaderHeartbeat:
    """One child's. It is made before the fork, and so is shared."""

    def __init__(self) -> None:
        self._beats = mmap.mmap(-1, 1)
        self._seen, self._still, self._looked_s = (0, ""), 0, time.monotonic()

    def keep_beating(self) -> None:
        """In the child, on its event loop."""
        self._beats[0] = (self._beats[0] + 1) % 256
        asyncio.get_running_loop().call_later(to_tick_s(LOOK_S), self.keep_beating)

    def has_stopped(self, pid: int) -> bool:
        """Whether the child's loop has long stood still, without any use of a CPU."""
        if (now := time.monotonic()) >= self._looked_s + LOOK_S:
            seen = self._beats[0], _cpu_ticks(pid)
            self._seen, self._still, self._looked_s = seen, (self._still + 1) * (seen == self._seen), now
        return self._still >= STUCK_LOOKS


def _cpu_ticks(pid: int) -> str:
    try:
        return " ".join(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13])
    except OSError:
        return ""
