"""Replicas rank by approximations of their own, and the client asks each in turn."""

import time

from efface.client import Client
from efface.node.local import LocalCluster
from tests.known_bugs.marks import known_bug


@known_bug("hybrid_pages_out_of_step", strict=False)  # the first repeat has come as late as the 162nd query
def test_the_pages_of_a_hybrid_search_repeat_no_hit_after_a_restart(rng, tmp_path):
    topics = rng.normal(size=(300, 64))

    def content():
        words = f"w{rng.integers(300)} w{rng.integers(300)}"
        return {"text": words, "vector": rng.choice(topics) + 0.9 * rng.normal(size=64)}

    with (
        LocalCluster(tmp_path, builtin_workers=False, workers=1, stores=1) as nodes,
        Client(nodes.client_toml) as client,
    ):
        nodes.wait_healthy()
        client.put_records("t", ({"id": f"r{n}", "subjects": ["ada"], "chunks": [content()]} for n in range(30_000)))
        time.sleep(8)  # no call says when the index has been trained
        nodes.stop(1)
        nodes.start(1)
        nodes.wait_healthy()
        for query in (content() for _ in range(600)):
            pages = [client.search("t", k=10, offset=at, candidates=100, **query) for at in range(0, 100, 10)]
            hits = [hit.record for page in pages for hit in page.hits]
            assert any(page.partial for page in pages) or len(set(hits)) == len(hits)
