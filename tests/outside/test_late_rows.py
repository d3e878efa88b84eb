"""A publisher that has its keys stalls, writes after the certificate, and dies before it asks the gate."""

import pytest
import valkey

from efface.client import Client
from efface.outside.conformance import entry
from tests.outside import rigs, servers
from tests.outside.journeys import LINEAGE, Operator, tickets_in


@pytest.fixture
def client(cluster):
    with Client(cluster.client_toml) as connected:
        yield connected


@pytest.fixture
def index():
    with servers.opensearch() as server, rigs.index_rig(server) as rig:

        def write(tenant, key):
            rig.put({"a": entry("a", key, tenant=tenant)})

        yield rig, ("--opensearch", server.url, "--index", rigs.INDEX), write


@pytest.fixture
def hashes():
    with servers.valkey_server() as server, rigs.cache_rig(server) as rig, valkey.Valkey.from_url(server.url) as db:

        def write(tenant, key):
            fields = entry("a", tenant=tenant) | {"people": "ann", "efface_keys": f'["{key}"]'}
            db.hset(f"{rigs.PREFIX}a", mapping=fields)

        yield rig, ("--valkey", server.url, "--prefix", rigs.PREFIX), write


@pytest.mark.parametrize("store", ["index", "hashes"])
def test_a_plain_write_after_the_certificate_is_hidden_and_goes_at_the_next_check(
    cluster, client, request, tmp_path, monkeypatch, store
):
    monkeypatch.chdir(tmp_path)
    (rig, where, write), operator = request.getfixturevalue(store), Operator(cluster, client)
    operator.add(*where, *LINEAGE, "--yes", "--apart")
    [registered] = client.register(operator.name, [{"id": "a", "subjects": ["ann"]}])
    operator.erase("ann")
    write(operator.name, registered.key)
    assert tickets_in(rig) == ["a"] and client.gate(operator.name, [registered.key]).erased == [0]
    operator("run", operator.name, "--once")
    assert not tickets_in(rig)
