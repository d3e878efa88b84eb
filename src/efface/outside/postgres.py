"""A table of PostgreSQL, with or without pgvector's columns and indexes. It needs the extra `postgres`.

`prepare` adds the column of keys, two small tables, and triggers that refuse erased keys and hide outdated ones.
"""

import logging
import os
import socket
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, nullcontext, suppress
from functools import wraps
from typing import Any, TypeVar, cast

import msgspec
import psycopg
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from psycopg.sql import SQL, Composable, Identifier

from efface.api.outside import OtherCopy
from efface.outside.postgres_cascades import Place, cascaded_keys, reaches_custodian
from efface.outside.postgres_copies import Followers, lasting_copies, require_safe_set_up, unnamed_histories
from efface.outside.postgres_files import LOOK_S, resample, rewrite
from efface.outside.postgres_history import copiers, delete_without_copies
from efface.outside.postgres_table import KIN, SAVE, TO_PRIMARY, TREE, Table, describe
from efface.outside.postgres_triggers import is_guarded, set_up
from efface.outside.rows import Fields, Row
from efface.outside.store import Page, RowError, Store, StoreError, failing_as

log = logging.getLogger(__name__)

PAGE_ROWS = 5000
WAIT_S = 10.0  # for a lock, and for old readers to end
FOLLOWERS_S = 30.0  # for older transactions to end and standbys to catch up, after which the receipts name them
WRITERS_S = 3600.0  # for the transactions that were writing to the table to end
READ_S, CHANGE_S = 60.0, 3600.0  # after which a server counts as frozen

Method = TypeVar("Method", bound=Callable[..., Any])

# With row security off, a policy that would hide rows from the purger makes its queries fail.
_SETTINGS = f"""
SET LOCAL row_security = off; SET LOCAL lock_timeout = '{WAIT_S}s'; SET LOCAL statement_timeout = 0;
SET LOCAL jit = off; SET LOCAL max_parallel_workers_per_gather = 0;
SET LOCAL extra_float_digits = 3; SET LOCAL DateStyle = ISO;
SELECT set_config('synchronous_commit', 'on', true) WHERE current_setting('synchronous_commit') <> 'remote_apply'
"""
_OR_STANDBY = " UNION ALL SELECT NULL, NULL, NULL WHERE pg_is_in_recovery()"  # each query may go to another server
# The classes of SQLSTATE that say something about the server, the session or the query, and nothing about a row.
_NOT_OF_A_ROW = "08", "0A", "25", "28", "3D", "40", "42", "53", "55", "57", "58", "XX"
_HAS_UPDATE_TRIGGERS = f"""
SELECT EXISTS (
    SELECT FROM pg_trigger WHERE tgrelid IN {TREE} AND NOT tgisinternal AND tgtype & 16 > 0 AND tgname NOT IN ('efface_refuse_erased', '~efface_mark', '~efface_mark_undo')
    UNION ALL SELECT FROM pg_rewrite WHERE ev_class = $1 AND ev_type = '2'
)
"""  # noqa: E501
_NAMES = "SELECT nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace"
_KIN = f"{_NAMES} WHERE c.oid IN {KIN}"
_PARTITIONS = f"{_NAMES} WHERE c.oid IN {TREE} AND c.oid <> $1"
_DELETED = f"SELECT sum(pg_stat_get_xact_tuples_deleted(part)) FROM {TREE} tree"
# A row that another transaction has locked is left for a later try, so that it keeps no other row waiting.
_UNCHANGED = """(
SELECT given.value, {old} old FROM jsonb_array_elements($1::jsonb) given, {table} t
WHERE ({primary}) = ({given}) AND {stamp} = given.value->>1 AND {also} FOR {lock} OF t SKIP LOCKED
) given"""
_SAME_VERSION = "coalesce(t.xmin::text = given.value->>3, true)"
_OTHER_CHANGE = "(SELECT min(name) FROM unnest({names}, {texts}, given.old) c(name, a, b) WHERE a IS DISTINCT FROM b)"
# A copy of a database has its claims too. So a claim counts only if it has one of this database's marks.
_MARKS = """(
SELECT array_remove(ARRAY[
    oid || ' ' || extract(epoch FROM pg_postmaster_start_time()), oid || ' ' || inet_server_addr() || inet_server_port()
], NULL) FROM pg_database WHERE datname = current_database()
)"""
_CLAIM = SAVE.format(f"'efface claim: ' || $1, array_prepend($2::text, {_MARKS})::text")
_CLAIMED = f"""
SELECT (note::text[])[1], note::text[] && {_MARKS} FROM {{its_notes}} WHERE name = 'efface claim: ' || $1
"""
_MAY_READ_NOTES = """
SELECT bool_or(has_schema_privilege(n.oid, 'USAGE') AND has_table_privilege(c.oid, 'SELECT'))
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = $1 AND relname = 'efface_notes'
"""
_EPOCH = f"""
SELECT md5(extract(epoch FROM pg_postmaster_start_time()) || string_agg(concat(' ', part, ' ', pg_relation_filenode(part)), '' ORDER BY part))
FROM {TREE} tree
"""  # noqa: E501
_WRITERS = f"""
SELECT coalesce(jsonb_object_agg(virtualtransaction, pid), '{{}}') FROM pg_locks
WHERE relation IN {TREE} AND mode = 'RowExclusiveLock' AND pid IS DISTINCT FROM pg_backend_pid()
AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
"""


@contextmanager
def _cut_after(limit_s: float, db: psycopg.Connection[Any]) -> Iterator[None]:
    """No setting of the server or of TCP ends a query to a server that is frozen."""
    with socket.socket(fileno=os.dup(db.fileno())) as link:
        (timer := threading.Timer(limit_s, link.shutdown, [socket.SHUT_RDWR])).start()
        try:
            yield
        finally:
            timer.cancel()


def _in_session(method: Method) -> Method:
    @wraps(method)
    def run(self: "PostgresTable", *args: Any, **kwargs: Any) -> Any:
        with self._session():
            return method(self, *args, **kwargs)

    return cast(Method, run)


class PostgresTable(Store):
    """`table` is spelled as in SQL, with or without its schema. It needs a primary key, of any columns."""

    threads, marks_rows = 8, True

    def __init__(self, url: str, table: str, fields: Fields) -> None:
        self.fields, self._name = fields, table
        with failing_as("PostgreSQL", psycopg.Error):
            named = {"port": "5432"} | conninfo_to_dict(url)
        self._url = make_conninfo(url, connect_timeout=10, target_session_attrs="read-write")
        self._server = [*map(named.get, ("service", "host", "hostaddr", "port"))]
        self._idle, self._in_use = deque[psycopg.Connection[Any]](), threading.local()

    @property
    def fingerprint(self) -> str:
        """Only the server knows which table a name means for this role."""
        if not self.address:
            with self._session():
                pass
        return super().fingerprint

    @contextmanager
    def _session(self, limit_s: float | None = None, is_one_transaction: bool = True) -> Iterator[None]:
        """Gives this thread a connection, and describes the table afresh, since it may have been replaced.

        The settings are the transaction's own, so that they also hold behind a pooler.
        """
        with failing_as("PostgreSQL", psycopg.Error):
            try:
                db = self._idle.pop()
            except IndexError:
                db = psycopg.connect(self._url, autocommit=True, cursor_factory=psycopg.RawCursor)
                db.prepare_threshold = None  # a plan for any keys would walk the whole table in order
                db.isolation_level = psycopg.IsolationLevel.READ_COMMITTED
            try:
                with _cut_after(limit_s or READ_S, db), db.transaction() if is_one_transaction else nullcontext():
                    db.execute(TO_PRIMARY + _SETTINGS)
                    table = self._in_use.table = describe(db, self._name, self.fields)
                    self.address = self._address_of(table.schema, table.name)
                    self.can_be_bypassed = table.has_virtual_tenant
                    yield
            finally:
                self.close() if db.closed else self._idle.append(db)  # a restart has ended the idle ones too

    @property
    def _table(self) -> Table:
        """As this thread's session has found it."""
        table: Table = self._in_use.table
        return table

    def _address_of(self, schema: str, name: str) -> str:
        return repr([*self._server, self._table.db.info.dbname, schema, name])

    @_in_session
    def overlapping(self) -> list[str]:
        table = self._table
        addresses = []
        for schema, name in table.run(_KIN, table.oid):
            addresses.append(self._address_of(schema, name))
            if table.ask(_MAY_READ_NOTES, schema):
                claims = table.run(_CLAIMED, name, its_notes=Identifier(schema, "efface_notes"))
                addresses += [address for address, is_of_this_database in claims if is_of_this_database]
        return addresses

    @_in_session
    def inner_note(self) -> str | None:
        for schema, name in self._table.run(_PARTITIONS, self._table.oid):
            query, notes = "SELECT FROM {its_notes} WHERE name = $1", Identifier(schema, "efface_notes")
            if self._table.ask(_MAY_READ_NOTES, schema) and self._table.run(query, name, its_notes=notes).rowcount:
                return f"the row {name!r} of {schema}.efface_notes"
        return None

    @_in_session
    def check(self) -> None:
        require_safe_set_up(self._table)
        for kind, name in {(each.kind, each.name) for each in copiers(self._table) if each.may_copy_deletions}:
            log.warning("The purger's deletions will leave out the %s %s if it copies rows into a table.", kind, name)

    @_in_session
    def prepare(self) -> None:
        require_safe_set_up(self._table)
        set_up(self._table)
        self._table.run(_CLAIM, self._table.name, self.address)

    @_in_session
    def page(self, cursor: str | None) -> Page:
        return self._page(cursor)

    def marked_page(self, cursor: str | None) -> Page:
        with self._session(CHANGE_S):  # one query may pass over the whole table
            return self._page(cursor, " AND 'changed' = ANY (t.{keys})")

    def _page(self, cursor: str | None, also: str = "") -> Page:
        query = "SELECT {row} FROM {table} t WHERE ($1::jsonb IS NULL OR ({primary}) > ({cursor}))" + also
        rows = self._rows(self._table.run(f"({query} ORDER BY {{primary}} LIMIT {PAGE_ROWS}){_OR_STANDBY}", cursor))
        return Page(rows, rows[-1].id if len(rows) == PAGE_ROWS else None)

    def _rows(self, found: psycopg.Cursor[Any]) -> list[Row]:
        fields, names = self.fields, [*self.fields.lineage, self.fields.keys]
        caseless = [column for column in self._table.caseless if column in (fields.record, *fields.subjects)]
        if (None, None, None) in (rows := found.fetchall()):
            raise StoreError("PostgreSQL: a standby has answered, and it may lack rows; give the primary's own address")
        return [
            fields.row(id_, stamp, dict(zip(names, msgspec.json.decode(stamp), strict=True)), caseless, version)
            for id_, stamp, version in rows
        ]

    def _with_each(self, query: str, rows: Sequence[Row], **more: Composable) -> psycopg.Cursor[Any]:
        given = msgspec.json.encode([(msgspec.Raw(row.id), row.stamp, row.keys, row.version) for row in rows]).decode()
        return self._table.run(query, given, each=SQL("jsonb_array_elements($1::jsonb) given"), **more)

    @_in_session
    def reread(self, rows: Sequence[Row]) -> list[Row]:
        return self._reread(rows)

    def _reread(self, rows: Sequence[Row]) -> list[Row]:
        return self._rows(self._with_each("SELECT {row} FROM {each}, {table} t WHERE ({primary}) = ({given})", rows))

    @contextmanager
    def _changing(self) -> Iterator[None]:
        """A session in which a constraint or a trigger may object to a row, as late as at the commit."""
        try:
            with self._session(CHANGE_S):
                yield
        except StoreError as error:
            if (state := getattr(error.__cause__, "sqlstate", None)) and not state.startswith(_NOT_OF_A_ROW):
                raise RowError(str(error)) from error
            raise

    def _unchanged(self, lock: str, old: str = "NULL", also: str = "true") -> Composable:
        parts = self._table.parts
        return SQL(_UNCHANGED).format(**parts, lock=SQL(lock), old=SQL(old).format(**parts), also=SQL(also))

    def label(self, rows: Sequence[Row]) -> int:
        """Our trigger would fail the whole page for one erased key, which the sweep's own look at the gate finds.

        The table's own triggers are left out if the role may do that, and otherwise must not change the row.
        """
        with self._changing():
            table = self._table
            table.run("SET LOCAL efface.labelling = on")
            if has_triggers := table.ask(_HAS_UPDATE_TRIGGERS, table.oid):
                with suppress(psycopg.errors.InsufficientPrivilege), table.db.transaction():
                    table.run("SET LOCAL session_replication_role = replica")
            changes = self._with_each(
                "UPDATE {table} t SET {keys} = ARRAY(SELECT jsonb_array_elements_text(given.value->2)) FROM {unchanged}"
                " WHERE ({primary}) = ({given}) RETURNING {other}",
                rows,
                unchanged=self._unchanged("NO KEY UPDATE", "{texts}" if has_triggers else "NULL"),
                other=SQL(_OTHER_CHANGE if has_triggers else "NULL").format(**table.parts),
            ).fetchall()
            if column := next((column for (column,) in changes if column), None):
                raise RowError(
                    f"PostgreSQL: a trigger changes the column {column!r} when a row gets its keys; give the trigger"
                    " WHEN (current_setting('efface.labelling', true) IS DISTINCT FROM 'on')"
                )
            return len(changes)

    @_in_session
    def cascaded_keys(self, rows: Sequence[Row]) -> dict[str, list[str]]:
        if not reaches_custodian(self._table):
            return {}
        query = "SELECT (given.value->0)::text, t.tableoid, t.ctid::text FROM {each}, {table} t WHERE ({primary}) = ({given})"  # noqa: E501
        return cascaded_keys(self._table, (Place(*place) for place in self._with_each(query, rows).fetchall()))

    def delete(self, rows: Sequence[Row]) -> int:
        with self._changing():
            return delete_without_copies(self._table, rows, self._delete, self._reread)

    def _delete(self, rows: Sequence[Row]) -> int:
        before = self._table.ask(_DELETED, oid := self._table.oid)
        query = "DELETE FROM {table} t USING {unchanged} WHERE ({primary}) = ({given})"
        count = self._with_each(query, rows, unchanged=self._unchanged("UPDATE", also=_SAME_VERSION)).rowcount
        if self._table.ask(_DELETED, oid) > before + count:
            raise RowError("PostgreSQL: a foreign key or a trigger would delete other rows of the table with it")
        return count

    @_in_session
    def bar(self, keys: frozenset[str]) -> bool:
        """The trigger may be an earlier release's, or have gone in a restore. One that is disabled stays so."""
        table = self._table
        if (is_barred := is_guarded(table)) is None:
            require_safe_set_up(table)
            try:
                with table.db.transaction():
                    set_up(table)
            except psycopg.errors.InsufficientPrivilege:
                if keys:
                    log.warning("%s may take erased keys until its owner runs `efface custodian add` again", self._name)
                is_barred = False
        table.run("INSERT INTO {erased} SELECT unnest($1::text[]) ON CONFLICT DO NOTHING", sorted(keys))
        return is_barred is not False

    def settle(self) -> None:
        """A transaction that has passed the trigger already may yet commit an erased row, so those are waited for."""
        began_s, warned_after_s = time.monotonic(), WAIT_S
        first = writers = self._writers()
        while processes := [pid for writer, pid in writers.items() if writer in first]:
            waited_s = time.monotonic() - began_s
            writer = f"the process {processes[0]}" if processes[0] else "a prepared transaction (pg_prepared_xacts)"
            problem = f"PostgreSQL: a write of {writer} to {self._name} has stayed open"
            if waited_s > WRITERS_S:
                raise StoreError(problem)
            if waited_s > warned_after_s:
                log.warning("%s for %.0f s; erasures wait for its end", problem, waited_s)
                warned_after_s *= 2
            time.sleep(LOOK_S)
            writers = self._writers()

    @_in_session
    def _writers(self) -> dict[str, int | None]:
        """The process of each transaction that has written to the table."""
        return dict(self._table.ask(_WRITERS, self._table.oid))

    @_in_session
    def other_copies(self) -> list[OtherCopy]:
        return list(lasting_copies(self._table))

    def expunge(self) -> list[OtherCopy]:
        """It waits a while for older transactions and for standbys, and renews the planner's statistics."""
        with self._session():
            followers, deadline_s = Followers(self._table), time.monotonic() + FOLLOWERS_S
        while True:
            with self._session():
                copies = followers.left(self._table)
            if not followers.may_catch_up or time.monotonic() > deadline_s:
                break
            time.sleep(LOOK_S)
        return copies if self._resample() else [*copies, OtherCopy("planner statistics")]

    def _resample(self) -> bool:
        """Each try gives up before PostgreSQL would cancel an autovacuum for it, or erasures could starve that."""
        deadline_s = time.monotonic() + WAIT_S
        while True:
            with self._session(CHANGE_S), suppress(psycopg.errors.LockNotAvailable):
                self._table.run("SET LOCAL lock_timeout = '500ms'")
                return resample(self._table)
            if time.monotonic() > deadline_s:
                return False

    @_in_session
    def epoch(self) -> str:
        return str(self._table.ask(_EPOCH, self._table.oid))

    def reclaim(self) -> bool:
        with self._session(threading.TIMEOUT_MAX, is_one_transaction=False):
            if self._table.ask("SELECT pg_backend_pid()") != self._table.db.info.backend_pid:
                log.warning("a rewrite needs a session of its own, which a pooler does not give; the level is logical")
                return False
            self._table.run(f"SET lock_timeout = '{WAIT_S}s'; SET statement_timeout = 0")
            try:
                return all(rewrite(each, WAIT_S) for each in (*unnamed_histories(self._table), self._table))
            except (psycopg.errors.LockNotAvailable, psycopg.errors.DiskFull, psycopg.errors.QueryCanceled):
                return False
            finally:
                self._table.run("RESET lock_timeout; RESET statement_timeout")

    @_in_session
    def load_note(self) -> str | None:
        table = self._table
        if not table.ask("SELECT to_regclass($1)", table.parts["notes"].as_string(table.db)):
            return None
        found = table.run("SELECT note FROM {notes} WHERE name = $1", table.name).fetchone()
        return str(found[0]) if found else None

    @_in_session
    def save_note(self, note: str) -> None:
        self._table.run(SAVE.format("$1, $2"), name := self._table.name, note)
        self._table.run(_CLAIM, name, self.address)

    def reconnect(self) -> None:
        self.close()

    @_in_session
    def ignores_case(self) -> bool:
        return self.fields.tenant_field in self._table.caseless

    def close(self) -> None:
        with suppress(IndexError):
            while True:
                self._idle.pop().close()
