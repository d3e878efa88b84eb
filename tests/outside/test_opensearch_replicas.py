"""The replicas of an index on two real nodes of OpenSearch return no term of a deleted document."""

from contextlib import closing

from opensearchpy import OpenSearch

from efface.outside.conformance import FIELDS, entry
from efface.outside.opensearch import OpenSearchIndex
from tests.outside import servers

KINDS = "document", "segment"


def people_in(db, kind, preference):
    facet = {"people": {"terms": {"field": "people.keyword", "min_doc_count": 0}}}
    reply = db.search(index=f"by-{kind}", body={"size": 0, "aggs": facet}, params={"preference": preference})
    return {each["key"] for each in reply["aggregations"]["people"]["buckets"]}


def test_no_replica_has_a_deleted_documents_terms_once_they_are_expunged():
    with (
        servers.opensearch(is_alone=False) as first,
        servers.opensearch(joins=first),
        OpenSearch(first.url, timeout=120) as db,
        closing(OpenSearchIndex(first.url, "by-*", FIELDS)) as store,
    ):
        lines = [line for who in ["ada"] + ["bob"] * 199 for line in ({"index": {}}, entry("t") | {"people": who})]
        for kind in KINDS:
            db.indices.create(index=f"by-{kind}", body={"settings": {"replication.type": kind.upper()}})
            db.cluster.health(params={"wait_for_status": "green"})
            db.bulk(index=f"by-{kind}", body=lines, refresh="wait_for")
        # A slow copy keeps a replica on its earlier segments for a while.
        db.cluster.put_settings(body={"transient": {"indices.replication.max_bytes_per_sec": "4kb"}})
        assert store.delete([row for rows in store.pages() for row in rows if "ada" in row.sources[0]["subjects"]]) == 2
        store.settle()
        assert store.expunge() == []
        assert [people_in(db, kind, each) for kind in KINDS for each in ("_replica", "_primary")] == [{"bob"}] * 4
