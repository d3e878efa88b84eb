"""The one place that tells a folder's absent file, its damaged file and its outage apart (base/bad_blocks.py).

Damage has lasting effects, such as the loss of a snapshot, and a network file system gives EIO in any outage. So a
file must fail `ROUNDS` times in a row, and each time another file of that place must come from the storage itself.
"""

import contextlib
import errno
import math
import os
import time
from collections.abc import Callable, Iterator
from itertools import islice
from pathlib import Path
from typing import BinaryIO, NamedTuple, TypeVar

from efface.base.bad_blocks import BLOCK_BYTES, may_be_bad_block, read_around

T = TypeVar("T")

ROUNDS, ROUND_S = 30, 0.5
TAIL_ROUND_S = 0.05  # the tail is written again at no loss, but only within seconds of the last look (bundle_scrub.py)
OTHER_FILES = 4  # that are tried, since some may be damaged too

_READ_TRIES: dict[int | None, int] = {errno.ESTALE: 8, errno.ENOENT: 2}


class Doubted(OSError):
    """The file has failed in a place that answers."""

    def __init__(self, pause_s: float) -> None:
        self.pause_s = pause_s  # until the next round


class _Failures(NamedTuple):
    version: tuple[int, int] | None  # the file's inode and time
    span: tuple[int, int | None]  # of the last read that failed
    rounds: int
    counted_s: float  # when the last was. Readers side by side count as one


_failures: dict[Path, _Failures] = {}  # for the whole process, so that a caller who gives up has not waited in vain


def read(root: Path, path: Path, start: int = 0, end: int | None = None) -> bytes:
    """Raises FileNotFoundError if it is absent, and any other OSError in an outage."""

    def read_span(file: BinaryIO) -> bytes:
        file.seek(start)
        return file.read(-1 if end is None else end - start)

    try:
        data = with_file(path, read_span)
    except OSError as error:
        if not may_be_bad_block(error):
            raise
        return _read_suspect(root, path, (start, end), error)
    if (known := _failures.get(path)) and (start, end) in (known.span, (0, None)):
        _failures.pop(path, None)
    return data


def _read_suspect(root: Path, path: Path, span: tuple[int, int | None], error: OSError) -> bytes:
    known, version = _failures.get(path), _version_of(path)
    rounds, counted_s = (known.rounds, known.counted_s) if known and known.version == version else (0, -math.inf)
    round_s = TAIL_ROUND_S if path == root / "tail" else ROUND_S
    if time.monotonic() >= counted_s + round_s:
        rounds, counted_s = rounds + 1, time.monotonic()
    data = read_around(path, *span) if rounds >= ROUNDS else None  # first, so that the place answers afterwards too
    if not any(map(_comes_from_storage, islice(_other_files(root, path), OTHER_FILES))):
        _failures.pop(path, None)
        raise OSError(error.errno, error.strerror, str(path))
    _failures[path] = _Failures(version, span, rounds, counted_s)
    if data is None:
        raise Doubted(round_s)
    return data


def _version_of(path: Path) -> tuple[int, int] | None:
    with contextlib.suppress(OSError):
        found = path.stat()
        return found.st_ino, found.st_mtime_ns
    return None


def _other_files(root: Path, but: Path) -> Iterator[Path]:
    for folder, _, names in os.walk(root):
        for path in (Path(folder, name) for name in names):
            with contextlib.suppress(OSError):
                if path != but and path.is_file() and path.stat().st_size:
                    yield path


def _comes_from_storage(path: Path) -> bool:
    def read_uncached(file: BinaryIO) -> bool:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        return bool(file.read(BLOCK_BYTES))

    with contextlib.suppress(OSError):
        return with_file(path, read_uncached)
    return False


def with_file(path: Path, use: Callable[[BinaryIO], T]) -> T:
    """On NFS, a file that another machine replaces meanwhile is stale or absent, and its name has the new one."""
    tried = 0
    while True:
        # Opening the folder makes an NFS client forget names that another machine has renamed since.
        os.close(os.open(path.parent, os.O_RDONLY | os.O_DIRECTORY))
        try:
            with path.open("rb") as file:
                return use(file)
        except OSError as error:
            if (tried := tried + 1) >= _READ_TRIES.get(error.errno, 1):
                raise
