"""The history file: every call with its reply, and every fault, on one machine's monotonic clock.

After the first line come blocks, each appended with one write, so that several processes can share the file. Searches
and other reads that the judge needs only one at a time go in `BULK` blocks, which it streams on several cores.
"""

import os
import struct
import time
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import msgspec

FORMAT = b"efface-history-1\n"
SETUP, EVENTS, CALLS, BULK = range(4)
BULK_OPS = frozenset({"search_words", "search_vector", "search_both", "suggest", "lineage"})
NO_REPLY = 0
UNDECIDED = frozenset({NO_REPLY, 429, 503})
BEFORE_SNAPSHOTS = "from before the first snapshot"  # in the detail of a fault that put such a bundle in place
FROM_FOLDERS = "restore_folders"  # the name of the restore that may lose no write

_HEAD = struct.Struct("<BI")
_CALLS_PER_BLOCK = 2000
_Content = TypeVar("_Content")


class BadHistory(Exception):
    """The file is not a whole history in a format that this release knows."""


class Setup(msgspec.Struct):
    seed: int
    nodes: list[str]
    public_key: bytes
    own_cluster: bool
    encrypted: bool = True
    evict_after_s: float | None = None
    left_out: dict[str, str] = {}
    full_load: bool = False  # release 0.1 sent no addresses, `seen`, merges or revoked tokens
    lost_disks: list[str] = []  # the word of whoever harmed a running cluster: a node's name, once for each loss


class Call(msgspec.Struct, array_like=True, gc=False):
    """`start` is taken before the first byte is sent. `about` is the name that the call asks for or aims at."""

    op: str
    node: int
    start: float
    end: float
    tenant: str
    about: str
    sent: bytes
    status: int
    reply: bytes

    def json(self) -> Any:
        return msgspec.json.decode(self.reply)

    def __str__(self) -> str:
        return (
            f"{self.op} {self.tenant}/{self.about} on n{self.node + 1} at {self.start:.4f}..{self.end:.4f} "
            f"sent {self.sent[:300]!r} got {self.status} {self.reply[:400]!r}"
        )


ROLLBACK_COUNTER_LOST = "stamp_lost"  # in the detail of a fault that damaged files


class Event(msgspec.Struct):
    """What the run did or saw outside HTTP: a `fault`, an `exit`, an `unhandled` error, a `scan`, being `stuck`
    or being `healed`.

    Three kinds are spans in which more is owed, or less. In an `outage` the nodes are the majority, which must pass the
    probes named in `detail`. While `closed`, the nodes must serve nothing. A `restore` runs from the request for its
    snapshot to the end of the command, and its nodes are the lost ones.
    """

    kind: str
    name: str
    start: float
    end: float
    nodes: list[int] = []
    detail: str = ""
    found: dict[str, list[str]] = {}


class Block(NamedTuple):
    kind: int
    offset: int
    length: int


def create(path: Path, setup: Setup) -> None:
    path.write_bytes(FORMAT + _block(SETUP, setup))


def _block(kind: int, content: object) -> bytes:
    packed = zlib.compress(msgspec.msgpack.encode(content), 1)
    return _HEAD.pack(kind, len(packed)) + packed


class Recorder:
    """One process's pen. With `keep_all`, no call goes in a bulk block."""

    def __init__(self, path: Path, keep_all: bool = False) -> None:
        self._file = os.open(path, os.O_WRONLY | os.O_APPEND)
        self._bulk_ops = frozenset() if keep_all else BULK_OPS
        self._waiting: dict[int, list[Call]] = {CALLS: [], BULK: []}

    def add(self, call: Call) -> None:
        kind = BULK if call.op in self._bulk_ops else CALLS
        self._waiting[kind].append(call)
        if len(self._waiting[kind]) >= _CALLS_PER_BLOCK:
            self.flush()

    def note(self, event: Event) -> None:
        self._append(EVENTS, [event])

    def note_now(self, kind: str, name: str, nodes: list[int], detail: str = "") -> None:
        self.note(Event(kind, name, time.monotonic(), time.monotonic(), nodes, detail))

    def flush(self) -> None:
        for kind, calls in self._waiting.items():
            if calls:
                self._append(kind, calls)
                calls.clear()

    def close(self) -> None:
        self.flush()
        os.close(self._file)

    def _append(self, kind: int, content: object) -> None:
        block = _block(kind, content)
        if os.write(self._file, block) != len(block):
            raise OSError("the disk took only part of a block of the history")


class History:
    def __init__(self, path: Path) -> None:
        self.path = path
        self._blocks = list(self._index())
        if not self._blocks or self._blocks[0].kind != SETUP:
            raise BadHistory(f"{path} does not say what was run")
        self.setup = self._read(self._blocks[0], Setup)

    def blocks(self, kind: int) -> list[Block]:
        return [block for block in self._blocks if block.kind == kind]

    def calls(self, block: Block) -> list[Call]:
        return self._read(block, list[Call])

    def events(self) -> list[Event]:
        return [event for block in self.blocks(EVENTS) for event in self._read(block, list[Event])]

    def _index(self) -> Iterator[Block]:
        size = self.path.stat().st_size
        with self.path.open("rb") as file:
            if file.read(len(FORMAT)) != FORMAT:
                raise BadHistory(f"{self.path} is not in the format {FORMAT.decode().strip()}")
            while len(head := file.read(_HEAD.size)) == _HEAD.size:
                kind, length = _HEAD.unpack(head)
                yield Block(kind, file.tell(), length)
                file.seek(length, os.SEEK_CUR)
            if head or file.tell() != size:
                raise BadHistory(f"{self.path} is cut short")

    def _read(self, block: Block, shape: type[_Content]) -> _Content:
        with self.path.open("rb") as file:
            packed = os.pread(file.fileno(), block.length, block.offset)
        try:
            return msgspec.msgpack.decode(zlib.decompress(packed), type=shape)
        except (zlib.error, msgspec.DecodeError) as error:
            raise BadHistory(f"{self.path} is damaged at byte {block.offset}") from error
