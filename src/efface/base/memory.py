"""Linux's calls for memory that some builds of Python lack, or all do."""

import ctypes
import os
import resource
from pathlib import Path

_MFD_CLOEXEC = 1
_MCL_CURRENT, _MCL_FUTURE, _MCL_ONFAULT = 1, 2, 4
_CAP_IPC_LOCK = 14
_M_ARENA_MAX = -8

_libc = ctypes.CDLL(None, use_errno=True)


def create_shared(name: str) -> int:
    """The descriptor of an empty file that lives in memory alone."""
    fd: int = _libc.memfd_create(name.encode(), _MFD_CLOEXEC)
    if fd < 0:
        raise OSError(ctypes.get_errno(), f"cannot make shared memory: {os.strerror(ctypes.get_errno())}")
    return fd


def use_one_heap() -> None:
    """glibc gives each thread its own, and never gives back the tens of megabytes at the top of those."""
    if set_option := getattr(_libc, "mallopt", None):
        set_option(_M_ARENA_MAX, 1)


def give_back_free_pages() -> None:
    """glibc keeps what it has once lent out for large buffers: a hundred megabytes after a start."""
    if trim := getattr(_libc, "malloc_trim", None):
        trim(0)


def resident_bytes() -> int:
    return int(Path("/proc/self/statm").read_bytes().split()[1]) * resource.getpagesize()


def lock_all() -> bool:
    """Keeps every page that this process touches out of swap, if it may. A fork does not inherit that."""
    if not may_lock_all():
        return False
    limit = resource.getrlimit(resource.RLIMIT_MEMLOCK)[1]
    resource.setrlimit(resource.RLIMIT_MEMLOCK, (limit, limit))
    return not _libc.mlockall(_MCL_CURRENT | _MCL_FUTURE | _MCL_ONFAULT)


def may_lock_all() -> bool:
    """Under any limit, an allocation would fail sooner or later."""
    return resource.getrlimit(resource.RLIMIT_MEMLOCK)[1] == resource.RLIM_INFINITY or _may_pass_the_limit()


def _may_pass_the_limit() -> bool:
    status = dict(line.split(":", 1) for line in Path("/proc/self/status").read_text().splitlines())
    return bool(int(status["CapEff"], 16) >> _CAP_IPC_LOCK & 1)
