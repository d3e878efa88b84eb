"""A cursor keeps pages apart though each replica has lists of its own, and so misses other neighbours."""

from types import SimpleNamespace

import msgspec
import numpy as np

from efface.api import schemas as s
from efface.base.digests import Digests
from efface.base.sealing import Sealer
from efface.server.search_pages import Page
from tests.index.harness import Node, clustered, numbered

FRONT = SimpleNamespace(digests=Digests(bytes(32)), sealer=Sealer(bytes(32)))


def page_from(node, vector, cursor=None) -> s.Hits:
    page = Page(FRONT, bytes(16), s.Search(vector.tolist(), "row1", 50, paged=True, cursor=cursor))
    hits = node.search(vector, text="row1", k=page.depth, candidates=100)
    reply = msgspec.json.encode({"hits": hits, "partial": False, "cached": False})
    return msgspec.json.decode(page.cut_from(reply), type=s.Hits)


async def test_the_pages_of_a_hybrid_search_are_in_step_though_their_replica_changes(request):
    rng, overlaps_by_offset = np.random.default_rng(0), 0
    items, one, other = numbered(clustered(rng, 12_000, 64, noise=1.5)), Node(), Node()
    for node in one, other:
        request.addfinalizer(node.close)
    await one.load(items)
    await other.load(items, batch=len(items))  # as a replica that was copied
    for vector in clustered(rng, 100, 64, noise=1.5):
        first = page_from(one, vector)
        served = [hit.record for hit in first.hits + page_from(other, vector, first.next).hits]
        assert len(set(served)) == len(served) == 100
        assert set(other.ids(vector, text="row1", k=50)) <= set(served)
        overlaps_by_offset += not set(served[:50]).isdisjoint(other.ids(vector, text="row1", k=100, offset=50))
    assert overlaps_by_offset
