"""The adapter for Valkey, on a real server."""

import pytest
import valkey
from msgspec.structs import replace

from efface.outside.conformance import FIELDS, Conformance, entry, key
from tests.outside import rigs, servers
from tests.outside.journeys import Journeys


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


def test_a_label_keeps_an_entrys_time_to_live_and_what_is_no_hash_is_reported(server, rig):
    store = rig.open(FIELDS)
    store.put("a", entry("a"), [key(1)], ttl_s=10_000)
    store.label([replace(row, keys=[key(2)]) for rows in store.pages() for row in rows])
    with valkey.Valkey.from_url(server.url) as db:
        assert db.ttl(f"{rigs.PREFIX}a") > 0
        db.set(f"{rigs.PREFIX}b", "plain text")
    assert {row.tenant: row.keys for rows in store.pages() for row in rows} == {"acme": [key(2)], None: []}


def test_a_cursor_of_another_run_of_the_server_begins_the_scan_again(rig):
    assert rig.open(FIELDS).page("earlier 77").next.endswith(" 0")
