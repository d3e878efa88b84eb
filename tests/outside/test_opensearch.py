"""The adapter for OpenSearch, on a real server."""

from contextlib import closing
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace
from opensearchpy import OpenSearch, TransportError

from efface.base.errors import Unavailable
from efface.outside import Fields, Purger, RowError, StoreError
from efface.outside.conformance import FIELDS, Conformance, entry, key
from efface.outside.opensearch import OpenSearchIndex
from efface.outside.overlap import rival_among
from tests.outside import rigs, servers
from tests.outside.journeys import LINEAGE, Journeys, tickets_in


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
    @pytest.fixture(autouse=True)
    def without_merges(self, monkeypatch):
        """Each would wait for up to 30 s. test_opensearch_copies.py has them."""
        monkeypatch.setattr(OpenSearchIndex, "expunge", lambda _: [])

    @pytest.fixture
    def where(self, server):
        return "--opensearch", server.url, "--index", rigs.INDEX

    @pytest.mark.parametrize(
        ("erased", "stalls_after_gate", "left"), [("ann", False, []), ("ann", True, []), ("bob", True, ["a"])]
    )
    def test_no_put_of_an_erased_row_lands_after_the_certificate(
        self, operator, rig, where, erased, stalls_after_gate, left
    ):
        operator.add(*where, *LINEAGE, "--yes")
        client, store, stalls = operator.client, rig.open(FIELDS), [erased]
        [registered] = client.register(operator.name, [{"id": "a", "subjects": ["ann"]}])

        def gate(*arguments, **options):
            verdicts = client.gate(*arguments, **options)
            if stalls:
                operator.erase(stalls.pop())
            return verdicts

        if not stalls_after_gate:
            operator.erase(stalls.pop())
        is_stored = store.put(mock.Mock(gate=gate), "a", entry("a", tenant=operator.name), [registered.key])
        assert (is_stored, tickets_in(rig)) == (bool(left), left)

    def test_put_writes_the_very_document_to_an_aliases_write_index(self, operator, server, db):
        client, name = operator.client, operator.name
        client.put_custodian(name, [name])
        db.indices.create(index="own1", body={"aliases": {"both": {}}})
        db.indices.create(
            index="own2", body={"aliases": {"both": {"is_write_index": True}, "routed": {"routing": "1"}}}
        )
        keys = [client.register(name, [{"id": "a", "subjects": ["ann"]}])[0].key]
        document = entry("a", tenant=name) | {"number": 12345678901234567}
        with closing(OpenSearchIndex(server.url, "both", FIELDS)) as store:
            assert store.put(client, "a/1", document, keys, routing="r", refresh=True)
            with pytest.raises(Unavailable):
                store.put(client, "lost", document, [key(1)], refresh=True)
        for unfit in "own*", "routed":
            with closing(OpenSearchIndex(server.url, unfit, FIELDS)) as store, pytest.raises(StoreError, match="`put`"):
                store.put(client, "b", document, keys, refresh=True)
        [hit] = db.search(index="both")["hits"]["hits"]
        assert (hit["_index"], hit["_routing"], hit["_source"]) == ("own2", "r", document | {FIELDS.keys: keys})
        client.retire_custodian(name, abandon=True)

    def test_an_id_or_tenant_that_differs_only_in_letter_case_is_no_fault(self, operator, server, db):
        for tenant in operator.name, operator.name.upper():
            db.index(index="own", body=entry("a", tenant=tenant) | {"people": "aB3x"})
        operator.add("--opensearch", server.url, "--index", "own", *LINEAGE, "--yes")
        operator.client.erase(operator.name, "ab3x", near="ignore")
        assert operator.erase("bob") == ("attested", "logical") and db.count(index="own")["count"] == 2

    @pytest.mark.parametrize("narrower", ["own10_a", "own10*"])
    def test_two_upgraded_custodians_with_the_same_first_index_are_told_apart(self, operator, server, db, narrower):
        client, narrow, wide = operator.client, operator.name, f"{operator.name}wide"
        where = "--opensearch", server.url, "--index", narrower, "--record", "ticket", "--subject", "people", "--yes"

        def purge(name, index):
            fields = Fields(tenant=name, record="ticket", subjects=("people",))
            with closing(OpenSearchIndex(server.url, index, fields)) as store:
                Purger(client, name, store).run_once()

        db.indices.create(index="own10_a", body={"mappings": {"_meta": {"efface": rigs.OLD_NOTE}}})
        db.indices.create(index="own1_a")
        db.index(index="own10_a", id="a", body=entry("a"))
        for name in narrow, wide:
            client.put_custodian(name, [name])
        client.erase(wide, "ann", allow_unknown_tenant=True)
        with pytest.raises(StoreError, match="may be another custodian's"):
            purge(wide, "own1*")
        if "*" in narrower:
            assert "--apart" in operator.add(*where, "--replace", code=5)
            operator.add(*where, "--replace", "--apart")
        purge(narrow, narrower)
        with pytest.raises(StoreError, match="has the index own10_a under other tenants"):
            purge(wide, "own1*")
        assert db.exists(index="own10_a", id="a")
        for name in narrow, wide:
            client.retire_custodian(name, abandon=True)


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


def test_a_label_changes_neither_the_version_nor_a_digit_of_a_document(db, own):
    source = b'{"ticket":"a","price":1.10,"big":1e400,"text":"\\u00e9\\n","label":{"z":null,"a":[],"m":{}}'
    source += b',"more":[{"n":[-0.0,0.00,1e-05,0.12345678901234567890123,123456789012345678901234567890]}]'
    db.ingest.put_pipeline(id="count", body={"processors": [{"append": {"field": "passes", "value": 1}}]})
    db.indices.create(index="own", body={"mappings": {"dynamic": False}})
    db.index(index="own", id="a", body=source + b"\n}", params={"version": 7, "version_type": "external"})
    db.indices.put_settings(index="own", body={"default_pipeline": "count"})
    assert label_all(own) == 1
    stored = db.transport.get_connection().perform_request("GET", "/own/_source/a")[2]
    expected = f'{source.decode()},"efface_keys":["{key(1)}"]}}'
    for given, respelled in ("1e400", "1E+400"), ("1e-05", "0.00001"), ("\\u00e9", "é"):  # by any ingest pipeline
        expected = expected.replace(given, respelled)
    bytes_by_field = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode
    assert bytes_by_field(stored) == bytes_by_field(expected)
    db.index(index="own", id="a", body={}, params={"version": 8, "version_type": "external"})


@pytest.mark.parametrize("name", ["_version_type", "_if_seq_no", "_if_primary_term"])
def test_a_document_with_a_field_that_a_pipeline_would_take_is_left_whole(db, own, name):
    db.index(index="own", id="a", body=(document := entry("a") | {name: "x"}))
    with pytest.raises(RowError, match=f"the field '{name}'"):
        label_all(own)
    assert db.get(index="own", id="a")["_source"] == document


def test_labels_go_in_requests_of_a_bounded_size(db, own, monkeypatch):
    for name in "abc":
        db.index(index="own", id=name, body=entry(name) | {"body": "привет " * 100})
    own.prepare()
    monkeypatch.setattr("efface.outside.opensearch.BULK_BYTES", 6000)
    with mock.patch.object(OpenSearch, "bulk", autospec=True, side_effect=OpenSearch.bulk) as bulk:
        assert label_all(own) == bulk.call_count == 3


def test_a_request_that_is_too_large_is_its_rows_own_fault(db, own):
    db.index(index="own", body=entry("a"))
    refusing = mock.patch.object(OpenSearch, "bulk", side_effect=TransportError(413, ""))
    with refusing, pytest.raises(RowError, match="too large"):
        label_all(own)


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


@pytest.mark.parametrize("is_deleted", [False, True])
def test_a_label_undoes_no_write_at_the_same_version(db, own, monkeypatch, is_deleted):
    same, bulk = {"index": "own", "id": "a", "version": 5, "version_type": "external_gte"}, OpenSearch.bulk
    db.index(body=entry("old"), **same)
    own.prepare()

    def overtaken(*arguments, **options):
        monkeypatch.undo()
        db.delete(**same) if is_deleted else db.index(body=entry("new"), **same)
        return bulk(*arguments, **options)

    monkeypatch.setattr(OpenSearch, "bulk", overtaken)
    assert label_all(own) == 0
    assert [row.sources[0]["id"] for row in rows_of(own)] == ([] if is_deleted else ["new"])


def test_a_change_of_another_field_stops_only_the_deletion_of_one_version(db, own):
    db.index(index="own", id="a", body=entry("a"))
    [row] = rows_of(own)
    db.update(index="own", id="a", body={"doc": {"hits": 1}})
    assert [own.delete([row]), own.delete([replace(row, version=None)]), rows_of(own)] == [0, 1, []]


def test_a_label_creates_its_pipeline_if_that_is_missing(db, own):
    db.index(index="own", body=entry("a"))
    own.prepare()
    db.ingest.delete_pipeline(id="efface-label")
    assert label_all(own) == 1


def of_tenant(server, index, tenant):
    return closing(OpenSearchIndex(server.url, index, replace(FIELDS, tenant=tenant, tenant_field=None)))


@pytest.mark.parametrize("wide", ["own1*", "o*n1*", "own1,own10", "both"])
def test_names_that_share_an_index_are_rivals_in_either_order(server, db, wide):
    for index in "own1", "own10", "own2":
        db.index(index=index, body=entry("a"))
    db.indices.put_alias(index="own1*", name="both")
    with of_tenant(server, wide, "a") as a, of_tenant(server, "own10", "b") as b, of_tenant(server, "own2", "c") as c:
        for first, second in (a, b), (b, a):
            first.prepare()
            assert [rival_among(each, {"first": first.fingerprint}) for each in (second, c)] == ["first", None]


def test_an_alias_that_gains_another_tenants_index_is_refused(server, db):
    for index in "own1", "own2":
        db.index(index=index, body=entry("a"))
    db.indices.put_alias(index="own1", name="grows")
    with of_tenant(server, "grows", "a") as growing, of_tenant(server, "own2", "b") as other:
        assert len(rows_of(growing)) == len(rows_of(other)) == 1
        db.indices.put_alias(index="own2", name="grows")
        with pytest.raises(StoreError, match="own2 under other tenants"):
            rows_of(growing)
        assert len(rows_of(other)) == 1


def test_an_index_is_read_though_its_mapping_was_copied_from_another_tenants(server, db):
    for index in "own1", "own2":
        db.index(index=index, body=entry("a"))
    with of_tenant(server, "own1*", "a") as first, of_tenant(server, "own2*", "b") as second:
        first.prepare()
        db.indices.create(index="own2-2", body=db.indices.get_mapping(index="own1")["own1"])
        assert not rival_among(second, {"first": first.fingerprint}) and len(rows_of(second)) == 1


def test_an_earlier_releases_note_is_anothers_unless_it_is_in_the_first_index(db, own):
    for index, inner in ("own1", None), ("own10", "`_meta.efface` of the index own10"):
        db.indices.create(index=index, body={"mappings": {"_meta": {"efface": rigs.OLD_NOTE}}})
        assert own.inner_note() == inner


def test_a_document_with_over_a_million_items_gets_keys(db, own):
    db.indices.create(index="own", body={"mappings": {"dynamic": False}})
    db.index(index="own", body=entry("a") | {"samples": [0] * 1_100_000})
    assert label_all(own) == 1


@pytest.mark.parametrize("number", ["0.0000001", "1e5"])
def test_a_label_respells_no_number_that_is_found_as_a_word(db, own, number):
    db.indices.create(index="own", body={"mappings": {"properties": {"code": {"type": "keyword"}}}})
    db.index(index="own", id="a", body='{"code":[1.50,"1e5"],"score":1e5}')
    assert label_all(own) == 1
    db.index(index="own", id="a", body=f'{{"code":{number}}}')
    with pytest.raises(RowError, match="a number in 'code'"):
        label_all(own)


@pytest.mark.parametrize("block", ["read_only", "read_only_allow_delete"])
def test_a_read_only_index_stops_no_work_in_the_others(db, own, block):
    for index in "own9", "own10":
        db.index(index=index, body=entry(index))
    db.indices.put_settings(index="own9", body={f"blocks.{block}": True})
    try:
        own.prepare()
        own.save_note("note")
        assert (own.load_note(), len(rows_of(own))) == ("note", 2)
        with pytest.raises(RowError, match="block"):
            label_all(own)
    finally:
        db.indices.put_settings(index="own9", body={f"index.blocks.{block}": False})


def test_a_constant_tenant_is_also_that_of_a_document_that_leaves_it_out(db, own):
    constant = {"type": "constant_keyword", "value": "acme"}
    db.indices.create(index="own", body={"mappings": {"properties": {"tenant": constant}}})
    for document in entry("a"), {"ticket": "b"}:
        db.index(index="own", body=document)
    assert [row.tenant for row in rows_of(own)] == ["acme"] * 2


def test_pages_fit_a_small_result_window(db, own):
    db.indices.create(index="own", body={"settings": {"max_result_window": 100}})
    db.bulk(index="own", body=[line for number in range(250) for line in ({"index": {}}, entry(f"t{number}"))])
    assert len(rows_of(own)) == 250
    db.indices.put_settings(index="own", body={"max_result_window": 1})
    with pytest.raises(StoreError, match="max_result_window"):
        own.check()


def test_fields_inside_a_flat_object_are_read_and_a_wrong_one_is_named(server, db):
    fields = Fields(tenant="t", record="about.ticket", subjects=("about.people",), keys="about.keys")
    db.indices.create(index="own", body={"mappings": {"properties": {"about": {"type": "flat_object"}}}})
    db.index(index="own", body={"about": entry("a")})
    with closing(OpenSearchIndex(server.url, "own", fields)) as store:
        store.prepare()
        label_all(store)
        assert [(row.sources[0]["id"], row.keys) for row in rows_of(store)] == [("a", [key(1)])]
    with pytest.raises(StoreError, match="typo"):
        OpenSearchIndex(server.url, "own", replace(fields, subjects=("about.typo",))).check()


@pytest.mark.parametrize(
    ("field", "is_blind"),
    [
        (None, False),
        ({"type": "text"}, True),
        ({"type": "keyword", "normalizer": "lowercase"}, True),
        ({"type": "keyword"}, False),
    ],
)
def test_a_field_ignores_case_unless_one_of_its_forms_is_exact(db, own, field, is_blind):
    properties = dict.fromkeys(["tenant", "ticket", "people"], field) if field else {}
    db.indices.create(index="own", body={"mappings": {"properties": properties}})
    db.index(index="own", body=entry("a"))
    assert own.ignores_case() == is_blind
    assert [sorted(row.caseless) for row in rows_of(own)] == [["a", "ann", "bob"] * is_blind]


def test_a_document_that_was_read_with_an_empty_list_of_keys_is_not_deleted_once_it_has_some(rig):
    (store := rig.open(FIELDS)).prepare()
    rig.put({"a": entry("a") | {FIELDS.keys: []}})
    [row] = [row for rows in store.pages() for row in rows]
    rig.put({"a": entry("a", key(1))})
    assert not store.delete([replace(row, version=None)])


@pytest.mark.parametrize(
    ("mapping", "value", "revision"),
    [
        ({"type": "date"}, 1772532000000, 1772532000000),
        ({"type": "date"}, "1772532000000", 1772532000000),
        ({"type": "date"}, "2026-03-03T11:00:00+01:00", 1772532000000000),
        ({"type": "date_nanos"}, "2026-03-03T10:00:00.000000001Z", 1772532000000000),
        ({"type": "date", "format": "epoch_second"}, 1772532000, 1772532000),
        ({"type": "date", "format": "epoch_second"}, "1772532000.5", 1772532000500000),
        ({"type": "date", "format": "yyyyMMddHHmm||epoch_millis"}, "202603031000", None),
        ({"type": "date"}, "2026", None),
    ],
)
def test_a_date_is_read_as_a_time_since_1970_or_is_in_doubt(server, rig, mapping, value, revision):
    with OpenSearch(server.url) as db:
        db.indices.put_mapping(index=rigs.INDEX, body={"properties": {"updated": mapping}})
    rig.put({"a": entry("a") | {"updated": value}})
    [[row], *_] = filter(None, rig.open(replace(FIELDS, revision="updated")).pages())
    assert (None if row.doubt else row.sources[0]["revision"]) == revision
