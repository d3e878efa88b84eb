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


class Roll(Struct, frozen=True):
    operator_key: bytes = b""  # none in a cluster of an earlier release, until its keys are rotated
    keys: dict[str, bytes] = {}
    withdrawn: dict[str, bytes] = {}  # each with the serial of its TLS certificate, if an earlier release issued that

    def including(self, later: "Roll") -> "Roll":
        """A withdrawal is for good, so that a process which replays the log lets nobody in again meanwhile."""
        withdrawn = self.withdrawn | {
            name: serial or self.withdrawn.get(name, b"") for name, serial in later.withdrawn.items()
        }
        return Roll(later.operator_key or self.operator_key, self.keys | later.keys, withdrawn)


def read_roll(data: Path) -> Roll:
    """A missing or damaged file gives an empty roll, which the log fills again."""
    try:
        stored = (data / FILE).read_bytes()
    except OSError:
        return Roll()
    body = stored[:-_CHECKSUM_BYTES]
    if not body.startswith(_FORMAT) or hashlib.sha256(body).digest() != stored[-_CHECKSUM_BYTES:]:
        return Roll()
    return msgspec.msgpack.decode(body[len(_FORMAT) :], type=Roll)


def write_roll(data: Path, roll: Roll) -> None:
    body = _FORMAT + msgspec.msgpack.encode(roll)
    write_file(data / FILE, body + hashlib.sha256(body).digest())
