"""What else holds or returns the documents of an index in OpenSearch, on a real server."""

from contextlib import closing
from unittest import mock

import pytest
from opensearchpy import AuthorizationException, OpenSearch
from opensearchpy.client import IndicesClient, SnapshotClient

from efface.api.outside import OtherCopy, Verdicts
from efface.client import Client
from efface.outside import opensearch_segments
from efface.outside.conformance import FIELDS, entry, key
from efface.outside.opensearch import OpenSearchIndex
from tests.outside import servers
from tests.outside.journeys import LINEAGE, Operator

WAIT = {"wait_for_completion": "true"}
ALONE = {"number_of_replicas": 0}


@pytest.fixture(scope="module")
def server():
    with servers.opensearch() as running:
        yield running


@pytest.fixture
def db(server):
    with OpenSearch(server.url, timeout=120) as client:
        client.indices.create(index="v1", body={"settings": ALONE, "aliases": {"tickets": {}}})
        yield client
        client.indices.delete(index="*", params={"expand_wildcards": "open,closed"})
        client.snapshot.delete_repository(repository="*")


@pytest.fixture
def store(server, db):
    db.index(index="v1", id="a", body=entry("a"), refresh=True)
    with closing(OpenSearchIndex(server.url, "tickets", FIELDS)) as opened:
        opened.prepare()
        yield opened


@pytest.fixture
def operator(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with Client(cluster.client_toml) as client:
        yield Operator(cluster, client)


def labels(copies):
    return [copy.label for copy in copies]


def uuid_of(db, index):
    return db.indices.get(index=index)[index]["settings"]["index"]["uuid"]


def by_uuid(db, *indexes):
    return [OtherCopy("index with the uuid", uuid=uuid_of(db, index)) for index in indexes]


def reindex(db, target):
    db.reindex(body={"source": {"index": "v1"}, "dest": {"index": target}}, refresh=True)


def move_alias(db, alias="tickets"):
    db.indices.delete_alias(index="v1", name=alias)
    db.indices.put_alias(index="v2", name=alias)


def snapshot(db, server, repository, index):
    location = str(
        server.folder / "tmp" / f"{repository}-{db.indices.get(index='v1')['v1']['settings']['index']['uuid']}"
    )
    db.snapshot.create_repository(repository=repository, body={"type": "fs", "settings": {"location": location}})
    db.snapshot.create(repository=repository, snapshot="night", body={"indices": index}, params=WAIT)


def restore(db):
    body = {"rename_pattern": "v1", "rename_replacement": "restored"}
    db.snapshot.restore(repository="backups", snapshot="night", body=body, params=WAIT)
    db.indices.delete_alias(index="restored", name="tickets")


def test_no_facet_or_suggester_returns_an_attested_persons_terms(server, db, operator):
    def terms():
        facet = {"people": {"terms": {"field": "people.keyword", "min_doc_count": 0}}}
        suggest = {"meant": {"text": "quillonbrock", "term": {"field": "text"}}}
        reply = db.search(index="tickets", body={"size": 0, "aggs": facet, "suggest": suggest})
        people = {each["key"] for each in reply["aggregations"]["people"]["buckets"]}
        return people | {each["text"] for each in reply["suggest"]["meant"][0]["options"]}

    def document(number, person, text="hello"):
        return {"index": {}}, entry(f"t{number}", tenant=operator.name) | {"people": [person], "text": text}

    documents = [document(0, "ada", "quillonbrook"), *(document(number, "bob") for number in range(1, 200))]
    db.bulk(index="v1", body=[line for each in documents for line in each], refresh=True)
    assert terms() == {"ada", "bob", "quillonbrook"}
    operator.add("--opensearch", server.url, "--index", "tickets", *LINEAGE, "--yes")
    assert operator.erase("ada") == ("attested", "logical")
    assert terms() == {"bob"}
    assert not operator.client.find_erasures(operator.name, "ada")[0].abandoned


@pytest.mark.parametrize(
    "setting", [{"blocks.read_only_allow_delete": True}, {"soft_deletes.retention.operations": 1000}]
)
def test_an_index_whose_deleted_terms_cannot_be_merged_away_is_named(db, store, monkeypatch, setting):
    monkeypatch.setattr(opensearch_segments, "PATIENCE_S", 1)
    db.delete(index="v1", id="a", refresh=True)
    db.indices.put_settings(index="v1", body=setting)
    assert labels(store.expunge()) == [f"deleted terms in index {uuid_of(db, 'v1')}"]


@pytest.mark.parametrize("kind", ["scroll", "point in time"])
def test_a_reader_is_waited_for_and_named_if_it_stays(db, store, monkeypatch, kind):
    if kind == "scroll":
        scroll = db.search(index="tickets", scroll="10m", size=1)["_scroll_id"]
        end = mock.Mock(side_effect=lambda _: db.clear_scroll(scroll_id=scroll))
    else:
        db.create_pit(index="tickets", params={"keep_alive": "10m"})
        end = mock.Mock(side_effect=lambda _: db.delete_all_pits())
    with mock.patch.object(opensearch_segments, "PATIENCE_S", 0):
        assert labels(store.expunge()) == [f"scroll or point in time of index {uuid_of(db, 'v1')}"]
    monkeypatch.setattr(opensearch_segments, "time", mock.Mock(monotonic=lambda: 0, sleep=end))
    assert (store.expunge(), end.call_count) == ([], 1)


def test_points_in_time_that_overlap_are_waited_for_only_if_they_are_earlier(db, store, monkeypatch):
    def overlap(_):
        opened.append(db.create_pit(index="tickets", params={"keep_alive": "10m"})["pit_id"])
        if len(opened) > 3:
            db.delete_pit(body={"pit_id": [opened[-4]]})

    overlap(opened := [])
    monkeypatch.setattr(opensearch_segments, "time", mock.Mock(monotonic=lambda: 10 * len(opened), sleep=overlap))
    assert (store.expunge(), len(opened)) == ([], 5)
    db.delete_all_pits()


def test_an_async_translog_costs_no_second_renewal_of_the_leases(server, db, monkeypatch):
    monkeypatch.setattr(opensearch_segments, "PATIENCE_S", 45)
    settings = {"translog.durability": "async", "translog.sync_interval": "1h"}
    db.indices.create(index="async", body={"settings": ALONE | settings})
    db.bulk(index="async", body=[line for name in "ab" for line in ({"index": {"_id": name}}, entry(name))])
    db.indices.refresh(index="async")
    db.delete(index="async", id="a")
    with closing(OpenSearchIndex(server.url, "async", FIELDS)) as store:
        store.settle()
        assert store.expunge() == [] and store.rewriting_s() > 0
    facet = {"ids": {"terms": {"field": "ticket.keyword", "min_doc_count": 0}}}
    assert len(db.search(index="async", body={"aggs": facet})["aggregations"]["ids"]["buckets"]) == 1


def test_an_index_that_has_left_the_alias_is_named_until_it_is_gone(db, store):
    assert store.other_copies() == []
    reindex(db, "v2")
    move_alias(db)
    assert store.other_copies() == by_uuid(db, "v1")
    db.indices.close(index="v1")
    assert store.other_copies() == by_uuid(db, "v1")
    db.indices.delete(index="v1")
    assert store.other_copies() == []


def test_a_former_index_is_not_named_while_another_purger_has_it(server, db, store):
    db.indices.put_alias(index="v1", name="second")
    with closing(OpenSearchIndex(server.url, "second", FIELDS)) as second:
        second.prepare()
    reindex(db, "v2")
    move_alias(db)
    assert store.other_copies() == []
    move_alias(db, "second")
    assert store.other_copies() == by_uuid(db, "v1")


def test_the_index_that_a_custodian_had_before_a_replacement_is_named(server, db, operator):
    db.index(index="v1", body=entry("a", tenant=operator.name), refresh=True)
    operator.add("--opensearch", server.url, "--index", "v1", *LINEAGE, "--yes")
    db.indices.refresh(index="v1")
    reindex(db, "v2")
    said = operator.add("--opensearch", server.url, "--index", "v2", *LINEAGE, "--yes", "--replace")
    assert f"list them as not checked: index with the uuid {uuid_of(db, 'v1')}." in said


def test_clones_and_reindexed_copies_are_named_and_other_indexes_are_not(db, store):
    reindex(db, "unswept")
    db.index(index="export", body=entry("gone", key(1)), refresh=True)
    db.indices.put_settings(index="v1", body={"blocks.write": True})
    db.indices.clone(index="v1", target="clone", body={"settings": ALONE})
    db.cluster.health(index="clone", params={"wait_for_status": "green"})
    db.index(index="alike", id="a", body=entry("another"), refresh=True)
    db.index(index="logs", id="a", body={"line": "text"}, refresh=True)
    db.indices.create(index="empty", body=db.indices.get_mapping(index="v1")["v1"])
    unplaced = {
        "settings": {"routing.allocation.require._name": "none"},
        "mappings": {"properties": {"ticket": {"type": "keyword"}}},
    }
    db.indices.create(index="unread", body=unplaced, params={"wait_for_active_shards": 0})
    assert store.other_copies() == by_uuid(db, "clone", "export", "unread", "unswept")


def test_a_repository_is_named_unless_it_has_only_other_indexes(server, db, store):
    db.index(index="logs", body={"line": "text"})
    snapshot(db, server, "of-logs", "logs")
    assert store.other_copies() == []
    snapshot(db, server, "backups", "v1")
    restore(db)
    assert store.other_copies() == [*by_uuid(db, "restored"), OtherCopy("snapshot repository")]


def test_what_the_user_may_not_ask_is_named(db, store):
    db.delete(index="v1", id="a", refresh=True)
    refusing = mock.Mock(side_effect=AuthorizationException(403, "security_exception"))
    with (
        mock.patch.multiple(IndicesClient, get_settings=refusing, put_settings=refusing),
        mock.patch.object(SnapshotClient, "get_repository", refusing),
    ):
        named = labels([*store.expunge(), *store.other_copies()])
    assert named == [f"deleted terms in index {uuid_of(db, 'v1')}", "unlisted indexes", "unlisted snapshots"]


@pytest.mark.parametrize("is_purged_meanwhile", [False, True])
def test_put_goes_on_beside_a_restored_copy_and_never_writes_to_it(server, db, store, is_purged_meanwhile):
    def gate(*_, **__):
        if is_purged_meanwhile and client.gate.call_count == 2:
            store.bar(frozenset([key(2)]))
        return Verdicts([True], [])

    client = mock.Mock(gate=mock.Mock(side_effect=gate))
    assert store.put(client, "b", entry("b"), [key(1)])
    snapshot(db, server, "backups", "v1")
    restore(db)
    assert store.put(client, "c", entry("c"), [key(1)])
    assert [db.exists(index=index, id="c") for index in ("v1", "restored")] == [True, False]
