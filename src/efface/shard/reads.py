"""What a replica answers from its rows."""

import asyncio
from typing import Any

import msgspec

from efface.api import schemas as s
from efface.base.errors import Overloaded
from efface.base.items import Item, Kind, artifact_detail, record_detail
from efface.base.tasks import now_s
from efface.engine.view import View
from efface.shard import calls
from efface.shard.routing import READ_S
from efface.shard.writes.parents import parents_of
from efface.shard.writes.updates import body_of


class Line:
    """Reads that take milliseconds go one to a turn of the loop. A write needs a dozen turns, and would otherwise wait
    in each for all the reads that have come."""

    def __init__(self) -> None:
        self._front = asyncio.Lock()

    async def wait(self) -> None:
        caller_leaves_s = now_s() + READ_S
        async with self._front:
            await asyncio.sleep(0)
        if now_s() > caller_leaves_s:
            raise Overloaded("too many reads wait for this replica")


def _record(view: View, key: bytes) -> Item | None:
    item = view.get_shown(key)
    return item if item and item.head.kind is Kind.RECORD else None


def get_record(view: View, call: calls.GetRecord) -> Item | None:
    return _record(view, *view.current_keys([call.key]))


def stored_record(item: Item) -> s.StoredRecord:
    """As a client is shown it. It is only for encoding, since its `meta` is JSON already."""
    body = body_of(item)
    detail, chunks = record_detail(body.detail), [s.ChunkText(chunk.text) for chunk in body.chunks]
    meta: Any = msgspec.Raw(detail.meta)
    return s.StoredRecord(body.id, item.head.version, detail.subjects, chunks, meta, detail.suggest, body.revision)


def get_artifact(view: View, call: calls.GetArtifact) -> calls.ReadArtifact | None:
    if (item := view.get_shown(call.key)) is None:
        return None
    records, artifacts = parents_of(view.catalog, item, body_of(item))
    changing, staying, parents = view.changing, dict(artifacts), []
    records = [key for key in records if (view.shown_head(key) if key in changing else key not in view.catalog.markers)]
    for key, version in artifact_detail(body_of(item).detail).artifacts:
        if key in staying:
            # One that only awaits its lost post has no name, or loses it with the next purge.
            if (view.catalog.alive(key) or key in view.catalog.recipes) and (name := view.get_id(key)):
                parents.append((name, version))
        elif parent := view.get_shown(key):  # its deletion is not committed
            parents.append((body_of(parent).id, version))
    return calls.ReadArtifact(item, view.get_ids(records), parents)


async def top_phrases(view: View, call: calls.TopPhrases) -> list[tuple[str, int]]:
    return await view.suggest(call.prefix, call.count)


async def list_phrases(view: View, call: calls.ListPhrases) -> tuple[list[tuple[str, int]], str, int]:
    return await view.list_phrases(call.prefix, call.after)


async def count_phrases(view: View, call: calls.CountPhrases) -> list[int]:
    return await view.count_phrases(call.phrases)
