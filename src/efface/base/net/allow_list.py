"""Who may speak to a node: the log's word on that, in a form that needs no log.

A node keeps it in a file too, since its ports are open before it has read the log, and while it replays it.
"""

import hashlib
from pathlib import Path

import msgspec
from msgspec import Struct

from efface.base.config.files import write_file

FILE = "roll"
_FORMAT = b"efface-roll-1\n"
_CHECKSUM_BYTES = 32


class AllowList(Struct, frozen=True):
    operator_key: bytes = b""  # none in a cluster of an earlier release, until its keys are rotated
    keys: dict[str, bytes] = {}
    withdrawn: dict[str, bytes] = {}  # each with the serial of its TLS certificate, if an earlier release issued that

    def including(self, later: "AllowList") -> "AllowList":
        """A withdrawal is for good, so that a process which replays the log lets nobody in again meanwhile."""
        withdrawn = self.withdrawn | {
            name: serial or self.withdrawn.get(name, b"") for name, serial in later.withdrawn.items()
        }
        return AllowList(later.operator_key or self.operator_key, self.keys | later.keys, withdrawn)


def read_allow_list(data: Path) -> AllowList:
    """A missing or damaged file gives an empty allow list, which the log fills again."""
    try:
        stored = (data / FILE).read_bytes()
    except OSError:
        return AllowList()
    body = stored[:-_CHECKSUM_BYTES]
    if not body.startswith(_FORMAT) or hashlib.sha256(body).digest() != stored[-_CHECKSUM_BYTES:]:
        return AllowList()
    return msgspec.msgpack.decode(body[len(_FORMAT) :], type=AllowList)


def write_allow_list(data: Path, allow_list: AllowList) -> None:
    body = _FORMAT + msgspec.msgpack.encode(allow_list)
    write_file(data / FILE, body + hashlib.sha256(body).digest())
