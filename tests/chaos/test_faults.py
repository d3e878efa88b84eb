"""The faults really happen, and stay inside the failure model."""

import itertools
import random
import subprocess
import sys
from pathlib import Path

import pytest

from efface.chaos import sandbox, sicknesses
from efface.chaos.faults import FAULTS
from efface.chaos.nemesis import draw
from tests.skips import may_not

needs_sandbox = pytest.mark.skipif(sandbox.obstacle() is not None, reason=may_not("make namespaces"))


def in_sandbox(folder: Path, script: str) -> list[str]:
    """In a process of its own, since there is no way out of a sandbox."""
    start = "import os, sys, pathlib\nfrom efface.chaos import disks, sandbox\n"
    start += "folder = pathlib.Path(sys.argv[1])\nbox = sandbox.Sandbox(folder, 2)\n"
    done = subprocess.run([sys.executable, "-c", start + script, folder], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return done.stdout.split()


@needs_sandbox
@pytest.mark.skipif(not Path("/dev/loop-control").exists(), reason=may_not("use loop devices"))
def test_a_disk_loses_only_unsynced_writes_and_fills_up(tmp_path):
    script = """
disk = disks.Disk(folder / "disk")
disk.format(folder / "image")
with open(disk.folder / "file", "wb", buffering=0) as file:
    file.write(b"synced")
    os.fsync(file.fileno())
    os.pwrite(file.fileno(), b"LOST..", 0)
disk.lose_power()
print((disk.folder / "file").read_text())
disk.fill()
try:
    (disk.folder / "more").write_bytes(bytes(100_000))
except OSError as error:
    print(error.errno)
disk.make_room()
print((disk.folder / "more").write_bytes(bytes(100_000)))
"""
    assert in_sandbox(tmp_path, script) == ["synced", "28", "100000"]


@needs_sandbox
def test_a_cut_drops_one_direction_until_it_is_mended(tmp_path):
    script = """
def passes(a, b):
    try:
        sandbox.run("ip", "route", "get", sandbox.host(b), "from", sandbox.host(a), "iif", f"node{a}")
    except OSError:
        return False
    return True

rules = box.cut([(0, 1)])
print(passes(0, 1), passes(1, 0))
box.mend(rules)
print(passes(0, 1))
"""
    assert in_sandbox(tmp_path, script) == ["False", "True", "True"]


@pytest.mark.parametrize("room", [1, 2, 4])
def test_a_round_harms_no_more_nodes_than_it_may(room):
    rng = random.Random(1)
    rounds = [draw(rng, dict.fromkeys(FAULTS, 1.0), room) for _ in range(2000)]
    harms = [[FAULTS[name].harms for name in names if FAULTS[name].harms != "none"] for names in rounds]
    assert max(map(len, harms)) == room
    assert all(harm == ["all"] for harm in harms if "all" in harm)
    assert all(len(names) == 1 for names in rounds if any(FAULTS[name].alone for name in names))
    assert set(itertools.chain(*rounds)) == set(FAULTS)


@needs_sandbox
@pytest.mark.skipif("shaper" in sicknesses.obstacles(), reason=may_not("use a tun device"))
def test_a_shaped_link_is_late_or_lossy_until_it_is_mended(tmp_path):
    script = """
import select, socket, subprocess, time
from efface.chaos.shaper import Shape

SEND = "import socket, time; s = socket.socket(type=socket.SOCK_DGRAM)\\n"
SEND += f"for _ in range(100): s.sendto(b'%f' % time.monotonic(), ('{sandbox.ROUTER}', 9))"

def delays():
    with socket.socket(type=socket.SOCK_DGRAM) as ear:
        ear.bind((sandbox.ROUTER, 9))
        sender = subprocess.Popen([*box.prefix(0), sys.executable, "-c", SEND])
        found = [float(ear.recv(99)) - time.monotonic()]
        sender.wait()
        while select.select([ear], [], [], 1)[0]:
            found.append(float(ear.recv(99)) - time.monotonic())
    return len(found), -max(found)

with box.shaped_from(0, Shape(delay_s=0.2, loss=0.5)):
    count, least_s = delays()
print(20 < count < 80, least_s >= 0.2, delays()[0])
"""
    assert in_sandbox(tmp_path, script) == ["True", "True", "100"]


@needs_sandbox
@pytest.mark.skipif(
    not Path("/dev/loop-control").exists() or "throttle" in sicknesses.obstacles(), reason=may_not("throttle disks")
)
def test_a_slow_disk_holds_its_processes_to_its_limit_and_leaves_no_cgroup(tmp_path):
    script = """
import time, psutil
from efface.chaos import sicknesses

disk = disks.Disk(folder / "disk")
disk.format(folder / "image")
groups = pathlib.Path("/proc/self/cgroup")
before, patient = groups.read_text(), sicknesses.Patient(0, [psutil.Process()], box, disk.folder)
with sicknesses.SICKNESSES["few_iops"].begin(patient), open(disk.folder / "file", "wb", buffering=0) as file:
    began_s = time.monotonic()
    for _ in range(100):
        file.write(b"x")
        os.fsync(file.fileno())
print(time.monotonic() - began_s > 0.7, groups.read_text() == before)
"""
    assert in_sandbox(tmp_path, script) == ["True", "True"]
