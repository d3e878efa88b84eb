"""What a shard says of the keys that outside rows carry (base/row_keys.py).

Any replica whose gate is open tells which keys are alive. Only the primary can tell that a refusal is for good: a
replica may have hidden a record for a subject whose write is not committed, and may yet be lost.
"""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress
from inspect import iscoroutine
from typing import Any

from msgspec import Struct

from efface.base.digests import DIGEST_BYTES, unpack
from efface.base.errors import Refused, Unavailable
from efface.base.items import Head, Kind
from efface.base.read_index import ReadIndex
from efface.base.row_keys import KEY_BYTES, life_in
from efface.base.tasks import paced
from efface.cluster.control.follower import StateFollower
from efface.engine.view import View
from efface.shard import calls
from efface.shard.replication.primary import Primary
from efface.shard.routing import Readers

KEYS_A_STEP = 1024
BATCH_BYTES = 10_000 * KEY_BYTES
SUBJECTS_WEIGHT = 10  # a key with subjects takes about as long to judge as so many more without
BATCH_TENANTS = 64


class AllowKeys(calls.ReadRanges[bytes]):
    """The reply has a byte for each key, which is 1 if that is allowed."""

    keys: bytes
    subjects: Sequence[bytes] = ()  # if it has any, then for each key the digests that its record must have


class AllowKeysOfTenants(calls.ToShard[dict[bytes, bytes]]):
    """Several `AllowKeys`, by tenant. The reply leaves out those that cannot be answered at once."""

    keys: dict[bytes, bytes]
    subjects: dict[bytes, list[bytes]]


class Fates(Struct):
    """Of some item keys."""

    erased: set[bytes] = set()  # by erasures which the recovery bundle has
    lives: dict[bytes, int] = {}  # of the other records and markers


class FindErased(calls.ToPrimary[Fates]):
    keys: bytes
    with_lives: bool = False


def allow_keys(view: View, call: AllowKeys) -> bytes:
    allowed = view.allows(call.keys)
    for at, subjects in enumerate(call.subjects):
        if subjects and allowed[at]:
            head = view.shown_head(call.keys[at * KEY_BYTES : at * KEY_BYTES + DIGEST_BYTES])
            allowed[at] = bool(head and set(unpack(subjects)).issubset(unpack(head.subjects)))
    return allowed.tobytes()


def allow_none(call: AllowKeys) -> bytes:
    return bytes(len(call.keys) // KEY_BYTES)


async def allow_each(
    follower: StateFollower, handle: Callable[[AllowKeys], Any], call: AllowKeysOfTenants
) -> dict[bytes, bytes]:
    await follower.reach(call.position)
    answers = {}
    for tenant, keys in call.keys.items():
        with suppress(Refused, Unavailable):
            own = AllowKeys(call.shard, call.position, tenant, keys, call.subjects.get(tenant, ()))
            if iscoroutine(answer := handle(own)):
                answer.close()
            else:
                answers[tenant] = answer
    return answers


async def find_erased(primary: Primary, call: FindErased) -> Fates:
    await primary.writable()
    erased, lives, tenant = list[bytes](), dict[bytes, int](), primary.state.tenants[call.tenant]
    async for keys in paced(unpack(call.keys), KEYS_A_STEP):
        slice_ = primary.replica.find(call.tenant)
        heads = {key: slice_.catalog.heads.get(key) if slice_ else None for key in keys}
        own = (head for head in heads.values() if head and tenant.shard_of(head.key) == call.shard)
        for head in (head for head in own if head.kind is Kind.RECORD):
            if slice_ and slice_.is_erased(head):
                erased.append(head.key)
            elif slice_ and call.with_lives:
                lives[head.key] = life_in(head.key + slice_.catalog.birth_of(head.key))
        absent = [Head(key, Kind.RECORD) for key, head in heads.items() if head is None]
        erased += primary.replica.context.door.tombstones(call.tenant, absent) if absent else ()
    if erased or lives:
        await primary.committed()
    if erased:
        await primary.control.bundled(tenant.erased_at)
    return Fates(set(erased), lives)


class _Batch(Struct):
    at: ReadIndex
    asked: dict[bytes, list[tuple[bytes, asyncio.Future[bytes]]]] = {}  # by tenant
    subjects: dict[asyncio.Future[bytes], Sequence[bytes]] = {}  # of the questions that name any
    size: int = 0

    def subjects_of(self, tenant: bytes) -> list[bytes]:
        parts = (self.subjects.get(answer) or [b""] * (len(keys) // KEY_BYTES) for keys, answer in self.asked[tenant])
        return [each for part in parts for each in part]


class KeyBatches:
    """Sends a shard all that one turn of the event loop asks of it, since a call costs more than its keys do."""

    def __init__(self, readers: Readers) -> None:
        self._readers = readers
        self._open: dict[int, _Batch] = {}
        self._sending: set[asyncio.Task[None]] = set()

    def ask(
        self, at: ReadIndex, shard: int, tenant: bytes, keys: bytes, subjects: Sequence[bytes] = ()
    ) -> asyncio.Future[bytes]:
        """As `AllowKeys`. A call carries this process's position, which is past the read index of each of its parts."""
        batch, loop = self._open.get(shard), asyncio.get_running_loop()
        if batch is None or batch.size >= BATCH_BYTES or len(batch.asked) >= BATCH_TENANTS:
            batch = self._open[shard] = _Batch(at)
            self._sending.add(task := loop.create_task(self._send(shard, batch)))
            task.add_done_callback(self._sending.discard)
        batch.asked.setdefault(tenant, []).append((keys, answer := loop.create_future()))
        batch.size += len(keys) + SUBJECTS_WEIGHT * KEY_BYTES * len(subjects)
        if subjects:
            batch.subjects[answer] = subjects
        return answer

    async def _send(self, shard: int, batch: _Batch) -> None:
        if self._open.get(shard) is batch:
            del self._open[shard]
        keys = {tenant: b"".join([own for own, _ in asked]) for tenant, asked in batch.asked.items()}
        subjects = {tenant: batch.subjects_of(tenant) for tenant in keys} if batch.subjects else {}

        async def ask_singly(tenant: bytes) -> None:
            try:
                parts = tenant, keys[tenant], subjects.get(tenant, ())
                _settle(batch.asked[tenant], await self._readers.read(batch.at, shard, AllowKeys, *parts))
            except Exception as failure:
                _settle(batch.asked[tenant], failure)

        with suppress(Refused, Unavailable):
            asking = AllowKeysOfTenants, keys, subjects
            answers = await self._readers.read(batch.at, shard, *asking) if len(keys) > 1 else {}
            for tenant, allowed in answers.items():
                _settle(batch.asked.pop(tenant), allowed)
        if batch.asked:
            await asyncio.gather(*map(ask_singly, batch.asked))


def _settle(asked: list[tuple[bytes, asyncio.Future[bytes]]], outcome: bytes | Exception) -> None:
    end = 0
    for keys, answer in asked:
        start, end = end, end + len(keys) // KEY_BYTES
        if not answer.done():
            answer.set_result(outcome[start:end]) if isinstance(outcome, bytes) else answer.set_exception(outcome)
