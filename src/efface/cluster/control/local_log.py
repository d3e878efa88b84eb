"""A node's own copy of the whole control log, and the tombstones in it. Neither ever expires.

Only the log process writes here. A power loss may take the newest entries, which are then fetched again.
"""

import contextlib
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import apsw
import msgspec
import numpy as np

from efface.base.digests import DIGEST_BYTES, unpack
from efface.base.environment import Environment
from efface.base.packed_rows import PackedRows
from efface.cluster.control import aliases, guards, redactions, requests
from efface.cluster.control import commands as c
from efface.cluster.control.shared import tombstone_filter_of
from efface.cluster.control.state import ClusterState
from efface.cluster.control.store import Tip
from efface.cluster.control.tombstone_filter import TombstoneFilter

DATABASE = "log"
PAGE_BYTES = 1 << 20
PAGE_ENTRIES = 1000
UNINDEXED_ROW_BYTES = 4096
ROWS_A_SORT = 1024
INDEXED_A_STEP = 256
# SQLite's own checkpoint takes five syncs on the loop, and all nodes reach it at the same entry. It is a last resort.
WRITE_AHEAD_PAGES = 16_000
WRITE_AHEAD_KEPT_BYTES = 4 << 20

_NO_TOMBSTONE_FILTER = TombstoneFilter(memoryview(b""))

_SCHEMA = """
CREATE TABLE IF NOT EXISTS entries (position INTEGER PRIMARY KEY, raw BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS tombstones (digest BLOB PRIMARY KEY, position INTEGER NOT NULL) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS subjects (
    record BLOB, subject BLOB, position INTEGER NOT NULL, latest INTEGER NOT NULL, PRIMARY KEY (record, subject)
) WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS subjects_by_subject ON subjects (subject);
CREATE TABLE IF NOT EXISTS reached (digest BLOB PRIMARY KEY, position INTEGER NOT NULL) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS lowered (digest BLOB PRIMARY KEY, position INTEGER NOT NULL) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS reaching (tenant BLOB, position INTEGER, PRIMARY KEY (tenant, position)) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS unindexed (id INTEGER PRIMARY KEY, position INTEGER NOT NULL, digests BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS checkpoint (only INTEGER PRIMARY KEY, state BLOB NOT NULL);
"""
_ADD_TOMBSTONES = "INSERT OR IGNORE INTO tombstones SELECT value, ? FROM carray(?) RETURNING digest"
_ADD_LOWERED = "INSERT OR IGNORE INTO lowered SELECT value, ? FROM carray(?)"
_ADD_REACHING = "INSERT OR IGNORE INTO reaching SELECT value, ? FROM carray(?)"
_LOG_SUBJECT = """
INSERT INTO subjects VALUES (?1, ?2, ?3, ?3)
ON CONFLICT DO UPDATE SET position = min(position, ?3), latest = max(latest, ?3)
"""
_RETRACT_SUBJECT = "DELETE FROM subjects WHERE record = ? AND subject = ? AND latest <= ?"


def _rows(subjects: dict[bytes, bytes], position: int) -> list[tuple[bytes, bytes, int]]:
    return [(record, subject, position) for record, packed in subjects.items() for subject in unpack(packed)]


def entries_in(db: apsw.Connection) -> PackedRows:
    return PackedRows(db, "entries", "raw")


class _Checkpoint(msgspec.Struct):
    version: int = 1


class LocalLog:
    def __init__(self, db: apsw.Connection, tombstone_filter: TombstoneFilter = _NO_TOMBSTONE_FILTER) -> None:
        self._db, self._tombstone_filter = db, tombstone_filter
        db.pragma("wal_autocheckpoint", WRITE_AHEAD_PAGES)
        db.pragma("journal_size_limit", WRITE_AHEAD_KEPT_BYTES)
        db.execute(_SCHEMA + redactions.SCHEMA + requests.SCHEMA + guards.SCHEMA + aliases.SCHEMA)
        self.requests, self.guards, self._guard_index = requests.Requests(db), guards.Guards(db), guards.GuardIndex(db)
        self._entries = entries_in(db)
        self._entries.create_blocks()

    def tip(self) -> Tip:
        last = self._db.execute("SELECT position, raw FROM entries ORDER BY position DESC LIMIT 1").fetchone()
        return Tip(last[0], c.link_of(last[1])) if last else Tip(0, b"")

    def link(self, position: int) -> bytes:
        """Empty for a position that the archive lacks."""
        raw = self._entries.get(position)
        return c.link_of(raw) if raw else b""

    def append(self, entries: Sequence[tuple[c.Entry, bytes]], *, sync: bool = False) -> None:
        erased = list[tuple[list[bytes], int]]()
        with self._synced() if sync else contextlib.nullcontext(), self._db:
            for entry, raw in entries:
                self._db.execute("INSERT INTO entries VALUES (?, ?)", (entry.position, raw))
                if reached := [command for command in entry.commands if type(command) is c.LogReached]:
                    self._add_reached(reached, entry.position)
                for command in filter(c.is_applied, entry.commands):
                    match command:
                        case c.Erase():
                            digests = apsw.carray(tuple(sorted(unpack(command.digests))))
                            added = self._db.execute(_ADD_TOMBSTONES, (entry.position, digests))
                            erased.append(([digest for (digest,) in added], entry.position))
                            if isinstance(command, c.Redact):
                                redactions.index(self._db, command, entry.position)
                            if command.tenant in self._guard_index.tenants:
                                self._guard_index.note_erasure(command, erased[-1][0], entry)
                        case c.OpenRequest():
                            requests.index(self._db, command, entry)
                        case c.LogAliases():
                            aliases.index(self._db, command)
                        case c.LogLowered():
                            self._db.execute(
                                _ADD_LOWERED, (entry.position, apsw.carray(tuple(unpack(command.digests))))
                            )
                        case c.LogSubjects():
                            logged_at = 0 if command.is_backdated else entry.position
                            self._db.executemany(_LOG_SUBJECT, _rows(command.subjects, logged_at))
                        case c.RetractSubjects():
                            self._db.executemany(_RETRACT_SUBJECT, _rows(command.subjects, command.seen))
                        case _ if isinstance(command, c.HoldCommand):
                            self._guard_index.add(command, entry)
        for some, position in erased:
            self._tombstone_filter.add(some, position)

    def _add_reached(self, commands: list[c.LogReached], position: int) -> None:
        """The tenants of an entry share rows and statements, since most have only a few records."""
        records = b"".join([command.records for command in commands])
        rows = [
            (position, records[at : at + UNINDEXED_ROW_BYTES]) for at in range(0, len(records), UNINDEXED_ROW_BYTES)
        ]
        self._db.executemany("INSERT INTO unindexed VALUES (NULL, ?, ?)", rows)
        self._db.execute(_ADD_REACHING, (position, apsw.carray(tuple(sorted({each.tenant for each in commands})))))

    def index_reached(self) -> Iterator[None]:
        """A short step at a time. In the order of their digests, or nearly each would cost the write of a page."""
        query = "SELECT * FROM unindexed ORDER BY id LIMIT ?"
        while rows := list[Any](self._db.execute(query, (ROWS_A_SORT,))):
            _, positions, packed = zip(*rows, strict=True)
            digests = np.frombuffer(b"".join(packed), f"V{DIGEST_BYTES}")
            reached_at = np.repeat(positions, [len(some) // DIGEST_BYTES for some in packed])
            order = digests.view(">u2")[:: DIGEST_BYTES // 2].astype(np.uint16).argsort(kind="stable")
            for step in np.split(order, range(INDEXED_A_STEP, len(order), INDEXED_A_STEP)):
                with self._db:
                    pairs = zip(digests[step].tolist(), reached_at[step].tolist(), strict=True)
                    self._db.executemany("INSERT OR IGNORE INTO reached VALUES (?, ?)", pairs)
                yield
            # By all columns, since another run may have taken these rows meanwhile, and their ids are used again.
            with self._db:
                self._db.executemany("DELETE FROM unindexed WHERE id = ? AND position = ? AND digests = ?", rows)

    def tombstones(self, after: bytes, most: int) -> list[bytes]:
        query = "SELECT digest FROM tombstones WHERE digest > ? ORDER BY digest LIMIT ?"
        return [digest for (digest,) in self._db.execute(query, (after, most))]

    def read(self, after: int) -> list[bytes]:
        """About a page of the entries past a position."""
        return self._entries.page(after, PAGE_BYTES, PAGE_ENTRIES)

    def pack_old_entries(self) -> bool:
        """A short step. False once there is nothing left to do."""
        return self._entries.pack_a_block()

    def entries(self, after: int) -> Iterator[c.Entry]:
        while page := self.read(after):
            after += len(page)
            yield from map(c.decode, page)

    def checkpoint(self, state: ClusterState) -> None:
        """Saves the state, and syncs every entry before it."""
        self._db.execute("REPLACE INTO checkpoint VALUES (1, ?)", (state.encode(),))
        self.sync()

    def sync(self) -> None:
        with self._synced():
            _touch(self._db)
        empty_write_ahead_log(self._db)

    def last_checkpoint(self) -> ClusterState:
        raw = self._db.execute("SELECT state FROM checkpoint").get
        if not raw:
            return ClusterState()
        c.require_known(msgspec.msgpack.decode(raw, type=_Checkpoint).version)  # a later one's fields would be dropped
        return ClusterState.decode(raw)

    @contextlib.contextmanager
    def _synced(self) -> Iterator[None]:
        self._db.pragma("synchronous", "full")
        try:
            yield
        finally:
            self._db.pragma("synchronous", "normal")


def empty_write_ahead_log(db: apsw.Connection) -> None:
    """After a crash SQLite takes that log up to its first damaged frame, and would lay those old pages over newer ones.

    It begins the log again only at a write, which on a quiet cluster may be weeks away.
    """
    _, frames, moved = db.pragma("wal_checkpoint", "passive")
    if frames == moved > 0:
        _touch(db)


def _touch(db: apsw.Connection) -> None:
    """A commit that changes nothing."""
    db.pragma("user_version", db.execute("PRAGMA user_version").get)


class Tombstones:
    """The other processes' view of the archive. It is never behind what they have applied."""

    def __init__(self, db: apsw.Connection, tombstone_filter: TombstoneFilter = _NO_TOMBSTONE_FILTER) -> None:
        self._db, self._tombstone_filter, self.may_have = db, tombstone_filter, tombstone_filter.may_have
        self.redactions, self.requests = redactions.Redactions(db), requests.Requests(db)
        self.guards, self.aliases = guards.Guards(db), aliases.LoggedAliases(db)

    @classmethod
    def of(cls, env: Environment) -> "Tombstones":
        return cls(env.open_database(DATABASE), tombstone_filter_of(env))

    def among(self, digests: Sequence[bytes], through: int) -> set[bytes]:
        """Those of the digests that were erased at or before a position."""
        known, doubtful = self._tombstone_filter.sift(digests)
        erased = self._among("tombstones", doubtful, through)
        return erased.union([digest for digest, position in known.items() if position <= through]) if known else erased

    def lowered(self, digests: Sequence[bytes], through: int) -> set[bytes]:
        """Those whose id had by then been erased in mixed case, in a tenant with a custodian."""
        return self._among("lowered", digests, through)

    def newest(self, digests: Sequence[bytes]) -> int:
        """The position of the last of these erasures, each counted from when it was first asked for."""
        query = "SELECT max(position) FROM carray(?) JOIN tombstones ON digest = value"
        return self._db.execute(query, (apsw.carray(tuple(digests)),)).get or 0

    def reached(self, records: Sequence[bytes], through: int) -> set[bytes]:
        """Those of the records that an erasure of one of their subjects had reached by then."""
        # In this order, since the log process moves ids from the one table to the other meanwhile.
        waiting = self._db.execute("SELECT digests FROM unindexed WHERE position <= ?", (through,))
        found = set(records).intersection(digest for (packed,) in waiting for digest in unpack(packed))
        return found | self._among("reached", records, through)

    def reaching(self, since: Mapping[bytes, int], through: int) -> list[int]:
        """The positions of the entries with a `LogReached` of any of these tenants, each from its own position on."""
        query = "SELECT position FROM reaching WHERE tenant = ? AND position BETWEEN ? AND ?"
        rows = self._db.executemany(query, [(tenant, first, through) for tenant, first in since.items()])
        return sorted({position for (position,) in rows})

    def entry(self, position: int) -> c.Entry:
        return c.decode(entries_in(self._db).get(position) or b"")

    def last_logged(self, records: Sequence[bytes], through: int) -> dict[bytes, int]:
        """For each of the records that has logged subjects, the position at which the last of them was first logged."""
        query = "SELECT record, max(position) FROM carray(?) JOIN subjects ON record = value WHERE position <= ?"
        rows = self._db.execute(f"{query} GROUP BY record", (apsw.carray(tuple(records)), through)) if records else ()
        return dict(rows)

    def subjects(self, records: Sequence[bytes], through: int) -> list[tuple[bytes, bytes, int]]:
        """Each record with each of its logged subjects, and the position of that.

        A subject that was erased first is left out: the write that named it was refused.
        """
        return self._logged("record", records, through)

    def records(self, subjects: Sequence[bytes], through: int) -> list[tuple[bytes, bytes, int]]:
        """As `subjects`, by subject."""
        return self._logged("subject", subjects, through)

    def _logged(self, column: str, digests: Sequence[bytes], through: int) -> list[tuple[bytes, bytes, int]]:
        if not digests:
            return []
        rows = self._db.execute(
            f"SELECT record, subject, position FROM carray(?) JOIN subjects ON {column} = value WHERE position <= ?"
            " AND NOT EXISTS (SELECT 1 FROM tombstones WHERE digest = subject AND position <= subjects.position)",
            (apsw.carray(tuple(digests)), through),
        )
        return list(rows)

    def _among(self, table: str, digests: Sequence[bytes], through: int) -> set[bytes]:
        if not digests:
            return set()
        rows = self._db.execute(
            f"SELECT digest FROM carray(?) JOIN {table} ON digest = value WHERE position <= ?",
            (apsw.carray(tuple(digests)), through),
        )
        return {digest for (digest,) in rows}
