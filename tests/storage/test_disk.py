"""The real disk and the fake one keep the same contract."""

import os
from pathlib import Path

import pytest

from efface.base.disk import Disk, RealDisk, count_unblank, is_zero
from tests.fakes.disk import MemoryDisk


async def test_files_are_written_and_read_by_range(disk: Disk) -> None:
    disk.create("a/b/file")
    await disk.run(lambda: disk.write("a/b/file", 3, b"hello"))
    assert disk.read("a/b/file", 0, 100) == b"\0\0\0hello"
    assert disk.read("a/b/file", 100, 1) == b""
    disk.truncate("a/b/file", 5)
    assert (disk.size("a/b/file"), disk.read_file("a/b/file")) == (5, b"\0\0\0he")
    assert (disk.listdir(""), disk.listdir("a/b")) == (["a"], ["file"])
    assert (disk.is_folder("a/b"), disk.is_folder("a/b/file")) == (True, False)


def test_missing_things(disk: Disk) -> None:
    assert (disk.listdir("none"), disk.read_file("none")) == ([], None)
    for delete in (disk.remove, disk.remove_tree, disk.shred_file):
        delete("none/at/all")
    with pytest.raises(FileNotFoundError):
        disk.read("none", 0, 1)
    with pytest.raises(FileNotFoundError):
        disk.write("none", 0, b"x")


def test_whole_files_are_replaced_and_deleted(disk: Disk) -> None:
    for path in ("a/one", "a/two", "a/deep/three", "ab/four"):
        disk.write_file(path, b"the first content")
    assert disk.read("a/one", 0, 3) == b"the"
    disk.write_file("a/one", b"second")
    assert disk.read("a/one", 0, 100) == b"second"
    disk.shred_file("a/two")
    assert disk.listdir("a") == ["deep", "one"]
    disk.remove_tree("a")
    assert disk.listdir("") == ["ab"]


def test_open_files_are_bounded(tmp_path: Path) -> None:
    disk = RealDisk(tmp_path, max_open_files=4)
    for index in range(50):
        disk.create(f"f{index}")
        disk.write(f"f{index}", 0, bytes([index]))
    assert [disk.read(f"f{index}", 0, 1)[0] for index in range(50)] == list(range(50))
    assert sum(link.resolve().parent == tmp_path for link in Path("/proc/self/fd").glob("*") if link.exists()) == 4


def test_a_deleted_file_holds_no_space_for_those_who_have_it_open(tmp_path: Path) -> None:
    owner, other = RealDisk(tmp_path), RealDisk(tmp_path)
    owner.write_file("file", b"old")
    assert other.read("file", 0, 9) == b"old"
    with (tmp_path / "file").open("rb") as held:
        owner.remove("file")
        assert os.fstat(held.fileno()).st_size == 0
    owner.write_file("file", b"new")
    assert other.read("file", 0, 9) == b"new"


def test_links_to_files_elsewhere_are_deleted_without_harming_them(tmp_path: Path) -> None:
    (kept := tmp_path / "kept").write_bytes(b"mine")
    (root := tmp_path / "root").mkdir()
    (root / "soft").symlink_to(kept)
    (root / "hard").hardlink_to(kept)
    (root / "folder").symlink_to(tmp_path)
    disk = RealDisk(root)
    disk.shred_file("soft")
    disk.remove_tree("")
    assert (disk.listdir(""), kept.read_bytes()) == ([], b"mine")


def test_the_fake_loses_tears_and_reorders_only_what_is_unsynced() -> None:
    outcomes, names = set(), set()
    for seed in range(300):
        disk = MemoryDisk(seed)
        disk.write_file("d/file", b"a" * 1536)
        disk.write("d/file", 512, b"b" * 1024)
        disk.create("d/unsynced")
        disk.power_loss()
        outcomes.add(disk.read("d/file", 0, 2000)[::512])
        names.add(tuple(disk.listdir("d")))
    assert outcomes == {b"aaa", b"aab", b"aba", b"abb"}
    assert names == {("file",), ("file", "unsynced")}


@pytest.mark.parametrize("at", [0, 5000, 40_000, 1 << 20, (2 << 20) - 1])
def test_an_unsynced_byte_is_found_among_holes(disk: Disk, at: int) -> None:
    disk.create("file")
    disk.write("file", 2 << 20, b"x")
    assert is_zero(disk, "file", 0, 2 << 20) and is_zero(disk, "file", (2 << 20) + 1, 4 << 20)
    disk.write("file", at, b"x")
    assert not is_zero(disk, "file", 0, 2 << 20)
    assert is_zero(disk, "file", 0, at) and is_zero(disk, "file", at + 1, 2 << 20)


@pytest.mark.parametrize("apart", [10, 50_000])
def test_only_the_ranges_are_judged_however_many_share_a_read(disk: Disk, apart: int) -> None:
    ranges = [(at * (20_000 + apart), at * (20_000 + apart) + 20_000) for at in range(30)]
    disk.write_file("file", (bytes(20_000) + b"x" * apart) * 29)  # the last lies past the end
    assert count_unblank(disk, "file", ranges) == 0
    for count, (start, end) in enumerate(ranges, 1):
        disk.write("file", start if count % 2 else end - 1, b"x")
        assert count_unblank(disk, "file", ranges) == count
