"""The adapter for Valkey, on a real server."""

from contextlib import closing
from unittest import mock

import pytest
import valkey
from msgspec.structs import replace

from efface.outside import Fields, Purger, RowError, StoreError, valkey_copies
from efface.outside.conformance import FIELDS, Conformance, entry, key
from efface.outside.valkey import ValkeyCache
from efface.outside.valkey_copies import search_indexes
from tests.outside import rigs, servers
from tests.outside.journeys import LINEAGE, Journeys, tickets_in
from tests.snapshots.living import until


@pytest.fixture(scope="module")
def server():
    with servers.valkey_server() as running:
        yield running


@pytest.fixture
def rig(server):
    with rigs.cache_rig(server) as made:
        yield made


class TestConformance(Conformance):
    pass


class TestJourneys(Journeys):
    @pytest.fixture
    def where(self, server):
        return "--valkey", server.url, "--prefix", rigs.PREFIX

    @pytest.mark.parametrize(
        ("first", "second", "is_wiped"), [("1", "10", True), ("10", "1", False), ("10", "1", True)]
    )
    def test_a_prefix_that_overlaps_another_tenants_is_refused(self, operator, server, first, second, is_wiped):
        def add(end, code):
            name, fields = operator.name + end.strip(":"), ("--record", "ticket", "--subject", "people")
            where = "--valkey", server.url, "--prefix", operator.name + end
            return operator("add", name, "--tenant", name, *where, *fields, "--yes", code=code)

        add(first, 0)
        if is_wiped:
            with valkey.Valkey.from_url(server.url) as db:
                db.flushall()
                db.hset(f"{operator.name}10:a", mapping={"ticket": "a", "people": "ann"})
        assert "under other tenants" in add(second, 2)
        if is_wiped:
            assert "Run each one's purger" in add("2", 5)
            operator("run", operator.name + first, "--once")
        add("2", 0)

    def test_the_wider_of_two_upgraded_custodians_deletes_none_of_the_others_entries(self, operator, server):
        client, wide, narrow = operator.client, operator.name, f"{operator.name}0"
        where = "--valkey", server.url, "--prefix", wide, "--record", "ticket", "--subject", "people", "--yes"

        def purge(name):
            fields = Fields(tenant=name, record="ticket", subjects=("people",))
            with closing(ValkeyCache(server.url, name, fields)) as store:
                Purger(client, name, store).run_once()

        with valkey.Valkey.from_url(server.url) as db:
            for name in wide, narrow:
                client.put_custodian(name, [name])
                db.set(f"efface:note:{name}", rigs.OLD_NOTE)
            db.hset(f"{narrow}:a", mapping={"ticket": "a", "people": "ann"})
            client.erase(wide, "ann", allow_unknown_tenant=True)
            with pytest.raises(StoreError, match="another custodian has some of these rows"):
                purge(wide)
            assert "is not known" in operator.add(*where, "--replace", code=5)
            purge(narrow)
            assert "under other tenants" in operator.add(*where, "--replace", code=2)
            assert db.exists(f"{narrow}:a")

    @pytest.mark.parametrize("claims", ["lost", "off limits"])
    def test_a_custodian_is_refused_while_another_tenants_may_be_on_its_server(self, operator, claims):
        def add(end, url, prefix, *more, code=0):
            name, fields = operator.name + end, ("--record", "ticket", "--subject", "people", "--yes")
            return operator(
                "add", name, "--tenant", name, "--valkey", url, "--prefix", prefix, *fields, *more, code=code
            )

        user = "--user", "default", "on", "nopass", "~*" if claims == "lost" else "~*[ab]:*", "+@all"
        with servers.valkey_server(*user) as own, valkey.Valkey.from_url(own.url) as db:
            add("first", own.url, "a:")
            add("beside", own.url, "b:")
            if claims == "lost":
                db.flushall()
            db.hset("a:1", mapping={"ticket": "1", "people": "ann"})
            operator.client.erase(f"{operator.name}second", "ann", allow_unknown_tenant=True)
            assert "--apart" in add("second", own.url.replace("127.0.0.1", "localhost"), "a:", code=5)
            add("first", own.url, "a:")
            with servers.valkey_server() as other:
                add("second", other.url, "a:", "--apart")
            assert db.exists("a:1")

    def test_a_deleted_records_entry_goes_without_the_command_hgetall(self, operator, server, rig):
        with valkey.Valkey.from_url(server.url) as db:
            db.execute_command("ACL", "SETUSER", "purger", "on", ">pw", "~*", "+@all", "-hgetall")
        rig.put({"a": entry("a", tenant=operator.name)})
        operator.client.put_records(operator.name, [{"id": "a", "deleted": True}])
        operator.add("--valkey", server.url.replace("//", "//purger:pw@"), "--prefix", rigs.PREFIX, *LINEAGE, "--yes")
        assert not tickets_in(rig)

    def test_a_server_that_has_lost_everything_is_told_the_erased_keys_again(self, operator, server, rig, where):
        operator.add(*where, *LINEAGE, "--yes")
        results = operator.client.register(operator.name, [{"id": who, "subjects": [who]} for who in ("ann", "bob")])
        operator.erase("ann")
        with valkey.Valkey.from_url(server.url) as db:
            db.delete(*db.keys("efface:*"))
        operator("run", operator.name, "--once")
        assert [rig.open(FIELDS).put("a", entry("a"), [result.key]) for result in results] == [False, True]


def test_a_label_keeps_an_entrys_time_to_live_and_what_is_no_hash_is_reported(server, rig):
    store = rig.open(FIELDS)
    store.renew_bars()()
    store.put("a", entry("a"), [key(1)], ttl_s=10_000)
    store.label([replace(row, keys=[key(2)]) for rows in store.pages() for row in rows])
    with valkey.Valkey.from_url(server.url) as db:
        assert db.ttl(f"{rigs.PREFIX}a") > 0
        db.set(f"{rigs.PREFIX}b", "plain text")
    assert {row.tenant: row.keys for rows in store.pages() for row in rows} == {"acme": [key(2)], None: []}


def test_a_cursor_of_another_run_of_the_server_begins_the_scan_again(rig):
    assert rig.open(FIELDS).page("earlier 77").next.endswith(" 0")


def test_put_refuses_keys_while_the_set_of_erased_ones_may_lack_some(server, rig):
    store = rig.open(FIELDS)
    with valkey.Valkey.from_url(server.url) as db:
        finish = store.renew_bars()
        db.delete(f"efface:erased:{rigs.PREFIX}")  # as an eviction does
        store.bar(frozenset([key(1)]))
        finish()
    assert store.lacks_bars()
    with pytest.raises(StoreError, match="may have forgotten"):
        store.put("a", entry("a"), [key(2)])
    store.renew_bars()()
    assert [store.put("a", entry("a"), [key(number)]) for number in (1, 2)] == [False, True]


def test_a_settled_deletion_is_in_the_snapshot_that_a_start_would_load(server, rig):
    rig.put({"a": entry("secret")})
    with valkey.Valkey.from_url(server.url) as db:
        db.save()
    assert b"secret" in (server.folder / "dump.rdb").read_bytes()
    (store := rig.open(FIELDS)).delete([row for rows in store.pages() for row in rows])
    store.settle()
    assert b"secret" not in (server.folder / "dump.rdb").read_bytes()


def test_a_user_without_info_puts_but_not_into_a_set_from_before_a_restart():
    with (
        servers.valkey_server("--user", "app", "on", ">pw", "~*", "+@all", "-@dangerous") as server,
        closing(ValkeyCache(server.url, "a:", FIELDS)) as purgers,
        closing(ValkeyCache(server.url.replace("//", "//app:pw@"), "a:", FIELDS)) as apps,
        valkey.Valkey.from_url(server.url) as db,
    ):
        for _ in range(2):
            with pytest.raises(StoreError, match="may have forgotten"):
                apps.put("a", entry("a"), [key(2)])
            finish = purgers.renew_bars()
            with pytest.raises(StoreError, match="may have forgotten"):
                apps.put("a", entry("a"), [key(2)])
            purgers.bar(frozenset([key(1)]))
            finish()
            assert [apps.put("a", entry("a"), [key(number)]) for number in (1, 2)] == [False, True]
            db.save()
            server.process.kill()
            server.process.start()
        purgers.renew_bars()()
        db.script_flush()
        assert purgers.lacks_bars()


@pytest.mark.parametrize(
    "settings", [("--rename-command", "SCRIPT", ""), ("--user", "default", "on", "nopass", "~*", "+@all", "-script")]
)
def test_keys_are_barred_without_the_command_script(settings):
    with servers.valkey_server(*settings) as server, closing(ValkeyCache(server.url, "a:", FIELDS)) as store:
        assert store.lacks_bars()
        finish = store.renew_bars()
        store.bar(frozenset([key(1)]))
        finish()
        assert not store.lacks_bars()
        assert [store.put("a", entry("a"), [key(number)]) for number in (1, 2)] == [False, True]


def test_a_full_server_is_purged_and_bars_keys():
    with servers.valkey_server() as server, rigs.cache_rig(server) as rig, valkey.Valkey.from_url(server.url) as db:
        rig.put({"a": entry("a")})
        db.config_set("maxmemory", 1)
        finish = (store := rig.open(FIELDS)).renew_bars()
        assert store.bar(frozenset([key(1)]))
        finish()
        [row] = [row for rows in store.pages() for row in rows]
        with pytest.raises(RowError, match="maxmemory"):
            store.label([replace(row, keys=[key(2)])])
        assert store.delete([row]) == 1
        store.save_note("note")
        store.settle()
        assert (store.load_note(), store.lacks_bars(), store.put("a", entry("a"), [key(1)])) == ("note", False, False)


def test_an_append_only_file_that_is_never_synced_is_rewritten():
    with servers.valkey_server("--appendonly", "yes", "--appendfsync", "no") as server, rigs.cache_rig(server) as rig:
        rig.put({"a": entry("secret")})
        (store := rig.open(FIELDS)).delete([row for rows in store.pages() for row in rows])
        store.settle()
        files = [path.read_bytes() for path in (server.folder / "appendonlydir").iterdir()]
        assert files and b"secret" not in b"".join(files)


@pytest.mark.parametrize(
    "settings", [("--rename-command", "BGSAVE", ""), ("--user", "default", "on", "nopass", "~*", "+@all", "-bgsave")]
)
def test_a_server_whose_snapshot_cannot_be_replaced_is_refused(settings):
    with servers.valkey_server(*settings) as server, rigs.cache_rig(server) as rig:
        rig.open(FIELDS).check()
        with valkey.Valkey.from_url(server.url) as db:
            db.save()
        with pytest.raises(StoreError, match="without BGSAVE"):
            rig.open(FIELDS).check()


def test_a_prefix_that_reaches_another_tenants_is_not_read_until_it_is_added_again(server, rig):
    def of_tenant(tenant):
        return closing(ValkeyCache(server.url, tenant, replace(FIELDS, tenant=tenant, tenant_field=None)))

    with of_tenant("t1") as wide, of_tenant("t10") as narrow:
        assert not any(wide.pages()) and not any(narrow.pages())
        with pytest.raises(StoreError, match="'t10' under other tenants"):
            wide.page(None)
        wide.prepare()
        assert not any(wide.pages())


def unkeyed(server, count):
    with valkey.Valkey.from_url(server.url) as db:
        for number in range(count):
            db.hset(f"{rigs.PREFIX}{number}", mapping={"ticket": number, "people": "ann"})


def reread(store):
    return store.reread([row for rows in store.pages() for row in rows])


@pytest.mark.parametrize("is_cut", [False, True])
def test_an_entry_with_no_keys_that_is_rewritten_byte_for_byte_is_judged_anew(server, rig, is_cut):
    unkeyed(server, 3)
    judged = reread(store := rig.open(FIELDS))
    if is_cut:
        with valkey.Valkey.from_url(server.url) as db:
            db.client_kill_filter(_type="normal")
    unkeyed(server, 1)
    assert [store.delete(judged), store.delete(judged)] == [0 if is_cut else 2, 0]
    assert store.delete(reread(store)) == (3 if is_cut else 1)


@pytest.mark.parametrize("command", ["watch", "multi", "exec"])
def test_an_entry_with_no_keys_that_cannot_be_watched_goes_only_if_it_is_erased(command):
    user = "--user", "default", "on", "nopass", "~*", "+@all", f"-{command}"
    with servers.valkey_server(*user) as server, rigs.cache_rig(server) as rig:
        unkeyed(server, 1)
        [row] = reread(store := rig.open(FIELDS))
        with pytest.raises(RowError, match="@transaction"):
            store.delete([row])
        assert store.delete([replace(row, version=None)]) == 1


def test_a_full_server_deletes_a_watched_entry():
    with servers.valkey_server() as server, rigs.cache_rig(server) as rig, valkey.Valkey.from_url(server.url) as db:
        unkeyed(server, 1)
        db.config_set("maxmemory", 1)
        assert (store := rig.open(FIELDS)).delete(reread(store)) == 1


def test_an_entry_whose_own_fields_have_expired_is_deleted_and_one_with_content_is_not(server, rig):
    (store := rig.open(FIELDS)).renew_bars()()
    with valkey.Valkey.from_url(server.url) as db:
        for name, more in ("expired", {}), ("written", {"text": "hers"}):
            store.put(name, entry(name) | more, [key(1)])
            db.execute_command("HEXPIREAT", rigs.PREFIX + name, 1, "FIELDS", len(entry(name)), *entry(name))
        store.check()
        assert [row.id for rows in store.pages() for row in rows] == [f"{rigs.PREFIX}written"]
        assert not db.exists(f"{rigs.PREFIX}expired")


def test_a_replica_that_has_lost_its_link_is_named_also_by_a_later_purger():
    with (
        servers.valkey_server("--repl-diskless-sync-delay", "0") as server,
        rigs.cache_rig(server) as rig,
        valkey.Valkey.from_url(server.url) as db,
    ):
        with servers.valkey_server("--replicaof", "127.0.0.1", server.url.rpartition(":")[2]):
            until(lambda: db.info()["connected_slaves"])
            assert rig.open(FIELDS).epoch() and rig.open(FIELDS).other_copies() == []
        until(lambda: not db.info()["connected_slaves"])
        count, store = db.getdel("efface:replicas"), rig.open(FIELDS)
        assert [copy.label for copy in store.other_copies()] == ["disconnected replica"]
        db.config_set("repl-backlog-ttl", 1)
        until(lambda: store.other_copies() == [])
        db.set("efface:replicas", count)
        assert [copy.label for copy in store.other_copies()] == ["disconnected replica"]


@pytest.mark.parametrize(
    ("fault", "label"),
    [("lags", "lagging replica"), ("is cut off", "disconnected replica"), ("is closed", "unlisted replicas")],
)
def test_a_replica_of_a_replica_is_named_unless_it_has_the_deletions(monkeypatch, fault, label):
    def replica_of(server):
        return servers.valkey_server(*at_once, "--replicaof", "127.0.0.1", server.url.rpartition(":")[2])

    at_once = "--repl-diskless-sync-delay", "0"
    with (
        servers.valkey_server(*at_once) as server,
        rigs.cache_rig(server) as rig,
        replica_of(server) as middle,
        replica_of(middle) as last,
        valkey.Valkey.from_url(middle.url) as between,
        valkey.Valkey.from_url(last.url) as db,
        servers.closed_port() as nowhere,
    ):
        rig.put({"a": entry("a")})
        until(db.dbsize)
        (store := rig.open(FIELDS)).epoch()
        assert store.other_copies() == []
        if fault == "lags":
            monkeypatch.setattr(valkey_copies, "CATCH_UP_S", 0)
            db.client_pause(60_000, all=False)
        elif fault == "is cut off":
            db.replicaof("127.0.0.1", nowhere)
            until(lambda: not between.info()["connected_slaves"])
        else:
            between.config_set("requirepass", "another")
        assert store.delete([row for rows in store.pages() for row in rows]) == 1
        store.settle()
        assert label in [copy.label for copy in rig.open(FIELDS).other_copies()]


def test_the_address_that_a_replica_announces_gets_no_password():
    purger = "--user", "purger", "on", ">secret", "~*", "+@all"
    with (
        servers.valkey_server("--repl-diskless-sync-delay", "0", *purger) as server,
        servers.valkey_server() as stranger,
        servers.valkey_server("--replica-announce-port", stranger.url.rpartition(":")[2]) as replica,
        valkey.Valkey.from_url(server.url) as db,
        valkey.Valkey.from_url(stranger.url) as other,
        valkey.Valkey.from_url(replica.url) as follower,
        closing(ValkeyCache(server.url.replace("//", "//purger:secret@"), rigs.PREFIX, FIELDS)) as store,
    ):
        other.config_set("requirepass", "another")
        follower.replicaof("127.0.0.1", server.url.rpartition(":")[2])
        until(lambda: db.info()["connected_slaves"])
        assert store.epoch() and [copy.label for copy in store.other_copies()] == ["unlisted replicas"]
        assert not {"cmdstat_auth", "cmdstat_hello"} & other.info("commandstats").keys()


@pytest.mark.parametrize("withheld", [(), ("-bgrewriteaof", "-bgsave")])
def test_the_files_of_a_server_are_rewritten_or_named(withheld):
    settings = "--appendonly", "yes", "--user", "default", "on", "nopass", "~*", "+@all", *withheld
    with servers.valkey_server(*settings) as server, rigs.cache_rig(server) as rig:
        rig.put({"a": entry("secret")})
        with valkey.Valkey.from_url(server.url) as db:
            db.save()
        (store := rig.open(FIELDS)).delete([row for rows in store.pages() for row in rows])
        store.settle()
        assert [copy.label for copy in store.expunge()] == ["append-only file", "snapshot file"] * bool(withheld)
        files = [server.folder / "dump.rdb", *(server.folder / "appendonlydir").iterdir()]
        assert sum(b"secret" in path.read_bytes() for path in files) == len(withheld)


def test_a_snapshot_from_before_a_restart_is_rewritten_too():
    with servers.valkey_server("--appendonly", "yes", "--save", "3600 1") as server, rigs.cache_rig(server) as rig:
        rig.put({"a": entry("secret")})
        with valkey.Valkey.from_url(server.url) as db:
            db.save()
        server.process.kill()
        server.process.start()
        (store := rig.open(FIELDS)).delete([row for rows in store.pages() for row in rows])
        store.settle()
        assert store.expunge() == [] and store.rewriting_s() > 0
        assert b"secret" not in (server.folder / "dump.rdb").read_bytes()


@pytest.mark.parametrize("settings", [("--rename-command", "BGREWRITEAOF", ""), ()])
def test_a_file_that_the_server_refuses_to_rewrite_is_named(settings):
    with servers.valkey_server("--appendonly", "yes", *settings) as server, rigs.cache_rig(server) as rig:
        (store := rig.open(FIELDS)).settle()
        (server.folder / "appendonlydir").rename(server.folder / "moved")
        (server.folder / "appendonlydir").touch()
        assert [copy.label for copy in store.expunge()] == ["append-only file"]


def test_a_search_index_over_the_prefix_is_named():
    """The test's server has no search module, so these are replies in the form of the module's manual."""
    prefixes = {b"all": [], b"wider": [b"x:", b"a"], b"narrower": [b"a:1"], b"apart": [b"b:"]}

    def execute(command, name=None):
        return list(prefixes) if command == "FT._LIST" else [b"index_definition", [b"prefixes", prefixes[name]]]

    db = mock.Mock(info=lambda _: {"modules": [{"name": "search"}]}, execute_command=execute)
    assert [copy.name for copy in search_indexes(db, "a:")] == ["all", "narrower", "wider"]
    assert [copy.label for copy in search_indexes(db, "a:")] == ["search index 1", "search index 3", "search index 4"]
