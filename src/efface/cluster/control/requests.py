"""The privacy requests in a node's copy of the log, and the rule that each id is matched only once.

Whoever appends refuses a second `OpenRequest` with an id, and with it the erasures in its proposal. Otherwise a try
that was overtaken by another could erase whoever has come to match since.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import apsw
import msgspec
from msgspec.structs import replace

from efface.base.digests import united, unpack
from efface.base.errors import Refused
from efface.cluster.control import commands as c

SCHEMA = """
CREATE TABLE IF NOT EXISTS requests (
    id TEXT NOT NULL, sealed_tenant BLOB NOT NULL, position INTEGER NOT NULL, at_ms INTEGER NOT NULL, command BLOB NOT NULL
);
CREATE INDEX IF NOT EXISTS requests_by_id ON requests (id, sealed_tenant, position);
CREATE TABLE IF NOT EXISTS unread_ids (
    digest BLOB, position INTEGER, id TEXT NOT NULL, sealed_tenant BLOB NOT NULL, UNIQUE (digest, position, id, sealed_tenant)
);
"""  # noqa: E501
TAKEN = "request_taken"

_decode = msgspec.msgpack.Decoder(c.OpenRequest).decode


class Logged(NamedTuple):
    request: c.OpenRequest
    at_ms: int
    position: int
    first: c.OpenRequest  # without the matches that a fork or a purger has added
    unread_at: int  # the position from which it waits for outside stores


def index(db: apsw.Connection, command: c.OpenRequest, entry: c.Entry) -> None:
    row = command.id, command.sealed_tenant or b"", entry.position, entry.at_ms, c.encode(command)
    db.execute("INSERT INTO requests VALUES (?, ?, ?, ?, ?)", row)
    if command.unread:
        rows = [(digest, entry.position, *row[:2]) for digest in unpack(command.unread.ids)]
        db.executemany("INSERT OR IGNORE INTO unread_ids VALUES (?, ?, ?, ?)", rows)


class Requests:
    def __init__(self, db: apsw.Connection) -> None:
        self._db = db

    def find(self, request_id: str, sealed_tenant: bytes | None, through: int) -> Logged | None:
        """If both sides of a fork have matched it, it has the matches of both."""
        rows: list[Any] = self._db.execute(
            "SELECT command, at_ms, position FROM requests WHERE id = ? AND sealed_tenant = ? AND position <= ?"
            " ORDER BY position",
            (request_id, sealed_tenant or b"", through),
        ).fetchall()
        if not rows:
            return None
        request = first = _decode(rows[0][0])
        unread_at = rows[0][2]
        for raw, _, position in rows[1:]:
            if (other := _decode(raw)).fingerprint != first.fingerprint:
                continue
            if other.unread:
                request, unread_at = replace(request, unread=other.unread), position
            both = {tenant: united(request.matches.get(tenant, b""), its) for tenant, its in other.matches.items()}
            request = replace(request, matches=request.matches | both, records=max(request.records, other.records))
        return Logged(request, rows[0][1], rows[-1][2], first, unread_at)

    def awaiting(self, ids: Sequence[bytes], after: int, through: int) -> list[tuple[bytes, Logged]]:
        """Each of these digests with each request between the positions that has it among its `unread` ids."""
        rows: list[Any] = self._db.execute(
            "SELECT DISTINCT digest, id, sealed_tenant FROM carray(?) CROSS JOIN unread_ids ON digest = value"
            " WHERE position > ? AND position <= ?",
            (apsw.carray(tuple(ids)), after, through),
        ).fetchall()
        return [(digest, logged) for digest, *named in rows if (logged := self.find(named[0], named[1], through))]

    def objection(self, commands: Sequence[c.Command], tip: int) -> Refused | None:
        """No other try shares its entry (proposals.py), so the log through its tip has all that precede it."""
        first = commands[0] if commands else None
        if type(first) is not c.OpenRequest or first.is_rescued or first.is_late:
            return None
        if self.find(first.id, first.sealed_tenant, tip):
            return Refused(409, TAKEN, "a request with this id has been logged meanwhile")
        return None
