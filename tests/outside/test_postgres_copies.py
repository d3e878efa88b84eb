"""What else in PostgreSQL holds, copies or can still read a table's rows is purged, waited for, or named."""

import secrets
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import psycopg
import pytest
from msgspec.structs import replace

from efface.outside import RowError, StoreError, postgres
from efface.outside.conformance import FIELDS, entry, key
from tests.outside import rigs, servers
from tests.snapshots.living import until

SETTINGS = "--fsync=off", "--wal_level=logical", "--max_prepared_transactions=2", "--autovacuum=off"


@pytest.fixture(scope="module")
def server():
    with servers.postgres(*SETTINGS) as running:
        yield running


@pytest.fixture
def database(server):
    with rigs.new_database(server) as made:
        yield made


@pytest.fixture
def db(database):
    return database[1]


@pytest.fixture
def rig(database):
    with rigs.table_rig(*database) as made:
        yield made


@pytest.fixture
def store(rig):
    """It has the rows a and b."""
    (opened := rig.open(FIELDS)).prepare()
    rig.put({name: entry(name, key(1)) | {"people": [f"{name}@secret"], "body": f"{name} secret"} for name in "ab"})
    return opened


@pytest.fixture
def guest(database, db, store):
    """The store for a role that may change all tables, and owns none."""
    db.execute(f"CREATE ROLE {(role := f'r{secrets.token_hex(4)}')} LOGIN IN ROLE pg_read_all_data, pg_write_all_data")
    with closing(postgres.PostgresTable(database[0].replace("app@", f"{role}@"), "chunks", FIELDS)) as opened:
        yield opened


def named(store):
    """What the operator is told. A certificate gets none of the names."""
    copies = *store.expunge(), *store.other_copies()
    assert all(copy.label == (f"{copy.kind} {copy.number}" if copy.name else copy.kind) for copy in copies)
    return {f"{copy.kind} {copy.name}".strip() for copy in copies}


def files_of(server, db):
    db.execute("CHECKPOINT")
    [(oid,)] = db.execute("SELECT oid FROM pg_database WHERE datname = current_database()")
    return b"".join(path.read_bytes() for path in (server.folder / "base" / str(oid)).iterdir())


def delete_first(store):
    return store.delete(store.page(None).rows[:1])


def trigger(body, when="AFTER DELETE ON chunks FOR EACH ROW", name="own", kind="TRIGGER"):
    return f"""
        CREATE FUNCTION {name}() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN {body}; RETURN COALESCE(NEW, OLD); END$$;
        CREATE {kind} {name} {when} EXECUTE FUNCTION {name}();
    """


LOG = "CREATE TABLE log (line text);"
KEEP = "INSERT INTO log VALUES (OLD::text)"
CHILD = """
CREATE TABLE child (name text, part int, said text, FOREIGN KEY (name, part) REFERENCES chunks ON DELETE {});
INSERT INTO child SELECT name, part, body FROM chunks;
"""
COPYING = {
    "row": trigger(KEEP),
    "one column": trigger("INSERT INTO public.log VALUES (old.body)"),
    "always": trigger(KEEP) + "ALTER TABLE chunks ENABLE ALWAYS TRIGGER own",
    "by its key": trigger(
        "INSERT INTO log SELECT body FROM chunks WHERE name = OLD.name", "BEFORE DELETE ON chunks FOR EACH ROW"
    ),
    "statement": trigger(
        "INSERT INTO log SELECT body FROM gone", "AFTER DELETE ON chunks REFERENCING OLD TABLE gone FOR EACH STATEMENT"
    ),
    "dynamic": trigger("EXECUTE format('INSERT INTO %I VALUES ($1)', 'log') USING OLD::text"),
    "called": "CREATE FUNCTION put(text) RETURNS void BEGIN ATOMIC INSERT INTO log VALUES ($1); END;"
    + trigger("PERFORM put(OLD.body)"),
    "deferred": trigger(KEEP, "AFTER DELETE ON chunks INITIALLY DEFERRED FOR EACH ROW", kind="CONSTRAINT TRIGGER"),
    "cascade": CHILD.format("CASCADE") + trigger(KEEP, "AFTER DELETE ON child FOR EACH ROW"),
    "from a child": CHILD.format("CASCADE")
    + trigger("INSERT INTO log SELECT said FROM child WHERE name = OLD.name", "BEFORE DELETE ON chunks FOR EACH ROW"),
    "second in a list": trigger(
        "INSERT INTO log SELECT body FROM now(), chunks WHERE name = OLD.name", "BEFORE DELETE ON chunks FOR EACH ROW"
    ),
    "through a view": "CREATE VIEW whole AS TABLE chunks;"
    + trigger("INSERT INTO log SELECT body FROM whole WHERE name = OLD.name", "BEFORE DELETE ON chunks FOR EACH ROW"),
    "namesake": "CREATE SCHEMA audit; CREATE VIEW audit.chunks AS TABLE log;"
    + trigger("INSERT INTO audit.chunks VALUES (to_jsonb(OLD))"),
    "namesake on its path": "CREATE SCHEMA audit; CREATE VIEW audit.chunks AS TABLE log;"
    + trigger("INSERT INTO chunks VALUES (to_jsonb(OLD))")
    + "ALTER FUNCTION own SET search_path = audit",
    "hstore": "CREATE EXTENSION hstore;" + trigger("INSERT INTO log VALUES (hstore(OLD)::text)"),
    "dynamic hstore": "CREATE EXTENSION hstore;"
    + trigger("EXECUTE 'INS' || 'ERT INTO l' || 'og VALUES (hstore($1) -> ''body'')' USING OLD"),
    "stable function": "CREATE FUNCTION said(text) RETURNS text STABLE RETURN (SELECT body FROM chunks WHERE name=$1);"
    + trigger("INSERT INTO log VALUES (said(OLD.name))", "BEFORE DELETE ON chunks FOR EACH ROW"),
    "comment": trigger("INSERT INTO /* the history */ log VALUES (OLD.body)"),
    "rule": "CREATE RULE own AS ON DELETE TO chunks DO ALSO INSERT INTO log VALUES (OLD.body)",
}


@pytest.mark.parametrize("how", COPYING)
def test_a_deletion_makes_no_copy_and_leaves_the_copier_as_it_was(db, store, how):
    modes = "SELECT tgenabled FROM pg_trigger WHERE tgname = 'own'"
    db.execute(LOG + COPYING[how])
    before = db.execute(modes).fetchall()
    assert delete_first(store) == 1 and not db.execute("TABLE log").rowcount
    assert f"target of {'rule' if how == 'rule' else 'trigger'} own" in named(store)
    db.execute("DELETE FROM chunks")
    assert db.execute("TABLE log").rowcount == 1 and db.execute(modes).fetchall() == before


ASK = "CREATE TABLE asked (name text);" + trigger(
    "INSERT INTO asked VALUES (OLD.name)", "BEFORE DELETE ON chunks FOR EACH ROW"
)
OPERATOR = """
CREATE FUNCTION put(text) RETURNS void BEGIN ATOMIC {}; END; CREATE OPERATOR ### (RIGHTARG = text, FUNCTION = put);
"""
HIDDEN = {
    "second trigger": ASK
    + trigger("INSERT INTO log SELECT body FROM chunks", "AFTER INSERT ON asked FOR EACH ROW", name="second"),
    "operator": OPERATOR.format("INSERT INTO log VALUES ($1)") + trigger("PERFORM ### OLD.body"),
    "update": "INSERT INTO log VALUES ('');"
    + OPERATOR.format("UPDATE log SET line = $1")
    + trigger("PERFORM ### OLD.body"),
    "deferred": OPERATOR.format("INSERT INTO log VALUES ($1)")
    + trigger(
        "PERFORM ### OLD.body", "AFTER DELETE ON chunks INITIALLY DEFERRED FOR EACH ROW", kind="CONSTRAINT TRIGGER"
    ),
    "only mentions the setting": trigger(f"PERFORM current_setting('efface.deleting', true); {KEEP}"),
}


@pytest.mark.parametrize("how", HIDDEN)
def test_a_table_that_a_deletion_has_written_to_is_named_whatever_the_source_says(db, store, guest, how):
    db.execute(LOG + HIDDEN[how])
    assert delete_first(guest) == 1 and db.execute("SELECT FROM log WHERE line LIKE '%a secret%'").rowcount
    db.execute("DROP TRIGGER own ON chunks; ALTER TABLE log RENAME TO renamed")
    assert "table written by deletions renamed" in named(store)
    db.execute("TRUNCATE renamed")
    assert "table written by deletions renamed" not in named(store)


def test_a_server_that_counts_no_writes_has_its_triggers_named(db, store):
    db.execute(f"ALTER DATABASE {db.info.dbname} SET track_counts = off")
    store.reconnect()
    assert not named(store)
    db.execute(LOG + HIDDEN["operator"])
    assert named(store) == {"target of trigger own"}


@pytest.mark.parametrize("how", ["row", "cascade", "rule"])
def test_pages_are_deleted_at_once_without_copies_or_a_deadlock(db, rig, store, how):
    rig.put({f"r{number}": entry("r") for number in range(8 * rig.page_rows)})
    db.execute(LOG + COPYING[how])
    with ThreadPoolExecutor(store.threads) as threads:
        assert sum(threads.map(store.delete, list(store.pages()))) == 8 * rig.page_rows + 2
    assert not db.execute("TABLE log").rowcount


def test_a_partitions_rows_are_not_copied_either(database, db):
    db.execute("""
        CREATE TABLE chunks (ticket text PRIMARY KEY, tenant text, people text, revision int) PARTITION BY LIST (ticket);
        CREATE TABLE a PARTITION OF chunks FOR VALUES IN ('a'); CREATE TABLE b PARTITION OF chunks DEFAULT;
        INSERT INTO chunks VALUES ('a', 't', 'ann'), ('b', 't', 'bob')
    """)  # noqa: E501
    db.execute(LOG + trigger(KEEP))
    with closing(postgres.PostgresTable(database[0], "chunks", FIELDS)) as store:
        store.prepare()
        db.execute("DROP TABLE log;" + LOG)
        assert delete_first(store) == 1 and not db.execute("TABLE log").rowcount
        db.execute("ALTER TABLE chunks DETACH PARTITION b")
        assert "table b" in named(store)


def test_the_triggers_that_copy_nothing_still_fire_and_only_their_tables_are_named(db, store):
    db.execute(LOG + "CREATE TABLE outbox (ticket text); CREATE TABLE counts AS SELECT 2 n;")
    db.execute(trigger("INSERT INTO outbox VALUES (OLD.ticket)", name="announce"))
    db.execute(trigger("NEW.body := lower(NEW.body)", "BEFORE UPDATE ON chunks FOR EACH ROW", name="tidy"))
    assert not named(store)
    db.execute(trigger(KEEP) + trigger("UPDATE counts SET n = n - cardinality(OLD.people)", name="tally"))
    assert delete_first(store) == 1
    assert [db.execute(f"TABLE {name}").fetchall() for name in ("log", "outbox", "counts")] == [[], [("a",)], [(1,)]]
    assert {"table written by deletions outbox", "table written by deletions counts"} < named(store)


@pytest.mark.parametrize("veto", ["RETURN NULL", "RAISE 'on hold'"])
def test_a_trigger_that_copies_rows_can_still_keep_one(db, store, veto):
    db.execute(LOG + trigger(f"IF OLD.name = 'a' THEN {veto}; END IF; {KEEP}", "BEFORE DELETE ON chunks FOR EACH ROW"))
    if veto == "RETURN NULL":
        assert store.delete(store.page(None).rows) == 1
    else:
        with pytest.raises(RowError, match="on hold"):
            store.delete(store.page(None).rows)
    assert db.execute("SELECT FROM chunks WHERE name = 'a'").rowcount and not db.execute("TABLE log").rowcount


def test_a_role_that_cannot_leave_a_trigger_out_needs_it_to_ask_for_the_setting(db, guest):
    db.execute(LOG + trigger(KEEP))
    with pytest.raises(RowError, match=r"own may copy .*efface\.deleting"):
        delete_first(guest)
    db.execute("""
        CREATE OR REPLACE TRIGGER own AFTER DELETE ON chunks FOR EACH ROW
        WHEN (current_setting('efface.deleting', true) IS DISTINCT FROM 'on') EXECUTE FUNCTION own()
    """)
    assert delete_first(guest) == 1 and not db.execute("TABLE log").rowcount


def test_a_history_is_named_after_its_trigger_has_gone_and_until_it_is_emptied(db, store):
    db.execute(rigs.HISTORY + "; UPDATE chunks SET revision = 4")
    assert named(store) == {"target of trigger keep_history", "table history"}
    db.execute("DROP TRIGGER keep_history ON chunks")
    assert named(store) == {"table history"}
    db.execute("TRUNCATE history")
    assert not named(store)


def test_a_history_with_a_custodian_of_its_own_is_not_named_and_stops_no_deletion(database, db, store):
    db.execute("CREATE TABLE past (LIKE chunks INCLUDING ALL);" + trigger("INSERT INTO past SELECT OLD.*"))
    with closing(postgres.PostgresTable(database[0], "past", FIELDS)) as past:
        past.prepare()
    store.bar(frozenset([key(1)]))
    assert delete_first(store) == 1 and not named(store) and not db.execute("TABLE past").rowcount


def test_the_keys_column_is_not_added_while_it_would_break_a_trigger(db, rig):
    db.execute("CREATE TABLE past (LIKE chunks);" + trigger("INSERT INTO past VALUES (OLD.*)"))
    rig.put({"a": entry("a")})
    with pytest.raises(StoreError, match="own copies all columns") as stop:
        rig.open(FIELDS).prepare()
    db.execute(str(stop.value).split("`")[1])
    rig.open(FIELDS).prepare()
    assert db.execute("DELETE FROM chunks").rowcount == db.execute("TABLE past").rowcount == 1


@pytest.mark.parametrize(
    ("made", "copies"),
    [
        ("CREATE VIEW v AS TABLE chunks; CREATE TABLE unrelated AS SELECT 1 ticket", []),
        ("CREATE VIEW v AS TABLE chunks; CREATE MATERIALIZED VIEW m AS SELECT body FROM v", ["materialized view m"]),
        ("CREATE MATERIALIZED VIEW m AS TABLE chunks WITH NO DATA", []),
        ("CREATE SCHEMA s; CREATE TABLE s.backup AS TABLE chunks", ["table s.backup"]),
        ("CREATE TABLE early AS TABLE chunks; ALTER TABLE early DROP efface_keys", ["table early"]),
        ("ALTER TABLE chunks RENAME TO old; CREATE TABLE chunks (LIKE old INCLUDING ALL)", ["table old"]),
        ("CREATE PUBLICATION p FOR TABLE chunks", ["publication p"]),
        ("CREATE TABLE other (); CREATE PUBLICATION p FOR TABLE other", []),
        (CHILD.format("CASCADE"), []),
        (CHILD.format("CASCADE") + "CREATE MATERIALIZED VIEW m AS TABLE child", ["materialized view m"]),
        (CHILD.format("SET NULL"), ["referring table child"]),
        ("ALTER TABLE chunks ADD attachment oid", ["large objects in table attachment"]),
        (trigger("PERFORM pg_notify('feed', OLD.body)"), ["target of trigger own"]),
    ],
)
def test_what_holds_the_rows_is_named_to_any_role(db, store, guest, made, copies):
    db.execute(made)
    assert named(store) == named(guest) == set(copies)


@pytest.mark.parametrize(
    ("made", "kind", "catalog", "column"),
    [
        ("CREATE TABLE ada AS TABLE chunks", "table", "pg_class", "relname"),
        ("CREATE MATERIALIZED VIEW ada AS TABLE chunks", "materialized view", "pg_class", "relname"),
        ("CREATE PUBLICATION ada FOR TABLE chunks", "publication", "pg_publication", "pubname"),
        (LOG + trigger(KEEP, name="ada"), "target of trigger", "pg_trigger", "tgname"),
        (f"{LOG} CREATE RULE ada AS ON DELETE TO chunks DO {KEEP}", "target of rule", "pg_rewrite", "rulename"),
    ],
)
def test_a_certificate_has_the_oid_of_a_copy_in_place_of_its_name(db, store, made, kind, catalog, column):
    db.execute(made)
    [(oid,)] = db.execute(f"SELECT oid FROM {catalog} WHERE {column} = 'ada'")
    assert [(copy.label, copy.description) for copy in store.other_copies()] == [
        (f"{kind} {oid}", f"{kind} {oid} (ada)")
    ]


def test_a_slot_that_decodes_every_table_is_named(db, store):
    db.execute("SELECT pg_create_logical_replication_slot('feed', 'test_decoding', temporary => true)")
    assert named(store) == {"replication slot feed"}


@pytest.mark.parametrize("published", ["TABLE chunks", "ALL TABLES", "TABLES IN SCHEMA public"])
def test_a_subscriber_is_given_its_statements_first_and_then_follows_the_purge(server, database, db, rig, published):
    rig.put({name: entry(name) for name in "ab"})
    db.execute(f"CREATE PUBLICATION reporting FOR {published}")
    db.execute("SELECT pg_create_logical_replication_slot(current_database(), 'pgoutput')")
    with rigs.new_database(server) as (url, copy), rigs.table_rig(url, copy) as its:
        copy.execute(f"""
            CREATE SUBSCRIPTION {db.info.dbname} CONNECTION '{database[0]}' PUBLICATION reporting
            WITH (create_slot = false)
        """)
        until(lambda: copy.execute("SELECT FROM pg_subscription_rel WHERE srsubstate = 'r'").rowcount)
        with pytest.raises(StoreError, match="publication reporting") as stop:
            rig.open(FIELDS).check()
        for each in copy, db:
            each.execute(str(stop.value).partition("\n")[2])
        (store := rig.open(FIELDS)).prepare()
        store.label([replace(row, keys=[key(1)]) for row in store.page(None).rows])
        store.bar(frozenset([key(2)]))
        assert delete_first(store) == 1 and named(store) == {"publication reporting"}
        until(lambda: copy.execute("SELECT name, efface_keys FROM chunks").fetchall() == [("b", [key(1)])])
        assert named(its.open(FIELDS)) == {f"publisher of subscription {db.info.dbname}"}
        copy.execute(f"DROP SUBSCRIPTION {db.info.dbname}")


def test_a_publication_with_a_list_of_columns_needs_no_statement(db, rig):
    db.execute("CREATE PUBLICATION reporting FOR TABLE chunks (name, part)")
    db.execute("SELECT pg_create_logical_replication_slot(current_database(), 'pgoutput', temporary => true)")
    (store := rig.open(FIELDS)).prepare()
    assert named(store) == {"publication reporting"}


def test_the_planners_statistics_lose_the_deleted_values_or_are_named(db, store, guest):
    def is_sampled():
        return db.execute("SELECT FROM pg_stats s WHERE tablename = 'chunks' AND s::text LIKE '%a secret%'").rowcount

    db.execute("ANALYZE chunks")
    assert delete_first(store) and named(guest) == {"planner statistics"} and is_sampled()
    assert not named(store) and not is_sampled()
    db.execute("INSERT INTO chunks (name, body) VALUES ('a', 'a secret'); ANALYZE chunks; DELETE FROM chunks")
    assert named(store) == {"planner statistics"} and is_sampled()


def test_an_older_snapshot_is_waited_for_or_named_and_a_newer_one_is_not(database, store, monkeypatch):
    with psycopg.connect(database[0]) as older, psycopg.connect(database[0]) as newer:
        older.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        delete_first(store)
        with monkeypatch.context() as patched:
            patched.setattr(postgres, "FOLLOWERS_S", 0)
            assert named(store) == {"open transaction"}

        def take_turns(_):
            newer.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT 1")
            older.commit()

        monkeypatch.setattr(postgres.time, "sleep", take_turns)
        assert not named(store) and older.info.transaction_status.name == "IDLE"


def test_a_prepared_write_is_waited_for(db, store, monkeypatch):
    db.execute("BEGIN; INSERT INTO chunks (name) VALUES ('late'); PREPARE TRANSACTION 'late'")
    monkeypatch.setattr(postgres, "WRITERS_S", 0)
    with pytest.raises(StoreError, match="prepared transaction"):
        store.settle()
    db.execute("COMMIT PREPARED 'late'")
    store.settle()


def test_a_rewrite_covers_the_tables_to_which_deletions_cascade(server, db, store):
    db.execute(CHILD.format("CASCADE"))
    assert delete_first(store) and store.reclaim()
    assert b"a secret" not in (stored := files_of(server, db)) and b"b secret" in stored


def test_a_rewrite_covers_the_history_into_which_the_trials_wrote(server, database, db, store):
    db.execute("CREATE TABLE past (LIKE chunks INCLUDING ALL)")
    db.execute(trigger("INSERT INTO past (name, body) VALUES (OLD.name, OLD.body)"))
    with closing(postgres.PostgresTable(database[0], "past", FIELDS)) as past:
        past.prepare()
    assert delete_first(store) and not named(store) and store.reclaim()
    assert b"a secret" not in files_of(server, db)


def test_a_standby_is_waited_for_or_named(monkeypatch):
    with (
        servers.postgres() as primary,
        rigs.new_database(primary) as (url, db),
        rigs.table_rig(url, db) as rig,
        servers.postgres() as standby,
    ):
        (store := rig.open(FIELDS)).prepare()
        rig.put({"a": entry("a")})
        standby.process.kill()
        standby.folder.rename(standby.folder.with_name("former"))
        backup = [standby.prefix / "bin/pg_basebackup", "-d", url, "-D", standby.folder, "-RCSreports", "-cfast", "-N"]
        subprocess.run(backup, check=True, cwd=standby.folder.parent, env={}, **servers.AS_USER)
        assert named(store) == {"standby reports"}
        standby.process.start()
        with psycopg.connect(standby.url.removesuffix("postgres") + db.info.dbname, autocommit=True) as copy:
            until(lambda: db.execute("SELECT FROM pg_stat_replication WHERE state = 'streaming'").rowcount)
            copy.execute("SELECT pg_wal_replay_pause()")
            until(lambda: copy.execute("SELECT WHERE pg_get_wal_replay_pause_state() = 'paused'").rowcount)
            delete_first(store)
            with monkeypatch.context() as patched:
                patched.setattr(postgres, "FOLLOWERS_S", 0)
                assert named(store) == {"standby reports"}
            with ThreadPoolExecutor() as threads:
                waiting = threads.submit(named, store)
                copy.execute("SELECT pg_wal_replay_resume()")
                assert not waiting.result() and not copy.execute("TABLE chunks").rowcount
