"""Adds each record's `meta` to its hits. The index holds none, so the stores are asked, through their gate."""

import asyncio
from collections.abc import Awaitable

import msgspec

from efface.api import schemas as s
from efface.base.errors import Unavailable
from efface.base.read_index import ReadIndex
from efface.base.tasks import attempt_all_for_client
from efface.server.front import Front, group
from efface.shard import calls
from efface.shard.routing import across_moves

RECORDS_A_CALL = 32  # a store reads each whole, in one step


async def add_meta(front: Front, at: ReadIndex, tenant: bytes, reply: bytes | asyncio.Future[bytes]) -> bytes:
    found = msgspec.json.decode(reply if isinstance(reply, bytes) else await reply, type=s.Hits)
    keys = {hit.record: front.names.digest(tenant, "record", hit.record) for hit in found.hits if hit.record}
    known, records = front.state.tenants[tenant], list(keys.values())
    metas: dict[bytes, bytes | None] = {}  # None for a record that has been erased since the search

    async def read(shard: int, places: list[int]) -> None:
        for start in range(0, len(places), RECORDS_A_CALL):
            some = [records[at] for at in places[start : start + RECORDS_A_CALL]]
            metas.update(zip(some, await front.readers.read(at, shard, calls.GetMetas, tenant, some), strict=True))

    def read_all() -> Awaitable[object]:
        metas.clear()
        return attempt_all_for_client(read(*each) for each in group(list(map(known.shard_of, records))).items())

    await across_moves(front.mirror, known, read_all)
    if records and not metas:
        raise Unavailable("no replica of this tenant can give the hits' `meta` now")
    hits = []
    for hit in found.hits:
        if hit.record and (meta := metas.get(keys[hit.record])):
            hit.meta = msgspec.json.decode(meta)
        if hit.record is None or hit.meta is not None:
            hits.append(hit)
    return msgspec.json.encode(s.Hits(hits, found.partial or len(metas) < len(records), found.cached))
