"""The adapter for OpenSearch, on a real server."""

from contextlib import closing

import pytest
from msgspec.structs import replace
from opensearchpy import OpenSearch

from efface.outside import Fields, Wanted
from efface.outside.conformance import Conformance, key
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
        assert sum(map(store.delete, filter(None, store.pages(Wanted(frozenset([key(0)])))))) == 1
        assert [row.keys for row in store.reread(rows)] == [[key(1)]]
