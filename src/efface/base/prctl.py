"""Linux's settings for the calling process."""

import ctypes
import os
import signal

_SET_PDEATHSIG = 1
_SET_NAME = 15
_SET_CHILD_SUBREAPER = 36

# Found now: between fork and exec, another thread of the parent may have held the loader's lock.
_prctl = ctypes.CDLL(None, use_errno=True).prctl


def die_with(parent: int) -> None:
    """Ends this process when the thread that forked it ends, or at once if `parent` has gone already."""
    _set(_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
    if os.getppid() != parent:
        os._exit(1)


def set_name(name: str) -> None:
    _set(_SET_NAME, name.encode())


def adopt_orphans() -> None:
    _set(_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))


def _set(option: int, value: ctypes.c_ulong | bytes) -> None:
    if _prctl(option, value, 0, 0, 0) != 0:
        raise OSError(ctypes.get_errno(), f"prctl {option} failed")
