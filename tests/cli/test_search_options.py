"""`efface search` passes phrases, weights and alternatives on."""

import uuid

from efface.cli.exits import Exit
from efface.client import Chunk, Client, Record
from tests.snapshots.living import until


def test_each_option_changes_the_hits(efface, cluster, client):
    records = [
        Record("near", ["ada"], [Chunk("declined my card again", [1, 0])], meta={"via": {"channel": "web"}}),
        Record("exact", ["ben"], [Chunk("card declined", [0, 1])], meta={"via": {"channel": "email"}}),
    ]
    client.put_records(tenant := uuid.uuid4().hex, records)

    def found(*options):
        return [hit["record"] for hit in efface("search", tenant, "card declined", "--json", *options)["hits"]]

    for url in cluster.urls:
        with Client(cluster.client_toml, urls=[url]) as one:
            until(lambda one=one: len(one.search(tenant, "card").hits) == 2)
    assert found("--match", "phrase") == ["exact"]
    assert found("--vector", "[1,0]", "--weights", "2", "1") == ["near", "exact"]
    assert found("--vector", "[1,0]", "--weights", "1", "2") == ["exact", "near"]
    assert found("--meta", '$or:=[{"via.channel": "web"}, {"via.channel": "chat"}]') == ["near"]
    assert "needs both" in efface("search", tenant, "card", "--weights", "1", "2", code=Exit.FAILED)
    assert "from 0 to 10" in efface("search", tenant, "card", "--weights", "nan", "2", code=Exit.BAD_INPUT)
