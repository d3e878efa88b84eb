"""What `efface restore` leaves in each node's folder: the lost cluster's log, and the secret of its bundle.

The secret opens the bundle only until the new cluster has sealed it under a key of its own, which it does first.
"""

import os
import struct
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec

from efface.base.config import restore_log
from efface.base.config.settings import NodeConfig
from efface.cluster.control import commands as c
from efface.cluster.control.local_log import LocalLog

LOG_FILE = restore_log.FILE
SECRET_FILE = "restore.key"

_FORMAT = b"efface-seed-1\n"
_PAGE_HEAD = struct.Struct("<II")  # length, checksum


def begin_log(file: BinaryIO) -> None:
    file.write(_FORMAT)


def write_page(file: BinaryIO, entries: list[bytes]) -> None:
    page = msgspec.msgpack.encode(entries)
    file.write(_PAGE_HEAD.pack(len(page), zlib.crc32(page)) + page)


def plant_log(config: NodeConfig, local_log: LocalLog) -> None:
    """Gives a node's own copy of the log whatever it lacks of the seed, before anything reads it."""
    for page in _read_log(config):
        if page and c.decode(page[-1]).position > (held := local_log.tip().position):
            local_log.append([(entry, raw) for raw in page if (entry := c.decode(raw)).position > held])


def _read_log(config: NodeConfig) -> Iterator[list[bytes]]:
    """Pages of entries. None for a cluster that was never restored."""
    if path := restore_log.find(config):
        with open(path, "rb") as file:
            yield from read_pages(file)


def read_pages(file: BinaryIO) -> Iterator[list[bytes]]:
    if file.read(len(_FORMAT)) != _FORMAT:
        raise ValueError(f"{file.name} is not in a format that this release reads")
    while head := file.read(_PAGE_HEAD.size):
        length, checksum = _PAGE_HEAD.unpack(head.ljust(_PAGE_HEAD.size, b"\xff"))
        page = file.read(min(length, os.fstat(file.fileno()).st_size))
        if not page or zlib.crc32(page) != checksum:
            raise ValueError(f"{file.name} is damaged: copy it from another node's folder")
        yield msgspec.msgpack.decode(page, type=list[bytes])


def read_secret(folder: Path) -> bytes | None:
    path = folder / SECRET_FILE
    return bytes.fromhex(path.read_text()) if path.exists() else None
