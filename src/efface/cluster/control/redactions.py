"""The index of the redactions in a node's copy of the log, which gives each redacted record's current item key.

A record's first item key is the digest of its id. A redaction *retires* the current key, which is then dead for good,
and names another. The highest revision decides, so redactions may be logged twice or in any order.
"""

from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

import apsw

from efface.base.digests import unpack
from efface.cluster.control import commands as c

SCHEMA = """
CREATE TABLE IF NOT EXISTS redactions (
    record BLOB NOT NULL, revision INTEGER NOT NULL, new BLOB NOT NULL UNIQUE, position INTEGER NOT NULL,
    is_deletion INTEGER NOT NULL, erasure BLOB NOT NULL,
    old BLOB NOT NULL UNIQUE  -- the key that it retires, which is its own if it came too late
);
CREATE INDEX IF NOT EXISTS redactions_by_record ON redactions (record, revision);
CREATE INDEX IF NOT EXISTS redactions_by_erasure ON redactions (erasure);
CREATE INDEX IF NOT EXISTS deletions_by_record ON redactions (record, revision) WHERE is_deletion;
CREATE TABLE IF NOT EXISTS late_redactions (new BLOB PRIMARY KEY, shown INTEGER NOT NULL) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS dropped_subjects (subject BLOB PRIMARY KEY, position INTEGER NOT NULL) WITHOUT ROWID;
"""
_LATEST = """(
SELECT rowid FROM redactions WHERE record = {} AND position <= ?2 AND old != new ORDER BY revision DESC LIMIT 1
)"""
_LATEST_BY_OLD_KEY = f"""
SELECT value, last.record, last.revision, last.new, last.position, EXISTS (
    SELECT 1 FROM redactions INDEXED BY deletions_by_record
    WHERE is_deletion AND record = own.record AND revision >= own.revision AND position <= ?2
), coalesce((SELECT shown FROM late_redactions WHERE new = last.new), last.revision), last.is_deletion
FROM carray(?1) CROSS JOIN redactions AS own ON own.old = value AND own.position <= ?2
CROSS JOIN redactions AS last ON last.rowid = {_LATEST.format("own.record")}
"""
_RETIRED = """
SELECT old FROM carray(?1) CROSS JOIN redactions ON old = value WHERE position <= ?2 UNION ALL
SELECT new FROM carray(?1) CROSS JOIN redactions ON new = value CROSS JOIN tombstones ON digest = record
WHERE max(redactions.position, tombstones.position) <= ?2
"""
_TAKEN = f"""
SELECT value, old FROM carray(?1) CROSS JOIN redactions ON erasure = value WHERE position <= ?2 UNION ALL
SELECT value, new FROM carray(?1) CROSS JOIN redactions ON redactions.rowid = {_LATEST.format("value")}
"""
_NAMED = "SELECT new FROM carray(?1) CROSS JOIN redactions ON new = value WHERE position <= ?2"
_RECORDS = "SELECT new, record FROM carray(?1) CROSS JOIN redactions ON new = value WHERE position <= ?2"
_ERASURES = "SELECT erasure FROM carray(?1) CROSS JOIN redactions ON erasure = value WHERE position <= ?2"
_DROPPED = "SELECT subject FROM carray(?1) CROSS JOIN dropped_subjects ON subject = value WHERE position <= ?2"
_FLAGS = 1 << 20


class Redaction(NamedTuple):
    record: bytes  # the digest of the id
    revision: int
    key: bytes
    position: int
    is_deletion: bool  # any, from the one that retired the key which was asked for to this one
    shown: int  # the lowest revision that no read has shown with the redacted text
    leaves_marker: bool  # this one is a deletion


def index(db: apsw.Connection, command: c.Redact, position: int) -> None:
    query = f"SELECT revision, new FROM redactions WHERE rowid = {_LATEST.format('?1')}"
    for erasure, new in zip(unpack(command.digests), command.new_keys, strict=True):
        revision, current = db.execute(query, (new.record, position)).get or (-1, new.record)
        old = current if revision < new.revision else new.key
        row = new.record, new.revision, new.key, position, new.is_deletion, erasure, old
        db.execute("INSERT OR IGNORE INTO redactions VALUES (?, ?, ?, ?, ?, ?, ?)", row)
        if new.shown > new.revision:
            db.execute("INSERT OR IGNORE INTO late_redactions VALUES (?, ?)", (new.key, new.shown))
        dropped = [(subject, position) for subject in unpack(new.dropped)]
        db.executemany("INSERT OR IGNORE INTO dropped_subjects VALUES (?, ?)", dropped)


def _flag_of(key: bytes) -> int:
    """The same for all keys of a record."""
    return key[3] << 12 | key[4] << 4 | key[5] >> 4


class Redactions:
    """Each answer is as of the position `through`. Nearly every key that was never redacted costs no query."""

    def __init__(self, db: apsw.Connection) -> None:
        self._db = db
        self._flags, self._flagged_rows, self._flagged_through = bytearray(), 0, -1

    def latest(self, keys: Iterable[bytes], through: int) -> dict[bytes, Redaction]:
        """For each key that a redaction has retired, such as the digest of a redacted id: its record's last one."""
        rows = self._rows(_LATEST_BY_OLD_KEY, self._flagged(keys, through), through)
        return {key: Redaction(*fields) for key, *fields in rows}

    def retired(self, keys: Iterable[bytes], through: int) -> set[bytes]:
        """With the last key of each redacted record whose id has been erased."""
        return {key for (key,) in self._rows(_RETIRED, self._flagged(keys, through), through)}

    def named(self, keys: Iterable[bytes], through: int) -> set[bytes]:
        """Those that a redaction has given to its record."""
        return {key for (key,) in self._rows(_NAMED, self._flagged(keys, through), through)}

    def records(self, keys: Iterable[bytes], through: int) -> dict[bytes, bytes]:
        """For each key that a redaction has given to its record, the digest of that record's id."""
        return dict(self._rows(_RECORDS, self._flagged(keys, through), through))

    def among(self, erasures: Sequence[bytes], through: int) -> set[bytes]:
        """Those that are redactions."""
        return {erasure for (erasure,) in self._rows(_ERASURES, erasures, through)}

    def dropped(self, subjects: Sequence[bytes], through: int) -> set[bytes]:
        """Those whom a redaction has taken out of a record."""
        return {subject for (subject,) in self._rows(_DROPPED, subjects, through)}

    def taken_by(self, erasures: Sequence[bytes], through: int) -> dict[bytes, bytes]:
        """The packed keys that each has retired, for redactions and for erasures of a redacted id."""
        taken: dict[bytes, bytes] = {}
        for erasure, key in self._rows(_TAKEN, erasures, through):
            taken[erasure] = taken.get(erasure, b"") + key
        return taken

    def _flagged(self, keys: Iterable[bytes], through: int) -> list[bytes]:
        if through > self._flagged_through:
            self._flags = self._flags or bytearray(_FLAGS)
            query = "SELECT rowid, record FROM redactions WHERE rowid > ? ORDER BY rowid"
            for row, record in self._db.execute(query, (self._flagged_rows,)):
                self._flags[_flag_of(record)], self._flagged_rows = True, row
            self._flagged_through = through
        flags = self._flags
        return [key for key in keys if flags[_flag_of(key)]]

    def _rows(self, query: str, digests: Sequence[bytes], through: int) -> list[Any]:
        return list(self._db.execute(query, (apsw.carray(tuple(digests)), through))) if digests else []
