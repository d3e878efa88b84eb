"""What the bridge remembers of each request. It has no field for a person's identity."""

import fcntl
import os
import re
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Literal

import apsw
import msgspec

from efface.api.requests import RequestType
from efface.base.config.files import sync_folder
from efface.base.config.settings import ConfigError

Status = Literal["pending", "in_progress", "completed", "cancelled"]  # OpenDSR's
Problem = Literal["unmatched", "ambiguous", "wrong_type", "held", "near", "unknown_tenants", "undelivered"]

UUID = r"[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}"  # a random one

_DIGITS_AS_LETTERS = str.maketrans("0123456789", "ghijklmnop")
_SCHEMA = """
PRAGMA synchronous = EXTRA;
PRAGMA secure_delete = ON;
CREATE TABLE IF NOT EXISTS cases (id TEXT PRIMARY KEY, due_s REAL, problem TEXT, body BLOB NOT NULL);
CREATE INDEX IF NOT EXISTS by_due ON cases (due_s) WHERE due_s IS NOT NULL;
CREATE TABLE IF NOT EXISTS confirmations (tool_id TEXT, problem TEXT, PRIMARY KEY (tool_id, problem));
"""


class Callback(msgspec.Struct):
    url: str
    token: str | None = None
    delivered: Status | None = None


class Case(msgspec.Struct):
    """`is_filed`: the bridge filed it in the cluster, and not an officer. `filed_as` is its id there, once known.

    `tries` counts the steps since the status last changed.
    """

    id: str
    tool_id: str
    type: RequestType
    received_s: float
    callbacks: list[Callback] = []
    status: Status = "pending"
    problem: Problem | None = None
    is_filed: bool = False
    records: int = 0
    tries: int = 0
    filed_as: str | None = None

    @property
    def request_ids(self) -> list[str]:
        """Those that it may have in the cluster, which refuses a UUID that holds her number by chance."""
        if self.filed_as:
            return [self.filed_as]
        is_random = re.fullmatch(f"(?:pri_)?{UUID}", self.tool_id)
        return [self.id, self.id.translate(_DIGITS_AS_LETTERS)] if is_random else [self.id]

    @property
    def is_final(self) -> bool:
        return self.status in ("completed", "cancelled")


class Cases:
    """Each change is durable when its call returns. An officer's command may use it beside the running bridge."""

    def __init__(self, path: Path) -> None:
        self._db = apsw.Connection(str(path), flags=apsw.SQLITE_OPEN_READWRITE)
        self._db.set_busy_timeout(30_000)
        self._db.execute(_SCHEMA).fetchall()  # it stops at a pragma that gives a row

    def close(self) -> None:
        self._db.close()

    def get(self, case_id: str) -> Case | None:
        return next(iter(self._select("id = ?", case_id)), None)

    def put(self, case: Case, due_s: float | None) -> None:
        """`due_s`: when its next step is, if it has one."""
        row = case.id, due_s, case.problem, msgspec.json.encode(case)
        self._db.execute("INSERT OR REPLACE INTO cases VALUES (?, ?, ?, ?)", row)

    def due(self, now_s: float, most: int) -> list[Case]:
        return self._select("due_s <= ? ORDER BY due_s LIMIT ?", now_s, most)

    def unfinished(self) -> list[Case]:
        found = self._select("due_s IS NOT NULL OR problem IS NOT NULL")
        return sorted(found, key=lambda case: case.received_s)

    def hurry(self) -> None:
        self._db.execute("UPDATE cases SET due_s = 0 WHERE due_s IS NOT NULL")

    def confirm(self, case: Case) -> None:
        """It covers the problem that the case has now, in both halves of a tool's request for access and erasure."""
        with self._db:
            self._db.execute("INSERT OR IGNORE INTO confirmations VALUES (?, ?)", (case.tool_id, case.problem))
            self._db.execute("UPDATE cases SET due_s = 0 WHERE id = ?", (case.id,))

    def is_confirmed(self, case: Case, problem: Problem) -> bool:
        query = "SELECT 1 FROM confirmations WHERE tool_id = ? AND problem = ?"
        return bool(self._db.execute(query, (case.tool_id, problem)).fetchall())

    def _select(self, where: str, *values: str | float) -> list[Case]:
        rows = self._db.execute(f"SELECT body FROM cases WHERE {where}", values)
        return [msgspec.json.decode(body, type=Case) for (body,) in rows]


@contextmanager
def opened(folder: Path) -> Iterator[Cases]:
    try:
        with closing(Cases(_file_in(folder))) as cases:
            yield cases
    except apsw.Error as error:
        raise ConfigError(f"the bridge's state in {folder} cannot be used: {error}") from error


@contextmanager
def claimed(folder: Path, tool: str) -> Iterator[Cases]:
    """For the one bridge that runs on this folder, which it makes if need be."""
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    with open(os.open(folder / f"{tool}.lock", os.O_RDWR | os.O_CREAT, 0o600)) as lock:
        if others := {path.stem for path in folder.glob("*.lock")} - {tool}:
            (folder / f"{tool}.lock").unlink()
            raise ConfigError(f"{folder} belongs to the bridge for {min(others)}; give each its own")
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise ConfigError(f"another bridge is running on {folder}") from None
        _file_in(folder).touch(0o600)
        sync_folder(folder)
        sync_folder(folder.resolve().parent)
        with opened(folder) as cases:
            yield cases


def _file_in(folder: Path) -> Path:
    return folder / "cases.db"
