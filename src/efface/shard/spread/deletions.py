"""Deletions of records whose artifacts lie on another shard.

A deletion never depends on that shard. It is told at once if it can be reached, so that its artifacts stop listing the
record as a parent, and otherwise by the next report of changes (jobs/refresh.py). Whatever must be exact, such as
whether an artifact has a parent left, asks the record's own shard.
"""

import asyncio
from contextlib import suppress
from itertools import chain

from efface.base.errors import Unavailable
from efface.base.tasks import attempt_for_client, paced
from efface.engine.slice import EngineContext
from efface.engine.view import View
from efface.shard import calls
from efface.shard.replication.primary import Primary
from efface.shard.routing import ask_primary, by_shard
from efface.shard.spread.citers import ask_each, citers
from efface.shard.spread.remote_parents import DESCRIBE_KEYS, RemoteParents

TELL_S = 0.25
ASK_S = 2.0


class FindUndeleted(calls.ReadRanges[list[bytes]]):
    records: list[bytes]


def find_undeleted(view: View, call: FindUndeleted) -> list[bytes]:
    return [head.key for head in map(view.catalog.alive, call.records) if head and not head.deleted]


class OtherShards:
    """Asks them which of a tenant's records are not deleted, for one preview or one count.

    If a range has moved meanwhile, it raises `moved`, and its caller asks again.
    """

    def __init__(self, context: EngineContext, tenant: bytes) -> None:
        self._env, self._state, self._tenant = context.env, context.state, tenant
        self._silent: set[int] = set()

    @property
    def have_all_answered(self) -> bool:
        return not self._silent

    async def undeleted(self, records: list[bytes]) -> list[bytes]:
        found = await self.surely_undeleted(records)
        if self._silent:
            raise Unavailable(f"shard {min(self._silent)} has not said which of its records are deleted")
        return found

    async def surely_undeleted(self, records: list[bytes]) -> list[bytes]:
        """Leaves out the records of a shard that does not answer, and asks that shard no more."""
        found = list[bytes]()
        async for some in paced(records, DESCRIBE_KEYS):
            found += await self._ask_owners(some)
        return found

    async def _ask_owners(self, records: list[bytes]) -> list[bytes]:
        state, tenant = self._state, self._tenant
        shares = {n: keys for n, keys in by_shard(state.tenants[tenant], records).items() if n not in self._silent}
        answers = await asyncio.gather(*map(self._ask, shares, shares.values()))
        self._silent.update(shard for shard, answer in zip(shares, answers, strict=True) if answer is None)
        return list(chain.from_iterable(filter(None, answers)))

    async def _ask(self, shard: int, records: list[bytes]) -> list[bytes] | None:
        """Any replica in sync may answer. This node's own comes first, and then the primary."""
        env, known = self._env, self._state.shards[shard]
        call = FindUndeleted(shard, self._state.position, self._tenant, records)
        for node in sorted(known.trusted, key=lambda node: (node != env.node, node != known.primary)):
            with suppress(Unavailable):
                return await env.detours.call(env.store_of(node, shard), call, ASK_S)
        return None


class NoteDeletions(calls.ToPrimary[bool]):
    is_deleted: dict[bytes, bool]  # by record


async def tell_deletions(primary: Primary, tenant: bytes, records: list[bytes]) -> None:
    """Tells the other shards that may cite these committed records whether they are deleted, unless they are slow."""
    slice_, others = primary.replica.find(tenant), citers(primary.state.tenants[tenant], records)
    others.pop(primary.replica.number, None)
    if not others or not slice_:
        return

    async def tell(shard: int, keys: list[bytes]) -> None:
        is_deleted = {key: key in slice_.catalog.markers for key in keys}
        await attempt_for_client(ask_primary(primary.control, shard, NoteDeletions, tenant, is_deleted))

    with suppress(TimeoutError):
        async with asyncio.timeout(TELL_S):
            await ask_each(others, tell)


async def note_deletions(primary: Primary, call: NoteDeletions) -> bool:
    await primary.writable()
    if slice_ := primary.replica.find(call.tenant):
        known = filter(None, map(slice_.catalog.alive, call.is_deleted))
        parents = [head.key for head in known if head.deleted != call.is_deleted[head.key]]
        if (await RemoteParents(primary, call.tenant).describe(parents)).unreachable:
            raise Unavailable("a shard with a record that has been deleted cannot be reached")
        await primary.committed()
    return True
