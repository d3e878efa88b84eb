"""What efface adds to a table of PostgreSQL: the keys' column, two small tables, and three triggers.

One trigger refuses erased keys, and two hide a row that gains a person or a record.
"""

from psycopg.sql import SQL, Literal

from efface.base.row_keys import STEM_LETTERS
from efface.outside.postgres_table import TREE, Table

REFUSAL = "this row is made from a record that efface has erased"

_ADDITIONS = """
ALTER TABLE {table} ADD COLUMN IF NOT EXISTS {keys} text[];
CREATE TABLE IF NOT EXISTS {notes} (name text PRIMARY KEY, note text NOT NULL);
CREATE TABLE IF NOT EXISTS {erased} (key text PRIMARY KEY);
"""
_TRIGGERS = """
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
# If a migration has outdated the function, every update marks its row, and the purger's look for those renews it.
_UNSURE = "WHEN syntax_error_or_access_rule_violation OR data_exception THEN has_gained := true"
_MARK = """
#variable_conflict use_column
DECLARE
    has_gained bool;
BEGIN
    BEGIN
        BEGIN
            has_gained := {gains};
        EXCEPTION
            WHEN datatype_mismatch THEN EXECUTE {gains_afresh} INTO has_gained USING NEW, OLD;
        END;
    EXCEPTION
        {unsure};
    END;
    IF has_gained THEN
        NEW.{keys} := CASE TG_NARGS WHEN 0 THEN NEW.{keys} || 'changed'::text ELSE trim_array(NEW.{keys}, 1) END;
    END IF;
    RETURN NEW;
END
"""
_GAINS = "NOT (SELECT {ids} FROM (SELECT {old}.*) t) @> (SELECT {ids} FROM (SELECT {new}.*) t)"
_WITH_TENANT = "{own} || (SELECT encode(sha256(convert_to({tenant}, 'UTF8')), 'hex') FROM (SELECT {new}.*) t)"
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
    RAISE check_violation USING MESSAGE = {refusal};
END
"""
_IS_GUARDED = f"""
SELECT bool_and(tgenabled IN ('O', 'A')) FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid WHERE tgrelid IN {TREE} AND prosrc = $2
AND (
    SELECT count(*) FROM pg_trigger JOIN pg_proc mark ON mark.oid = tgfoid
    WHERE tgrelid = $1 AND tgname IN ('~efface_mark', '~efface_mark_undo')
    AND 0 < ALL (SELECT strpos(mark.prosrc, expression) FROM unnest($3::text[]) expression)
) = 2
"""  # noqa: E501


def set_up(table: Table) -> None:
    """It is safe to repeat, and needs the table's owner."""
    query = "SELECT pg_advisory_xact_lock(hashtext('efface'));" + _ADDITIONS + _TRIGGERS
    table.run(query, body=Literal(_function(table, _REFUSE)), marking=Literal(_function(table, _MARK)))


def additions(table: Table) -> str:
    """The statements of `set_up` that change which columns and tables there are."""
    return SQL(_ADDITIONS).format(**table.parts).as_string(table.db).strip()


def is_guarded(table: Table) -> bool | None:
    """Whether the trigger that refuses erased keys is enabled. It is None if a trigger is missing or out of date."""
    found: bool | None = table.ask(_IS_GUARDED, table.oid, _function(table, _REFUSE), [*table.expressions, _UNSURE])
    return found


def _function(table: Table, body: str) -> str:
    """A session keeps a trigger's plans though a column changes its type, so each can also be made afresh."""
    parts = table.parts | {"stem": Literal(STEM_LETTERS), "refusal": Literal(REFUSAL), "unsure": SQL(_UNSURE)}
    for name, expression in ("gains", _GAINS), ("with_tenant", _WITH_TENANT):
        parts[name] = SQL(expression).format(**parts, new=SQL("NEW"), old=SQL("OLD"), own=SQL("own"))
        afresh = SQL(f"SELECT {expression}").format(**parts, new=SQL("($1)"), old=SQL("($2)"), own=SQL("$2"))
        parts[f"{name}_afresh"] = Literal(afresh.as_string(table.db))
    return SQL(body).format(**parts).as_string(table.db)
