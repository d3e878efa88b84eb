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
from typing import Any, NamedTuple, TypeVar, cast
from zlib import crc32

import msgspec
import psycopg
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from psycopg.sql import SQL, Composable, Identifier, Literal

from efface.base.row_keys import STEM_LETTERS
from efface.outside.rows import Fields, Row
from efface.outside.store import Page, RowError, Store, StoreError, failing_as

log = logging.getLogger(__name__)

PAGE_ROWS = 5000
WAIT_S = 10.0  # for a lock, and for old readers to end
WRITERS_S = 3600.0  # for the transactions that were writing to the table to end
READ_S, CHANGE_S = 60.0, 3600.0  # after which a server counts as frozen
LOOK_S = 0.1

Method = TypeVar("Method", bound=Callable[..., Any])

# With row security off, a policy that would hide rows from the purger makes its queries fail.
_SETTINGS = f"""
SET LOCAL row_security = off; SET LOCAL lock_timeout = '{WAIT_S}s'; SET LOCAL statement_timeout = 0;
SET LOCAL jit = off; SET LOCAL max_parallel_workers_per_gather = 0;
SET LOCAL extra_float_digits = 3; SET LOCAL DateStyle = ISO;
SELECT set_config('synchronous_commit', 'on', true) WHERE current_setting('synchronous_commit') <> 'remote_apply'
"""
_TO_PRIMARY = "/*NO LOAD BALANCE*/ "  # for Pgpool-II
_OR_STANDBY = " UNION ALL SELECT NULL, NULL, NULL WHERE pg_is_in_recovery()"  # each query may go to another server
# The classes of SQLSTATE that say something about the server, the session or the query, and nothing about a row.
_NOT_OF_A_ROW = "08", "0A", "25", "28", "3D", "40", "42", "53", "55", "57", "58", "XX"
# The types whose JSON is the id that an application would send, and how to get that for the others.
_AS_IDS = dict.fromkeys(
    ("text", "varchar", "name", "citext", "uuid", "int2", "int4", "int8", "inet", "json", "jsonb", "enum"), "{}"
)
_AS_IDS |= {f"{kind}[]": "{}" for kind in (*_AS_IDS, "numeric")}
_AS_IDS |= {"bpchar": "{}::text", "bpchar[]": "{}::text[]", "numeric": "trim_scale({}::text::numeric)"}
# The further types of a revision. A time counts as its microseconds since 1970, and as UTC if it has no zone.
_AS_REVISIONS = dict.fromkeys(("timestamptz", "timestamp"), "trim_scale(extract(epoch FROM {}) * 1000000)")
_AS_REVISIONS |= {"float8": _AS_IDS["numeric"]}
_TREE = """(
WITH RECURSIVE tree(part) AS (SELECT $1::oid UNION SELECT inhrelid FROM pg_inherits, tree WHERE inhparent = part)
TABLE tree
)"""
_TABLE = """
SELECT c.oid, nspname, relname, relkind = 'r' AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = c.oid)
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = to_regclass($1) AND relkind IN ('r', 'p')
"""
# Each one's name, declared type, place in the primary key, how it is generated, whether its collation takes several
# spellings for one, and its type beneath all domains.
_COLUMNS = """
SELECT attname, format_type(atttypid, atttypmod), array_position(conkey, attnum), attgenerated::text,
attcollation IN (SELECT oid FROM pg_collation WHERE oid = attcollation AND NOT collisdeterministic), (
    WITH RECURSIVE beneath(type, brackets) AS (
        SELECT atttypid, '' UNION ALL
        SELECT CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END, brackets || CASE typtype WHEN 'd' THEN '' ELSE '[]' END
        FROM beneath JOIN pg_type ON oid = type WHERE typtype = 'd' OR typcategory = 'A'
    )
    SELECT CASE typtype WHEN 'e' THEN 'enum' ELSE typname END || brackets
    FROM beneath JOIN pg_type ON oid = type WHERE typtype <> 'd' AND typcategory <> 'A'
)
FROM pg_attribute LEFT JOIN pg_constraint ON conrelid = attrelid AND contype = 'p'
WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped ORDER BY 3
"""  # noqa: E501
_EXPRESSIONS = """
SELECT attname, '(' || pg_get_expr(adbin, adrelid) || ')' FROM pg_attrdef
JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE adrelid = $1 AND attname = ANY ($2)
"""
# ORDER BY takes a type's own order, but `>` and `=` are looked up by name, and would fall back on those of text.
_FIND_OPERATORS = """
SELECT nspname, has_schema_privilege(n.oid, 'USAGE'),
set_config('search_path', concat_ws(',', nullif(current_setting('search_path'), ''), quote_ident(nspname)), true)
FROM pg_index JOIN pg_opclass c ON c.oid = ANY (indclass) JOIN pg_amop ON amopfamily = opcfamily
JOIN pg_operator o ON o.oid = amopopr JOIN pg_namespace n ON n.oid = oprnamespace
WHERE indrelid = $1 AND indisprimary AND nspname <> 'pg_catalog' GROUP BY n.oid, nspname
"""
_SET_UP = """
SELECT pg_advisory_xact_lock(hashtext('efface'));
ALTER TABLE {table} ADD COLUMN IF NOT EXISTS {keys} text[];
CREATE TABLE IF NOT EXISTS {notes} (name text PRIMARY KEY, note text NOT NULL);
CREATE TABLE IF NOT EXISTS {erased} (key text PRIMARY KEY);
CREATE OR REPLACE FUNCTION {refuse}() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS {body};
CREATE OR REPLACE TRIGGER efface_refuse_erased {when} INSERT OR UPDATE OF {keys} ON {table} FOR EACH ROW
WHEN (NEW.{keys} IS NOT NULL AND current_setting('efface.labelling', true) IS DISTINCT FROM 'on') EXECUTE FUNCTION {refuse}();
CREATE OR REPLACE FUNCTION {mark}() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS {marking};
CREATE OR REPLACE TRIGGER "~efface_mark" BEFORE UPDATE ON {table} FOR EACH ROW
WHEN (cardinality(NEW.{keys}) > 0 AND current_setting('efface.labelling', true) IS DISTINCT FROM 'on') EXECUTE FUNCTION {mark}();
CREATE OR REPLACE TRIGGER "~efface_mark_undo" BEFORE UPDATE OF {keys} ON {table} FOR EACH ROW
WHEN (NEW.{keys}[cardinality(NEW.{keys})] = 'changed') EXECUTE FUNCTION {mark}('undo');
ALTER TABLE {table} ENABLE ALWAYS TRIGGER "~efface_mark", ENABLE ALWAYS TRIGGER "~efface_mark_undo"
"""  # noqa: E501
# The cluster has not heard of what a row has gained, so the row gets a key of no record until it is swept. A publisher
# has told it, and differs only in that it sets the keys, perhaps to what they were. That fires the second trigger.
# Triggers fire in the order of their names, so the tilde lets these two see what the table's own have changed.
_MARK = """
#variable_conflict use_column
DECLARE
    has_gained bool;
BEGIN
    BEGIN
        has_gained := {gains};
    EXCEPTION
        WHEN datatype_mismatch THEN EXECUTE {gains_afresh} INTO has_gained USING NEW, OLD;
    END;
    IF has_gained THEN
        NEW.{keys} := CASE TG_NARGS WHEN 0 THEN NEW.{keys} || 'changed'::text ELSE trim_array(NEW.{keys}, 1) END;
    END IF;
    RETURN NEW;
EXCEPTION
    WHEN syntax_error_or_access_rule_violation OR data_exception THEN RETURN NEW;
END
"""
_GAINS = "NOT (SELECT {ids} FROM (SELECT {old}.*) t) @> (SELECT {ids} FROM (SELECT {new}.*) t)"
_WITH_TENANT = "{own} || (SELECT encode(sha256(convert_to({tenant}, 'UTF8')), 'hex') FROM (SELECT {new}.*) t)"
_IDS = """jsonb_build_object('records', {}, 'subjects', '[null, ""]'::jsonb || {})"""
# A transaction with one snapshot cannot read the keys that were barred since, but the unique index knows them.
# A renamed column stops no write. It stops the purger until `add` names it, and a sweep follows that.
_REFUSE = """
DECLARE -- {when} the write
    own text[];
BEGIN
    BEGIN
        own := ARRAY(SELECT left(key, {stem}) FROM unnest(NEW.{keys}) key);
        own := {with_tenant};
    EXCEPTION
        WHEN datatype_mismatch THEN EXECUTE {with_tenant_afresh} INTO own USING NEW, own;
        WHEN undefined_column THEN NULL;
    END;
    IF current_setting('transaction_isolation') NOT IN ('repeatable read', 'serializable') THEN
        IF NOT EXISTS (SELECT FROM {erased} WHERE key = ANY (own)) THEN
            RETURN NEW;
        END IF;
    ELSE
        BEGIN
            INSERT INTO {erased} SELECT DISTINCT key FROM unnest(own) key WHERE key IS NOT NULL ORDER BY 1;
            RAISE SQLSTATE 'EF001';
        EXCEPTION
            WHEN SQLSTATE 'EF001' THEN RETURN NEW;
            WHEN unique_violation THEN NULL;
        END;
    END IF;
    RAISE check_violation USING MESSAGE = 'this row is made from a record that efface has erased';
END
"""
_IS_GUARDED = f"""
SELECT bool_and(tgenabled IN ('O', 'A')) FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid WHERE tgrelid IN {_TREE} AND prosrc = $2
AND (
    SELECT count(*) FROM pg_trigger JOIN pg_proc mark ON mark.oid = tgfoid
    WHERE tgrelid = $1 AND tgname IN ('~efface_mark', '~efface_mark_undo')
    AND 0 < ALL (SELECT strpos(mark.prosrc, expression) FROM unnest($3::text[]) expression)
) = 2
"""  # noqa: E501
_HAS_UPDATE_TRIGGERS = f"""
SELECT EXISTS (
    SELECT FROM pg_trigger WHERE tgrelid IN {_TREE} AND NOT tgisinternal AND tgtype & 16 > 0 AND tgname NOT IN ('efface_refuse_erased', '~efface_mark', '~efface_mark_undo')
)
"""  # noqa: E501
_NAMES = "SELECT nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace"
_KIN = f"{_NAMES} WHERE c.oid IN {_TREE} OR c.oid IN (SELECT pg_partition_ancestors($1::oid))"
_PARTITIONS = f"{_NAMES} WHERE c.oid IN {_TREE} AND c.oid <> $1"
_DELETED = f"SELECT sum(pg_stat_get_xact_tuples_deleted(part)) FROM {_TREE} tree"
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
_SAVE = "INSERT INTO {{notes}} VALUES ({}) ON CONFLICT (name) DO UPDATE SET note = excluded.note"
_CLAIM = _SAVE.format(f"'efface claim: ' || $1, array_prepend($2::text, {_MARKS})::text")
_CLAIMED = f"""
SELECT (note::text[])[1], note::text[] && {_MARKS} FROM {{its_notes}} WHERE name = 'efface claim: ' || $1
"""
_MAY_READ_NOTES = """
SELECT bool_or(has_schema_privilege(n.oid, 'USAGE') AND has_table_privilege(c.oid, 'SELECT'))
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = $1 AND relname = 'efface_notes'
"""
_EPOCH = f"""
SELECT md5(extract(epoch FROM pg_postmaster_start_time()) || string_agg(concat(' ', part, ' ', pg_relation_filenode(part)), '' ORDER BY part))
FROM {_TREE} tree
"""  # noqa: E501
_WRITERS = f"""
SELECT coalesce(jsonb_object_agg(virtualtransaction, pid), '{{}}') FROM pg_locks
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
# ANALYZE leaves the samples of an empty table or index, and of a column with no target, as they were. Extended
# statistics lie in a file of their own.
_OLD_SAMPLES = f"""
SELECT count(*) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE (c.oid IN {_TREE} OR c.oid IN (SELECT indexrelid FROM pg_index WHERE indrelid IN {_TREE})) AND (
    EXISTS (
        SELECT FROM pg_stats s JOIN pg_attribute a ON attrelid = c.oid AND a.attname = s.attname
        WHERE schemaname = nspname AND tablename = relname AND (reltuples <= 0 OR attstattarget = 0)
    )
    OR EXISTS (SELECT FROM pg_statistic_ext WHERE stxrelid = c.oid)
)
"""


class _Table(NamedTuple):
    oid: int
    schema: str
    name: str
    caseless: list[str]  # the columns of ids in which it ignores letter case
    parts: dict[str, Composable]  # by their names in the queries
    expressions: list[str]  # of the generated columns that name records or people


def _expressions_of(db: psycopg.Connection[Any], oid: int, generated: list[str]) -> dict[str, str]:
    """By column, and spelled for the search path of our triggers."""
    if not generated:
        return {}
    with db.transaction(force_rollback=True):
        db.execute(_TO_PRIMARY + "SET LOCAL search_path = pg_catalog, pg_temp")
        found = db.execute(_TO_PRIMARY + _EXPRESSIONS, [oid, generated]).fetchall()
    return dict(found)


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
            self.check()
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
                    db.execute(_TO_PRIMARY + _SETTINGS)
                    self._in_use.session = db, self._describe(db)
                    yield
            finally:
                self.close() if db.closed else self._idle.append(db)  # a restart has ended the idle ones too

    def _current(self) -> tuple[psycopg.Connection[Any], _Table]:
        session: tuple[psycopg.Connection[Any], _Table] = self._in_use.session
        return session

    def _describe(self, db: psycopg.Connection[Any]) -> _Table:
        if not (found := db.execute(_TO_PRIMARY + _TABLE, [self._name]).fetchone()):
            raise StoreError(f"PostgreSQL: there is no table {self._name!r}")
        (oid, schema, name, has_heirs), fields = found, self.fields
        if has_heirs:
            raise StoreError(
                f"PostgreSQL: other tables inherit from {self._name}, and its primary key and trigger do not span them;"
                " give each of them a custodian, or make them partitions"
            )
        columns = db.execute(_TO_PRIMARY + _COLUMNS, [oid]).fetchall()
        types = {column: kind for column, kind, *_ in columns}
        readers = {
            column: _AS_IDS.get(base) or (_AS_REVISIONS.get(base) if column == fields.revision else None)
            for column, *_, base in columns
        }
        if missing := [column for column in fields.lineage if column not in types]:
            raise StoreError(
                f"PostgreSQL: {self._name} has no column {missing[0]!r}; it has {', '.join(sorted(types))}"
            )
        if types.get(fields.keys, "text[]") != "text[]":
            raise StoreError(f"PostgreSQL: the column {fields.keys!r} is {types[fields.keys]}, and keys need text[]")
        if not (primary := [column for column, _, place, *_ in columns if place]):
            raise StoreError(f"PostgreSQL: {self._name} has no primary key, by which to name a row")
        if unread := [column for column in fields.lineage if not readers[column]]:
            raise StoreError(
                f"PostgreSQL: the column {unread[0]!r} is {types[unread[0]]}, which has no one spelling as an id or a"
                " revision; name a column of text, uuid or whole numbers, which may be a generated one, or a revision's"
                " timestamp"
            )
        for home, is_usable, _ in db.execute(_TO_PRIMARY + _FIND_OPERATORS, [oid]):
            if not is_usable:
                raise StoreError(f"PostgreSQL: the role needs USAGE on the schema {home!r}, to compare primary keys")
        self.address = self._address_of(db, schema, name)
        generated = next((how for column, _, _, how, *_ in columns if column == fields.tenant_field), "")
        self.can_be_bypassed = generated == "v"  # no trigger can read a virtual column
        caseless = [column for column, *_, is_blind, base in columns if is_blind or base.startswith(("citext", "uuid"))]
        naming = fields.record, fields.sources, *fields.subjects
        expressions = _expressions_of(db, oid, [each for each, _, _, how, *_ in columns if how and each in naming])

        def as_id(column: str, expression: str | None = None) -> Composable:
            return SQL(readers[column] or "").format(SQL(expression) if expression else Identifier("t", column))

        def primary_key_in(json: str) -> Composable:
            return SQL(", ".join(f"({json}->>{at})::{types[column]}" for at, column in enumerate(primary)))

        def listed(names: Sequence[str], cast: str = "") -> Composable:
            return SQL(", ").join(Identifier("t", column) + SQL(cast) for column in names)

        def ids_in(names: Sequence[str | None], path: str = "$[*]") -> Composable:
            """A generated column has no value yet for a trigger, which must work it out."""
            found = SQL("jsonb_path_query_array(coalesce(to_jsonb({}), '[]'), {})")
            values = (as_id(column, expressions.get(column)) for column in sorted(types) if column in names)
            return SQL(" || ").join([SQL("'[]'::jsonb"), *(found.format(value, path) for value in values)])

        ids = ids_in([fields.record]), ids_in(fields.subjects)
        if fields.sources:
            ids = ids_in([fields.sources], "$[*].id"), ids_in([fields.sources], "$[*].subjects[*]")
        others = [column for column in types if column != fields.keys]
        read = SQL(", ").join([*map(as_id, fields.lineage), Identifier("t", fields.keys)])
        stamp = SQL("json_build_array({})::text").format(read)
        parts: dict[str, Composable] = {
            "table": Identifier(schema, name),
            "keys": Identifier(fields.keys),
            "notes": Identifier(schema, "efface_notes"),
            "erased": Identifier(schema, "efface_erased_keys"),
            "refuse": Identifier(schema, f"efface_refuse_{crc32(name.encode()):08x}"),
            "mark": Identifier(schema, f"efface_mark_{crc32(name.encode()):08x}"),
            "ids": SQL(_IDS).format(*ids),
            "tenant": Literal(fields.tenant)
            if fields.tenant
            else SQL("to_jsonb({}) #>> ARRAY[]::text[]").format(as_id(fields.tenant_field or "")),
            # A generated tenant has its value only after the write. Before it, a refused row reaches no file.
            "when": SQL("AFTER" if generated == "s" else "BEFORE"),
            "primary": listed(primary),
            "names": SQL("{}::text[]").format(others),
            "texts": SQL("ARRAY[{}]").format(listed(others, '::text COLLATE "C"')),
            "cursor": primary_key_in("$1::jsonb"),
            "given": primary_key_in("(given.value->0)"),
            "stamp": stamp,
            "row": SQL("jsonb_build_array({})::text, {}, t.xmin::text").format(listed(primary, "::text"), stamp),
        }
        caseless = [column for column in fields.lineage if column in caseless]
        return _Table(oid, schema, name, caseless, parts, list(expressions.values()))

    def _address_of(self, db: psycopg.Connection[Any], schema: str, name: str) -> str:
        return repr([*self._server, db.info.dbname, schema, name])

    @_in_session
    def overlapping(self) -> list[str]:
        db, table = self._current()
        addresses = []
        for schema, name in self._run(_KIN, table.oid):
            addresses.append(self._address_of(db, schema, name))
            if self._ask(_MAY_READ_NOTES, schema):
                claims = self._run(_CLAIMED, name, its_notes=Identifier(schema, "efface_notes"))
                addresses += [address for address, is_of_this_database in claims if is_of_this_database]
        return addresses

    @_in_session
    def inner_note(self) -> str | None:
        for schema, name in self._run(_PARTITIONS, self._current()[1].oid):
            query, notes = "SELECT FROM {its_notes} WHERE name = $1", Identifier(schema, "efface_notes")
            if self._ask(_MAY_READ_NOTES, schema) and self._run(query, name, its_notes=notes).rowcount:
                return f"the row {name!r} of {schema}.efface_notes"
        return None

    def _run(self, query: str, *values: object, **more: Composable) -> psycopg.Cursor[Any]:
        db, table = self._current()
        return db.execute(SQL(_TO_PRIMARY + query).format(**table.parts, **more), values or None)

    def _ask(self, query: str, *values: object) -> Any:
        """The one value of a query that names nothing of the user's."""
        return self._current()[0].execute(_TO_PRIMARY + query, values).fetchall()[0][0]

    @_in_session
    def check(self) -> None:
        self._current()

    @_in_session
    def prepare(self) -> None:
        self._set_up()
        self._run(_CLAIM, self._current()[1].name, self.address)

    def _set_up(self) -> None:
        self._run(_SET_UP, body=Literal(self._function(_REFUSE)), marking=Literal(self._function(_MARK)))

    def _function(self, body: str) -> str:
        """A session keeps a trigger's plans though a column changes its type, so each can also be made afresh."""
        db, table = self._current()
        parts = table.parts | {"stem": Literal(STEM_LETTERS)}
        for name, expression in ("gains", _GAINS), ("with_tenant", _WITH_TENANT):
            parts[name] = SQL(expression).format(**parts, new=SQL("NEW"), old=SQL("OLD"), own=SQL("own"))
            afresh = SQL(f"SELECT {expression}").format(**parts, new=SQL("($1)"), old=SQL("($2)"), own=SQL("$2"))
            parts[f"{name}_afresh"] = Literal(afresh.as_string(db))
        return SQL(body).format(**parts).as_string(db)

    @_in_session
    def page(self, cursor: str | None) -> Page:
        return self._page(cursor)

    def marked_page(self, cursor: str | None) -> Page:
        with self._session(CHANGE_S):  # one query may pass over the whole table
            return self._page(cursor, " AND 'changed' = ANY (t.{keys})")

    def _page(self, cursor: str | None, also: str = "") -> Page:
        query = "SELECT {row} FROM {table} t WHERE ($1::jsonb IS NULL OR ({primary}) > ({cursor}))" + also
        rows = self._rows(self._run(f"({query} ORDER BY {{primary}} LIMIT {PAGE_ROWS}){_OR_STANDBY}", cursor))
        return Page(rows, rows[-1].id if len(rows) == PAGE_ROWS else None)

    def _rows(self, found: psycopg.Cursor[Any]) -> list[Row]:
        fields, names = self.fields, [*self.fields.lineage, self.fields.keys]
        caseless = [column for column in self._current()[1].caseless if column in (fields.record, *fields.subjects)]
        if (None, None, None) in (rows := found.fetchall()):
            raise StoreError("PostgreSQL: a standby has answered, and it may lack rows; give the primary's own address")
        return [
            fields.row(id_, stamp, dict(zip(names, msgspec.json.decode(stamp), strict=True)), caseless, version)
            for id_, stamp, version in rows
        ]

    def _with_each(self, query: str, rows: Sequence[Row], **more: Composable) -> psycopg.Cursor[Any]:
        given = msgspec.json.encode([(msgspec.Raw(row.id), row.stamp, row.keys, row.version) for row in rows]).decode()
        return self._run(query, given, each=SQL("jsonb_array_elements($1::jsonb) given"), **more)

    @_in_session
    def reread(self, rows: Sequence[Row]) -> list[Row]:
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
        parts = self._current()[1].parts
        return SQL(_UNCHANGED).format(**parts, lock=SQL(lock), old=SQL(old).format(**parts), also=SQL(also))

    def label(self, rows: Sequence[Row]) -> int:
        """Our trigger would fail the whole page for one erased key, which the sweep's own look at the gate finds.

        The table's own triggers are left out if the role may do that, and otherwise must not change the row.
        """
        with self._changing():
            db, table = self._current()
            self._run("SET LOCAL efface.labelling = on")
            if has_triggers := self._ask(_HAS_UPDATE_TRIGGERS, table.oid):
                with suppress(psycopg.errors.InsufficientPrivilege), db.transaction():
                    self._run("SET LOCAL session_replication_role = replica")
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

    def delete(self, rows: Sequence[Row]) -> int:
        with self._changing():
            before = self._ask(_DELETED, oid := self._current()[1].oid)
            query = "DELETE FROM {table} t USING {unchanged} WHERE ({primary}) = ({given})"
            count = self._with_each(query, rows, unchanged=self._unchanged("UPDATE", also=_SAME_VERSION)).rowcount
            if self._ask(_DELETED, oid) > before + count:
                raise RowError("PostgreSQL: a foreign key or a trigger would delete other rows of the table with it")
            return count

    @_in_session
    def bar(self, keys: frozenset[str]) -> bool:
        """The trigger may be an earlier release's, or have gone in a restore. One that is disabled stays so."""
        db, table = self._current()
        if (is_guarded := self._ask(_IS_GUARDED, table.oid, self._function(_REFUSE), table.expressions)) is None:
            try:
                with db.transaction():
                    self._set_up()
            except psycopg.errors.InsufficientPrivilege:
                log.warning("%s may take erased keys until its owner runs `efface custodian add` again", self._name)
                is_guarded = False
        self._run("INSERT INTO {erased} SELECT unnest($1::text[]) ON CONFLICT DO NOTHING", sorted(keys))
        return is_guarded is not False

    def settle(self) -> None:
        """A transaction that has passed the trigger already may yet commit an erased row, so those are waited for."""
        began_s, warned_after_s = time.monotonic(), WAIT_S
        first = writers = self._writers()
        while processes := [pid for writer, pid in writers.items() if writer in first]:
            waited_s = time.monotonic() - began_s
            problem = f"PostgreSQL: a write of the process {processes[0]} to {self._name} has stayed open"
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
        return dict(self._ask(_WRITERS, self._current()[1].oid))

    @_in_session
    def epoch(self) -> str:
        return str(self._ask(_EPOCH, self._current()[1].oid))

    def reclaim(self) -> bool:
        """A rewrite copies the deleted rows that an old snapshot can see, and skips a table that the role does not own.

        So every file must be a new one, and the horizon of each rewrite must lie after the deletions.
        """
        with self._session(threading.TIMEOUT_MAX, is_one_transaction=False):
            if self._ask("SELECT pg_backend_pid()") != self._current()[0].info.backend_pid:
                log.warning("a rewrite needs a session of its own, which a pooler does not give; the level is logical")
                return False
            self._run(f"SET lock_timeout = '{WAIT_S}s'; SET statement_timeout = 0")
            try:
                return self._rewrite(self._current()[1].oid)
            except (psycopg.errors.LockNotAvailable, psycopg.errors.DiskFull, psycopg.errors.QueryCanceled):
                return False
            finally:
                self._run("RESET lock_timeout; RESET statement_timeout")

    def _rewrite(self, oid: int) -> bool:
        self._run("ANALYZE {table}")
        has_old_samples = self._ask(_OLD_SAMPLES, oid)  # while the counts of rows are still those of ANALYZE's sample
        deleted_by, deadline_s = self._ask("SELECT pg_current_xact_id()::xid::text"), time.monotonic() + WAIT_S
        while self._ask(_OLD_READERS, deleted_by):
            if time.monotonic() > deadline_s:
                return False
            time.sleep(LOOK_S)
        old = {file for file, _ in self._run(_FILES, oid, deleted_by)}
        self._run("VACUUM FULL {table}, pg_catalog.pg_statistic")
        is_rewritten = all(file not in old and is_past for file, is_past in self._run(_FILES, oid, deleted_by))
        return is_rewritten and not has_old_samples

    @_in_session
    def load_note(self) -> str | None:
        db, table = self._current()
        if not self._ask("SELECT to_regclass($1)", table.parts["notes"].as_string(db)):
            return None
        found = self._run("SELECT note FROM {notes} WHERE name = $1", table.name).fetchone()
        return str(found[0]) if found else None

    @_in_session
    def save_note(self, note: str) -> None:
        self._run(_SAVE.format("$1, $2"), name := self._current()[1].name, note)
        self._run(_CLAIM, name, self.address)

    def reconnect(self) -> None:
        self.close()

    @_in_session
    def ignores_case(self) -> bool:
        return self.fields.tenant_field in self._current()[1].caseless

    def close(self) -> None:
        with suppress(IndexError):
            while True:
                self._idle.pop().close()
