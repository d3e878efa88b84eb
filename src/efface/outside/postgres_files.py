"""Takes deleted rows out of PostgreSQL's files, and their values out of the planner's statistics."""

import time

from efface.outside.postgres_table import TREE, Table

LOOK_S = 0.1

_OLD_READERS = """
SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND pid <> pg_backend_pid()
AND greatest(age(backend_xmin), age(backend_xid)) >= age($1::xid)
"""
# The files of the table, of its long values, of the planner's samples and of the indexes on all of them.
_FILES = f"""
WITH heaps AS (SELECT unnest(ARRAY[oid, reltoastrelid]) oid FROM pg_class WHERE oid IN {TREE} OR oid = 'pg_statistic'::regclass)
SELECT pg_relation_filenode(oid), relkind <> 'r' OR age(relfrozenxid) < age($2::xid) FROM pg_class
WHERE oid IN (TABLE heaps UNION SELECT indexrelid FROM pg_index WHERE indrelid IN (TABLE heaps)) AND relkind NOT IN ('p', 'I')
"""  # noqa: E501
# ANALYZE leaves the samples of an empty table or index, and of a column with no target, as they were. Extended
# statistics lie in a file of their own.
_OLD_SAMPLES = f"""
SELECT count(*) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE (c.oid IN {TREE} OR c.oid IN (SELECT indexrelid FROM pg_index WHERE indrelid IN {TREE})) AND (
    EXISTS (
        SELECT FROM pg_stats s JOIN pg_attribute a ON attrelid = c.oid AND a.attname = s.attname
        WHERE schemaname = nspname AND tablename = relname AND (reltuples <= 0 OR attstattarget = 0)
    )
    OR EXISTS (SELECT FROM pg_statistic_ext WHERE stxrelid = c.oid)
)
"""


def rewrite(table: Table, wait_s: float) -> bool:
    table.run("ANALYZE {table}")
    has_old_samples = table.ask(_OLD_SAMPLES, table.oid)  # while the counts of rows are still those of ANALYZE's sample
    deleted_by, deadline_s = table.ask("SELECT pg_current_xact_id()::xid::text"), time.monotonic() + wait_s
    while table.ask(_OLD_READERS, deleted_by):
        if time.monotonic() > deadline_s:
            return False
        time.sleep(LOOK_S)
    old = {file for file, _ in table.run(_FILES, table.oid, deleted_by)}
    table.run("VACUUM FULL {table}, pg_catalog.pg_statistic")
    is_rewritten = all(file not in old and is_past for file, is_past in table.run(_FILES, table.oid, deleted_by))
    return is_rewritten and not has_old_samples
