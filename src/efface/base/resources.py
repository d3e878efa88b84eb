"""What this process may really use: the machine's memory, cores and swap, under the limits of its control groups."""

import os
from collections.abc import Iterator
from pathlib import Path

_CGROUPS = Path("/sys/fs/cgroup")
_OWN_CGROUPS = Path("/proc/self/cgroup")
_SWAPS = Path("/proc/swaps")
_MEMINFO = Path("/proc/meminfo")
_ZFS_CACHE = Path("/proc/spl/kstat/zfs/arcstats")


def memory_bytes() -> int:
    limits = [*_values("", "memory.max"), *_values("memory", "memory.limit_in_bytes")]
    machine = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return min([machine, *(int(limit) for limit in limits if limit != "max")])


def memory_left() -> Iterator[tuple[int, int]]:
    """What could still be had, and the limit: of the machine, and of each group that has a lower one.

    Caches that the kernel gives up count as free, and so does swap.
    """
    machine = {name: kib << 10 for name, kib in _table(_MEMINFO).items()}
    zfs = _table(_ZFS_CACHE) if _ZFS_CACHE.exists() else {"size": 0, "c_min": 0}
    total, swap = machine["MemTotal"], machine["SwapFree"]
    yield machine["MemAvailable"] + max(0, zfs["size"] - zfs["c_min"]) + swap, total
    for group in _groups(""):
        if (limit := _bytes(group / "memory.max", total)) < total:
            stat = _table(group / "memory.stat")
            caches = stat["active_file"] + stat["inactive_file"] + stat.get("slab_reclaimable", 0)
            swappable = _bytes(group / "memory.swap.max", swap) - _bytes(group / "memory.swap.current", 0)
            yield limit - _bytes(group / "memory.current", 0) + caches + max(0, min(swap, swappable)), limit
    for group in _groups("memory"):
        if (limit := _bytes(group / "memory.limit_in_bytes", total)) < total:
            stat = _table(group / "memory.stat")  # its usage has the kernel's caches too, and does not say how much
            used = stat["total_active_anon"] + stat["total_inactive_anon"] + stat["total_unevictable"]
            yield limit - used + swap, limit


def _bytes(file: Path, otherwise: int) -> int:
    value = file.read_text().strip() if file.exists() else "max"
    return otherwise if value == "max" else int(value)


def _table(file: Path) -> dict[str, int]:
    """Each line's first word, and its last number."""
    rows = (line.removesuffix(" kB").replace(":", " ").split() for line in file.read_text().splitlines())
    return {row[0]: int(row[-1]) for row in rows if row and row[-1].isdigit()}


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
    files = (group / name for group in _groups(controller))
    return (file.read_text().strip() for file in files if file.exists())


def _groups(controller: str) -> Iterator[Path]:
    """This process's group and each above it. Version 2 has one tree, whose controller is the empty name."""
    for line in _OWN_CGROUPS.read_text().splitlines() if _OWN_CGROUPS.exists() else []:
        _, controllers, group = line.split(":", 2)
        if controller in controllers.split(","):
            own = Path(group.lstrip("/"))
            yield from (_CGROUPS / controllers / folder for folder in (own, *own.parents))
