"""A *log id* is a position of the log with a checksum of its entry, in one number that sorts by position.

After etcd has been restored from a backup, two nodes may hold different entries at one position. Witnesses deal in
log ids, so that a node on one side of such a fork cannot take itself to be as fresh as the other.
"""

import zlib
from functools import lru_cache

import apsw

from efface.base.environment import Environment
from efface.base.errors import Unavailable
from efface.cluster.control.local_log import DATABASE, entries_in
from efface.cluster.control.ring import Ring
from efface.cluster.control.shared import ring_of

CHECKSUM_BITS = 24
_HEAD_BYTES = 64  # of an entry: they hold the link to the one before, its time and its author
_NO_RING = Ring(memoryview(b""))


def position_of(log_id: int) -> int:
    return log_id >> CHECKSUM_BITS


class LogIds:
    """Of the entries that this node's local log holds."""

    def __init__(self, db: apsw.Connection, ring: Ring = _NO_RING) -> None:
        self._entries, self._ring = entries_in(db), ring
        self.at = lru_cache(16)(self._at)

    @classmethod
    def of(cls, env: Environment) -> "LogIds":
        return cls(env.open_database(DATABASE), ring_of(env))

    def _at(self, position: int) -> int:
        head = self._ring.get(position) or self._entries.get(position)
        if head is None:  # after a power cut, the ledger's checkpoint may be ahead of the local log
            raise Unavailable("this node lacks part of the log")
        return position << CHECKSUM_BITS | zlib.crc32(head[:_HEAD_BYTES]) >> 32 - CHECKSUM_BITS

    def is_ours(self, log_id: int) -> bool:
        return self.at(position_of(log_id)) == log_id
