"""What PostgreSQL's catalog says of a custodian's table, and the parts from which the queries on it are made."""

from collections.abc import Sequence
from typing import Any, NamedTuple
from zlib import crc32

import psycopg
from psycopg.sql import SQL, Composable, Identifier, Literal

from efface.outside.rows import Fields
from efface.outside.store import StoreError

TO_PRIMARY = "/*NO LOAD BALANCE*/ "  # for Pgpool-II
TREE = """(
WITH RECURSIVE tree(part) AS (SELECT $1::oid UNION SELECT inhrelid FROM pg_inherits, tree WHERE inhparent = part)
TABLE tree
)"""
KIN = f"({TREE} UNION SELECT pg_partition_ancestors($1::oid))"  # which share its rows and its columns
# The tables that a deletion reaches: the partitions, and those to which foreign keys cascade.
REACH = """(
WITH RECURSIVE reach(part) AS (
    SELECT $1::oid UNION SELECT child FROM reach JOIN (
        SELECT inhparent, inhrelid FROM pg_inherits
        UNION SELECT confrelid, conrelid FROM pg_constraint WHERE contype = 'f' AND confdeltype = 'c'
    ) edges(parent, child) ON parent = part
) TABLE reach
)"""
# Those, and the tables above them, through which their rows can be read too.
SOURCES = f"""(
WITH RECURSIVE above(part) AS ({REACH} UNION SELECT inhparent FROM pg_inherits, above WHERE inhrelid = part) TABLE above
)"""
# Those, and the views on them.
READERS = f"""(
WITH RECURSIVE readers(part) AS (
    {SOURCES} UNION SELECT ev_class FROM readers
    JOIN pg_depend ON (refclassid, refobjid, classid) = ('pg_class'::regclass, part, 'pg_rewrite'::regclass)
    JOIN pg_rewrite r ON r.oid = objid AND ev_type = '1'
) TABLE readers
)"""
SAVE = "INSERT INTO {{notes}} VALUES ({}) ON CONFLICT (name) DO UPDATE SET note = excluded.note"

# The types whose JSON is the id that an application would send, and how to get that for the others.
_AS_IDS = dict.fromkeys(
    ("text", "varchar", "name", "citext", "uuid", "int2", "int4", "int8", "inet", "json", "jsonb", "enum"), "{}"
)
_AS_IDS |= {f"{kind}[]": "{}" for kind in (*_AS_IDS, "numeric")}
_AS_IDS |= {"bpchar": "{}::text", "bpchar[]": "{}::text[]", "numeric": "trim_scale({}::text::numeric)"}
# The further types of a revision. A time counts as its microseconds since 1970, and as UTC if it has no zone.
_AS_REVISIONS = dict.fromkeys(("timestamptz", "timestamp"), "trim_scale(extract(epoch FROM {}) * 1000000)")
_AS_REVISIONS |= {"float8": _AS_IDS["numeric"]}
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
_IDS = """jsonb_build_object('records', {}, 'subjects', '[null, ""]'::jsonb || {})"""


class Table(NamedTuple):
    """The table as one session has found it, with that session's connection."""

    db: psycopg.Connection[Any]
    oid: int
    schema: str
    name: str
    fields: Fields
    caseless: list[str]  # the columns of ids in which it ignores letter case
    parts: dict[str, Composable]  # by their names in the queries
    expressions: list[str]  # of the generated columns that name records or people
    has_virtual_tenant: bool  # no trigger can read such a column

    def run(self, query: str, *values: object, **more: Composable) -> psycopg.Cursor[Any]:
        """The query's braces are filled from `parts` and `more`."""
        return self.db.execute(SQL(TO_PRIMARY + query).format(**self.parts, **more), values or None)

    def ask(self, query: str, *values: object) -> Any:
        """The one value of a query that names nothing of the user's."""
        return self.db.execute(TO_PRIMARY + query, values).fetchall()[0][0]


def function_name(job: str, table: str) -> str:
    """Of a function that a trigger of efface calls. It lies in the table's schema."""
    return f"efface_{job}_{crc32(table.encode()):08x}"


def _expressions_of(db: psycopg.Connection[Any], oid: int, generated: list[str]) -> dict[str, str]:
    """By column, and spelled for the search path of our triggers."""
    if not generated:
        return {}
    with db.transaction(force_rollback=True):
        db.execute(TO_PRIMARY + "SET LOCAL search_path = pg_catalog, pg_temp")
        found = db.execute(TO_PRIMARY + _EXPRESSIONS, [oid, generated]).fetchall()
    return dict(found)


def describe(db: psycopg.Connection[Any], given: str, fields: Fields) -> Table:
    """Raises StoreError unless the table of this name is fit."""
    if not (found := db.execute(TO_PRIMARY + _TABLE, [given]).fetchone()):
        raise StoreError(f"PostgreSQL: there is no table {given!r}")
    oid, schema, name, has_heirs = found
    if has_heirs:
        raise StoreError(
            f"PostgreSQL: other tables inherit from {given}, and its primary key and trigger do not span them;"
            " give each of them a custodian, or make them partitions"
        )
    columns = db.execute(TO_PRIMARY + _COLUMNS, [oid]).fetchall()
    types = {column: kind for column, kind, *_ in columns}
    readers = {
        column: _AS_IDS.get(base) or (_AS_REVISIONS.get(base) if column == fields.revision else None)
        for column, *_, base in columns
    }
    if missing := [column for column in fields.lineage if column not in types]:
        raise StoreError(f"PostgreSQL: {given} has no column {missing[0]!r}; it has {', '.join(sorted(types))}")
    if types.get(fields.keys, "text[]") != "text[]":
        raise StoreError(f"PostgreSQL: the column {fields.keys!r} is {types[fields.keys]}, and keys need text[]")
    if not (primary := [column for column, _, place, *_ in columns if place]):
        raise StoreError(f"PostgreSQL: {given} has no primary key, by which to name a row")
    if unread := [column for column in fields.lineage if not readers[column]]:
        raise StoreError(
            f"PostgreSQL: the column {unread[0]!r} is {types[unread[0]]}, which has no one spelling as an id or a"
            " revision; name a column of text, uuid or whole numbers, which may be a generated one, or a revision's"
            " timestamp"
        )
    for home, is_usable, _ in db.execute(TO_PRIMARY + _FIND_OPERATORS, [oid]):
        if not is_usable:
            raise StoreError(f"PostgreSQL: the role needs USAGE on the schema {home!r}, to compare primary keys")
    generated = next((how for column, _, _, how, *_ in columns if column == fields.tenant_field), "")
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
        "refuse": Identifier(schema, function_name("refuse", name)),
        "mark": Identifier(schema, function_name("mark", name)),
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
    return Table(db, oid, schema, name, fields, caseless, parts, list(expressions.values()), generated == "v")
