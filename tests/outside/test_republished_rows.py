"""A row is written again after the purger has judged it, and before the deletion."""

import json
import secrets

import pytest
import valkey
from msgspec.structs import replace

from efface.client import Client
from efface.outside.conformance import FIELDS, entry
from efface.outside.purger import Purger
from tests.outside import rigs, servers
from tests.outside.journeys import Operator, tickets_in
from tests.snapshots.living import until


@pytest.fixture
def operator(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with Client(cluster.client_toml) as client:
        yield Operator(cluster, client)


@pytest.fixture
def table():
    with servers.postgres() as server, rigs.new_database(server) as (url, db), rigs.table_rig(url, db) as rig:
        yield rig, ("--postgres", url, "--table", "chunks")


@pytest.fixture
def hashes():
    with servers.valkey_server() as server, rigs.cache_rig(server) as rig:
        yield rig, ("--valkey", server.url, "--prefix", rigs.PREFIX)


@pytest.fixture
def plain_hashes(hashes):
    """They are written without `ValkeyCache.put`."""

    def put(entries):
        for name, fields in entries.items():
            flat = {field: json.dumps(value) if isinstance(value, list) else value for field, value in fields.items()}
            db.hset(rigs.PREFIX + name, mapping=flat)

    rig, where = hashes
    with valkey.Valkey.from_url(where[1]) as db:
        yield rig._replace(put=put), where


@pytest.fixture(params=["table", "hashes", "plain_hashes"])
def rig(operator, request):
    made, where = request.getfixturevalue(request.param)
    operator.add(*where, "--tenant-field", "tenant", "--record", "ticket", "--subject", "people", "--yes")
    return made


@pytest.mark.parametrize("text", ["new", "old"])
def test_a_row_that_is_published_again_during_a_sweep_stays(operator, rig, monkeypatch, text):
    client, tenant, store = operator.client, operator.name, rig.open(replace(FIELDS, revision=None))

    def publish(body):
        def write(keys):
            rig.put({"a": entry("a", *keys, tenant=tenant) | {"body": body}})

        assert client.publish(tenant, [{"id": "a", "subjects": ["ann", "bob"]}], write=write, delete=lambda: None)

    def delete_late(rows, delete=store.delete):
        publish(text)
        return delete(rows)

    publish("old")
    client.put_records(tenant, [{"id": "a", "deleted": True}])
    with monkeypatch.context() as patch:
        patch.setattr(store, "delete", delete_late)
        assert not (purger := Purger(client, operator.name, store)).run_once().is_stuck
    assert tickets_in(rig)
    client.put_records(tenant, [{"id": "a", "deleted": True}])
    assert purger.run_once(check=True).deleted == 1 and not tickets_in(rig)


@pytest.mark.parametrize("erased", ["ann", "another person"])
def test_an_erased_or_deleted_row_goes_though_it_is_written_before_each_deletion(operator, rig, monkeypatch, erased):
    client, tenant, store = operator.client, operator.name, rig.open(replace(FIELDS, revision=None))

    def write():
        rig.put({"a": entry("a", tenant=tenant) | {"body": secrets.token_hex()}})

    def delete_late(rows, delete=store.delete):
        write()
        return delete(rows)

    write()
    if erased != "ann":
        client.put_records(tenant, [{"id": "a", "deleted": True}])
    client.erase(tenant, erased, allow_unknown_tenant=True)
    until(lambda: client.custodian(operator.name).tasks)
    monkeypatch.setattr(store, "delete", delete_late)
    assert not Purger(client, operator.name, store).run_once().is_stuck and not tickets_in(rig)
