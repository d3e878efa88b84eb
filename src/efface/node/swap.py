"""Keeps a process's memory out of swap, which is a copy that no erasure reaches, and says so where it cannot."""

import asyncio

from efface.base import memory, resources
from efface.base.notices import Notices

LOOK_S = 10.0
EXPOSED = (
    "erased text can reach swap, where no erasure finds it: turn swap off, or let the node lock its memory "
    "(`ulimit -l unlimited`, LimitMEMLOCK=infinity or the capability IPC_LOCK)"
)


def keep_out(notices: Notices) -> None:
    """Memory is locked only where there is swap, since locking also pins the pages of mapped files."""
    notices.clear("swap")
    if resources.may_swap():
        if memory.lock_all():
            return
        notices.warning("swap", EXPOSED)
    asyncio.get_running_loop().call_later(LOOK_S, keep_out, notices)
