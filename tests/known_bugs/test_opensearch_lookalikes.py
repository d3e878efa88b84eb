"""Something in OpenSearch only looks like an erased person, or like another tenant's index, and erasures wait."""

from contextlib import closing, suppress

import pytest
from opensearchpy import OpenSearch

from efface.outside import Fields, Purger, StoreError
from efface.outside.opensearch import OpenSearchIndex
from tests.known_bugs.marks import known_bug
from tests.outside import servers


@pytest.fixture(scope="module")
def server():
    with servers.opensearch() as running:
        yield running


@pytest.fixture
def db(server):
    with OpenSearch(server.url, timeout=120) as connection:
        yield connection


def store_of(server, tenant):
    fields = Fields(tenant=tenant, record="ticket", subjects=("person",))
    (store := OpenSearchIndex(server.url, f"{tenant}*", fields)).prepare()
    return closing(store)


@known_bug("opensearch_lookalikes")
def test_a_living_id_that_differs_from_an_erased_one_in_letter_case_is_no_fault(client, server, db, tenant):
    db.index(index=tenant, body={"ticket": "1", "person": "aB3x"})
    client.put_tenant(tenant)
    client.put_custodian(tenant, [tenant])
    client.erase(tenant, "ab3x", near="ignore")
    report = None
    with store_of(server, tenant) as store, suppress(StoreError):
        report = Purger(client, tenant, store).run_once(check=True)
    assert report and not report.is_stuck


@known_bug("opensearch_lookalikes")
def test_an_index_is_read_though_its_mapping_was_copied_from_another_tenants(server, db):
    for tenant in "first", "second":
        db.index(index=tenant, body={"ticket": "1", "person": "ann"})
    with store_of(server, "first"), store_of(server, "second") as store:
        db.indices.create(index="second-2", body=db.indices.get_mapping(index="first")["first"])
        read = []
        with suppress(StoreError):
            read = [row for rows in store.pages() for row in rows]
    assert len(read) == 1
