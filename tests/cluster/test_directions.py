"""A client learns from replies which nodes hold a tenant, and then searches only there."""

import json
import re
import urllib.request

from efface import Client
from efface.node.local import LocalCluster

RECORD = {"id": "r", "subjects": ["u"], "chunks": [{"text": "hello"}], "meta": {"a": 1}}


def ask(cluster, url, path, body=None):
    headers = {"Authorization": f"Bearer {cluster.token}"}
    request = urllib.request.Request(url + path, body and json.dumps(body).encode(), headers)
    with urllib.request.urlopen(request) as reply:
        return reply.headers["Efface-Nodes"], reply.read().decode()


def searches_on(cluster, url):
    counts = re.findall(r'replies_total{operation="search".*} (\d+)', ask(cluster, url, "/metrics")[1])
    return sum(map(int, counts))


def test_a_node_that_passes_a_search_on_says_where_to_send_the_next(tmp_path):
    with LocalCluster(tmp_path / "c", 4, 1, workers=1, stores=1) as cluster, Client(cluster.client_toml) as client:
        cluster.wait_healthy()
        client.put_records("t", [RECORD])
        holders = client.get_tenant("t").urls
        (outsider,) = set(cluster.urls) - set(holders)
        for search in {}, {}, {"kinds": ["record"]}, {"with_meta": True}:
            for url in cluster.urls:
                named, _ = ask(cluster, url, "/v1/tenants/t/search", {"text": "hello"} | search)
                assert named == (" ".join(holders) if url == outsider else None)
        before = searches_on(cluster, outsider)
        for _ in range(300):
            assert [hit.record for hit in client.search("t", "hello").hits] == ["r"]
        assert searches_on(cluster, outsider) - before <= 10  # the first, and those that all three were late for
