"""A store keeps no sign of another custodian, or of a write, so a purger may delete a living row."""

from contextlib import closing

from opensearchpy import OpenSearch
from valkey import Valkey

from efface.outside import Fields
from efface.outside.opensearch import OpenSearchIndex
from efface.outside.valkey import ValkeyCache
from tests.known_bugs.marks import known_bug
from tests.outside import rigs, servers

FIRST, SECOND = (Fields(tenant=tenant, record="ticket", subjects=("person",)) for tenant in "ab")


@known_bug("respelled_address_hides_overlap")
def test_an_overlap_is_seen_under_another_name_of_the_host_by_a_user_who_is_kept_to_a_prefix():
    with (
        servers.valkey_server("--user", "default", "on", "nopass", "~*a:*", "+@all") as server,
        closing(ValkeyCache(server.url, "a:", FIRST)) as first,
        closing(ValkeyCache(server.url.replace("127.0.0.1", "localhost"), "a:", SECOND)) as second,
    ):
        first.prepare()
        assert second.rival_among({"first": first.fingerprint})


@known_bug("upgraded_custodians_overlap")
def test_two_upgraded_custodians_with_the_same_first_index_are_told_apart():
    with servers.opensearch() as server, OpenSearch(server.url, timeout=120) as db:
        db.indices.create(index="t10_a", body={"mappings": {"_meta": {"efface": rigs.OLD_NOTE}}})
        db.indices.create(index="t1_a")
        with closing(OpenSearchIndex(server.url, "t1*", FIRST)) as wide:
            assert wide.inner_note()


@known_bug("purger_deletes_republished_entry")
def test_an_entry_with_no_keys_that_is_rewritten_byte_for_byte_is_judged_anew():
    with servers.valkey_server() as server, Valkey.from_url(server.url) as db:
        db.hset("a:1", mapping=(entry := {"ticket": "1", "person": "ann"}))
        with closing(ValkeyCache(server.url, "a:", FIRST)) as store:
            judged = store.reread(store.page(None).rows)
            db.hset("a:1", mapping=entry)
            assert store.delete(judged) == 0
