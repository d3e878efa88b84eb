"""Which rows of other custodians' tables a deletion would take with it, through foreign keys that cascade."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

import psycopg
from psycopg.sql import SQL, Composable, Identifier

from efface.outside.postgres_table import REACH, TREE, Table
from efface.outside.store import UNKNOWN_KEY

_OURS = "tgname = 'efface_refuse_erased'"
_REACHES_CUSTODIAN = (
    f"SELECT EXISTS (SELECT FROM pg_trigger WHERE {_OURS} AND tgrelid IN {REACH} AND tgrelid <> ALL ($2))"
)
_KEYS_COLUMN = f"""
SELECT min(attname::text) FROM pg_trigger JOIN pg_attribute ON (attrelid, attnum) = (tgrelid, tgattr[0])
WHERE {_OURS} AND tgrelid IN {TREE}
"""
_NAME = "(SELECT ARRAY[nspname, relname]::text[] FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = {})"  # noqa: E501
# As the server compares a foreign key: by the key's own operators, and in the collations of the parent's columns.
_REFERS = """(
    SELECT string_agg(format(
        'parent.%I %s OPERATOR(%s.%s) child.%I', p.attname, 'COLLATE ' || nullif(p.attcollation, 0)::regcollation,
        oprnamespace::regnamespace, oprname, c.attname
    ), ' AND ') FROM unnest(confkey, conkey, conpfeqop) pair(parent, child, equals)
    JOIN pg_attribute p ON (p.attrelid, p.attnum) = (confrelid, parent)
    JOIN pg_attribute c ON (c.attrelid, c.attnum) = (conrelid, child) JOIN pg_operator o ON o.oid = equals
)"""
_FOREIGN_KEYS = f"""
SELECT conrelid, {_NAME.format("conrelid")}, {_NAME.format("confrelid")}, {_REFERS}
FROM pg_constraint WHERE contype = 'f' AND confdeltype = 'c' AND conparentid = 0
AND (confrelid = $1 OR confrelid IN (SELECT pg_partition_ancestors($1::oid)))
"""
_CHILDREN = """
SELECT given.root, child.tableoid, child.ctid::text, {its_keys} FROM unnest($2::text[], $3::text[]) given(root, place)
JOIN {parent} parent ON parent.tableoid = $1 AND parent.ctid = given.place::tid JOIN {child} child ON {refers}
"""


class Place(NamedTuple):
    """Of a row that the deletion of the row `root` takes."""

    root: str
    part: int  # the table or partition
    ctid: str


def cascaded_keys(table: Table, rows: Iterable[Place]) -> dict[str, list[str]]:
    """By `root`. A row with no keys, or a table that cannot be read, counts as `UNKNOWN_KEY`."""
    own = _parts(table)
    found, seen = dict[str, list[str]](), set(level := list(rows))
    while level:
        by_part = dict[int, list[Place]]()
        for place in level:
            by_part.setdefault(place.part, []).append(place)
        level = []
        for place, keys in (child for places in by_part.values() for child in _children(table, own, places)):
            found.setdefault(place.root, []).extend(keys)
            if place not in seen:
                seen.add(place)
                level.append(place)
    return {root: keys for root, keys in found.items() if keys}


def reaches_custodian(table: Table) -> bool:
    return bool(table.ask(_REACHES_CUSTODIAN, table.oid, _parts(table)))


def _parts(table: Table) -> list[int]:
    return [part for (part,) in table.run(f"SELECT part FROM {TREE} tree", table.oid)]


def _children(table: Table, own: list[int], parents: list[Place]) -> Iterator[tuple[Place, list[str]]]:
    """Of rows in one part. The keys are empty for a table that has no custodian, and only leads to one."""
    part, roots, ctids = parents[0].part, [each.root for each in parents], [each.ctid for each in parents]
    for oid, child, parent, refers in table.run(_FOREIGN_KEYS, part).fetchall():
        if oid in own or not table.ask(_REACHES_CUSTODIAN, oid, own):
            continue
        column = table.ask(_KEYS_COLUMN, oid)
        names: dict[str, Composable] = {"parent": Identifier(*parent), "child": Identifier(*child)}
        names["its_keys"] = Identifier("child", column) if column else SQL("NULL")
        try:
            with table.db.transaction():
                rows = table.run(_CHILDREN, part, roots, ctids, refers=SQL(refers), **names).fetchall()
        except psycopg.ProgrammingError:  # as when the role may not read it
            yield from ((each, [UNKNOWN_KEY]) for each in parents)
        else:
            yield from ((Place(*place), (keys or [UNKNOWN_KEY]) if column else []) for *place, keys in rows)
