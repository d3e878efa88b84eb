"""The aliases of erased and deferred subjects in a node's copy of the log, as the digests that they have as subjects.

They are no tombstones, and bar no write. They keep her addresses out of what is rebuilt, and are sought in the remains.
"""

from collections.abc import Sequence

import apsw

from efface.base.digests import unpack
from efface.cluster.control import commands as c

SCHEMA = """
CREATE TABLE IF NOT EXISTS aliases (
    alias BLOB, subject BLOB, is_sought INTEGER NOT NULL, PRIMARY KEY (alias, subject)
) WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS sought_aliases ON aliases (subject) WHERE is_sought;
"""


def index(db: apsw.Connection, command: c.LogAliases) -> None:
    rows = [
        (alias, subject, is_sought)
        for subject, sought, ids in command.subjects
        for aliases, is_sought in ((sought, True), (ids, False))
        for alias in unpack(aliases)
    ]
    db.executemany("INSERT OR IGNORE INTO aliases VALUES (?, ?, ?)", rows)


class LoggedAliases:
    """A row counts only once its subject is erased or deferred, which may come in a later entry or never."""

    def __init__(self, db: apsw.Connection) -> None:
        self._db = db

    def owners(self, aliases: Sequence[bytes]) -> list[tuple[bytes, bytes]]:
        """Each alias with each subject who had it."""
        query = "SELECT alias, subject FROM carray(?) CROSS JOIN aliases ON alias = value"
        return list(self._db.execute(query, (apsw.carray(tuple(aliases)),))) if aliases else []

    def sought(self, subject: bytes) -> list[bytes]:
        """Her addresses and numbers, by which mentions are tagged."""
        query = "SELECT alias FROM aliases INDEXED BY sought_aliases WHERE subject = ? AND is_sought"
        return [alias for (alias,) in self._db.execute(query, (subject,))]
