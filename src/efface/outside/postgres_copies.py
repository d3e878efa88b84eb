"""Asks PostgreSQL what else holds, copies or can still read a table's rows."""

from collections.abc import Iterator
from typing import NamedTuple

from efface.api.outside import OtherCopy
from efface.outside.postgres_history import copiers, uncounted_hooks, written_tables
from efface.outside.postgres_table import KIN, REACH, READERS, SAVE, SOURCES, Table, function_name
from efface.outside.postgres_triggers import additions
from efface.outside.store import StoreError

_THIS_DATABASE = "(SELECT oid FROM pg_database WHERE datname = current_database())"
_PUBLICATIONS = """
SELECT DISTINCT pubname FROM pg_publication_tables JOIN pg_namespace n ON nspname = schemaname
JOIN pg_class c ON (relnamespace, relname) = (n.oid, tablename) WHERE c.oid IN {}
"""
# The kind, name and oid of each. A slot has no oid, so slots are counted in the order of their names.
_DEPENDENTS = f"""
SELECT 'materialized view', oid::regclass::text, oid::bigint FROM pg_class
WHERE oid IN {READERS} AND relkind = 'm' AND relispopulated
UNION SELECT 'publication', pubname, oid::bigint FROM pg_publication WHERE pubname IN ({_PUBLICATIONS.format(SOURCES)})
UNION SELECT 'replication slot', slot_name, row_number() OVER (ORDER BY slot_name) FROM pg_replication_slots
WHERE datoid = {_THIS_DATABASE} AND plugin <> 'pgoutput'
UNION SELECT 'publisher of subscription', subname, s.oid::bigint
FROM pg_subscription_rel JOIN pg_subscription s ON s.oid = srsubid WHERE srrelid IN {SOURCES}
UNION SELECT 'referring table', conrelid::regclass::text, conrelid::bigint FROM pg_constraint
WHERE confrelid IN {REACH} AND conrelid NOT IN {REACH} AND confdeltype IN ('n', 'd') AND conparentid = 0
UNION SELECT 'large objects in table', attname, coalesce(pg_partition_root(attrelid)::oid, attrelid)::bigint
FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
WHERE attrelid IN {REACH} AND attnum > 0 AND 'oid'::regtype IN (t.oid, typbasetype, typelem)
AND NOT EXISTS (
    SELECT FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid WHERE tgrelid = attrelid AND proname = 'lo_manage'
)
ORDER BY 1, 2, 3
"""
# The other tables that have the keys' column or all of the table's own, or one of some names. So it finds backups,
# former partitions and the table under a former name.
_LIKE_TABLES = f"""
WITH own AS (
    SELECT array_agg(attname) columns FROM pg_attribute
    WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped AND attname <> $2
), others AS (
    SELECT c.oid, relname, relkind FROM pg_class c, own, LATERAL (
        SELECT array_agg(attname) columns FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0
    ) its
    WHERE relkind IN ('r', 'p', 'f') AND relpersistence <> 't' AND NOT relispartition AND c.oid NOT IN {SOURCES}
    AND (relname = ANY ($3) OR $2 = ANY (its.columns) OR its.columns @> own.columns)
)
SELECT oid, relname, oid::regclass::text, relkind <> 'r' OR pg_relation_size(oid) > 0, ARRAY(
    SELECT proname::text FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid JOIN pg_class c ON c.oid = tgrelid
    WHERE tgrelid = others.oid AND pronamespace = relnamespace
), EXISTS (SELECT FROM pg_attribute WHERE attrelid = others.oid AND attname = $2) FROM others ORDER BY 3
"""
# Each transaction of another session that holds a snapshot, with the oldest transaction that this cannot see.
_SNAPSHOTS = f"""
SELECT virtualxid || ' ' || backend_xmin FROM pg_stat_activity JOIN pg_locks USING (pid)
WHERE datid = {_THIS_DATABASE} AND pid <> pg_backend_pid() AND usesysid IS NOT NULL AND backend_xmin IS NOT NULL
AND virtualxid = virtualtransaction AND coalesce(backend_type, '') <> 'walsender' AND coalesce(query, '') !~* '^\\s*vacuum'
"""  # noqa: E501
_POSITION = "SELECT pg_current_wal_flush_lsn()::text"
# Each standby that is not known to have replayed a position, and whether waiting may change that. A role without
# `pg_read_all_stats` sees no positions.
_STANDBYS = """
SELECT coalesce(slot_name::text, application_name), replay_lsn IS NOT NULL
FROM pg_stat_replication FULL JOIN pg_replication_slots ON active_pid = pid
WHERE slot_type IS DISTINCT FROM 'logical' AND (pid IS NOT NULL OR restart_lsn IS NOT NULL)
AND (replay_lsn >= $1::pg_lsn) IS NOT TRUE ORDER BY 1
"""
# What a publication would send of what `set_up` adds. A list of columns leaves a new column out.
_SENDS_NEW_COLUMN = f"""
{_PUBLICATIONS.format(KIN)} AND pubname NOT IN (
    SELECT pubname FROM pg_publication p JOIN pg_publication_rel r ON prpubid = p.oid
    WHERE prrelid = c.oid AND to_jsonb(r)->>'prattrs' IS NOT NULL
)
"""
_SLOTS = f"SELECT FROM pg_replication_slots WHERE datoid = {_THIS_DATABASE} AND plugin = 'pgoutput'"
_OF_ALL_TABLES = "SELECT pubname FROM pg_publication WHERE puballtables"
_OF_SCHEMA = """
SELECT pubname FROM pg_publication p JOIN pg_publication_namespace ON pnpubid = p.oid
JOIN pg_class c ON relnamespace = pnnspid WHERE c.oid = $1
"""
_HAS_COLUMN = "SELECT EXISTS (SELECT FROM pg_attribute WHERE attrelid = $1 AND attname = $2)"
_TARGETS_NOTE = "efface targets: "


class _LikeTable(NamedTuple):
    oid: int
    name: str
    spelled: str  # as in SQL
    may_have_rows: bool
    functions: list[str]  # of its triggers, that lie in its own schema
    has_keys: bool

    @property
    def has_custodian(self) -> bool:
        """A table that was renamed or moved to another schema keeps the function of its former name."""
        return function_name("refuse", self.name) in self.functions


def _like_tables(table: Table, names: set[str]) -> list[_LikeTable]:
    return [_LikeTable(*each) for each in table.run(_LIKE_TABLES, table.oid, table.fields.keys, sorted(names))]


def lasting_copies(table: Table) -> Iterator[OtherCopy]:
    """Those that no waiting would end. A trigger's tables are noted, since they keep their rows once it is dropped."""
    found, note = copiers(table), _TARGETS_NOTE + table.name
    noted = {name for (name,) in table.run("SELECT unnest(note::text[]) FROM {notes} WHERE name = $1", note)}
    if (targets := noted.union(*(each.targets for each in found))) != noted:
        table.run(SAVE.format("$1, $2::text[]::text"), note, sorted(targets))
    others = _like_tables(table, targets)
    purged = {each.name for each in others} - {each.name for each in others if not each.has_custodian}
    for each in found:
        if each.has_other_targets or not each.targets <= purged:
            yield OtherCopy(f"target of {each.kind}", each.name, each.oid)
    yield from (OtherCopy(f"target of {kind}", name, oid) for kind, name, oid in uncounted_hooks(table))
    yield from (OtherCopy("table written by deletions", name, oid) for name, oid in written_tables(table))
    unpurged = (each for each in others if each.may_have_rows and not each.has_custodian)
    yield from (OtherCopy("table", each.spelled, each.oid) for each in unpurged)
    yield from (OtherCopy(kind, name, number) for kind, name, number in table.run(_DEPENDENTS, table.oid))


def unnamed_histories(table: Table) -> list[Table]:
    """The tables whose files may keep what the trials of a deletion wrote, and that no certificate names."""
    targets = {target for each in copiers(table) if each.may_copy_deletions for target in each.targets}
    found = _like_tables(table, targets) if targets else []
    return [table._replace(oid=each.oid) for each in found if each.name in targets and each.has_custodian]


class Followers:
    """The transactions and standbys that may still see the rows that were deleted before this was made."""

    def __init__(self, table: Table) -> None:
        self._readers = set(table.run(_SNAPSHOTS))
        self._position = table.ask(_POSITION)
        self.may_catch_up = True

    def left(self, table: Table) -> list[OtherCopy]:
        self._readers &= set(table.run(_SNAPSHOTS))
        standbys = table.run(_STANDBYS, self._position).fetchall()
        self.may_catch_up = bool(self._readers) or any(is_watched for _, is_watched in standbys)
        readers = [OtherCopy("open transaction")] * bool(self._readers)
        return readers + [OtherCopy("standby", name, number) for number, (name, _) in enumerate(standbys, 1)]


def require_safe_set_up(table: Table) -> None:
    """Raises StoreError if the column or the tables that `set_up` adds would break what copies from the table.

    Once the operator has added them, nothing is left to add, so no option is needed to go on.
    """
    lacks_column = not table.ask(_HAS_COLUMN, table.oid, table.fields.keys)
    for copier in (each for each in copiers(table) if each.expands_rows) if lacks_column else ():
        for other in _like_tables(table, set(copier.targets)):
            if other.name in copier.targets and not other.has_keys:
                add = f"ADD COLUMN {table.parts['keys'].as_string(table.db)} text[]"
                raise StoreError(
                    f"PostgreSQL: the trigger {copier.name} copies all columns into {other.spelled}, and would fail"
                    f" every write once {copier.table} has one more. First make room for it there, as by"
                    f" `ALTER TABLE {other.spelled} {add}`, or add it to {table.name} yourself if that is safe"
                )
    if not table.run(_SLOTS).rowcount:
        return
    publications = table.run(_SENDS_NEW_COLUMN, table.oid).fetchall() if lacks_column else []
    names = (table.parts[name].as_string(table.db) for name in ("notes", "erased"))
    if not all(table.ask("SELECT to_regclass($1)", name) for name in names):
        publications += table.run(_OF_ALL_TABLES)
        publications += table.run(_OF_SCHEMA, table.oid) if table.db.info.server_version >= 150000 else ()
    if publications:
        raise StoreError(
            f"PostgreSQL: the subscribers of the publication {publications[0][0]} would stop at what efface adds. Run"
            f" this on each of them, then on this server as this role, and try again:\n{additions(table)}"
        )
