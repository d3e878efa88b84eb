"""The privacy requests in a node's copy of the log, and the rule that each id is matched only once.

Whoever appends refuses a second `OpenRequest` with an id, and with it the erasures in its proposal. Otherwise a try
that was overtaken by another could erase whoever has come to match since.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import apsw
import msgspec
from msgspec.structs import replace

from efface.base.digests import united
from efface.base.errors import Refused
from efface.cluster.control import commands as c

SCHEMA = """
CREATE TABLE IF NOT EXISTS requests (
    id TEXT NOT NULL, sealed_tenant BLOB NOT NULL, position INTEGER NOT NULL, at_ms INTEGER NOT NULL, command BLOB NOT NULL
);
CREATE INDEX IF NOT EXISTS requests_by_id ON requests (id, sealed_tenant, position);
"""  # noqa: E501
TAKEN = "request_taken"

_decode = msgspec.msgpack.Decoder(c.OpenRequest).decode


class Logged(NamedTuple):
    request: c.OpenRequest
    at_ms: int
    position: int


def index(db: apsw.Connection, command: c.OpenRequest, entry: c.Entry) -> None:
    row = command.id, command.sealed_tenant or b"", entry.position, entry.at_ms, c.encode(command)
    db.execute("INSERT INTO requests VALUES (?, ?, ?, ?, ?)", row)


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
        request, *rescued = (_decode(raw) for raw, _, _ in rows)
        for other in (other for other in rescued if other.fingerprint == request.fingerprint):
            both = {tenant: united(request.matches.get(tenant, b""), its) for tenant, its in other.matches.items()}
            request = replace(request, matches=request.matches | both, records=max(request.records, other.records))
        return Logged(request, rows[0][1], rows[-1][2])

    def objection(self, commands: Sequence[c.Command], tip: int) -> Refused | None:
        """No other try shares its entry (proposals.py), so the log through its tip has all that precede it."""
        first = commands[0] if commands else None
        if type(first) is c.OpenRequest and not first.is_rescued and self.find(first.id, first.sealed_tenant, tip):
            return Refused(409, TAKEN, "a request with this id has been logged meanwhile")
        return None
