"""Takes deleted rows out of PostgreSQL's files, and their values out of the planner's statistics."""

import time

import psycopg
from psycopg.sql import SQL, Composed, Identifier

from efface.outside.postgres_table import REACH, SOURCES, Table

LOOK_S = 0.1

_OLD_READERS = """
SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND pid <> pg_backend_pid()
AND greatest(age(backend_xmin), age(backend_xid)) >= age($1::xid)
"""
# The files of the tables, of their long values, of the planner's samples and of the indexes on all of them.
_FILES = f"""
WITH heaps AS (SELECT unnest(ARRAY[oid, reltoastrelid]) oid FROM pg_class WHERE oid IN {REACH} OR oid = 'pg_statistic'::regclass)
SELECT pg_relation_filenode(oid), relkind <> 'r' OR age(relfrozenxid) < age($2::xid) FROM pg_class
WHERE oid IN (TABLE heaps UNION SELECT indexrelid FROM pg_index WHERE indrelid IN (TABLE heaps)) AND relkind NOT IN ('p', 'I')
"""  # noqa: E501
_TABLES = "SELECT nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE "
# Each table with samples of its values: in its own statistics, in those of an index, or in extended ones.
_SAMPLED = f"""
{_TABLES} c.oid IN {SOURCES} AND (
    EXISTS (SELECT FROM pg_statistic_ext WHERE stxrelid = c.oid) OR EXISTS (
        SELECT FROM pg_class its JOIN pg_stats ON (schemaname, tablename) = (nspname, its.relname)
        WHERE its.oid IN (SELECT c.oid UNION SELECT indexrelid FROM pg_index WHERE indrelid = c.oid)
    )
)
"""
# ANALYZE leaves the samples of an empty table or index, and of a column or of extended statistics with no target.
_OLD_SAMPLES = f"""
SELECT count(*) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE (c.oid IN {SOURCES} OR c.oid IN (SELECT indexrelid FROM pg_index WHERE indrelid IN {SOURCES})) AND (
    EXISTS (
        SELECT FROM pg_stats s JOIN pg_attribute a ON attrelid = c.oid AND a.attname = s.attname
        WHERE schemaname = nspname AND tablename = relname
        AND (attstattarget = 0 OR reltuples <= 0 AND (relkind = 'p' OR NOT inherited))
    )
    OR EXISTS (SELECT FROM pg_statistic_ext WHERE stxrelid = c.oid AND stxstattarget = 0)
)
"""
_EXTENDED = f"SELECT count(*) FROM pg_statistic_ext WHERE stxrelid IN {SOURCES}"  # they lie in a file of their own


def resample(table: Table) -> bool:
    """Returns whether the planner's statistics, which any reader of the table may query, now lack all deleted rows.

    It raises LockNotAvailable while a table is being vacuumed.
    """
    if not (sampled := table.run(_SAMPLED, table.oid).fetchall()):
        return True
    skipped = list[object]()  # ANALYZE only warns of a table that the role does not own

    def note(notice: psycopg.errors.Diagnostic) -> None:
        skipped.append(notice)

    table.db.add_notice_handler(note)
    try:
        with table.db.transaction():
            table.run("SET LOCAL client_min_messages = warning; ANALYZE {some}", some=_listed(sampled))
    finally:
        table.db.remove_notice_handler(note)
    return not (skipped or table.ask(_OLD_SAMPLES, table.oid))


def _listed(tables: list[tuple[str, str]]) -> Composed:
    return SQL(", ").join(Identifier(*each) for each in tables)


def rewrite(table: Table, wait_s: float) -> bool:
    """Of the table and of those to which its deletions cascade. Returns whether their files now lack all deleted rows.

    A rewrite copies the deleted rows that an old snapshot can see, and skips a table that the role does not own.
    So every file must be a new one, and the horizon of each rewrite must lie after the deletions.
    """
    has_old_samples = not resample(table) or table.ask(_EXTENDED, table.oid)
    deleted_by, deadline_s = table.ask("SELECT pg_current_xact_id()::xid::text"), time.monotonic() + wait_s
    while table.ask(_OLD_READERS, deleted_by):
        if time.monotonic() > deadline_s:
            return False
        time.sleep(LOOK_S)
    old = {file for file, _ in table.run(_FILES, table.oid, deleted_by)}
    heaps = table.run(f"{_TABLES} c.oid IN {REACH} AND relkind = 'r'", table.oid).fetchall()
    table.run("VACUUM FULL {some}", some=_listed([*heaps, ("pg_catalog", "pg_statistic")]))
    is_rewritten = all(file not in old and is_past for file, is_past in table.run(_FILES, table.oid, deleted_by))
    return is_rewritten and not has_old_samples
