"""The user's triggers and rules that copy a table's rows elsewhere, as into a history table.

The catalog does not say what a function writes, so that is read from its source. What cannot be read counts as a copy.
A source can mislead, so the tables that a deletion does write to are noted from the transaction's own counters.
"""

import math
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from typing import NamedTuple

import psycopg
from psycopg.sql import SQL, Identifier

from efface.outside.postgres_table import REACH, READERS, SOURCES, TREE, Table
from efface.outside.postgres_triggers import REFUSAL
from efface.outside.rows import Row
from efface.outside.store import RowError

DELETING = "efface.deleting"  # a setting that is `on` in the purger's deletions

# Each one's kind, name, oid, table and mode, whether the purger's deletion fires it, its definition, its function, and
# the columns of its table's primary and foreign keys. A rule is its own function. A partition's has its parent's oid.
_HOOKS = f"""
SELECT kind, name, hook, nspname, relname, mode::text, on_delete AND mode IN ('O', 'A') AND c.oid IN {REACH}, definition, function, ARRAY(
    SELECT attname::text FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
    WHERE conrelid = c.oid AND contype IN ('p', 'f')
) FROM (
    SELECT 'trigger', tgname, coalesce(nullif(tgparentid, 0), oid), tgrelid, tgenabled, tgtype & 8 > 0, pg_get_triggerdef(oid), tgfoid FROM pg_trigger
    WHERE (tgconstraint = 0 OR NOT tgisinternal) AND tgname NOT IN ('efface_refuse_erased', '~efface_mark', '~efface_mark_undo')
    UNION ALL SELECT 'rule', rulename, oid, ev_class, ev_enabled, ev_type = '4', NULL, oid FROM pg_rewrite
) hooks(kind, name, hook, part, mode, on_delete, definition, function)
JOIN pg_class c ON c.oid = part JOIN pg_namespace n ON n.oid = relnamespace WHERE part IN {SOURCES} ORDER BY 1, 2
"""  # noqa: E501
# Of one function, or of those with some names. It is null for one whose source cannot be read.
_SOURCES_OF_FUNCTIONS = """
SELECT CASE
    WHEN lanname IN ('sql', 'plpgsql') THEN coalesce(pg_get_function_sqlbody(p.oid), prosrc)
    WHEN lanname IN ('c', 'internal') AND (p.oid <> $1 OR pronamespace = 'pg_catalog'::regnamespace) THEN ''
    WHEN proname IN ('moddatetime', 'autoinc', 'insert_username', 'lo_manage') THEN ''
END FROM pg_proc p JOIN pg_language l ON l.oid = prolang
WHERE p.oid = $1 OR (lower(proname) = ANY ($2) AND pronamespace <> 'pg_catalog'::regnamespace)
"""
_READERS = f"SELECT relname FROM pg_class WHERE oid IN {READERS}"
_INSERTED = "SELECT sum(n_tup_ins) FILTER (WHERE current_setting('track_counts')::bool) FROM pg_stat_xact_user_tables"

_IS_COUNTING = "SELECT current_setting('track_counts')::bool"
_WRITTEN = f"""
SELECT relid, n_tup_ins + n_tup_upd FROM pg_stat_xact_user_tables
WHERE n_tup_ins + n_tup_upd > 0 AND relid NOT IN {TREE}
"""
# A table keeps its oid when it is renamed, and its name in a dump. So a note has both.
_NOTE_WRITTEN = """
INSERT INTO {notes} SELECT concat('efface written: ', $1::text, ' ', oid), ARRAY[$1, oid::text, relname::text]::text
FROM pg_class WHERE oid = ANY ($2::oid[]) ORDER BY oid ON CONFLICT DO NOTHING
"""
_NOTED_AS_WRITTEN = """
WITH noted AS MATERIALIZED (SELECT note::text[] its FROM {notes} WHERE name LIKE 'efface written: %')
SELECT DISTINCT oid::regclass::text, oid FROM noted JOIN pg_class c ON its[1] = $1 AND relkind = 'r'
AND CASE WHEN EXISTS (SELECT FROM pg_class WHERE oid = its[2]::oid) THEN c.oid = its[2]::oid ELSE relname = its[3] END
WHERE pg_relation_size(oid) > 0 ORDER BY 1
"""
_HAS_NAMESAKE = "SELECT count(*) > 1 FROM pg_class WHERE relname = $1 AND relkind IN ('r', 'p', 'v', 'f')"

_NAME = r'(?:"[^"]+"|\w+)'
_TARGET = rf"(?:only\s+)?(?:({_NAME})\.)*({_NAME})"  # its schema and its name
_COMMENTS = re.compile(r"('[^']*')|--[^\n]*|/\*.*?\*/", re.S)  # or a string, in which no comment begins
_WRITES = re.compile(
    rf"\b(?:insert|merge)\s+into\s+{_TARGET}|\bupdate\s+{_TARGET}(?:\s+as)?(?:\s+(?!set\b)\w+)?\s+set\b", re.I
)
_SENDS = re.compile(r"\b(notify|pg_notify|pg_logical_emit_message|copy|lo_\w+|dblink\w*|http\w*)\b", re.I)
_DYNAMIC = re.compile(r"\bexecute\b", re.I)
_CALLS = re.compile(r'(\w+)"?\s*\(')
_ROW = re.compile(rf"(return\s+(?:coalesce\s*\(\s*\w+\s*,\s*)?)?\b(?:old|new)\b(?:\.({_NAME}))?(\s*:=)?", re.I)
_IN_A_CALL = re.compile(r"\b(?!values|select)\w+\s*\(\s*\w+\.\*\s*\)", re.I)  # such as `to_jsonb(OLD.*)`
_ALL_COLUMNS = re.compile(r"\.\*|\bselect\s+\*", re.I)


class Copier(NamedTuple):
    """A trigger or a rule that may write a row's content elsewhere."""

    kind: str
    name: str
    oid: int
    schema: str
    table: str
    mode: str  # as `pg_trigger.tgenabled`
    may_copy_deletions: bool
    targets: frozenset[str]  # the names of the tables that it writes to, without their schemas
    has_other_targets: bool  # it also runs dynamic SQL, sends messages, or has no source
    expands_rows: bool  # it writes all columns by position, as in `INSERT INTO history SELECT OLD.*`


def copiers(table: Table) -> list[Copier]:
    """One that reads only keys and revisions copies nothing, as when it keeps a count or announces an id."""
    found, fields, hooks = [], table.fields, table.run(_HOOKS, table.oid).fetchall()
    readers = {name for (name,) in table.run(_READERS, table.oid)} if hooks else set()
    for kind, name, oid, schema, own, mode, on_delete, definition, function, keys in hooks:
        if kind == "rule":
            rule = table.ask("SELECT pg_get_ruledef($1::oid)", function)
            definition, _, action = rule.partition(" DO ")
            source, is_whole = _with_calls(table, 0, action)
        else:
            source, is_whole = _with_calls(table, function)
        source = _COMMENTS.sub(r"\1 ", source)
        harmless = {*keys, fields.record, fields.tenant_field, fields.revision, fields.keys} - set(fields.subjects)
        is_opaque = not is_whole or bool(_DYNAMIC.search(source))
        columns = (column for returned, column, assigned in _ROW.findall(source) if not (returned or assigned))
        reads_row = any(_unquoted(column) not in harmless for column in columns)
        reads_table = " REFERENCING " in definition or _reads(source, readers)
        written = {(_unquoted(a + c), _unquoted(b + d)) for a, b, c, d in _WRITES.findall(source)} - {(schema, own)}
        if ("", own) in written and not table.ask(_HAS_NAMESAKE, own):  # to which a `search_path` may lead
            written.remove(("", own))
        targets = frozenset(target for _, target in written)
        has_other_targets = is_opaque or bool(_SENDS.search(source))
        if (targets or has_other_targets) and (is_opaque or reads_row or reads_table):
            on_delete = on_delete and DELETING not in f"{definition} {source}"
            expands_rows = kind == "trigger" and bool(_ALL_COLUMNS.search(_IN_A_CALL.sub("", source)))
            found.append(
                Copier(kind, name, oid, schema, own, mode, on_delete, targets, has_other_targets, expands_rows)
            )
    return found


def written_tables(table: Table) -> list[tuple[str, int]]:
    """Those in which the purger's deletions have inserted or updated rows, until they are truncated or dropped."""
    return list(table.run(_NOTED_AS_WRITTEN, table.name))


def uncounted_hooks(table: Table) -> list[tuple[str, str, int]]:
    """The kind, name and oid of each trigger and rule that a deletion fires, if the server counts no writes."""
    hooks = () if table.ask(_IS_COUNTING) else table.run(_HOOKS, table.oid)
    return [(kind, name, oid) for kind, name, oid, _, _, _, on_delete, *_ in hooks if on_delete]


def _with_calls(table: Table, function: int, source: str = "") -> tuple[str, bool]:
    """The source of a function and of all that it calls, and whether each of them has one."""
    called = set[str]()
    while True:
        called |= {name.lower() for name in _CALLS.findall(source)}
        found = [each for (each,) in table.run(_SOURCES_OF_FUNCTIONS, function, sorted(called))]
        source = "\n".join(dict.fromkeys([source, *filter(None, found)]))
        if called.issuperset(name.lower() for name in _CALLS.findall(source)):
            return source, None not in found


def _reads(source: str, tables: Iterable[str]) -> bool:
    read = re.findall(rf"(?:\b(?:from|join|using|table)\s|,)[\s(]*(?={_TARGET})", source, re.I)
    return not {_unquoted(name) for _, name in read}.isdisjoint(tables)


def _unquoted(name: str) -> str:
    return name[1:-1] if name.startswith('"') else name.lower()


def delete_without_copies(
    table: Table,
    rows: Sequence[Row],
    delete: Callable[[Sequence[Row]], int],
    reread: Callable[[Sequence[Row]], list[Row]],
) -> int:
    """Deletes the rows without the triggers and rules that would insert their content into another table.

    Trials that are rolled back show which those are. So the others still fire, and each can still keep a row.
    """
    table.run(f"SET LOCAL {DELETING} = on")
    with table.db.transaction(force_rollback=True):  # which gives up the locks that reading a rule takes
        suspects = [each for each in copiers(table) if each.may_copy_deletions]

    def attempt(some: Sequence[Row]) -> int:
        count = delete(some)
        table.run("SET CONSTRAINTS ALL IMMEDIATE")  # which fires the deferred triggers
        return count

    def for_good(some: Sequence[Row]) -> int:
        before = set(table.run(_WRITTEN, table.oid))  # the counters include the trials
        count = attempt(some)
        if written := [oid for oid, _ in set(table.run(_WRITTEN, table.oid)) - before]:
            table.run(_NOTE_WRITTEN, table.name, written)
        return count

    def trial(disabled: list[Copier]) -> tuple[float, list[Row]]:
        """How many rows it inserts, and which of the given ones it leaves."""
        try:
            with table.db.transaction(force_rollback=True), _disabled(table, disabled):
                before = table.ask(_INSERTED)
                attempt(rows)
                return math.inf if before is None else table.ask(_INSERTED) - before, reread(rows)
        except psycopg.errors.CheckViolation as refusal:
            if refusal.diag.message_primary != REFUSAL:  # or else the copy's table has a custodian, and refuses it
                raise
            return math.inf, []

    if not (suspects and trial([])[0]):
        return for_good(rows)
    try:
        table.run("LOCK TABLE {table} IN SHARE ROW EXCLUSIVE MODE")  # no row changes between the trials and the rest
        least, copying, kept = trial(suspects)[0], list[Copier](), set[str]()
        for name in dict.fromkeys(each.name for each in suspects):  # partitions have their parent's under its name
            inserted, left = trial([each for each in suspects if each.name != name])
            copying += [each for each in suspects if each.name == name and (inserted > least or inserted == math.inf)]
            kept.update(row.id for row in left)
        with _disabled(table, copying):
            return for_good([row for row in rows if row.id not in kept])
    except psycopg.errors.InsufficientPrivilege as error:
        raise RowError(
            f"PostgreSQL: the {suspects[0].kind} {suspects[0].name} may copy the row into another table when it is"
            f" deleted, and only its table's owner can leave that out ({error.diag.message_primary}); let it copy only"
            f" if current_setting('{DELETING}', true) IS DISTINCT FROM 'on'"
        ) from error


@contextmanager
def _disabled(table: Table, some: list[Copier]) -> Iterator[None]:
    """No other transaction sees the change. After an error, the rollback undoes it."""

    def alter(each: Copier, how: str) -> None:
        query = f"ALTER TABLE ONLY {{its}} {how} {{kind}} {{hook}}"
        table.run(query, its=Identifier(each.schema, each.table), kind=SQL(each.kind), hook=Identifier(each.name))

    for each in some:
        alter(each, "DISABLE")
    yield
    for each in some:
        alter(each, "ENABLE ALWAYS" if each.mode == "A" else "ENABLE")
