"""A deleted record is published again after the purger has judged its row, and before it deletes that."""

import pytest
from msgspec.structs import replace

from efface.outside.conformance import FIELDS, entry
from efface.outside.purger import Purger
from tests.known_bugs.marks import known_bug
from tests.outside import rigs, servers
from tests.outside.journeys import Operator, tickets_in


@pytest.fixture
def table():
    with servers.postgres() as server, rigs.new_database(server) as (url, db), rigs.table_rig(url, db) as rig:
        yield rig, ("--postgres", url, "--table", "chunks")


@pytest.fixture
def hashes():
    with servers.valkey_server() as server, rigs.cache_rig(server) as rig:
        yield rig, ("--valkey", server.url, "--prefix", rigs.PREFIX)


@known_bug("purger_deletes_republished_row")
@pytest.mark.parametrize("kind", ["table", "hashes"])
def test_a_row_that_is_published_again_during_a_sweep_stays(cluster, client, request, tmp_path, monkeypatch, kind):
    monkeypatch.chdir(tmp_path)
    (rig, where), operator = request.getfixturevalue(kind), Operator(cluster, client)
    operator.add(*where, "--tenant-field", "tenant", "--record", "ticket", "--subject", "people", "--yes")
    tenant, store = operator.name, rig.open(replace(FIELDS, revision=None))

    def publish(body):
        def write(keys):
            rig.put({"a": entry("a", *keys, tenant=tenant) | {"body": body}})

        if not client.publish(tenant, [{"id": "a", "subjects": ["ann", "bob"]}], write=write, delete=lambda: None):
            pytest.fail("the row was not published")

    def delete_late(rows, delete=store.delete):
        publish("new")
        return delete(rows)

    publish("old")
    client.put_records(tenant, [{"id": "a", "deleted": True}])
    monkeypatch.setattr(store, "delete", delete_late)
    Purger(client, operator.name, store).run_once()
    assert tickets_in(rig)
