"""A node's disk, and the harm that can come to it."""

import contextlib
import errno
import fcntl
import os
import random
import shutil
import struct
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from efface.chaos import canaries
from efface.chaos.history import ROLLBACK_COUNTER_LOST
from efface.chaos.sandbox import run
from efface.cluster.etcd.notes import whole_notes

_SIZE_BYTES = 2 << 30
_UNMOUNT_TRIES = 100
_EXT4_SHUTDOWN, _WITHOUT_FLUSHING = 0x8004587D, 2


class Disk:
    """A plain folder, until `format` gives it a file system of its own that can fill up and lose power."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.data = folder, folder / "data"
        self._image: Path | None = None
        self._copy = folder.with_suffix(".old")
        folder.mkdir(parents=True)

    def format(self, image: Path, size: int = _SIZE_BYTES) -> None:
        with image.open("wb") as file:
            file.truncate(size)
        run("mkfs.ext4", "-q", "-m0", "-E", "lazy_itable_init=1,lazy_journal_init=1", image)
        self._mount(image)

    def _mount(self, image: Path) -> None:
        run("mount", "-o", "loop,noinit_itable", image, self.folder)
        self._image = image

    def lose_power(self) -> None:
        """Drops every write that has not reached the device. No process may be using the disk."""
        if self._image is None:
            raise ValueError("a plain folder cannot lose power")
        handle = os.open(self.folder, os.O_RDONLY)
        try:
            fcntl.ioctl(handle, _EXT4_SHUTDOWN, struct.pack("I", _WITHOUT_FLUSHING))
        finally:
            os.close(handle)
        for _ in range(_UNMOUNT_TRIES):  # a killed process's other threads can outlast it for a moment
            with contextlib.suppress(OSError):
                run("umount", self.folder)
                break
            time.sleep(0.1)
        else:
            run("umount", self.folder)
        self._mount(self._image)

    def fill(self) -> None:
        if self._image is None:
            raise ValueError("a plain folder cannot be filled")
        with (self.folder / "filler").open("ab") as filler:
            step = _SIZE_BYTES
            while step >= 4096:
                try:
                    os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, step)
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
                    step //= 16

    def make_room(self) -> None:
        (self.folder / "filler").unlink()
        run("sync", self.folder)  # or a power loss would bring the filler back for good

    def empty(self) -> None:
        shutil.rmtree(self.data)

    @property
    def has_copy(self) -> bool:
        return self._copy.exists()

    def take_copy(self) -> None:
        shutil.rmtree(self._copy, ignore_errors=True)
        run("cp", "-a", "--sparse=always", self.data, self._copy)

    def put_back_copy(self) -> None:
        self.empty()
        run("cp", "-a", "--sparse=always", self._copy, self.data)
        run("sync", "--file-system", self.data)

    def put_back_shards(self) -> None:
        shutil.rmtree(self.data / "shards")
        run("cp", "-a", "--sparse=always", self._copy / "shards", self.data / "shards")
        run("sync", "--file-system", self.data)

    @contextlib.contextmanager
    def set_aside(self) -> Iterator[None]:
        """Meanwhile the data folder is empty, as a mount point is without its volume."""
        aside = self.data.rename(self.folder / "aside")
        self.data.mkdir()
        yield
        self.empty()
        aside.rename(self.data)
        run("sync", "--file-system", self.data)

    def shards(self) -> set[str]:
        """Those of which it holds anything, whether in sync or not."""
        return {path.name for path in (self.data / "shards").glob("*/*") if path.is_dir()}

    def flip_bytes(self, rng: random.Random) -> str:
        harmed = []
        for path, used in self._some_files(rng, self._files()):
            with path.open("r+b") as file:
                offset = rng.randrange(used)
                os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1 << rng.randrange(8)]), offset)
                os.fsync(file.fileno())
            harmed.append(f"{path.relative_to(self.data)}@{offset}/{used}")
        return " ".join(harmed)

    def tear_tails(self, rng: random.Random) -> str:
        """Spoils the last bytes written to some of the files that changed last."""
        harmed = []
        for path, used in self._some_files(rng, sorted(self._files(), key=lambda path: path.stat().st_mtime)[-12:]):
            torn, way = rng.randint(1, min(used, 600)), rng.choice(["cut", "zeros", "noise"])
            with path.open("r+b") as file:
                if way == "cut":
                    file.truncate(used - torn)
                else:
                    os.pwrite(file.fileno(), bytes(torn) if way == "zeros" else rng.randbytes(torn), used - torn)
                os.fsync(file.fileno())
            harmed.append(f"{path.relative_to(self.data)}:{way}:{torn}/{used}")
        return " ".join(harmed)

    def harm(self, way: Callable[[random.Random], str], rng: random.Random) -> str:
        """A disk that has lost its newest rollback counter is the same as an old copy of it, which
        the judge must know.
        """
        before, harmed = self._rollback_counter(), way(rng)
        return f"{harmed} {ROLLBACK_COUNTER_LOST}" if self._rollback_counter() < before else harmed

    def _rollback_counter(self) -> int:
        return max((notes.rollback_counter for notes in whole_notes(self.data / "etcd" / "notes")), default=0)

    def _files(self) -> list[Path]:
        return sorted(path for path in self.data.rglob("*") if path.is_file())

    def _some_files(self, rng: random.Random, files: list[Path]) -> list[tuple[Path, int]]:
        """Each with its length less the zeros at its end, which are room and not data."""
        chosen = rng.sample(files, min(len(files), rng.randint(1, 4)))
        return [(path, used) for path in chosen if (used := len(path.read_bytes().rstrip(b"\0")))]

    def close(self) -> None:
        """Leaves the files in a plain folder of the same name, for whoever looks into a failed run."""
        kept = self.folder.with_suffix(".kept")
        run("cp", "-a", "--sparse=always", self.folder, kept)
        run("umount", "--lazy", self.folder)
        kept.rename(self.folder)


def scan(root: Path, folders: list[Path]) -> dict[str, list[str]]:
    """The canaries in the name or the raw bytes of each file that has any."""
    found = {}
    for parent, _, names in (entry for folder in folders for entry in os.walk(folder)):
        for path in (Path(parent, name) for name in names):
            seen = set(canaries.in_bytes(bytes(path)))
            with contextlib.suppress(FileNotFoundError):
                seen.update(canaries.in_bytes(path.read_bytes()))
            if seen:
                found[str(path.relative_to(root))] = sorted(canary.decode() for canary in seen)
    return found
