"""One server under two names."""

from tests.known_bugs.marks import known_bug
from tests.outside import servers
from tests.outside.journeys import Operator


@known_bug("respelled_address_hides_overlap")
def test_another_tenants_store_is_refused_under_another_name_of_its_host(cluster, client, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    options = "--prefix", "a:", "--record", "ticket", "--subject", "people", "--yes"
    with servers.valkey_server() as server:
        Operator(cluster, client).add("--valkey", server.url, *options)
        Operator(cluster, client).add("--valkey", server.url.replace("127.0.0.1", "localhost"), *options, code=2)
