"""The adapter for Valkey, on a real server."""

import pytest
import valkey
from msgspec.structs import replace

from efface.outside import StoreError
from efface.outside.conformance import FIELDS, Conformance, entry, key
from tests.outside import rigs, servers
from tests.outside.journeys import LINEAGE, Journeys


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
