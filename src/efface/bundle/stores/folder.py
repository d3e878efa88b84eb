"""An object store in a folder, which may be on a network file system.

A file system has no compare-and-swap, and a lock would be held for ever by a frozen process. So each writer drafts
its files in a folder of its own and renames them into place, and a new writer takes the earlier ones' folders away:
their renames then fail, however late they come. It discards a file by a rename the other way. On a full disk
the new writer renames the last one's folder instead of making its own, so neither a claim nor a discard needs room.

A swap does the same among equals. It makes its draft, deletes every other draft of that object, compares, and renames.
Of two rivals at least one sees the other's draft, and then reads the object only after that draft has landed or gone.

What is written belongs to whoever owns the folder, even when root writes it. If the folder's group may write to it,
that holds for all inside, so that machines whose users have different numbers can share it.
"""

import asyncio
import contextlib
import errno
import hashlib
import os
import random
import re
import secrets
import shutil
import stat
import tempfile
import time
from collections.abc import Callable, Iterator
from functools import cached_property
from pathlib import Path
from typing import BinaryIO, TypeVar

from efface.base.birth_times import birth_ns
from efface.base.config.files import sync_folder
from efface.base.page_cache import read_if_cached
from efface.base.reserve import fits_a_backup
from efface.bundle.stores import folder_reads
from efface.bundle.stores.objects import (
    ANCHOR,
    BALLAST,
    HAS_HAD_BALLAST,
    ArchiveError,
    Conflict,
    Full,
    Identity,
    Stored,
    TakenOver,
    Times,
)
from efface.bundle.stores.threads import Threads, is_on_own_disk

T = TypeVar("T")

TIMEOUT_S = 120.0
LOOP_BYTES = 256 << 10  # the most that is read on the event loop
BALLAST_BYTES = 16 << 20
SWAP_TRIES = 12
PAUSE_S = 0.002  # at most, and doubling, between rivals that have deleted each other's drafts
PUBLISHED_WITHIN_NS = 30 * 10**9  # from the writing of a draft to its renaming

_FULL = (errno.ENOSPC, errno.EDQUOT)
_TWINNED, _TWIN = "tail", "tail-time"  # the object whose age a restore asks for
_SWAPPED = "swaps/tail-swapped"  # an empty folder that is touched once a draft of that object is written
_WRITER = "efface-writer-"  # and its turn
_DRAFT = re.compile(r"([0-9a-f]{16}-)?[0-9a-f]{16}|taken-[0-9]+")


class FolderStore:
    def __init__(self, root: Path, drafts: Path | None = None, threads: Threads | None = None) -> None:
        self.place = str(root)
        self._root, self._drafts = root, drafts
        self._threads = threads or Threads(root)

    async def identity(self, is_writer: bool = False) -> Identity:
        """The roots of all volumes may have one inode, so a folder inside counts too."""

        def look() -> Identity:
            root, anchor = Path(os.path.realpath(self._root)), self._root / ANCHOR
            if not (found := [path.stat() for path in (root, root / "swaps") if path.exists()]):
                return Identity(self.place)
            mount = next((str(path) for path in (root, *root.parents) if os.path.ismount(path)), "")
            anchored_ns = anchor.stat().st_mtime_ns if anchor.exists() else 0
            at_ns = _storage_time_ns(root) if is_writer else 0
            inodes = tuple(one.st_ino for one in found)
            return Identity(self.place, inodes, found[0].st_dev, mount, anchored_ns, at_ns, str(root))

        return await self._run(look)

    async def times(self, name: str) -> Times:
        def look(file: BinaryIO) -> Times:  # the name may pass to a newer file at any time
            found, born_ns = os.fstat(file.fileno()), birth_ns(Path(f"/proc/self/fd/{file.fileno()}"))
            made_ns = born_ns or self._made_since_ns(found)
            return Times(found.st_mtime_ns, made_ns, birth_ns(self._root), self._swapped_ns())

        return await self._run(lambda: folder_reads.with_file(self._root / name, look))

    def _swapped_ns(self) -> int:
        """Opening the folder makes an NFS client ask for its time."""
        with contextlib.suppress(OSError), os.scandir(mark := self._root / _SWAPPED):
            return mark.stat().st_mtime_ns
        return 0

    def _mark_swap(self) -> None:
        """A tool that puts files back with new times leaves an empty folder alone. It need not outlast a power cut."""
        with contextlib.suppress(OSError):
            try:
                os.utime(self._root / _SWAPPED)
            except FileNotFoundError:
                self._make_folder(self._root / _SWAPPED)

    def _made_since_ns(self, found: os.stat_result) -> int:
        """With no birth time, the inode's last change stands in. A later `chown` then looks like a copy."""
        changed_ns = found.st_ctime_ns
        with contextlib.suppress(FileNotFoundError):
            if (twin := (self._root / _TWIN).stat()).st_mtime_ns == found.st_mtime_ns:
                changed_ns = min(changed_ns, twin.st_ctime_ns)
        return changed_ns - PUBLISHED_WITHIN_NS

    def _leave_twin(self, draft: Path) -> None:
        """An empty file with the draft's time. A backup has nothing to read in it, so only a put-back changes it."""
        with contextlib.suppress(OSError), self._drafted(draft.parent, _TWINNED, b"") as twin:
            os.utime(twin, ns=(modified_ns := draft.stat().st_mtime_ns, modified_ns))
            twin.replace(self._root / _TWIN)

    async def claim(self) -> None:
        self._drafts = await self._run(lambda: self._claim(self._root / "drafts"))

    async def claim_part(self, part: str) -> "FolderStore":
        drafts = await self._run(lambda: self._claim(self._root / "drafts" / part))
        return FolderStore(self._root, drafts, self._threads)

    async def get(self, name: str) -> Stored | None:
        if (data := await self._read_cached(name, 0, None)) is not None:
            return Stored(data, _tag_of(data))
        return await self._run(lambda: self._read(name))

    async def _read_cached(self, name: str, start: int, end: int | None) -> bytes | None:
        """A thread would cost several times as much, since it fetches the interpreter's lock after each system call."""
        await asyncio.sleep(0)
        return read_if_cached(f"{self.place}/{name}", start, end, LOOP_BYTES) if self._is_on_own_disk else None

    async def reread(self, name: str, before: Stored) -> Stored | None:
        return await self.get(name)

    def peek(self, name: str, size: int) -> bytes | None:
        """It blocks, which is safe only on the machine's own disk. There the page cache has such an object."""
        if not self._is_on_own_disk:
            return None
        try:
            fd = os.open(f"{self.place}/{name}", os.O_RDONLY | os.O_NOATIME | os.O_NONBLOCK)  # or it could wait
            try:
                return os.read(fd, size)
            finally:
                os.close(fd)
        except OSError:
            return None

    @cached_property
    def _is_on_own_disk(self) -> bool:
        return is_on_own_disk(self._root)

    async def get_range(self, name: str, start: int, end: int) -> bytes:
        cached = await self._read_cached(name, start, end)
        return cached or await self._run(lambda: folder_reads.read(self._root, self._root / name, start, end))

    def _read(self, name: str) -> Stored | None:
        try:
            data = folder_reads.read(self._root, self._root / name)
        except FileNotFoundError:
            return None
        return Stored(data, _tag_of(data))

    def _has_tag(self, name: str, tag: str | None) -> bool:
        stored = self._read(name)
        return (stored and stored.tag) == tag

    async def put(self, name: str, data: bytes) -> None:
        await self._write(name, data, lambda: True)

    async def replace(self, name: str, data: bytes, tag: str | None) -> str:
        await self._write(name, data, lambda: self._has_tag(name, tag))
        return _tag_of(data)

    async def swap(self, name: str, data: bytes, tag: str | None) -> str:
        await self._run(lambda: self._swap(name, data, tag))
        return _tag_of(data)

    async def append(self, names: list[str], data: bytes, at: int, then: str) -> Stored | None:
        """All are written before any is synced, so that they share a commit of the file system's journal."""

        def append() -> Stored | None:
            with contextlib.ExitStack() as stack:
                try:
                    paths = (self._root / name for name in names)
                    files = {path: stack.enter_context(open(path, "r+b", buffering=0)) for path in paths}
                except FileNotFoundError:
                    raise Conflict(self.place) from None
                if any(file.seek(0, os.SEEK_END) != at for file in files.values()):
                    raise Conflict(self.place)
                for file in files.values():
                    left = memoryview(data)
                    while left:
                        left = left[file.write(left) :]
                for file in files.values():
                    os.fdatasync(file.fileno())
                stored = self._read(then)
                for path, file in files.items():
                    if not (path.exists() and os.path.samestat(path.stat(), os.fstat(file.fileno()))):
                        raise Conflict(self.place)  # it is gone, or another file system is mounted here now
            return stored

        return await self._run(append)

    async def names(self, folder: str) -> list[str]:
        def walk() -> list[str]:
            tree = os.walk(self._root / folder, onerror=_raise_unless_absent)
            return [os.path.relpath(f"{path}/{file}", self._root) for path, _, files in tree for file in files]

        return await self._run(walk)

    async def delete(self, names: list[str]) -> None:
        def unlink() -> None:
            paths = [self._root / name for name in names]
            for path in paths:
                path.unlink(missing_ok=True)
            _sync_parents(paths)

        await self._run(unlink)

    async def bury(self, names: list[str]) -> None:
        """A claim stops a late writer."""
        await self.delete(names)

    async def discard(self, names: list[str]) -> None:
        drafts = self._own_drafts()

        def rename_away() -> None:
            paths, draft = [self._root / name for name in names], drafts / secrets.token_hex(8)
            for path in paths:
                with contextlib.suppress(FileNotFoundError), self._unless_taken(drafts):
                    path.rename(draft)
                    draft.unlink()
            _sync_parents([*paths, draft])

        await self._run(rename_away)

    async def require_room(self, size: int) -> None:
        def has_room() -> bool:
            is_spent = (self._root / HAS_HAD_BALLAST).exists() and not (self._root / BALLAST).exists()
            return not is_spent and fits_a_backup(size, os.statvfs(self._root))

        if not await self._run(has_room):
            raise Full(f"the disk of {self.place} is full, but for the room that is kept for erasures")

    async def keep_reserve(self) -> None:
        """A machine's own disk tells its room, but a server need not tell of a quota. So that gets a ballast."""

        def lay() -> None:
            if not (self._root / BALLAST).exists() and fits_a_backup(BALLAST_BYTES, os.statvfs(self._root)):
                self._swap(BALLAST, secrets.token_bytes(BALLAST_BYTES), None)  # which no server can compress
            if (self._root / BALLAST).exists() and not (self._root / HAS_HAD_BALLAST).exists():
                self._swap(HAS_HAD_BALLAST, b"", None)

        if not self._is_on_own_disk or await self.get(HAS_HAD_BALLAST):
            await self._run(lay)

    async def require_no_history(self, prefix: str) -> None:
        """A file system does not tell of its own snapshots and backups."""

    async def require_no_expiry(self) -> None:
        """A file system has no such rules."""

    def _own_drafts(self) -> Path:
        if self._drafts is None:
            raise ArchiveError(f"{self.place} was opened for reading only")
        return self._drafts

    async def _write(self, name: str, data: bytes, may_land: Callable[[], bool]) -> None:
        drafts = self._own_drafts()

        def write() -> None:
            with self._unless_taken(drafts), self._drafted(drafts, name, data) as draft:
                if not may_land():
                    raise Conflict(self.place)
                self._publish(draft, self._root / name)

        await self._run(write)

    def _swap(self, name: str, data: bytes, tag: str | None) -> None:
        path, drafts = self._root / name, self._root / "swaps"
        if not drafts.is_dir():
            if not self._has_tag(name, tag):  # so that an empty mount point stays empty
                raise Conflict(self.place)
            self._make_folder(drafts)
        for tried in range(SWAP_TRIES):
            with self._drafted(drafts, name, data) as draft:
                for rival in os.listdir(drafts):
                    if rival != draft.name and rival.startswith(_draft_prefix(name)):
                        (drafts / rival).unlink(missing_ok=True)
                if not self._has_tag(name, tag):
                    raise Conflict(self.place)
                if name == _TWINNED:
                    self._mark_swap()
                    if not birth_ns(self._root):
                        self._leave_twin(draft)
                with contextlib.suppress(FileNotFoundError):
                    return self._publish(draft, path)
            time.sleep(random.uniform(0, PAUSE_S * 2**tried))
        raise ArchiveError(f"too many writers compete for {name} in {self.place}")

    def _claim(self, writers: Path) -> Path:
        self._make_folder(writers)
        turn = self._begin_turn(writers)
        mine = writers / f"{_WRITER}{turn}"
        with self._unless_taken(mine):
            self._hand_to_owner(mine, 0o700)
        others = _turns(writers) - {turn}
        if any(other > turn for other in others):
            raise TakenOver(self.place)
        # Renaming first shuts the earlier writer out at one stroke; removing a tree would race with its drafts.
        for other in (*(f"{_WRITER}{other}" for other in others), *_numbered_writers(writers)):
            with contextlib.suppress(FileNotFoundError):  # a rival took it, or has taken this one
                (writers / other).rename(mine / f"taken-{other}")
        with self._unless_taken(mine):
            for taken in os.listdir(mine):
                (shutil.rmtree if (mine / taken).is_dir() else os.unlink)(mine / taken)
        sync_folder(writers)
        return mine

    def _begin_turn(self, writers: Path) -> int:
        last = max(_turns(writers), default=0)
        try:
            (writers / f"{_WRITER}{last + 1}").mkdir(0o700)
            return last + 1
        except FileExistsError:
            raise TakenOver(self.place) from None
        except OSError as error:
            if error.errno not in _FULL or not last:
                raise
        turn = last + 2 + secrets.randbits(48)  # unlike any rival's, since a rename would replace an empty folder
        with self._unless_taken(taken := writers / f"{_WRITER}{last}"):
            taken.rename(writers / f"{_WRITER}{turn}")
        return turn

    @contextlib.contextmanager
    def _unless_taken(self, drafts: Path) -> Iterator[None]:
        try:
            yield
        except FileNotFoundError:
            if drafts.parent.is_dir() and not drafts.is_dir():
                raise TakenOver(self.place) from None
            raise

    @contextlib.contextmanager
    def _drafted(self, drafts: Path, name: str, data: bytes) -> Iterator[Path]:
        draft = drafts / f"{_draft_prefix(name)}{secrets.token_hex(8)}"
        try:
            with open(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
                self._hand_to_owner(file.fileno(), 0o600)
                file.write(data)
                file.flush()
                os.fsync(file.fileno())
            yield draft
        finally:
            draft.unlink(missing_ok=True)

    def _publish(self, draft: Path, path: Path) -> None:
        self._make_folder(path.parent)
        draft.replace(path)
        sync_folder(path.parent)

    def _make_folder(self, folder: Path) -> None:
        if not folder.is_dir():
            self._make_folder(folder.parent)
            with contextlib.suppress(FileExistsError):
                folder.mkdir(0o700 if folder.is_relative_to(self._root) else 0o777)
                if self._root in folder.parents:
                    self._hand_to_owner(folder, 0o700)
            sync_folder(folder.parent)

    def _hand_to_owner(self, made: Path | int, mode: int) -> None:
        root = self._root.stat()
        is_shared = root.st_mode & stat.S_IRWXG == stat.S_IRWXG
        if is_shared:
            os.chmod(made, mode | mode >> 3)
        if is_shared or root.st_uid != os.geteuid():
            with contextlib.suppress(PermissionError):  # only root gives files away, and not on every server
                os.chown(made, root.st_uid if os.geteuid() == 0 else -1, root.st_gid)

    def _taking_ballast(self, action: Callable[[], T]) -> T:
        """A write that finds no room frees the ballast's for its next try."""
        try:
            return action()
        except OSError as error:
            if error.errno in _FULL:
                with contextlib.suppress(OSError):
                    (self._root / BALLAST).unlink()
            raise

    async def _run(self, action: Callable[[], T]) -> T:
        try:
            async with asyncio.timeout(TIMEOUT_S):
                while True:
                    try:
                        return await self._threads.run(lambda: self._taking_ballast(action))
                    except folder_reads.Doubted as doubt:
                        await asyncio.sleep(doubt.pause_s)
        except OSError as error:
            cause = error.strerror or "it does not answer"
            if isinstance(error, PermissionError):
                cause += f" to user {os.geteuid()}, who must own it or be in a group that may write to it"
            kind = Full if error.errno in _FULL else ArchiveError
            raise kind(f"cannot use {error.filename or self.place}: {cause}") from error


def _storage_time_ns(folder: Path) -> int:
    """Just before the time of any file that is written from now on. A file server's clock is not this node's."""
    with tempfile.TemporaryFile(dir=folder) as probe:
        return os.fstat(probe.fileno()).st_mtime_ns - 1


def _sync_parents(paths: list[Path]) -> None:
    for folder in {path.parent for path in paths}:
        with contextlib.suppress(FileNotFoundError):
            sync_folder(folder)


def _tag_of(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


def _draft_prefix(name: str) -> str:
    return f"{_tag_of(name.encode())[:16]}-"


def _turns(writers: Path) -> set[int]:
    return {int(found[1]) for name in os.listdir(writers) if (found := re.fullmatch(f"{_WRITER}([0-9]+)", name))}


def _numbered_writers(writers: Path) -> Iterator[str]:
    """Earlier releases named a writer's folder by its turn alone, so only its contents tell it from the operator's."""
    for name in filter(str.isdecimal, os.listdir(writers)):
        with contextlib.suppress(FileNotFoundError, NotADirectoryError, PermissionError):
            if all(map(_DRAFT.fullmatch, os.listdir(writers / name))):
                yield name


def _raise_unless_absent(error: OSError) -> None:
    if not isinstance(error, FileNotFoundError):
        raise error
