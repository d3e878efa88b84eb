"""A table of PostgreSQL, with or without pgvector's columns and indexes. It needs the extra `postgres`.

`prepare` adds the column of keys with two indexes, a trigger that refuses erased keys, and two small tables.
"""

import threading
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import wraps
from typing import Any, NamedTuple, TypeVar, cast
from zlib import crc32

import msgspec
import psycopg
from psycopg.sql import SQL, Composable, Identifier, Literal

from efface.outside.store import Fields, Page, Row, Store, StoreError, Wanted, failing_as

PAGE_ROWS = 5000
WAIT_S = 10.0  # for a lock, and for other transactions to end
LOOK_S = 0.05

Method = TypeVar("Method", bound=Callable[..., Any])

# With row security off, a policy that would hide rows from the purger makes its queries fail.
_SESSION = f"SET row_security = off; SET lock_timeout = '{WAIT_S}s'; SET synchronous_commit = on; SET jit = off"
_TREE = """(
WITH RECURSIVE tree(part) AS (SELECT $1::oid UNION SELECT inhrelid FROM pg_inherits, tree WHERE inhparent = part)
TABLE tree
)"""
_TABLE = """
SELECT c.oid, nspname, relname, relkind = 'p' FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE c.oid = to_regclass($1) AND relkind IN ('r', 'p')
"""
_COLUMNS = """
SELECT attname, format_type(atttypid, atttypmod), array_position(conkey, attnum)
FROM pg_attribute LEFT JOIN pg_constraint ON conrelid = attrelid AND contype = 'p'
WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped ORDER BY 3
"""
_SET_UP = """
ALTER TABLE {table} ADD COLUMN IF NOT EXISTS {keys} text[];
CREATE TABLE IF NOT EXISTS {notes} (name text PRIMARY KEY, note text NOT NULL);
CREATE TABLE IF NOT EXISTS {erased} (key text PRIMARY KEY);
CREATE OR REPLACE FUNCTION {refuse}() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS {body};
CREATE OR REPLACE TRIGGER efface_refuse_erased BEFORE INSERT OR UPDATE OF {keys} ON {table} FOR EACH ROW
WHEN (NEW.{keys} IS NOT NULL AND current_setting('efface.labelling', true) IS DISTINCT FROM 'on') EXECUTE FUNCTION {refuse}()
"""  # noqa: E501
_REFUSE = """
BEGIN
    IF EXISTS (SELECT FROM {erased} WHERE key = ANY (NEW.{keys})) THEN
        RAISE check_violation USING MESSAGE = 'this row is made from a record that efface has erased';
    END IF;
    RETURN NEW;
END
"""
_IS_INDEXED = """
SELECT count(*) FROM pg_index JOIN pg_class ON oid = indexrelid
WHERE indrelid = $1 AND relname = $2::name AND indisvalid
"""
# Key by key, or the planner would test each row of the table against all of a long list.
_WANTED = """
SELECT found.* FROM unnest($2::text[]) efface(key), LATERAL (
    SELECT {primary} FROM {table} t WHERE {keys} @> ARRAY[efface.key] OFFSET 0
) found
UNION ALL SELECT {primary} FROM {table} t WHERE cardinality($3::text[]) > 0 AND {tenant} = ANY ($3::text[])
UNION ALL SELECT {primary} FROM {table} t WHERE {unkeyed} AND ($4::text[] IS NULL OR {tenant} = ANY ($4::text[] || ARRAY['']))
"""  # noqa: E501
_WRITERS = f"""
SELECT coalesce(array_agg(virtualtransaction), '{{}}') FROM pg_locks
WHERE relation IN {_TREE} AND mode = 'RowExclusiveLock' AND pid IS DISTINCT FROM pg_backend_pid()
AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
"""
_OLD_READERS = """
SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND pid <> pg_backend_pid()
AND greatest(age(backend_xmin), age(backend_xid)) >= age($1::xid)
"""
# The files of the table, of its long values, of the planner's samples and of the indexes on all of them.
_FILES = f"""
WITH heaps AS (SELECT unnest(ARRAY[oid, reltoastrelid]) oid FROM pg_class WHERE oid IN {_TREE} OR oid = 'pg_statistic'::regclass)
SELECT pg_relation_filenode(oid), relkind <> 'r' OR age(relfrozenxid) < age($2::xid) FROM pg_class
WHERE oid IN (TABLE heaps UNION SELECT indexrelid FROM pg_index WHERE indrelid IN (TABLE heaps)) AND relkind NOT IN ('p', 'I')
"""  # noqa: E501
# ANALYZE leaves the samples of an empty table as they were, and extended statistics lie in a file of their own.
_OLD_SAMPLES = f"""
SELECT count(*) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid IN {_TREE} AND (
    reltuples = 0 AND EXISTS (SELECT FROM pg_stats WHERE schemaname = nspname AND tablename = relname)
    OR EXISTS (SELECT FROM pg_statistic_ext WHERE stxrelid = c.oid)
)
"""


class _Table(NamedTuple):
    oid: int
    schema: str
    name: str
    is_partitioned: bool
    parts: dict[str, Composable]  # by their names in the queries


def _in_session(method: Method) -> Method:
    @wraps(method)
    def run(self: "PostgresTable", *args: Any, **kwargs: Any) -> Any:
        with self._session():
            return method(self, *args, **kwargs)

    return cast(Method, run)


class PostgresTable(Store):
    """`table` is spelled as in SQL, with or without its schema. It needs a primary key, of any columns."""

    threads = 8

    def __init__(self, url: str, table: str, fields: Fields) -> None:
        self.fields, self._url, self._name = fields, url, table
        self._idle, self._in_use = deque[psycopg.Connection[Any]](), threading.local()

    @contextmanager
    def _session(self) -> Iterator[None]:
        """Gives this thread a connection, and describes the table afresh, since it may have been replaced."""
        with failing_as("PostgreSQL", psycopg.Error):
            try:
                db = self._idle.pop()
            except IndexError:
                db = psycopg.connect(self._url, autocommit=True, connect_timeout=10, cursor_factory=psycopg.RawCursor)
                db.prepare_threshold = None  # a plan for any keys would walk the whole table in order
                db.execute(_SESSION)
            try:
                self._in_use.session = db, self._describe(db)
                yield
            finally:
                self.close() if db.closed else self._idle.append(db)  # a restart has ended the idle ones too

    def _current(self) -> tuple[psycopg.Connection[Any], _Table]:
        session: tuple[psycopg.Connection[Any], _Table] = self._in_use.session
        return session

    def _describe(self, db: psycopg.Connection[Any]) -> _Table:
        if not (found := db.execute(_TABLE, [self._name]).fetchone()):
            raise StoreError(f"PostgreSQL: there is no table {self._name!r}")
        (oid, schema, name, is_partitioned), fields = found, self.fields
        columns = db.execute(_COLUMNS, [oid]).fetchall()
        types = {column: kind for column, kind, _ in columns}
        if missing := [column for column in fields.lineage if column not in types]:
            raise StoreError(
                f"PostgreSQL: {self._name} has no column {missing[0]!r}; it has {', '.join(sorted(types))}"
            )
        if types.get(fields.keys, "text[]") != "text[]":
            raise StoreError(f"PostgreSQL: the column {fields.keys!r} is {types[fields.keys]}, and keys need text[]")
        if not (primary := [column for column, _, place in columns if place]):
            raise StoreError(f"PostgreSQL: {self._name} has no primary key, by which a sweep could be resumed")

        def primary_key_in(json: str) -> Composable:
            return SQL(", ".join(f"({json}->>{at})::{types[column]}" for at, column in enumerate(primary)))

        def listed(names: Sequence[str], cast: str = "") -> Composable:
            return SQL(", ").join(Identifier("t", column) + SQL(cast) for column in names)

        parts: dict[str, Composable] = {
            "table": Identifier(schema, name),
            "keys": Identifier(fields.keys),
            "notes": Identifier(schema, "efface_notes"),
            "erased": Identifier(schema, "efface_erased_keys"),
            "refuse": Identifier(schema, f"efface_refuse_{fields.keys}"),
            "tenant": Literal(fields.tenant)
            if fields.tenant
            else SQL("coalesce({}::text, '')").format(Identifier(fields.tenant_field or "")),
            "unkeyed": SQL("coalesce(cardinality({}), 0) = 0").format(Identifier(fields.keys)),
            "primary": listed(primary),
            "cursor": primary_key_in("$1::jsonb"),
            "given": primary_key_in("(given.value->0)"),
            "row": SQL("jsonb_build_array({})::text, t.xmin::text, json_build_array({})::text").format(
                listed(primary, "::text"), listed([*fields.lineage, fields.keys])
            ),
        }
        return _Table(oid, schema, name, is_partitioned, parts)

    def _run(self, query: str, *values: object, **more: Composable) -> psycopg.Cursor[Any]:
        db, table = self._current()
        return db.execute(SQL(query).format(**table.parts, **more), values or None)

    def _ask(self, query: str, *values: object) -> Any:
        """The one value of a query that names nothing of the user's."""
        return self._current()[0].execute(query, values).fetchall()[0][0]

    @_in_session
    def check(self) -> None:
        self._current()

    @_in_session
    def prepare(self) -> None:
        db, table = self._current()
        self._run(_SET_UP, body=Literal(SQL(_REFUSE).format(**table.parts).as_string(db)))
        indexes = {
            "keys": "USING gin ({keys}) WITH (fastupdate = off)",  # or each look-up would scan the pending list
            "unkeyed": "(({tenant})) WHERE {unkeyed}" if self.fields.tenant_field else "((1)) WHERE {unkeyed}",
        }
        for purpose, definition in indexes.items():
            name, how = f"{table.name[:30]}_efface_{crc32(table.name.encode()):08x}_{purpose}", "CONCURRENTLY"
            if not self._ask(_IS_INDEXED, table.oid, name):
                # A build that was cut short has left an index that is not valid.
                self._run("DROP INDEX IF EXISTS {index}", index=Identifier(table.schema, name))
                query = f"CREATE INDEX {how * (not table.is_partitioned)} {{index}} ON {{table}} {definition}"
                self._run(query, index=Identifier(name))

    @_in_session
    def page(self, cursor: str | None, wanted: Wanted | None = None) -> Page:
        query, values = "SELECT {row} FROM {table} t WHERE ($1::jsonb IS NULL OR ({primary}) > ({cursor}))", list[Any]()
        if wanted and self.fields.tenant not in wanted.tenants:
            query += f" AND ({{primary}}) IN ({_WANTED})"
            values = [None if names is None else list(names) for names in wanted]
        rows = self._rows(self._run(f"{query} ORDER BY {{primary}} LIMIT {PAGE_ROWS}", cursor, *values))
        return Page(rows, rows[-1].id if len(rows) == PAGE_ROWS else None)

    def _rows(self, found: psycopg.Cursor[Any]) -> list[Row]:
        fields, names = self.fields, [*self.fields.lineage, self.fields.keys]
        return [
            fields.row(id_, stamp, dict(zip(names, msgspec.json.decode(values), strict=True)))
            for id_, stamp, values in found.fetchall()
        ]

    def _with_each(self, query: str, rows: Sequence[Row]) -> psycopg.Cursor[Any]:
        given = msgspec.json.encode([(msgspec.Raw(row.id), row.stamp, row.keys) for row in rows]).decode()
        return self._run(query, given, each=SQL("jsonb_array_elements($1::jsonb) given"))

    @_in_session
    def reread(self, rows: Sequence[Row]) -> list[Row]:
        return self._rows(self._with_each("SELECT {row} FROM {each}, {table} t WHERE ({primary}) = ({given})", rows))

    @_in_session
    def label(self, rows: Sequence[Row]) -> int:
        """The trigger would fail the whole page for one erased key, which the sweep's own look at the gate finds."""
        with self._current()[0].transaction():
            self._run("SET LOCAL efface.labelling = on")
            return self._with_each(
                "UPDATE {table} t SET {keys} = ARRAY(SELECT jsonb_array_elements_text(given.value->2)) FROM {each}"
                " WHERE ({primary}) = ({given}) AND t.xmin::text = given.value->>1",
                rows,
            ).rowcount

    @_in_session
    def delete(self, rows: Sequence[Row]) -> int:
        query = "DELETE FROM {table} t USING {each} WHERE ({primary}) = ({given}) AND t.xmin::text = given.value->>1"
        return self._with_each(query, rows).rowcount

    @_in_session
    def bar(self, keys: frozenset[str]) -> bool:
        """A transaction that has passed the trigger already may yet commit such a row, so those are waited for."""
        self._run("INSERT INTO {erased} SELECT unnest($1::text[]) ON CONFLICT DO NOTHING", sorted(keys))
        oid, deadline_s = self._current()[1].oid, time.monotonic() + WAIT_S
        writers = set(self._ask(_WRITERS, oid))
        while writers := writers and writers.intersection(self._ask(_WRITERS, oid)):
            if time.monotonic() > deadline_s:
                raise StoreError(
                    f"PostgreSQL: a transaction that writes to {self._name} has stayed open for {WAIT_S:g} s"
                )
            time.sleep(LOOK_S)
        return True

    @_in_session
    def reclaim(self) -> bool:
        """A rewrite copies the deleted rows that an old snapshot can see, and skips a table that the role does not own.

        So every file must be a new one, and the horizon of each rewrite must lie after the deletions.
        """
        oid = self._current()[1].oid
        self._run("ANALYZE {table}")
        deleted_by, deadline_s = self._ask("SELECT pg_current_xact_id()::xid::text"), time.monotonic() + WAIT_S
        while self._ask(_OLD_READERS, deleted_by):
            if time.monotonic() > deadline_s:
                return False
            time.sleep(LOOK_S)
        old = {file for file, _ in self._run(_FILES, oid, deleted_by)}
        try:
            self._run("VACUUM FULL {table}, pg_catalog.pg_statistic")
        except (psycopg.errors.LockNotAvailable, psycopg.errors.DiskFull):
            return False
        is_rewritten = all(file not in old and is_past for file, is_past in self._run(_FILES, oid, deleted_by))
        return is_rewritten and not self._ask(_OLD_SAMPLES, oid)

    @_in_session
    def load_note(self) -> str | None:
        found = self._run("SELECT note FROM {notes} WHERE name = $1", self._current()[1].name).fetchone()
        return str(found[0]) if found else None

    @_in_session
    def save_note(self, note: str) -> None:
        query = "INSERT INTO {notes} VALUES ($1, $2) ON CONFLICT (name) DO UPDATE SET note = excluded.note"
        self._run(query, self._current()[1].name, note)

    def close(self) -> None:
        with suppress(IndexError):
            while True:
                self._idle.pop().close()
