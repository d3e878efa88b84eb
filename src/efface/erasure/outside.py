"""The ledger's account of the stores outside the cluster. Like the rest, it is a deterministic function of the log.

    keys are gathered -> the nodes sign -> the keys become tasks, and the erasure is held -> receipts release it

It lives in the ledger's database and transaction, since a purger may stay away for weeks. A held erasure is no longer
open, so the nodes do no more work for it.
"""

from collections.abc import Iterable
from contextlib import closing
from typing import Any, NamedTuple

import apsw
import msgspec

from efface.api.outside import Level
from efface.base.digests import DIGEST_BYTES, unpack
from efface.cluster.control import commands as c
from efface.cluster.control import redactions
from efface.cluster.control.local_log import Tombstones
from efface.cluster.control.purge_tasks import purge_task_of
from efface.cluster.control.state import ClusterState
from efface.erasure.ledger_store import Batch, Proven
from efface.proof.completion import Custodian
from efface.proof.documents import COPY, OUTSIDE

KEYS_A_TASK = 1000
HOLDS_UP = "the custodian {} holds up erasures"
PATIENCE_MS = 60_000
EVERYTHING = b"*"  # in place of a task's keys
_RECORD = c.TARGET_KINDS.index("record")

_SCHEMA = """
CREATE TABLE IF NOT EXISTS gathered (tenant BLOB NOT NULL, keys BLOB NOT NULL);
CREATE INDEX IF NOT EXISTS gathered_by_tenant ON gathered (tenant);
CREATE TABLE IF NOT EXISTS tasks (
    id INTEGER PRIMARY KEY AUTOINCREMENT, custodian TEXT NOT NULL, tenant BLOB NOT NULL, position INTEGER NOT NULL,
    link BLOB NOT NULL, keys BLOB NOT NULL
);
CREATE INDEX IF NOT EXISTS tasks_by_custodian ON tasks (custodian, id);
CREATE INDEX IF NOT EXISTS tasks_by_tenant ON tasks (tenant, position, custodian);
CREATE TABLE IF NOT EXISTS done_tasks (  -- those with keys, numbered from 1 for each custodian
    custodian TEXT NOT NULL, number INTEGER NOT NULL, tenant BLOB NOT NULL, keys BLOB NOT NULL, UNIQUE (custodian, number)
);
CREATE TABLE IF NOT EXISTS stuck (  -- the tenants whose last receipt, at this position, still found rows
    custodian TEXT NOT NULL, tenant BLOB NOT NULL, remaining INTEGER NOT NULL, position INTEGER NOT NULL, UNIQUE (custodian, tenant)
);
CREATE TABLE IF NOT EXISTS attested (  -- the receipts that came while an erasure which is not complete was open
    tenant BLOB NOT NULL, custodian TEXT NOT NULL, asked_at INTEGER NOT NULL, position INTEGER NOT NULL, level TEXT NOT NULL
);
CREATE INDEX IF NOT EXISTS attested_by_tenant ON attested (tenant, custodian, level, asked_at, position);
CREATE INDEX IF NOT EXISTS attested_by_age ON attested (tenant, position);
CREATE TABLE IF NOT EXISTS copies (  -- the other places that those receipts have named, each with the last that did
    tenant BLOB NOT NULL, name TEXT NOT NULL, position INTEGER NOT NULL, at_ms INTEGER NOT NULL, UNIQUE (tenant, name)
);
CREATE TABLE IF NOT EXISTS held (
    tenant BLOB NOT NULL, position INTEGER NOT NULL, first INTEGER NOT NULL, last INTEGER NOT NULL,
    erasures INTEGER NOT NULL, blocked_ms INTEGER NOT NULL, proven BLOB NOT NULL
);
CREATE INDEX IF NOT EXISTS held_by_tenant ON held (tenant, last, position, first, erasures, blocked_ms);
"""  # noqa: E501
_OWED = """
SELECT id FROM tasks LEFT JOIN stuck USING (custodian, tenant) WHERE custodian = ?
ORDER BY coalesce(stuck.position, 0), id LIMIT ? OFFSET ?
"""
_TASK = "SELECT id, tenant, position, link, keys FROM tasks WHERE id = ?"
_DONE = "SELECT 0, tenant, 0, x'', keys FROM done_tasks WHERE custodian = ?1 AND number > ?3 ORDER BY number LIMIT ?2"


class Task(NamedTuple):
    id: int
    tenant: bytes
    position: int  # of the entry that offered it
    link: bytes  # of the log before that entry, since a log that has forked may give the id to another task
    keys: bytes  # concatenated item keys, or EVERYTHING


class OutsideLedger:
    def __init__(self, state: ClusterState, db: apsw.Connection) -> None:
        self._state, self._db = state, db
        db.execute(_SCHEMA + redactions.SCHEMA)
        self._logged = Tombstones(db)  # only for its redactions: a restore replays the ledger with no local log

    def concerns(self, tenant: bytes) -> bool:
        outside = self._state.outside
        return bool(outside.changes) and (outside.covers(tenant) or bool(outside.abandoned_of(tenant)))

    @property
    def holds_any(self) -> bool:
        return bool(self._state.outside.changes and self._rows("SELECT 1 FROM held LIMIT 1"))

    def gather(self, tenant: bytes, keys: bytes) -> None:
        if self._state.outside.covers(tenant):
            self._db.execute("INSERT INTO gathered VALUES (?, ?)", (tenant, keys))

    def note_redaction(self, entry: c.Entry, command: c.Redact) -> None:
        """In every tenant, since one may get its first custodian later."""
        redactions.index(self._db, command, entry.position)

    def _gather_named(self, tenant: bytes, batches: list[Batch]) -> None:
        """The records that the erasures name, strike or retire. Those that they reach by a subject have been logged."""
        targets = (target for batch in batches for target in zip(unpack(batch.digests), batch.kinds, strict=True))
        purge_task = purge_task_of(
            self._state, self._logged, 0, 0, {tenant: b"".join(batch.digests for batch in batches)}
        )
        if keys := b"".join([*(digest for digest, kind in targets if kind == _RECORD), *purge_task.struck.values()]):
            self.gather(tenant, keys)

    def offer(self, entry: c.Entry, tenant: bytes) -> None:
        """Makes tasks of all that is gathered. The keys of later erasures among it are dead already.

        With no key there is still a task, since only the purger can look for rows that were never registered.
        """
        outside, query = self._state.outside, "SELECT keys FROM gathered WHERE tenant = ? ORDER BY rowid"
        gathered = [keys for (keys,) in self._rows(query, tenant)]
        self._db.execute("DELETE FROM gathered WHERE tenant = ?", (tenant,))
        keys = b"".join(dict.fromkeys(unpack(b"".join(gathered))))
        size = DIGEST_BYTES * max(1, KEYS_A_TASK // outside.keys_a_record(tenant))
        starts = range(0, len(keys) or 1, size)
        pages = [EVERYTHING] if EVERYTHING in gathered else [keys[at : at + size] for at in starts]
        rows = [
            (name, tenant, entry.position, entry.previous[:8], page) for page in pages for name in outside.of(tenant)
        ]
        self._db.executemany("INSERT INTO tasks VALUES (NULL, ?, ?, ?, ?, ?)", rows)

    def hold(self, entry: c.Entry, proven: Proven) -> list[Proven]:
        """Of one tenant's batches that the nodes have signed for. Returns what `release` does."""
        first, last = proven.batches[0], proven.batches[-1]
        self._gather_named(first.tenant, proven.batches)
        self.offer(entry, first.tenant)
        row = first.position, last.position, sum(len(batch.kinds) for batch in proven.batches), first.blocked_ms
        self._db.execute(
            "INSERT INTO held VALUES (?, ?, ?, ?, ?, ?, ?)",
            (first.tenant, entry.position, *row, msgspec.msgpack.encode(proven)),
        )
        return self._release(entry, [first.tenant])

    def attest(self, entry: c.Entry, command: c.Attested) -> list[Proven]:
        """The cluster state has already taken the receipt for a sweep."""
        name, receipts = command.custodian, list[tuple[bytes, int, Level]]()
        outside = self._state.outside
        if not ((custodian := outside.custodians.get(name)) and outside.accepts(custodian, command)):
            return []
        for task, link, level in command.tasks if command.lost_at == self._state.losses.latest_at else ():
            query = "DELETE FROM tasks WHERE id = ? AND link = ? AND custodian = ? RETURNING tenant, position, keys"
            for tenant, position, keys in self._rows(query, task, link, name):
                receipts.append((tenant, position, level))
                self._note_done(name, tenant, keys)
        self._note_unfinished(entry, command)
        if command.sweep_at:
            tenants = self._rows(
                "SELECT DISTINCT tenant FROM batches INDEXED BY open_batches WHERE state < 3 ORDER BY 1"
            )
            receipts += [(tenant, 0, command.sweep_level) for (tenant,) in tenants if custodian.covers(tenant)]
        rows = [(tenant, name, asked_at, entry.position, level) for tenant, asked_at, level in dict.fromkeys(receipts)]
        self._db.executemany("INSERT INTO attested VALUES (?, ?, ?, ?, ?)", rows)
        attested = dict.fromkeys(tenant for tenant, _, _ in receipts)
        self._db.executemany(
            "REPLACE INTO copies VALUES (?, ?, ?, ?)",
            [(one, f"{name}: {label}", entry.position, entry.at_ms) for one in attested for label in command.copies],
        )
        return self._release(entry, attested)

    def _note_done(self, name: str, tenant: bytes, keys: bytes) -> None:
        self._db.execute("DELETE FROM stuck WHERE custodian = ? AND tenant = ?", (name, tenant))
        if keys:
            number = "SELECT coalesce(max(number), 0) + 1 FROM done_tasks WHERE custodian = ?1"
            self._db.execute(f"INSERT INTO done_tasks VALUES (?1, ({number}), ?2, ?3)", (name, tenant, keys))

    def _note_unfinished(self, entry: c.Entry, command: c.Attested) -> None:
        """The erasures that waited for a sweep which has left their tenant out get a task in its place."""
        self._db.executemany(
            "INSERT INTO tasks SELECT NULL, ?, tenant, min(position), ?, x'' FROM held"
            " WHERE tenant = ? GROUP BY tenant",
            [(command.custodian, entry.previous[:8], tenant) for tenant in command.unswept],
        )
        self._db.executemany(
            "REPLACE INTO stuck SELECT custodian, tenant, ?, ? FROM tasks INDEXED BY tasks_by_tenant"
            " WHERE tenant = ? AND custodian = ? LIMIT 1",
            [(count, entry.position, tenant, command.custodian) for tenant, count in command.stuck.items()],
        )

    def follow(self, entry: c.Entry, *names: str) -> list[Proven]:
        """After a change of these custodians' tenants."""
        for name in names:
            if not (custodian := self._state.outside.custodians.get(name)):
                self._db.execute("DELETE FROM done_tasks WHERE custodian = ?", (name,))
            for (tenant,) in self._rows("SELECT DISTINCT tenant FROM tasks WHERE custodian = ?", name):
                for table in () if custodian and custodian.covers(tenant) else ("tasks", "stuck"):
                    self._db.execute(f"DELETE FROM {table} WHERE tenant = ? AND custodian = ?", (tenant, name))
        return self._release(entry, self.held())

    def _release(self, entry: c.Entry, tenants: Iterable[bytes]) -> list[Proven]:
        """The held erasures of the tenants that wait for no sweep, and for no task of their own or before them."""
        outside, released = self._state.outside, list[Proven]()
        for tenant in tenants:
            if any(outside.custodians[name].sweep_at for name in outside.of(tenant)):
                continue
            owed = self._db.execute("SELECT min(position) FROM tasks WHERE tenant = ?", (tenant,)).get
            query = "DELETE FROM held WHERE tenant = ?1 AND last < ?2 AND position < ?2 RETURNING rowid, proven"
            for _, raw in sorted(self._rows(query, tenant, owed or entry.position + 1)):
                held = msgspec.msgpack.decode(raw, type=Proven)
                custodians = [*held.custodians, *self._listed(tenant, held)]
                released.append(Proven(entry.position, entry.at_ms, held.batches, held.shards, custodians))
        return released

    def _listed(self, tenant: bytes, held: Proven) -> Iterable[Custodian]:
        outside = self._state.outside
        for name in outside.of(tenant):
            yield Custodian(name, OUTSIDE, "attested", held.shards, [], None, [], self._level(tenant, name, held))
        for name, at_ms in outside.abandoned_of(tenant).items():
            yield Custodian(name, OUTSIDE, "abandoned", held.shards, [], at_ms, [])
        query = "SELECT name, at_ms FROM copies WHERE tenant = ? AND position > ? ORDER BY name"
        for name, at_ms in self._rows(query, tenant, held.batches[0].position):
            yield Custodian(name, COPY, "abandoned", held.shards, [], at_ms, [])

    def _level(self, tenant: bytes, name: str, held: Proven) -> Level:
        """The lowest of the receipts that the erasures have waited for. With none, no file is known to be reclaimed."""
        query = "SELECT 1 FROM attested WHERE (tenant, custodian, level) = (?, ?, ?) AND asked_at <= ? AND position > ?"
        logical, physical = (
            self._rows(f"{query} LIMIT 1", tenant, name, level, held.position, batch.position)
            for level, batch in (("logical", held.batches[0]), ("physical", held.batches[-1]))
        )
        return "physical" if physical and not logical else "logical"

    def forget_receipts(self, tenant: bytes, first_open: int) -> None:
        """Those from before every erasure of the tenant that is open or held."""
        query = "SELECT first FROM held WHERE tenant = ? ORDER BY last LIMIT 1"
        oldest = self._db.execute(query, (tenant,)).get or first_open
        for table in "attested", "copies":
            self._db.execute(f"DELETE FROM {table} WHERE tenant = ? AND position <= ?", (tenant, oldest))

    # Questions

    def tasks(self, name: str, most: int, most_keys: int, skip: int = 0, done: bool = False) -> tuple[list[Task], bool]:
        """The oldest, and whether more follow. Tenants that are stuck come last, and take turns."""
        tasks = list[Task]()
        with closing(self._db.execute(_DONE if done else _OWED, (name, most + 1, skip))) as rows:
            for row in rows:
                if most_keys <= 0 or len(tasks) == most:
                    return tasks, True
                tasks.append(task := Task(*(row if done else self._rows(_TASK, *row)[0])))
                most_keys -= len(task.keys) // DIGEST_BYTES * self._state.outside.keys_a_record(task.tenant)
        return tasks, False

    def stuck(self, name: str) -> dict[bytes, int]:
        """By tenant, the rows that the custodian's last receipt still found."""
        return dict(self._rows("SELECT tenant, remaining FROM stuck WHERE custodian = ?", name))

    def warnings(self, now_ms: int) -> list[str]:
        """For the operator, one for each custodian that holds erasures up."""
        found = list[str]()
        for name in sorted(self._state.outside.custodians) if self.holds_any else ():
            if stuck := self.stuck(name):
                cause = f"its purger cannot clear some rows of {len(stuck):,} of its tenants, and names them in its log"
            elif (at_ms := self._awaited_since_ms(name)) and abs(now_ms - at_ms) > PATIENCE_MS:
                cause = "they have waited for over a minute; see that its purger runs, and read its log"
            else:
                continue
            found.append(f"{HOLDS_UP.format(name)}: {cause}")
        return found

    def _awaited_since_ms(self, name: str) -> int | None:
        """When an erasure was blocked that waits for the custodian's sweep or oldest task, if any does."""
        custodian = self._state.outside.custodians[name]
        if custodian.sweep_at:
            rows = self._rows("SELECT tenant, min(blocked_ms) FROM held GROUP BY tenant")
            return min((at_ms for tenant, at_ms in rows if custodian.covers(tenant)), default=None)
        query = """
            SELECT blocked_ms FROM tasks CROSS JOIN held USING (tenant)
            WHERE custodian = ? AND held.position >= tasks.position ORDER BY tasks.id LIMIT 1
        """
        return next((at_ms for (at_ms,) in self._rows(query, name)), None)

    def count_tasks(self, name: str) -> dict[bytes, int]:
        """By tenant."""
        return dict(self._rows("SELECT tenant, count(*) FROM tasks WHERE custodian = ? GROUP BY tenant", name))

    def held(self) -> dict[bytes, int]:
        """How many erasures, by tenant."""
        return dict(self._rows("SELECT tenant, sum(erasures) FROM held GROUP BY tenant ORDER BY tenant"))

    def held_since(self) -> list[tuple[int, int]]:
        """When they were blocked, and how many."""
        return self._rows("SELECT blocked_ms, erasures FROM held INDEXED BY held_by_tenant")

    def awaited(self, tenant: bytes, position: int) -> set[str] | None:
        """The custodians with a task that the erasure at this position waits for. None unless it is held."""
        query = "SELECT position FROM held WHERE tenant = ?1 AND last >= ?2 AND first <= ?2 ORDER BY last LIMIT 1"
        if not (offered_at := self._db.execute(query, (tenant, position)).get):
            return None
        query = "SELECT 1 FROM tasks INDEXED BY tasks_by_tenant WHERE tenant = ? AND position <= ? AND custodian = ?"
        names = self._state.outside.of(tenant)
        return {name for name in names if self._rows(f"{query} LIMIT 1", tenant, offered_at, name)}

    def _rows(self, query: str, *values: Any) -> list[Any]:
        return self._db.execute(query, values).fetchall()
