"""What a supervisor keeps across restarts: its notes on disk, and a copy of its rollback counter in memory.

The notes are written in place, into two slots in turn. So a write needs no free space, and a torn one leaves the
previous notes whole. They lie beside etcd's folder, so that neither is copied or lost without the other.
"""

import asyncio
import contextlib
import enum
import os
import struct
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
from msgspec import Struct, field

from efface.base.bad_blocks import BLOCK_BYTES, read_own_file
from efface.base.config.files import sync_folder, write_file
from efface.base.config.settings import ConfigError, Member, NodeConfig
from efface.cluster.etcd.calls import ControlSet

FORMAT = 1
NOTES_FILE = "etcd/notes"
SLOT_BYTES = 1 << 17  # room for the rollback counters of several thousand nodes
MEMORY_FOLDER = Path("/dev/shm")
_SLOT_HEAD = struct.Struct(">II")  # checksum and length of what follows: the format byte, then the notes
_MEMORY = struct.Struct(">BQ")  # format, rollback counter


class Seat(enum.Enum):
    """What this node's etcd folder is good for."""

    FOUNDING = "founding"  # its member has never run, and may start under its founding identity
    TRUSTED = "trusted"  # it holds all that its member ever promised
    NONE = "none"  # it must not be run


class Notes(Struct):
    control: ControlSet
    serial: int = 0  # counts writes
    rollback_counter: int = field(name="stamp", default=0)  # 0: an empty disk
    is_old: bool = False  # found old, and the log does not know yet
    seat: Seat = Seat.NONE
    heard: dict[str, int] = {}  # other nodes' rollback counters
    former: list[Member] = []  # the latest to leave the control set, which may run etcd until their successors do
    unvouched: bool = False  # it started with a bare majority, and the log does not know yet
    bundle_moved_to: str = ""
    # The one that the disk came with. While it is old, this and the next stay as they are.
    found_counter: int = field(name="found_stamp", default=0)
    lost_counter: int = field(name="lost_stamp", default=0)  # the highest that was shown against it
    was_trusted: bool = False  # an earlier release took it on the operator's word, and the log does not know yet


def notes_path(config: NodeConfig) -> Path:
    return config.data / NOTES_FILE


def memory_path(cluster_id: str, node: str) -> Path:
    """A file that outlives the process, but not a reboot."""
    return MEMORY_FOLDER / f"efface-{cluster_id}-{node}"


def read_notes(config: NodeConfig) -> Notes:
    """The newest whole notes. With none, those of an empty disk."""
    founding = [member for member in config.founders if member.name in config.control]
    return max([Notes(ControlSet(founding, 0)), *whole_notes(notes_path(config))], key=lambda notes: notes.serial)


def whole_notes(path: Path) -> list[Notes]:
    found = []
    content = read_own_file(path) if path.exists() else b""
    for start in range(0, len(content) - _SLOT_HEAD.size, SLOT_BYTES):
        checksum, length = _SLOT_HEAD.unpack_from(content, start)
        body = content[start + _SLOT_HEAD.size :][:length]
        if body and zlib.crc32(body) == checksum:
            if body[0] != FORMAT:
                raise ConfigError(f"{path} has format {body[0]}, and this release reads format {FORMAT}")
            found.append(msgspec.msgpack.decode(body[1:], type=Notes))
    return found


class Notebook:
    """The notes of a running supervisor. Change `notes`, then `save`."""

    def __init__(self, config: NodeConfig) -> None:
        self.notes = read_notes(config)
        self._path = notes_path(config)
        self._memory_path = memory_path(config.cluster_id, config.me.name)
        self._turn = asyncio.Lock()
        self._writer = ThreadPoolExecutor(1, "notes")  # keeps writes in order even when a caller is cancelled

    async def save(self, rollback_counter: int = 0) -> None:
        """Makes the notes durable, or raises OSError.

        A higher `rollback_counter` is shown to nobody until it is on disk.
        """
        async with self._turn:
            notes = self.notes
            draft = msgspec.structs.replace(
                notes, serial=notes.serial + 1, rollback_counter=max(rollback_counter, notes.rollback_counter)
            )
            body = bytes([FORMAT]) + msgspec.msgpack.encode(draft)
            await asyncio.get_running_loop().run_in_executor(self._writer, self._write, draft.serial, body)
            notes.serial, notes.rollback_counter = draft.serial, draft.rollback_counter
            # Otherwise the right disk, when it is put back, would look older than this one.
            if rollback_counter and not notes.is_old:
                self._copy_to_memory()

    def counter_in_memory(self) -> int | None:
        try:
            with open(self._memory_path, "rb", opener=_open_own) as file:
                found, rollback_counter = _MEMORY.unpack(file.read())
        except (OSError, struct.error):
            return None
        return int(rollback_counter) if found == FORMAT else None

    def _copy_to_memory(self) -> None:
        # Without the copy a restart is slower, because it asks its peers, but no less safe.
        with contextlib.suppress(OSError):
            fd = _open_own(self._memory_path, os.O_WRONLY | os.O_CREAT)
            try:
                os.write(fd, _MEMORY.pack(FORMAT, self.notes.rollback_counter))
            finally:
                os.close(fd)

    def _create(self) -> None:
        self._path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_file(self._path, bytes(2 * SLOT_BYTES))
        for folder in self._path.parents[1:3]:
            sync_folder(folder)

    def _write(self, serial: int, body: bytes) -> None:
        record = _SLOT_HEAD.pack(zlib.crc32(body), len(body)) + body
        if len(record) > SLOT_BYTES:
            raise OSError(f"the notes need {len(record)} bytes, and a slot has {SLOT_BYTES}")
        if serial == 1:  # never later, or a disk that is emptied under us would pass for current
            self._create()
        with self._path.open("r+b") as file:
            file.seek(serial % 2 * SLOT_BYTES)
            file.write(record + bytes(-len(record) % BLOCK_BYTES))  # a part of a bad block cannot be written
            file.flush()
            os.fdatasync(file.fileno())


def _open_own(path: str | Path, flags: int) -> int:
    """Every user can write to the memory folder, so only a file of our own counts."""
    fd = os.open(path, flags | os.O_NOFOLLOW | os.O_NONBLOCK, 0o600)
    if os.fstat(fd).st_uid != os.geteuid():
        os.close(fd)
        raise PermissionError(f"{path} belongs to another user")
    return fd
