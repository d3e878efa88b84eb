"""Adds each record's `meta` to its hits. The index holds none, so the stores are asked, through their gate.

That is a second read, and a record may change between the two. A hit stands only if the version that gives its `meta`
also has its text and passes the filter. Otherwise the search is made again.
"""

import asyncio
from collections.abc import Callable

import msgspec

from efface.api import schemas as s
from efface.base.errors import Unavailable
from efface.base.read_index import ReadIndex
from efface.base.tasks import attempt_all_for_client
from efface.engine.query import Query
from efface.engine.search import meta_test
from efface.server.front import Front, group
from efface.shard import calls
from efface.shard.reads import text_sum
from efface.shard.routing import across_moves

RECORDS_A_CALL = 32  # a store reads each whole, in one step
TRIES = 4  # then the reply is partial

_Metas = dict[str, calls.RecordMeta | None]  # None for a record that has been erased since the search


async def search_with_meta(
    front: Front, at: ReadIndex, tenant: bytes, query: Query, search: Callable[[bool], bytes | asyncio.Future[bytes]]
) -> bytes:
    """`search` is told whether a cached result will do."""
    for tries in range(TRIES):
        reply = search(not tries)
        found = msgspec.json.decode(reply if isinstance(reply, bytes) else await reply, type=s.Hits)
        records = list({hit.record: None for hit in found.hits if hit.record})
        metas = await _read_metas(front, at, tenant, records)
        if records and not metas:
            raise Unavailable("no replica of this tenant can give the hits' `meta` now")
        living = [hit for hit in found.hits if hit.record is None or metas.get(hit.record)]
        hits = [hit for hit in living if _add_meta(hit, metas.get(hit.record or ""), query)]
        if len(hits) == len(living):
            break
    is_partial = found.partial or len(metas) < len(records) or len(hits) < len(living)
    return msgspec.json.encode(s.Hits(hits, is_partial, found.cached, found.reembedding))


def _add_meta(hit: s.Hit, now: calls.RecordMeta | None, query: Query) -> bool:
    """Whether the hit is one of this version."""
    if now is None or hit.chunk is None:  # an artifact
        return True
    hit.meta = meta = msgspec.json.decode(now.meta)
    hit.revision = now.revision
    has_text = now.text_sums[hit.chunk : hit.chunk + 1] == [text_sum(hit.text)]
    return has_text and (not query.meta or meta_test(query.meta)(meta))


async def _read_metas(front: Front, at: ReadIndex, tenant: bytes, records: list[str]) -> _Metas:
    """Leaves out the records of a shard that cannot answer."""
    known, keys = front.state.tenants[tenant], [front.names.digest(tenant, "record", record) for record in records]

    async def read(shard: int, places: list[int]) -> _Metas:
        metas: _Metas = {}
        for start in range(0, len(places), RECORDS_A_CALL):
            some = places[start : start + RECORDS_A_CALL]
            answers = await front.readers.read(at, shard, calls.GetMetas, tenant, [keys[place] for place in some])
            metas.update(zip((records[place] for place in some), answers, strict=True))
        return metas

    async def read_all() -> _Metas:
        parts = await attempt_all_for_client(read(*each) for each in group(list(map(known.shard_of, keys))).items())
        return {record: meta for part in parts for record, meta in (part or {}).items()}

    return await across_moves(front.mirror, known, read_all)
