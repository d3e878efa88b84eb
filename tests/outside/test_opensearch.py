"""The adapter for OpenSearch, on a real server."""

from contextlib import closing

import pytest
from msgspec.structs import replace
from opensearchpy import OpenSearch

from efface.outside import Fields, RowError, StoreError
from efface.outside.conformance import FIELDS, Conformance, entry, key
from efface.outside.opensearch import OpenSearchIndex
from tests.outside import rigs, servers
from tests.outside.journeys import Journeys


@pytest.fixture(scope="module")
def server():
    with servers.opensearch() as running:
        yield running


@pytest.fixture
def rig(server):
    with rigs.index_rig(server) as made:
        yield made


class TestConformance(Conformance):
    pass


class TestJourneys(Journeys):
    @pytest.fixture
    def where(self, server):
        return "--opensearch", server.url, "--index", rigs.INDEX


def test_routed_documents_with_nested_fields_behind_an_alias(server):
    fields = Fields(tenant="t", record="about.id", subjects=("about.people.mail",), keys="about.keys")
    document = {"about": {"id": 7, "people": [{"mail": "ann"}, {"mail": "bob"}]}}
    with OpenSearch(server.url, timeout=120) as db, closing(OpenSearchIndex(server.url, "all", fields)) as store:
        for index in "old", "new":
            db.indices.create(index=index, body={"settings": {"number_of_shards": 2}, "aliases": {"all": {}}})
            db.index(index=index, id="same", body=document, params={"routing": index})
        store.prepare()
        rows = [row for rows in store.pages() for row in rows]
        assert [row.sources for row in rows] == [[{"id": "7", "subjects": ["ann", "bob"], "revision": None}]] * 2
        store.label([replace(row, keys=[key(number)]) for number, row in enumerate(rows)])
        assert store.delete(store.reread(rows[:1])) == 1
        assert [row.keys for row in store.reread(rows)] == [[key(1)]]


@pytest.fixture
def db(server):
    with OpenSearch(server.url, timeout=120) as client:
        yield client
        client.indices.delete(index="own*", params={"expand_wildcards": "open,closed"})


@pytest.fixture
def own(server, db):
    with closing(OpenSearchIndex(server.url, "own*", FIELDS)) as store:
        yield store


def rows_of(store):
    return [row for rows in store.pages() for row in rows]


def label_all(store):
    return store.label([replace(row, keys=[key(1)]) for row in rows_of(store)])


def test_an_alias_that_gains_a_filter_is_refused(server, db):
    db.index(index="own", body=entry("a"))
    db.indices.put_alias(index="own", name="acme")
    with closing(OpenSearchIndex(server.url, "acme", FIELDS)) as store:
        store.prepare()
        db.indices.put_alias(index="own", name="acme", body={"filter": {"term": {"tenant": "other"}}})
        for call in store.check, lambda: store.page(None):
            with pytest.raises(StoreError, match="has a filter"):
                call()


@pytest.mark.parametrize(
    ("body", "cause"),
    [
        ({"mappings": {"_source": {"excludes": ["body"]}}}, "not the whole document"),
        ({"mappings": {"_source": {"includes": ["ticket"]}}}, "not the whole document"),
        ({"mappings": {"_source": {"enabled": False}}}, "not the whole document"),
        ({"settings": {"final_pipeline": "stamp"}}, "final_pipeline"),
        ({"mappings": {"properties": {"cc": {"type": "text"}, "people": {"type": "alias", "path": "cc"}}}}, "`alias`"),
        ({"mappings": {"properties": {"cc": {"type": "text", "copy_to": "people"}, "people": {"type": "text"}}}}, "cc"),
        ({"mappings": {"properties": {"ticket": {"type": "double"}}}}, "`double`"),
    ],
)
def test_an_index_that_might_be_misread_or_damaged_is_refused(db, own, body, cause):
    db.indices.create(index="own", body=body)
    for call in own.check, lambda: own.page(None):
        with pytest.raises(StoreError, match=cause):
            call()


def test_a_multi_field_and_a_closed_index_are_refused(server, db, own):
    for index in "own1", "own2":
        db.index(index=index, body=entry("a"))
    with pytest.raises(StoreError, match="multi-field"):
        OpenSearchIndex(server.url, "own1", replace(FIELDS, subjects=("people.keyword",))).check()
    db.indices.close(index="own1")
    with pytest.raises(StoreError, match="own1 is closed"):
        rows_of(own)


def test_a_label_changes_neither_the_version_nor_the_spelling_of_a_document(db, own):
    source = b'{"ticket":"a","price":1.10,"big":1e400,"text":"\\u00e9\\n"'
    db.ingest.put_pipeline(id="count", body={"processors": [{"append": {"field": "passes", "value": 1}}]})
    db.indices.create(index="own", body={"mappings": {"dynamic": False}})
    db.index(index="own", id="a", body=source + b"\n}", params={"version": 7, "version_type": "external"})
    db.indices.put_settings(index="own", body={"default_pipeline": "count"})
    assert label_all(own) == 1
    stored = db.transport.get_connection().perform_request("GET", "/own/_source/a")[2]
    assert stored == f'{source.decode()},"efface_keys":["{key(1)}"]}}'
    db.index(index="own", id="a", body={}, params={"version": 8, "version_type": "external"})


def test_a_data_stream_is_labelled_and_purged_across_a_rollover(server, db):
    db.indices.put_index_template(name="stream", body={"index_patterns": ["stream"], "data_stream": {}})
    with closing(OpenSearchIndex(server.url, "stream", FIELDS)) as store:
        for name in "ab":
            db.index(index="stream", body=entry(name) | {"@timestamp": 0}, params={"op_type": "create"})
            db.indices.rollover(alias="stream")
        assert (label_all(store), store.delete(rows_of(store)), rows_of(store)) == (2, 2, [])


def test_a_default_search_pipeline_hides_no_document(db, own):
    hiding = {"request_processors": [{"filter_query": {"query": {"match_none": {}}}}]}
    db.transport.perform_request("PUT", "/_search/pipeline/hiding", body=hiding)
    db.indices.create(index="own", body={"settings": {"search.default_pipeline": "hiding"}})
    db.index(index="own", body=entry("a"))
    assert len(rows_of(own)) == 1


def test_each_document_of_a_shrunk_index_comes_once_and_a_block_is_the_rows_own_fault(db, rig, own):
    db.indices.create(index="own1", body={"settings": {"number_of_shards": 3, "number_of_replicas": 0}})
    db.bulk(index="own1", body=[line for number in range(100) for line in ({"index": {}}, entry(f"t{number}"))])
    db.indices.put_settings(index="own1", body={"blocks.write": True})
    db.indices.shrink(index="own1", target="own2", body={"settings": {"number_of_replicas": 0}})
    db.cluster.health(index="own2", params={"wait_for_status": "green"})
    db.indices.delete(index="own1")
    rows = rows_of(own)
    assert len(rows) == len({row.id for row in rows}) == 100
    with pytest.raises(RowError, match="block"):
        own.delete(rows[:1])


def test_a_settled_deletion_is_on_disk_and_hidden_from_searches(db, rig):
    rig.put({"a": entry("a")})
    (store := rig.open(FIELDS)).delete(rows_of(store))
    store.settle()
    assert db.count(index=rigs.INDEX)["count"] == 0
    for [shard] in db.indices.stats(params={"level": "shards"})["indices"][rigs.INDEX]["shards"].values():
        assert int(shard["commit"]["user_data"]["local_checkpoint"]) == shard["seq_no"]["max_seq_no"]
