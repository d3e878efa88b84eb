"""The adapter for PostgreSQL, on a real server with pgvector."""

import os
import secrets
import signal
import subprocess
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from operator import itemgetter
from pathlib import Path

import psycopg
import pytest
from msgspec.structs import replace

from efface.client import Target
from efface.outside import Fields, Purger, RowError, StoreError, postgres, postgres_files, tenant_key
from efface.outside.conformance import FIELDS, Conformance, entry, key
from efface.outside.overlap import rival_among
from tests.http.live import PATIENCE_S
from tests.outside import rigs, servers
from tests.outside.journeys import LINEAGE, Journeys, tickets_in
from tests.snapshots.living import until


@pytest.fixture(scope="module")
def server():
    with servers.postgres() as running:
        yield running


@pytest.fixture
def database(server):
    with rigs.new_database(server) as made:
        yield made


@pytest.fixture
def rig(database):
    with rigs.table_rig(*database) as made:
        yield made


class TestConformance(Conformance):
    @pytest.fixture
    def rig(self, rig, database):
        def elsewhere(fields):
            with (
                servers.postgres() as second,
                rigs.new_database(second, database[1].info.dbname) as alike,
                rigs.table_rig(*alike) as its,
            ):
                (store := its.open(fields)).check()
                return store

        return rig._replace(elsewhere=elsewhere)


@pytest.fixture
def where(database):
    return "--postgres", database[0], "--table", "chunks"


def files_holding(server, db, text):
    db.execute("CHECKPOINT")
    [(oid,)] = db.execute("SELECT oid FROM pg_database WHERE datname = current_database()")
    return [path for path in (server.folder / "base" / str(oid)).iterdir() if text.encode() in path.read_bytes()]


class TestJourneys(Journeys):
    def test_a_row_that_gains_a_person_is_hidden_until_it_is_swept(self, operator, database, rig, where):
        def shown():
            rows = database[1].execute("SELECT ticket, efface_keys FROM chunks").fetchall()
            return [ticket for ticket, _ in operator.client.allowed(operator.name, lambda _: rows, keys=itemgetter(1))]

        rig.put({name: entry(name, tenant=operator.name) for name in ("cy", "di")})
        operator.add(*where, *LINEAGE, "--yes")
        database[1].execute("UPDATE chunks SET people = people || ticket")
        assert not shown()
        operator.erase("cy")
        assert shown() == tickets_in(rig) == ["di"]

    def test_a_marked_row_gets_its_keys_without_an_erasure_or_a_check(self, operator, database, rig, where):
        rig.put({name: entry(name, tenant=operator.name) for name in ("cy", "di")})
        operator.add(*where, *LINEAGE, "--yes")
        (purger := Purger(operator.client, operator.name, rig.open(FIELDS))).run_once()
        database[1].execute("UPDATE chunks SET people = people || ticket WHERE ticket = 'cy'")
        assert ((report := purger.run_once()).read, report.labelled) == (1, 1)
        [(keys,)] = database[1].execute("SELECT efface_keys FROM chunks WHERE ticket = 'cy'")
        assert operator.client.gate(operator.name, keys).allow == [True]

    def test_an_idle_purger_renews_a_marking_trigger(self, operator, database, rig, where):
        operator.add(*where, *LINEAGE, "--yes")
        (purger := Purger(operator.client, operator.name, rig.open(FIELDS))).run_once()
        database[1].execute('DROP TRIGGER "~efface_mark" ON chunks')
        assert not purger.run_once().passed
        assert database[1].execute("SELECT FROM pg_trigger WHERE tgname = '~efface_mark'").rowcount

    def test_a_purge_adds_nothing_to_a_history_and_the_certificate_names_that(self, operator, database, rig, where):
        (db := database[1]).execute(rigs.HISTORY)
        rig.put({"a": entry("a", tenant=operator.name)})
        assert "keep_history" in operator.add(*where, *LINEAGE, "--yes")
        [erasure] = (erasing := operator.client.erase(operator.name, "ann")).ids
        until(lambda: operator.client.custodian(operator.name).tasks)
        operator("run", operator.name, "--once")
        erasing.wait(PATIENCE_S)
        listed = {each["name"]: each["outcome"] for each in operator.client.certificate(erasure)["custodians"]}
        [(oid,)] = db.execute("SELECT oid FROM pg_trigger WHERE tgname = 'keep_history'")
        assert listed[f"{operator.name}: target of trigger {oid}"] == "abandoned" and "history" not in str(listed)
        assert not tickets_in(rig) and not db.execute("TABLE history").rowcount

    def test_physical_means_that_no_file_of_the_database_holds_the_rows(self, operator, server, database, rig, where):
        db = database[1]
        for name in "ann", "bob", "cy":
            own = {"people": [f"{name}@secret"], "body": f"{name}'s secret {secrets.token_hex(8000) * (name != 'cy')}"}
            rig.put({f"{name}{number}": entry(f"{name}{number}", tenant=operator.name) | own for number in range(3)})
        db.execute("CREATE INDEX ON chunks (people); ANALYZE chunks")
        operator.add(*where, *LINEAGE, "--yes")
        assert operator.erase("ann@secret") == ("attested", "logical")
        assert files_holding(server, db, "ann's secret")
        assert operator.erase("bob@secret", "--physical") == ("attested", "physical")
        assert not files_holding(server, db, "bob's secret") + files_holding(server, db, "bob@secret")
        assert files_holding(server, db, "cy's secret")

    def test_a_table_that_is_restored_from_a_backup_shows_nothing_erased(self, operator, database, rig, where):
        db = database[1]
        rig.put({name: entry(name, tenant=operator.name) | {"people": [name]} for name in ("ann", "bob")})
        operator.add(*where, *LINEAGE, "--yes")
        db.execute("CREATE TABLE backup AS TABLE chunks")
        operator.erase("ann")
        db.execute("TRUNCATE chunks, efface_erased_keys; INSERT INTO chunks TABLE backup")
        rows = db.execute("SELECT ticket, efface_keys FROM chunks").fetchall()
        assert [name for name, _ in operator.client.allowed(operator.name, lambda _: rows, keys=itemgetter(1))] == [
            "bob"
        ]
        assert "deleted 1 row" in operator("run", operator.name, "--once", "--check")
        assert tickets_in(rig) == ["bob"]

    def test_a_custodian_keeps_to_its_store_and_a_store_to_its_tenants(self, operator, server, database, rig, where):
        rig.put({"a": entry("a")})
        operator.add(*where, *LINEAGE[2:], "--yes")
        second = "add", f"{operator.name}-2", "--tenant", "another", *where, *LINEAGE[2:], "--yes"
        assert "delete the other's rows" in operator(*second, code=2)
        with rigs.new_database(server) as moved, rigs.table_rig(*moved):
            there = "--postgres", moved[0], *where[2:], *LINEAGE[2:], "--yes"
            assert "--replace" in operator.add(*there, code=2)
            operator.add(*there, "--replace")

    def test_a_running_purger_sees_that_only_the_table_was_replaced(self, operator, database, rig, where):
        rig.put({"a": entry("a", tenant=operator.name)})
        operator.add(*where, *LINEAGE, "--yes")
        database[1].execute("CREATE TABLE backup (LIKE chunks INCLUDING ALL); INSERT INTO backup TABLE chunks")
        operator.erase("ann")
        (purger := Purger(operator.client, operator.name, rig.open(FIELDS))).run_once()
        database[1].execute("DROP TABLE chunks; ALTER TABLE backup RENAME TO chunks")
        assert purger.run_once().deleted == 1

    @pytest.mark.parametrize("target", ["record", "subject"])
    def test_an_id_that_is_erased_in_a_case_that_the_table_ignores_is_a_fault(self, operator, database, where, target):
        db, ids = database[1], {"record": str(uuid.uuid4()).upper(), "subject": "ann"}
        db.execute("CREATE EXTENSION citext; CREATE TABLE chunks (ticket uuid PRIMARY KEY, people citext[])")
        operator.add(*where, *LINEAGE[2:6], "--yes")
        db.execute("INSERT INTO chunks VALUES (%s, '{Ann}'), (gen_random_uuid(), '{Bob}')", [ids["record"]])
        operator.client.erase(operator.name, Target(**{target: ids[target]}), allow_unknown_tenant=True)
        printed = operator("run", operator.name, "--once", code=5)
        assert "1 of the rows" in printed and "letter case" in printed
        operator("remove", operator.name, "--yes", "--abandon")

    @pytest.mark.parametrize("target", ["record", "subject"])
    def test_an_id_that_is_erased_in_mixed_case_is_a_fault_only_where_case_is_ignored(
        self, operator, database, where, target
    ):
        kinds = ("citext", "text") if target == "record" else ("text", "citext")
        (db := database[1]).execute(
            "CREATE EXTENSION citext; CREATE TABLE chunks (ticket {} PRIMARY KEY, people {})".format(*kinds)
        )
        operator.add(*where, *LINEAGE[2:6], "--yes")
        db.execute("INSERT INTO chunks VALUES ('mcann', 'bob'), ('other', 'MCann')")
        operator.client.erase(operator.name, "McAnn", Target(record="McAnn"), allow_unknown_tenant=True)
        until(lambda: operator.client.custodian(operator.name).tasks)
        printed = operator("run", operator.name, "--once", code=5)
        assert "1 of the rows" in printed and "letter case" in printed and ("mcann" in printed) == (target == "record")
        operator("remove", operator.name, "--yes", "--abandon")

    def test_a_delete_that_the_table_ignores_is_not_confirmed(self, operator, database, rig, where):
        rig.put({"a": entry("a", tenant=operator.name)})
        operator.add(*where, *LINEAGE, "--yes")
        database[1].execute("CREATE RULE keep AS ON DELETE TO chunks DO INSTEAD NOTHING")
        erasing, deadline = operator.client.erase(operator.name, "ann"), time.monotonic() + PATIENCE_S
        while not operator.client.custodian_work(operator.name).tasks:
            assert time.monotonic() < deadline
            time.sleep(0.1)
        assert "still found 1 erased row" in operator("run", operator.name, "--once", code=5)
        assert [each.name for each in operator.client.erasure(erasing.ids[0]).waiting_on] == [operator.name]
        assert "owes_work" in operator("remove", operator.name, "--yes", code=1)
        operator("remove", operator.name, "--yes", "--abandon")
        assert [store.outcome for store in erasing.wait(PATIENCE_S)[0].outside] == ["abandoned"]


def test_files_are_not_called_reclaimed_while_an_old_snapshot_can_see_the_rows(database, rig, monkeypatch):
    (store := rig.open(FIELDS)).prepare()
    rig.put({name: entry(name) for name in "ab"})
    with psycopg.connect(database[0]) as reader, monkeypatch.context() as patched:
        reader.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        store.delete(store.page(None).rows[:1])
        patched.setattr(postgres_files, "_OLD_READERS", "SELECT 0 * length($1)")  # as for a standby, which is unlisted
        assert not store.reclaim()
    assert store.reclaim()


@pytest.mark.parametrize(
    "sampling",
    [
        "CREATE INDEX ON chunks (lower(ticket)) WHERE name = 'a'; ANALYZE chunks",
        "ANALYZE chunks; ALTER TABLE chunks ALTER ticket SET STATISTICS 0",
    ],
)
def test_files_are_not_called_reclaimed_while_old_samples_stay(database, rig, sampling):
    (store := rig.open(FIELDS)).prepare()
    rig.put({name: entry(name) for name in "ab"})
    database[1].execute(sampling)
    store.delete(store.page(None).rows[:1])
    assert not store.reclaim()


def test_the_databases_statement_timeout_cancels_no_rewrite(database, rig):
    rig.put({"a": entry("a")})
    database[1].execute(f"""
        CREATE FUNCTION slow(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT $1 FROM pg_sleep(1.1)';
        CREATE INDEX ON chunks (slow(name)); ALTER DATABASE {database[1].info.dbname} SET statement_timeout = '1s'
    """)
    (store := rig.open(FIELDS)).prepare()
    assert store.reclaim()


def test_a_purge_waits_for_a_transaction_that_has_passed_the_trigger(database, rig, monkeypatch):
    (store := rig.open(FIELDS)).prepare()
    with psycopg.connect(database[0]) as writer, monkeypatch.context() as patched:
        writer.execute("INSERT INTO chunks (name, efface_keys) VALUES ('late', %s)", [[key(7)]])
        patched.setattr(postgres, "WRITERS_S", 0)
        assert store.bar(frozenset([key(7)]))
        with pytest.raises(StoreError, match="has stayed open"):
            store.settle()
    store.settle()


def test_a_purge_waits_for_no_transaction_that_began_later(database, rig, monkeypatch):
    (store := rig.open(FIELDS)).prepare()
    with psycopg.connect(database[0]) as first, psycopg.connect(database[0]) as second:
        first.execute("INSERT INTO chunks (name) VALUES ('first')")

        def overlap(*_):
            second.execute("INSERT INTO chunks (name) VALUES ('second')")
            first.commit()

        monkeypatch.setattr(postgres, "WAIT_S", 0)
        monkeypatch.setattr(postgres.log, "warning", overlap)
        store.settle()
        assert len(store.page(None).rows) == 1


@pytest.mark.parametrize("level", ["REPEATABLE READ", "SERIALIZABLE"])
def test_the_trigger_refuses_a_key_that_was_barred_after_the_writers_snapshot(database, rig, level):
    (store := rig.open(FIELDS)).prepare()
    with psycopg.connect(database[0]) as writer:
        writer.execute(f"SET TRANSACTION ISOLATION LEVEL {level}; SELECT FROM chunks")
        store.bar(frozenset([key(7)]))
        for name in "ab":
            writer.execute("INSERT INTO chunks (name, efface_keys) VALUES (%s, %s)", [name, [key(8), None]])
        with pytest.raises(psycopg.errors.CheckViolation):
            writer.execute("INSERT INTO chunks (name, efface_keys) VALUES ('late', %s)", [[key(7)]])


def test_a_trigger_that_has_gone_is_made_again_and_one_that_is_disabled_bars_nothing(database, rig):
    (store := rig.open(FIELDS)).prepare()
    database[1].execute("DROP TRIGGER efface_refuse_erased ON chunks; DROP TABLE efface_notes, efface_erased_keys")
    assert store.load_note() is None and store.bar(frozenset([key(7)]))
    with pytest.raises(psycopg.errors.CheckViolation):
        rig.put({"a": entry("a", key(7))})
    database[1].execute("ALTER TABLE chunks DISABLE TRIGGER USER")
    assert not store.bar(frozenset())


def test_no_setting_outlasts_a_call_and_none_is_needed_from_an_earlier_one(database, rig):
    url, db, role = *database, f"r{secrets.token_hex(4)}"
    rig.open(FIELDS).prepare()
    db.execute(f"CREATE ROLE {role} LOGIN; GRANT SELECT ON chunks TO {role}")
    with closing(postgres.PostgresTable(url.replace("app@", f"{role}@"), "chunks", FIELDS)) as store:
        store.reclaim()
        [pooled] = store._idle
        assert not pooled.execute("SELECT name FROM pg_settings WHERE source = 'session'").fetchall()
        db.execute("ALTER TABLE chunks ENABLE ROW LEVEL SECURITY")
        with pytest.raises(StoreError, match="row-level security"):
            store.page(None)


def test_a_frozen_server_fails_the_call_and_the_next_one_connects_anew(rig, monkeypatch):
    (store := rig.open(FIELDS)).prepare()
    os.kill(backend := store._idle[0].info.backend_pid, signal.SIGSTOP)
    try:
        with monkeypatch.context() as patched, pytest.raises(StoreError):
            patched.setattr(postgres, "READ_S", 0.1)
            store.page(None)
    finally:
        os.kill(backend, signal.SIGCONT)
    assert store.page(None).rows == []


def test_a_standby_is_neither_dialled_nor_believed():
    with (
        servers.postgres() as own,
        closing(postgres.PostgresTable(own.url, "t", Fields(tenant="t", sources="s"))) as store,
    ):
        with psycopg.connect(own.url) as db:
            db.execute("CREATE TABLE t (s jsonb PRIMARY KEY, efface_keys text[])")
        own.process.kill()
        (own.folder / "standby.signal").touch()
        (own.folder / "standby.signal").chmod(0o666)
        own.process.start()
        with pytest.raises(StoreError, match="read-only"):
            store.page(None)
        store._url = own.url  # as a pooler that hides which server answers
        with pytest.raises(StoreError, match="a standby has answered"):
            store.page(None)


def test_pages_follow_a_primary_key_whose_operators_are_off_the_search_path(database, rig):
    database[1].execute("CREATE SCHEMA x; CREATE EXTENSION citext SCHEMA x")
    database[1].execute("ALTER TABLE chunks ALTER name TYPE x.citext")
    rig.open(FIELDS).prepare()
    rig.put(rows := {name: entry(name) for name in ("Z", *(f"a{number}" for number in range(rig.page_rows)))})
    assert tickets_in(rig) == sorted(rows)


def test_the_fingerprint_is_of_the_table_that_the_name_leads_to(database, rig):
    def fingerprint(path, table):
        with closing(postgres.PostgresTable(f"{database[0]}?options=-csearch_path%3D{path}", table, FIELDS)) as store:
            return store.fingerprint

    database[1].execute("CREATE SCHEMA us; CREATE TABLE us.chunks (LIKE chunks INCLUDING ALL)")
    assert fingerprint("public", "chunks") != fingerprint("us", "chunks") == fingerprint("public", "us.chunks")


def test_a_change_of_another_column_stops_neither_a_label_nor_a_deletion(database, rig):
    (store := rig.open(FIELDS)).prepare()
    rig.put({name: entry(name) for name in "ab"})
    first, second = store.page(None).rows
    database[1].execute("UPDATE chunks SET body = 'seen once more'")
    assert store.delete([second]) == 0
    assert store.label([replace(first, keys=[key(1)])]) == store.delete([replace(second, version=None)]) == 1


def test_a_role_that_cannot_replace_an_earlier_trigger_goes_on_and_says_that_it_bars_nothing(database, rig):
    url, db, role = *database, f"r{secrets.token_hex(4)}"
    rig.open(FIELDS).prepare()
    db.execute("UPDATE pg_proc SET prosrc = prosrc || ' ' WHERE starts_with(proname, 'efface_refuse')")
    db.execute(f"CREATE ROLE {role} LOGIN; GRANT SELECT, INSERT ON ALL TABLES IN SCHEMA public TO {role}")
    with closing(postgres.PostgresTable(url.replace("app@", f"{role}@"), "chunks", FIELDS)) as store:
        assert not store.bar(frozenset([key(7)]))
    with pytest.raises(psycopg.errors.CheckViolation):
        rig.put({"a": entry("a", key(7))})


@pytest.mark.parametrize("kind", ["STORED", "VIRTUAL"])
def test_a_generated_tenant_is_barred_or_the_table_says_that_it_is_not(database, rig, kind):
    database[1].execute(f"ALTER TABLE chunks ADD made text GENERATED ALWAYS AS (tenant || '!') {kind}")
    (store := rig.open(replace(FIELDS, tenant_field="made"))).prepare()
    assert store.bar(frozenset([tenant_key("gone!")])) and store.can_be_bypassed == (kind == "VIRTUAL")
    rig.put({"a": entry("a", key(1))})
    if not store.can_be_bypassed:
        with pytest.raises(psycopg.errors.CheckViolation):
            rig.put({"b": entry("b", key(2), tenant="gone")})


def test_a_renamed_tenant_column_stops_only_the_writes_of_erased_keys(database, rig):
    (store := rig.open(FIELDS)).prepare()
    store.bar(frozenset([key(7)]))
    database[1].execute("ALTER TABLE chunks RENAME tenant TO other")
    rig.put({"a": {"efface_keys": [key(1)]}})
    with pytest.raises(psycopg.errors.CheckViolation):
        rig.put({"b": {"efface_keys": [key(7)]}})


def test_a_revision_may_be_a_whole_number_in_double_precision(database, rig):
    database[1].execute("ALTER TABLE chunks ALTER revision TYPE float8")
    (store := rig.open(FIELDS)).prepare()
    rig.put({"a": entry("a") | {"revision": 2**53 - 1}})
    assert store.page(None).rows[0].sources[0]["revision"] == 2**53 - 1


@pytest.mark.parametrize("kind", ["timestamptz", "timestamp", "text"])
def test_a_revision_that_is_a_time_counts_as_its_microseconds_in_any_zone_of_the_server(database, rig, kind):
    (db := database[1]).execute(f"""
        ALTER TABLE chunks ALTER revision TYPE {kind} USING NULL;
        ALTER DATABASE {db.info.dbname} SET timezone = 'Asia/Tokyo'
    """)
    (store := rig.open(FIELDS)).prepare()
    rig.put({"a": entry("a") | {"revision": "2026-03-03 10:00:00.000001Z"}, "b": entry("b") | {"revision": "infinity"}})
    timed, endless = store.page(None).rows
    assert timed.sources[0]["revision"] == 1772532000 * 10**6 + 1 and "no ISO time" in endless.doubt
    assert store.delete([timed]) == 1


def test_a_partition_shares_rows_with_its_parent_and_not_with_its_sibling(database):
    database[1].execute("""
        CREATE TABLE whole (id text PRIMARY KEY, s jsonb) PARTITION BY LIST (id);
        CREATE TABLE a PARTITION OF whole FOR VALUES IN ('a'); CREATE TABLE b PARTITION OF whole DEFAULT
    """)

    def opened(name):
        return closing(postgres.PostgresTable(database[0], name, Fields(tenant=name, sources="s")))

    with opened("whole") as whole, opened("a") as a, opened("b") as b:
        rivals = [rival_among(own, {"other": other.fingerprint}) for own, other in ((whole, a), (a, whole), (a, b))]
    assert rivals == ["other", "other", None]


def test_a_tenants_collation_may_ignore_case(database, rig):
    assert not (store := rig.open(FIELDS)).ignores_case()
    database[1].execute("""
        CREATE COLLATION blind (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        ALTER TABLE chunks ALTER tenant TYPE text COLLATE blind
    """)
    assert store.ignores_case()


def test_a_table_that_gains_an_heir_is_refused(database, rig):
    (store := rig.open(FIELDS)).prepare()
    database[1].execute("CREATE TABLE heir () INHERITS (chunks)")
    with pytest.raises(StoreError, match="inherit from"):
        store.page(None)


@pytest.mark.parametrize("action", ["CASCADE", "NO ACTION", "NO ACTION DEFERRABLE INITIALLY DEFERRED"])
def test_a_deletion_takes_no_other_row_with_it_and_waits_for_no_lock(database, rig, action):
    (store := rig.open(FIELDS)).prepare()
    key_of_parent = f"ADD parent text, ADD FOREIGN KEY (parent, part) REFERENCES chunks ON DELETE {action}"
    database[1].execute(f"ALTER TABLE chunks {key_of_parent}")
    rig.put({"a": entry("a"), "b": entry("b") | {"parent": "a"}, "c": entry("c")})
    rows = store.page(None).rows
    with pytest.raises(RowError, match="foreign key"):
        store.delete(rows[:1])
    with psycopg.connect(database[0]) as locker:
        locker.execute("SELECT FROM chunks WHERE name = 'c' FOR UPDATE")
        assert store.delete(rows) == 2


def test_a_row_with_a_nul_in_its_json_gets_keys_beside_a_trigger(database, rig):
    (store := rig.open(FIELDS)).prepare()
    rig.put({"a": entry("a")})
    database[1].execute(r"""
        ALTER TABLE chunks ADD raw json DEFAULT '"\u0000"';
        CREATE TRIGGER idle BEFORE UPDATE ON chunks FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()
    """)
    assert store.label([replace(row, keys=[key(1)]) for row in store.page(None).rows]) == 1


def test_the_tables_of_one_schema_are_prepared_at_once(database, rig):
    url, db = database
    stores = [postgres.PostgresTable(url, f"t{number}", FIELDS) for number in range(8)]
    for number, store in enumerate(stores):
        db.execute(f"CREATE TABLE t{number} (LIKE chunks INCLUDING ALL)")
        store.check()
    with ThreadPoolExecutor(len(stores)) as threads:
        list(threads.map(postgres.PostgresTable.prepare, stores))
    for store in stores:
        assert store.bar(frozenset())
        store.close()


def test_a_copy_of_a_database_does_not_inherit_its_claims(server, database, rig):
    url, db = database
    with closing(rig.open(FIELDS)) as first:
        first.prepare()
    db.execute(f"CREATE DATABASE {db.info.dbname}_copy TEMPLATE {db.info.dbname}")
    for address, rival in (f"{url}_copy", None), (url.replace("127.0.0.1", "localhost"), "first"):
        with closing(postgres.PostgresTable(address, "chunks", replace(FIELDS, tenant="b", tenant_field=None))) as own:
            assert rival_among(own, {"first": first.fingerprint}) == rival


def test_a_partitions_note_is_an_inner_one_of_its_parent_alone(database):
    url, db = database
    db.execute("""
        CREATE TABLE whole (ticket text PRIMARY KEY, tenant text, people text, revision int) PARTITION BY LIST (ticket);
        CREATE TABLE part PARTITION OF whole DEFAULT
    """)
    whole, part = (postgres.PostgresTable(url, name, FIELDS) for name in ("whole", "part"))
    with closing(whole), closing(part):
        for store in whole, part:
            assert not whole.inner_note()
            whole.prepare()
            store.save_note("note")
        assert "'part'" in whole.inner_note() and not part.inner_note()


def test_a_label_lets_no_trigger_change_another_column(database, rig):
    url, db, role = *database, f"r{secrets.token_hex(4)}"
    (store := rig.open(FIELDS)).prepare()
    rig.put({"a": entry("a")})
    db.execute(f"""
        CREATE FUNCTION bump() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.revision = 4; RETURN NEW; END';
        CREATE TRIGGER bump BEFORE UPDATE ON chunks FOR EACH ROW EXECUTE FUNCTION bump();
        CREATE ROLE {role} LOGIN; GRANT SELECT, UPDATE ON chunks TO {role}
    """)
    labelled = [replace(row, keys=[key(1)]) for row in store.page(None).rows]
    with closing(postgres.PostgresTable(url.replace("app@", f"{role}@"), "chunks", FIELDS)) as plain:
        with pytest.raises(RowError, match="changes the column 'revision'"):
            plain.label(labelled)
        assert store.label(labelled) == 1
        assert db.execute("SELECT revision, efface_keys FROM chunks").fetchall() == [(3, [key(1)])]
        db.execute("UPDATE chunks SET efface_keys = NULL")
        assert plain.label([replace(row, keys=[key(1)]) for row in plain.page(None).rows]) == 1


@pytest.mark.parametrize(
    ("kind", "value"),
    [
        *((kind, "Ab") for kind in ("char(9)", "padded", "varchar(9)", "citext", "choice")),
        *((kind, "12") for kind in ("int", "bigint", "numeric(9, 0)")),
        ("uuid", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"),
    ],
)
def test_ordinary_types_are_read_as_the_application_spells_them(database, kind, value):
    url, db = database
    db.execute(f"""
        CREATE EXTENSION citext; CREATE DOMAIN padded AS char(9); CREATE TYPE choice AS ENUM ('Ab');
        CREATE TABLE t (t {kind} PRIMARY KEY, people {kind}[]); INSERT INTO t VALUES ('{value}', '{{{value}, NULL}}')
    """)
    with closing(postgres.PostgresTable(url, "t", Fields(tenant_field="t", record="t", subjects=("people",)))) as store:
        store.prepare()
        [row] = store.page(None).rows
        assert (row.tenant, row.sources) == (value, [{"id": value, "subjects": [value], "revision": None}])
        store.bar(frozenset([tenant_key(value)]))
        with pytest.raises(psycopg.errors.CheckViolation):
            db.execute("UPDATE t SET efface_keys = '{any}'")
        assert store.delete([row]) == 1


def test_a_role_that_sees_only_some_rows_or_does_not_own_the_table_proves_nothing(database, rig):
    url, db, role = *database, f"r{secrets.token_hex(4)}"
    rig.open(FIELDS).prepare()
    rig.put({"a": entry("a")})
    db.execute(f"CREATE ROLE {role} LOGIN; GRANT SELECT, UPDATE, DELETE ON chunks TO {role}")
    with closing(postgres.PostgresTable(url.replace("app@", f"{role}@"), "chunks", FIELDS)) as store:
        assert not store.reclaim()
        db.execute("ALTER TABLE chunks ENABLE ROW LEVEL SECURITY")
        with pytest.raises(StoreError, match="row-level security"):
            store.page(None)


def test_a_partitioned_table_with_odd_names_and_rows_of_several_sources(database):
    url, db = database
    db.execute("""
        CREATE SCHEMA "My %s"; CREATE TABLE "My %s"."a {b}" (
            key uuid DEFAULT gen_random_uuid(), at timestamptz DEFAULT now(), "made ""from" jsonb, PRIMARY KEY (at, key)
        ) PARTITION BY HASH (key);
        CREATE TABLE even PARTITION OF "My %s"."a {b}" FOR VALUES WITH (MODULUS 2, REMAINDER 0);
        CREATE TABLE odd PARTITION OF "My %s"."a {b}" FOR VALUES WITH (MODULUS 2, REMAINDER 1);
        INSERT INTO "My %s"."a {b}" ("made ""from") SELECT '[{"id": "r", "subjects": ["ann"]}]'
        FROM generate_series(1, 64)
    """)
    with closing(postgres.PostgresTable(url, '"My %s"."a {b}"', Fields(tenant="t", sources='made "from'))) as store:
        store.prepare()
        rows = store.page(None).rows
        assert rows[0].sources == [{"id": "r", "subjects": ["ann"]}]
        store.label([replace(row, keys=[key(number)]) for number, row in enumerate(rows)])
        assert store.delete(store.reread(rows[:5])) == 5
        assert len(store.page(rows[9].id).rows) == 54
        assert store.reclaim()


@pytest.mark.parametrize(
    ("table", "cause"),
    [
        ("absent", "no table"),
        ("keyless", "no primary key"),
        ("clashing", "need text"),
        ("dated", "'a' is date"),
        ("a; DROP TABLE b", "no table|syntax"),
    ],
)
def test_an_unfit_table_is_refused_with_the_cause(database, table, cause):
    url, db = database
    db.execute("CREATE TABLE keyless (a text); CREATE TABLE clashing (a text PRIMARY KEY, efface_keys int)")
    db.execute("CREATE TABLE dated (a date PRIMARY KEY)")
    with pytest.raises(StoreError, match=cause):
        postgres.PostgresTable(url, table, Fields(tenant="t", record="a", subjects=("a",))).prepare()


def test_the_example_goes_from_a_table_to_a_certificate(database):
    script = Path(__file__).parents[2] / "examples/pgvector_erasure.py"
    printed = subprocess.run(
        [sys.executable, script, database[0]], stdout=subprocess.PIPE, text=True, check=True
    ).stdout
    before, after = printed.split("erased ada@example.com")
    assert "nearest: I was charged twice. | My card ends in 4242." in before
    assert "nearest: Please refund the fee. | The invoice is missing." in after
    for line in "T-5 is refused", "left in the table: T-2 T-3 T-4", "valid: erasure", "tickets-db attested (physical)":
        assert line in after


@pytest.mark.parametrize(
    ("change", "is_hidden"),
    [
        ("people = people || 'cy'::text", True),
        ("cc = 'cy'", True),
        ("ticket = 'b'", True),
        ("""made_of = '[{"id": "a", "subjects": ["ann", "cy"]}]'""", True),
        ("""made_of = '[{"id": "a", "subjects": ["ann"], "revision": 4}]'""", False),
        ("people = people || 'cy'::text, efface_keys = efface_keys", False),
        ("people = '{bob,NULL}', cc = 'ann', revision = 4, body = 'other'", False),
    ],
)
def test_a_row_that_gains_a_person_or_a_record_without_its_keys_gets_one_that_no_gate_allows(
    database, rig, change, is_hidden
):
    db, fields = database[1], replace(FIELDS, subjects=("people", "cc"))
    db.execute("""ALTER TABLE chunks ADD cc text, ADD made_of json DEFAULT '[{"id": "a", "subjects": ["ann"]}]'""")
    rig.open(Fields(tenant="acme", sources="made_of") if "made_of" in change else fields).prepare()
    rig.put({"a": entry("a", key(1))})
    assert db.execute(f"UPDATE chunks SET {change} RETURNING efface_keys").fetchall() == [
        ([key(1)] + ["changed"] * is_hidden,)
    ]
    db.execute("ALTER TABLE chunks DROP cc, DROP made_of; UPDATE chunks SET body = 'no write is stopped'")


def test_the_triggers_work_on_in_a_session_that_outlasts_a_change_of_type(database, rig):
    (store := rig.open(FIELDS)).prepare()
    store.bar(frozenset([tenant_key("gone")]))
    for _ in range(2):
        rig.put({"a": entry("a", key(1))})
    (db := database[1]).execute("ALTER TABLE chunks ALTER tenant TYPE varchar, ALTER ticket TYPE varchar")
    assert db.execute("UPDATE chunks SET ticket = 'b' RETURNING efface_keys").fetchall() == [([key(1), "changed"],)]
    rig.put({"b": entry("b", key(2))})
    with pytest.raises(psycopg.errors.CheckViolation):
        rig.put({"c": entry("c", key(3), tenant="gone")})


def test_a_row_is_marked_in_the_role_of_a_subscriptions_worker(database, rig):
    rig.open(FIELDS).prepare()
    rig.put({"a": entry("a", key(1))})
    (db := database[1]).execute("SET session_replication_role = replica")
    assert db.execute("UPDATE chunks SET people = '{cy}' RETURNING efface_keys").fetchall() == [([key(1), "changed"],)]


@pytest.mark.parametrize("trigger", ["~efface_mark", "~efface_mark_undo"])
def test_a_marking_trigger_that_was_dropped_is_renewed(database, rig, trigger):
    (store := rig.open(FIELDS)).prepare()
    (db := database[1]).execute(f'DROP TRIGGER "{trigger}" ON chunks')
    assert store.bar(frozenset()) and db.execute("SELECT FROM pg_trigger WHERE tgname = %s", [trigger]).rowcount


_COPYING = """
ALTER TABLE chunks ADD cc text;
CREATE FUNCTION copy() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.cc = person_in(NEW.found); RETURN NEW; END';
CREATE TRIGGER {} BEFORE INSERT OR UPDATE ON chunks FOR EACH ROW EXECUTE FUNCTION copy()
"""
_GENERATING = "ALTER TABLE chunks ADD cc text GENERATED ALWAYS AS {}"


@pytest.mark.parametrize(
    "deriving",
    [
        *map(_COPYING.format, ["a_first", "zz_last"]),
        *map(_GENERATING.format, ["(person_in(found)) STORED", "(found #>> '{cc}') VIRTUAL"]),
    ],
    ids=["first trigger", "last trigger", "stored", "virtual"],
)
def test_a_row_is_marked_if_a_trigger_or_a_generated_column_adds_the_person(database, rig, deriving):
    def keys_after(change):
        return db.execute(f"UPDATE chunks SET {change} RETURNING efface_keys").fetchone()[0]

    (db := database[1]).execute("""
        ALTER TABLE chunks ADD found jsonb DEFAULT '{"cc": "cy"}';
        CREATE FUNCTION person_in(jsonb) RETURNS text IMMUTABLE RETURN $1->>'cc'
    """)  # PL/pgSQL has a variable of that column's name
    db.execute(deriving)
    (store := rig.open(replace(FIELDS, subjects=("people", "cc")))).prepare()
    rig.put({"a": entry("a", key(1))})
    assert keys_after("""found = '{"cc": "cy", "more": 1}'""") == [key(1)]
    assert keys_after("""found = '{"cc": "di"}', efface_keys = efface_keys""") == [key(1)]
    assert keys_after("""found = '{"cc": "ed"}'""") == [key(1), "changed"]
    assert store.label([replace(row, keys=[key(1)]) for row in store.marked_page(None).rows]) == 1
    assert keys_after("found = NULL") == [key(1)]


def test_a_marking_trigger_that_a_rename_has_outdated_marks_every_update_until_it_is_renewed(database, rig):
    def keys_after(change):
        return db.execute(f"UPDATE chunks SET {change} RETURNING efface_keys").fetchone()[0]

    (db := database[1]).execute(_GENERATING.format("(lower(body)) STORED"))
    (store := rig.open(replace(FIELDS, subjects=("people", "cc")))).prepare()
    rig.put({"a": entry("a", key(1))})
    db.execute("ALTER TABLE chunks RENAME body TO address")
    assert keys_after("address = 'Cy', efface_keys = efface_keys") == [key(1)]
    assert keys_after("address = 'Di'") == [key(1), "changed"]
    assert store.bar(frozenset()) and store.label([replace(store.marked_page(None).rows[0], keys=[key(1)])])
    assert keys_after("revision = 4") == [key(1)]


def test_the_marking_trigger_is_renewed_when_a_generated_column_has_another_expression(database, rig):
    def version():
        return db.execute("SELECT xmin::text FROM pg_proc WHERE starts_with(proname, 'efface_mark')").fetchall()

    (db := database[1]).execute(_GENERATING.format("(ticket || '!') STORED"))
    (store := rig.open(replace(FIELDS, subjects=("people", "cc")))).prepare()
    rig.put({"a": entry("a", key(1))})
    first = version()
    assert store.bar(frozenset()) and version() == first
    db.execute("ALTER TABLE chunks ALTER cc SET EXPRESSION AS (lower(body))")
    assert store.bar(frozenset())
    assert db.execute("UPDATE chunks SET body = 'Cy' RETURNING efface_keys").fetchall() == [([key(1), "changed"],)]
