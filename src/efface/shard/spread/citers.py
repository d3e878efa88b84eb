"""Which shards may hold artifacts that were made from a record, and so must hear of its subjects, edits and deletion.

They are the record's own shard, with its nightly summaries; the shards that had it before a spread, with theirs; and
the tenant's first shard, with all that clients post.
"""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from efface.cluster.control.model import Tenant, slot_of
from efface.shard.routing import by_shard

T = TypeVar("T")


def citers(tenant: Tenant, records: list[bytes]) -> dict[int, list[bytes]]:
    """The records that each shard may cite."""
    if not records:
        return {}
    found = {shard: dict.fromkeys(keys) for shard, keys in by_shard(tenant, records).items()}
    for first, end, shard in tenant.former_ranges:
        if keys := [key for key in records if first <= slot_of(key) < end]:
            found.setdefault(shard, {}).update(dict.fromkeys(keys))
    return {shard: list(keys) for shard, keys in found.items()} | {tenant.shards[0]: records}


async def ask_each(shares: dict[int, list[bytes]], ask: Callable[[int, list[bytes]], Awaitable[T]]) -> list[T]:
    """Side by side. The first failure is raised once all have ended, so a shard that is away keeps no other from it."""
    answers = []
    for answer in await asyncio.gather(*map(ask, shares, shares.values()), return_exceptions=True):
        if isinstance(answer, BaseException):
            raise answer
        answers.append(answer)
    return answers
