"""What this process may really use: the machine's memory, cores and swap, under the limits of its control groups."""

import os
from collections.abc import Iterator
from pathlib import Path

_CGROUPS = Path("/sys/fs/cgroup")
_OWN_CGROUPS = Path("/proc/self/cgroup")
_SWAPS = Path("/proc/swaps")


def memory_bytes() -> int:
    limits = [*_values("", "memory.max"), *_values("memory", "memory.limit_in_bytes")]
    machine = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return min([machine, *(int(limit) for limit in limits if limit != "max")])


def cores() -> float:
    quotas = [tuple(line.split()) for line in _values("", "cpu.max")]
    quotas += zip(_values("cpu", "cpu.cfs_quota_us"), _values("cpu", "cpu.cfs_period_us"), strict=True)
    shares = (int(quota) / int(period) for quota, period in quotas if quota not in ("max", "-1"))
    return min([len(os.sched_getaffinity(0)), *shares])


def may_swap() -> bool:
    """zram is memory, but can be told to write to a disk, so it counts too."""
    areas = _SWAPS.read_text().splitlines()[1:] if _SWAPS.exists() else []
    return bool(areas) and "0" not in _values("", "memory.swap.max")


def _values(controller: str, name: str) -> Iterator[str]:
    """From this process's group and each above it. Version 2 has one tree, whose controller is the empty name."""
    for line in _OWN_CGROUPS.read_text().splitlines() if _OWN_CGROUPS.exists() else []:
        _, controllers, group = line.split(":", 2)
        if controller in controllers.split(","):
            own = Path(group.lstrip("/"))
            files = (_CGROUPS / controllers / folder / name for folder in (own, *own.parents))
            yield from (file.read_text().strip() for file in files if file.exists())
