"""A node's SQLite files. Every page has a checksum, and a corrupt file is thrown away and made again from the log."""

import os
from pathlib import Path

import apsw

from efface.base.errors import LaterFormat
from efface.node.page_checks import CHECKSUM_BYTES, PAGE_BYTES, checked_vfs, lacks_copied_frames

FORMAT = 1
FOLDER = "control"
_CORRUPT = "corrupt"


class Databases:
    def __init__(self, data: Path) -> None:
        self._folder = data / FOLDER
        self._folder.mkdir(exist_ok=True)
        apsw.config(apsw.SQLITE_CONFIG_LOG, self._on_error)

    def _on_error(self, code: int, _: str) -> None:
        """Whichever process meets corruption ends at once, so that nothing is decided from it."""
        if code == apsw.SQLITE_IOERR_DATA or code & 0xFF in (apsw.SQLITE_CORRUPT, apsw.SQLITE_NOTADB):
            self.condemn()
            os._exit(1)

    def condemn(self) -> None:
        (self._folder / _CORRUPT).touch()

    def is_condemned(self) -> bool:
        """SQLite fills up a page that has been cut short with zeros, and skips its checksum."""
        torn = any(path.stat().st_size % PAGE_BYTES or lacks_copied_frames(path) for path in self._folder.glob("*.db"))
        return torn or (self._folder / _CORRUPT).exists()

    def discard(self) -> None:
        """Only while no process has a database open."""
        for path in self._folder.glob("*.db*"):
            path.unlink()
        (self._folder / _CORRUPT).unlink(missing_ok=True)

    def open(self, name: str) -> apsw.Connection:
        db = apsw.Connection(str(self._folder / f"{name}.db"), vfs=checked_vfs().name)
        db.set_busy_timeout(10_000)
        found = db.pragma("user_version")
        if not found:
            db.pragma("page_size", PAGE_BYTES)
            db.reserve_bytes("main", CHECKSUM_BYTES)
            db.execute("VACUUM")
            db.pragma("journal_mode", "wal")
            db.pragma("user_version", FORMAT)
        elif found != FORMAT:
            raise LaterFormat(f"{name}.db", found)
        db.pragma("synchronous", "normal")
        db.pragma("cache_size", -32_000)
        return db
