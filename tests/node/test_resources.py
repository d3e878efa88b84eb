"""A node sizes itself by its real limits, and keeps its memory out of swap."""

import asyncio
import contextlib
import os
import re
import socket
import subprocess
import sys
from types import SimpleNamespace

import pytest

from efface.base import headroom, memory, resources
from efface.base.config import layout
from efface.base.config.settings import ConfigError, Member
from efface.node import swap
from tests.skips import may_not

SWAPS = "Filename Type Size Used Priority\n"


@pytest.fixture
def system(tmp_path, monkeypatch):
    for name, path in ("_CGROUPS", tmp_path), ("_OWN_CGROUPS", tmp_path / "own"), ("_SWAPS", tmp_path / "swaps"):
        monkeypatch.setattr(resources, name, path)
    monkeypatch.setattr(resources, "_MEMINFO", tmp_path / "meminfo")
    monkeypatch.setattr(resources, "_ZFS_CACHE", tmp_path / "arcstats")

    def write(files: dict[str, str]) -> None:
        for name, text in files.items():
            (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / name).write_text(text + "\n")

    return write


@pytest.mark.parametrize(
    "files",
    [
        {
            "own": "0::/system/efface",
            "system/efface/memory.max": "max",
            "system/memory.max": "1048576",
            "system/efface/cpu.max": "50000 100000",
            "system/cpu.max": "max 100000",
        },
        {  # in a container the group's own folder is mounted as the root
            "own": "4:memory:/docker/1f\n2:cpu,cpuacct:/docker/1f\n0::/",
            "memory/memory.limit_in_bytes": "1048576",
            "cpu,cpuacct/cpu.cfs_quota_us": "50000",
            "cpu,cpuacct/cpu.cfs_period_us": "100000",
        },
    ],
)
def test_either_version_of_control_groups_limits_memory_and_cores(system, files):
    system(files)
    assert (resources.memory_bytes(), resources.cores()) == (1 << 20, 0.5)


GIB = 1 << 30


def machine(available_mb, swap_mb=0):
    rows = f"MemTotal: {16 << 20} kB", f"MemAvailable: {available_mb << 10} kB", f"SwapFree:{swap_mb << 10} kB"
    return {"meminfo": "\n".join([*rows, "HugePages_Total: 0"])}


def group_v2(cached_mb, swap_mb=0, **more):
    stat = f"file {GIB}\nactive_file {cached_mb << 19}\ninactive_file {cached_mb << 19}\nslab_reclaimable 0"
    files = {"max": str(8 * GIB), "current": str(8 * GIB), "stat": stat} | more
    own = {f"system/memory.{name.replace('_', '.')}": text for name, text in files.items()}
    return machine(8000, swap_mb) | {"own": "0::/system/efface", "system/efface/memory.max": "max"} | own


def group_v1(used_mb):
    stat = f"total_active_anon {used_mb << 20}\ntotal_inactive_anon 0\ntotal_unevictable 0"
    own = {"own": "4:memory:/docker/1f", "memory/memory.limit_in_bytes": str(8 * GIB), "memory/memory.stat": stat}
    return machine(8000) | own


MEMORY = {
    "the machine has room": (machine(900), 15, False),
    "the node fills the machine": (machine(700), 15, True),
    "one of three nodes that fill it": (machine(700), 5, True),
    "another program fills it": (machine(100), 3, False),
    "it has swap": (machine(100, 4000), 15, False),
    "ZFS has its cache": (machine(100) | {"arcstats": f"name type data\nc_min 4 0\nsize 4 {GIB}"}, 8, False),
    "a group is full of caches": (group_v2(3000), 5, False),
    "the node fills a group": (group_v2(100), 7, True),
    "the group may swap": (group_v2(100, 4000, swap_max="max"), 7, False),
    "the group may not swap": (group_v2(100, 4000, swap_max="0"), 7, True),
    "an old group has room": (group_v1(7000), 7, False),
    "the node fills an old group": (group_v1(8000), 7, True),
    "the kernel does not say": ({"meminfo": "MemTotal: 1000 kB"}, 15, False),
    "there is no such file": ({}, 15, False),
}


@pytest.mark.parametrize("case", MEMORY)
def test_a_node_is_short_of_memory_only_if_little_is_left_and_much_is_its_own(system, monkeypatch, case):
    files, own_gib, is_short = MEMORY[case]
    system(files)
    monkeypatch.setattr(headroom, "_node_bytes", lambda: own_gib * GIB)
    assert headroom.Headroom().is_short() == is_short


def test_this_machines_memory_can_be_measured():
    assert all(left > 0 and limit > 0 for left, limit in [next(resources.memory_left()), *resources.memory_left()])
    assert headroom._node_bytes() > 1 << 20


@pytest.mark.parametrize(
    ("areas", "limit", "lockable", "locks", "warns"),
    [("", "max", True, 0, 0), ("/swap", "0", True, 0, 0), ("/swap", "max", True, 1, 0), ("/swap", "max", False, 1, 1)],
)
async def test_memory_is_locked_where_it_could_be_swapped(system, monkeypatch, areas, limit, lockable, locks, warns):
    system({"own": "0::/node", "node/memory.swap.max": limit, "swaps": (SWAPS + areas).strip()})
    tries, warnings = [], {}
    monkeypatch.setattr(memory, "lock_all", lambda: tries.append(None) or lockable)
    monkeypatch.setattr(swap, "LOOK_S", 0.01)
    swap.keep_out(SimpleNamespace(warning=warnings.__setitem__, clear=lambda name: warnings.pop(name, None)))
    assert (len(tries), len(warnings)) == (locks, warns)
    system({"swaps": SWAPS.strip()})
    await asyncio.sleep(0.05)
    assert not warnings


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost", "db.example"])
@pytest.mark.parametrize("areas", ["", "/swap"])
@pytest.mark.parametrize("lockable", [True, False])
def test_only_a_node_on_loopback_starts_where_its_memory_could_be_swapped(system, monkeypatch, host, areas, lockable):
    system({"own": "0::/node", "node/memory.swap.max": "max", "swaps": (SWAPS + areas).strip()})
    monkeypatch.setattr(memory, "may_lock_all", lambda: lockable)
    is_refused = (host, areas, lockable) == ("db.example", "/swap", False)
    with pytest.raises(ConfigError, match="turn swap off") if is_refused else contextlib.nullcontext():
        swap.require_kept_out(Member("n1", host, 7700))


@pytest.mark.parametrize(
    ("means", "listen", "expected"),
    [("127.0.1.1", "", "0.0.0.0"), ("192.0.2.7", "", "db.example"), ("192.0.2.7", "10.0.0.7", "10.0.0.7")],
)
def test_a_named_node_listens_where_others_reach_it(tmp_path, monkeypatch, means, listen, expected):
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_: [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (means, 0))])
    assert layout.init_cluster(tmp_path, ["db.example:7700"], settings={"listen": listen})[0].listening_host == expected


LOCKED = """
import mmap, os, sys
from efface.base import memory
del os.memfd_create  # as in conda-forge's builds
if not memory.lock_all():
    sys.exit(77)
os.ftruncate(fd := memory.create_shared("efface-test"), 1 << 30)
mapped = mmap.mmap(fd, 1 << 30)
mapped[0] = 1
print(open("/proc/self/smaps").read())
"""


def test_later_shared_memory_is_locked_and_stays_sparse():
    ran = subprocess.run([sys.executable, "-c", LOCKED], capture_output=True, text=True, env=os.environ)
    if ran.returncode == 77:
        pytest.skip(may_not("lock memory"))
    resident_kb, flags = re.search(r"efface-test.*?Rss: +(\d+).*?VmFlags:(.*?)\n", ran.stdout, re.S).groups()
    assert ("lo" in flags.split(), int(resident_kb) <= 2048) == (True, True)
