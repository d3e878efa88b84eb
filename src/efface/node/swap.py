"""Keeps a process's memory out of swap, which is a copy that no erasure reaches, and says so where it cannot."""

import asyncio

from efface.base import memory, resources
from efface.base.config.settings import ConfigError, Member
from efface.base.notices import Notices

LOOK_S = 10.0
EXPOSED = (
    "erased text can reach swap, where no erasure finds it: turn swap off, or let the node lock its memory "
    "(`ulimit -l unlimited`, LimitMEMLOCK=infinity or the capability IPC_LOCK)"
)


def require_kept_out(me: Member) -> None:
    """At a start. A node on loopback, as on a laptop, only warns, and so does one that gains swap while it runs."""
    if not me.is_loopback and resources.may_swap() and not memory.may_lock_all():
        raise ConfigError(EXPOSED)


def keep_out(notices: Notices) -> None:
    """Memory is locked only where there is swap, since locking also pins the pages of mapped files."""
    notices.clear("swap")
    if resources.may_swap():
        if memory.lock_all():
            return
        notices.warning("swap", EXPOSED)
    asyncio.get_running_loop().call_later(LOOK_S, keep_out, notices)
