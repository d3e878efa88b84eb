"""What a slice holds of some subjects, for an access request."""

import heapq
from collections.abc import Sequence
from typing import ClassVar

import numpy as np
from msgspec import Struct

from efface.base.digests import PREFIX_BYTES, unpack
from efface.base.items import Item
from efface.base.tasks import paced
from efface.engine.lineage.encoding import Numbers
from efface.engine.view import View
from efface.shard import calls, lines
from efface.shard.forecast import with_ancestor
from efface.shard.matching import living_rows, own_records
from efface.shard.reads import get_artifact

READS_A_STEP = 32
ROWS_A_STEP = 4096


class Datum(Struct, array_like=True):
    place: int  # the start of its key, which a redaction keeps
    is_shared: bool
    nbytes: int
    record: Item | None = None
    artifact: calls.ReadArtifact | None = None


class Data(Struct, array_like=True):
    items: list[Datum] = []
    next: int | None = None  # the place of the first that it has left out


class ReadData(calls.ReadRanges[Data]):
    """Their records, and the artifacts that name them or descend from what does, in order of place."""

    since: ClassVar[int] = 7
    limit_of_line = lines.PREVIEWS
    subjects: bytes
    first: int
    limit: int
    most_bytes: int  # and the rest of the last item's


def _place_of(key: bytes) -> int:
    return int.from_bytes(key[:PREFIX_BYTES])


async def read_data(view: View, call: ReadData) -> Data:
    people, data, nbytes = set(unpack(call.subjects)), Data(), 0
    redacted_at = (tenant := view.context.state.tenants[view.tenant]).redacted_at
    records = own_records(view, call.subjects)
    places = np.frombuffer(records.tobytes(), ">u8")[::2].astype(np.uint64)
    records, places = records[is_left := places >= call.first], places[is_left]
    if len(records) > call.limit + 1:
        records = records[places.argpartition(call.limit)[: call.limit + 1]]
    artifacts = await _artifacts(view, call)
    keys = sorted([*records.tolist(), *artifacts])
    shared = await _shared(view, artifacts.intersection(keys[: call.limit]), people)
    async for some in paced(enumerate(keys), READS_A_STEP):
        for count, key in some:
            if count == call.limit or nbytes >= call.most_bytes:
                return Data(data.items, _place_of(key))
            if key in artifacts:
                if artifact := get_artifact(view, calls.GetArtifact(call.shard, call.position, call.tenant, key)):
                    size = view.stored_bytes(key) + sum(map(len, artifact.records))
                    data.items.append(Datum(_place_of(key), key in shared, size, artifact=artifact))
                    nbytes += size
            elif (record := view.get_shown(key)) and not people.isdisjoint(unpack(record.head.subjects)):
                is_shared, size = not people.issuperset(unpack(record.head.subjects)), view.stored_bytes(key)
                data.items.append(Datum(_place_of(key), is_shared, size, record))
                nbytes += size
            elif not record and tenant.redacted_at != redacted_at:  # it may go on under another key
                return Data(data.items, _place_of(key))
    return data


async def _artifacts(view: View, call: ReadData) -> set[bytes]:
    """The first that are left. One that has her in its id may have been rebuilt from others' records alone."""
    catalog, reached, first = view.catalog, set(view.named_after(call.subjects)), list[bytes]()
    if not catalog.artifact_keys:
        return set()
    numbers = catalog.heads.numbers_at(living_rows(view, call.subjects))
    async for [start] in paced(range(0, len(numbers), ROWS_A_STEP), 1):
        reached |= catalog.lineage.reached(numbers[start : start + ROWS_A_STEP])
    async for keys in paced(reached, ROWS_A_STEP // 4):
        left = (key for key in keys if _place_of(key) >= call.first and view.shown_head(key))
        first = heapq.nsmallest(call.limit + 1, [*first, *left])
    return set(first)


async def _shared(view: View, artifacts: set[bytes], people: set[bytes]) -> set[bytes]:
    catalog = view.catalog

    async def names_others(numbers: Numbers) -> bool:
        async for keys in paced(catalog.keys_of(numbers), ROWS_A_STEP // 4):
            if any(not people.issuperset(unpack(head.subjects)) for head in map(catalog.heads.get, keys) if head):
                return True
        return False

    async def in_each(lists: Sequence[Numbers]) -> list[bool]:
        return [await names_others(numbers) for numbers in lists]

    return await with_ancestor(view, artifacts, in_each)
