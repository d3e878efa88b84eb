"""The primary's connection to one other member: an ordered stream of changes, and the comparison that reconciles it.

That is the only way in which replicas are ever brought to agree: after a failover, a restart, or an old or damaged
disk, and for a new replica. It compares what is stored, so there is no second log of content to purge. It shares
the stream with new writes and reads each item as it queues it, so a later change always arrives later.
"""

import asyncio
from collections import deque
from collections.abc import AsyncIterator, Callable
from typing import Any, NoReturn, TypeVar

from efface.base.errors import Unavailable
from efface.base.items import Item, Kind
from efface.base.net.rpc import Call
from efface.base.room import Room
from efface.base.tasks import Signal, now_s, to_tick_s
from efface.engine.catalog import BUCKETS, seqno_in
from efface.engine.steps import size_of
from efface.engine.view import BATCH_BYTES
from efface.shard import calls
from efface.shard.replica import Replica
from efface.shard.replication.comparison import cell_prints, cells_a_bucket, states_in
from efface.shard.replication.crowding import copies_a_turn

T = TypeVar("T")

TICK_S = 0.25
HEARTBEAT_S = 2 * TICK_S
SILENT_S = 2.0
BEHIND_S = 1.0
HOPELESS_S = 6.0  # a slow member may be so far behind while no write waits for it. Purges do
REPLICATE_S = 10.0
COMPARE_S = 30.0
LONGEST_TURN_S = 0.5  # a batch that took longer was held up, and did not keep the nodes busy
RECOUNT_S = 1.0
KEYS_A_BATCH = 512
MOST_HELD_FOR_PARCELS = 0.8  # of a slice's items; they cost a fifth of what items do, and skip none
STATES_A_CALL = 100_000
BATCHES_A_CALL = 2.5  # as a view exports them; they share a sync, and the member takes them in strides


class Follower:
    def __init__(self, replica: Replica, term: int, number: int, node: str, on_synced: Callable[[], None]) -> None:
        self._replica, self._term, self._number, self.node = replica, term, number, node
        self._address = replica.env.store_of(node, replica.number)
        self._on_synced = on_synced
        self._queue: deque[tuple[calls.Change, int, int]] = deque()  # with its size and its ticket
        self._stirred = Signal()
        self._drained = Signal()
        self._pushed = self._sent = 0
        self._ticks = self._ticks_unanswered = 0
        self._owed: deque[int] = deque()  # how many had been pushed at each tick, until they are synced
        self._crowd, self._recount_s = 1.0, 0.0
        self.synced = 0  # the last ticket that the member has synced
        self.merged = False  # the primary has taken whatever this member had that was newer
        self.reconciled = False
        self.room: Room | None = None  # on its disk, as of its last answer

    def tick(self) -> None:
        """Counting ticks, not seconds, keeps our own pause from blaming the member."""
        self._ticks += 1
        self._ticks_unanswered += 1
        if self._sent < self._pushed:
            self._owed.append(self._pushed)

    @property
    def age_s(self) -> float:
        return self._ticks * TICK_S

    @property
    def _is_known_slow(self) -> bool:
        return self.node in self._replica.env.notices.slow and self.node in self._replica.shard.joining

    @property
    def is_silent(self) -> bool:
        """Dropping a slow member that is outside the commit would gain nothing, and cost it another comparison."""
        if self._is_known_slow:
            return max(self._ticks_unanswered, len(self._owed)) * TICK_S > HOPELESS_S
        return self._ticks_unanswered * TICK_S > SILENT_S

    @property
    def is_behind(self) -> bool:
        return len(self._owed) * TICK_S > BEHIND_S

    @property
    def is_prompt(self) -> bool:
        return self._ticks_unanswered * TICK_S < SILENT_S / 2

    def push(self, change: calls.Change, size: int, ticket: int = 0) -> None:
        self._queue.append((change, size, ticket))
        self._pushed += 1
        self._stirred.notify()

    async def _call(self, kind: Callable[..., Call[T]], *fields: Any, timeout_s: float = COMPARE_S) -> T:
        replica = self._replica
        call = kind(replica.number, replica.state.position, self._term, self._number, *fields)
        return await replica.env.net.call(self._address, call, timeout_s)

    async def stream(self) -> NoReturn:
        """Sends one batch at a time, and each until it is answered."""
        batch = 0
        while True:
            if not self._queue and batch:
                await self._stirred.wait(HEARTBEAT_S - TICK_S + to_tick_s(TICK_S))
            changes, size, ticket = list[calls.Change](), 0, self.synced
            while self._queue and (not changes or size + self._queue[0][1] <= BATCHES_A_CALL * BATCH_BYTES):
                change, more, its_ticket = self._queue.popleft()
                changes.append(change)
                size, ticket = size + more, max(ticket, its_ticket)
            batch += 1
            patience_s = HOPELESS_S if self._is_known_slow else SILENT_S / 2
            while True:
                began_s = now_s()
                try:
                    self.room = await self._call(calls.Replicate, batch, changes, timeout_s=patience_s)
                    break
                except Unavailable:
                    patience_s = min(patience_s + now_s() - began_s, REPLICATE_S)
                    await asyncio.sleep(0.05)
            self._ticks_unanswered, self.synced = 0, ticket
            if changes:
                self._sent += len(changes)
                while self._owed and self._owed[0] <= self._sent:
                    self._owed.popleft()
                self._drained.notify()
                self._on_synced()

    async def drain(self, but: int = 0) -> None:
        """Waits until the member has synced what has been pushed, except for the last few changes."""
        pushed = self._pushed - but
        while self._sent < pushed:
            await self._drained.wait(1.0)

    async def _differences(self) -> AsyncIterator[tuple[bytes, dict[bytes, int], dict[bytes, int]]]:
        """For parts of tenants that differ: the tenant, our states and the member's."""
        replica = self._replica
        theirs = await self._call(calls.Fingerprints)
        for tenant in sorted({*theirs, *replica.tenants()}):
            slice_ = replica.find(tenant)
            if (slice_.catalog.fingerprint() if slice_ else 0) == theirs.get(tenant, 0):
                continue
            their_buckets, their_count = await self._call(calls.Buckets, tenant)
            slice_ = replica.find(tenant)
            our_buckets = slice_.catalog.fingerprints if slice_ else [0] * BUCKETS
            differing = [bucket for bucket in range(BUCKETS) if our_buckets[bucket] != their_buckets[bucket]]
            items = max(their_count, len(slice_.catalog.heads) if slice_ else 0, 1)
            step = max(1, STATES_A_CALL * BUCKETS // items)
            for at in range(0, len(differing), step):
                buckets = differing[at : at + step]
                prints = await cell_prints(replica.find(tenant), buckets, cells_a_bucket(items))
                cells, their_states = await self._call(calls.States, tenant, buckets, prints)
                yield tenant, await states_in(replica.find(tenant), buckets, cells), their_states

    async def merge(self, adopt: Callable[[bytes, list[Item]], None]) -> None:
        """Takes every item of which the member has a later seqno. Any of them may have been acknowledged."""
        async for tenant, ours, theirs in self._differences():
            newer = sorted(
                (key for key, state in theirs.items() if seqno_in(state) > seqno_in(ours.get(key, 0))),
                key=theirs.__getitem__,
            )
            while newer and not self._replica.state.tenants[tenant].gone:
                items = await self._call(calls.Fetch, tenant, newer[:512])
                if not items:
                    raise Unavailable("the member changed while it was compared")
                adopt(tenant, items)
                del newer[: newer.index(items[-1].head.key) + 1]
        self.merged = True

    async def reconcile(self) -> int:
        """Makes the member hold just what the primary holds. Returns how many items differed."""
        replica, differed = self._replica, await self._replica.env.pace.run(self._send_parcels())
        async for tenant, ours, theirs in self._differences():
            if replica.state.tenants[tenant].gone:
                continue
            heads = replica.slice(tenant).catalog.heads
            if extra := [key for key in theirs if key not in heads]:
                self.push(calls.Change(tenant, [], extra), 16 * len(extra))
            lacking = sorted((key for key, state in ours.items() if theirs.get(key) != state), key=ours.__getitem__)
            differed += len(extra) + len(lacking)
            # The member's door judges an artifact by its sources, so those must be right first.
            artifacts = {key: None for key in lacking if key in heads and heads[key].kind is Kind.ARTIFACT}
            for keys in [key for key in lacking if key not in artifacts], list(artifacts):
                # A copy is background work. Levelling a member is not: writes or its return may wait for that.
                is_copy = self.node in replica.shard.joining and len(keys) > KEYS_A_BATCH
                await (replica.env.pace.run(self._send(tenant, keys)) if is_copy else self._send(tenant, keys))
        await self.drain()
        self.reconciled = True
        return differed

    async def vouch(self) -> None:
        await self._call(calls.Level, self._replica.shard.epoch, timeout_s=SILENT_S)

    async def _send_parcels(self) -> int:
        """Of the slices that the member lacks most of. It is only a head start for the comparison."""
        replica, sent = self._replica, 0
        if self.node in replica.shard.trusted or not any(slice_.has_parcels for slice_ in replica.slices()):
            return 0
        theirs = await self._call(calls.Fingerprints)
        for tenant in replica.tenants():
            slice_ = replica.find(tenant)
            if not slice_ or slice_.catalog.fingerprint() == theirs.get(tenant) or not slice_.has_parcels:
                continue
            view = replica.peer_view(tenant)
            held = (await self._call(calls.Buckets, tenant))[1] if tenant in theirs else 0
            if held > MOST_HELD_FOR_PARCELS * len(slice_.catalog.heads):
                continue
            began_s = now_s()
            async for parcel in view.parcels():
                self.push(calls.Change(tenant, [], [], parcel, slice_.catalog.chunks), parcel.nbytes)
                sent += len(parcel.index_frames)
                await self._pace(began_s)
                began_s = now_s()
        await self.drain()
        return sent

    async def _send(self, tenant: bytes, keys: list[bytes]) -> None:
        replica, at = self._replica, 0
        while at < len(keys) and not replica.state.tenants[tenant].gone:
            began_s = now_s()
            items, used = replica.peer_view(tenant).export(keys[at : at + KEYS_A_BATCH])
            self.push(calls.Change(tenant, items, []), sum(map(size_of, items)))
            at += used
            await self._pace(began_s)

    async def _pace(self, began_s: float) -> None:
        await self.drain(but=0 if self._crowd > 1 else 1)  # alone, it reads the next batch while this one is stored
        await self._give_way(now_s() - began_s)

    async def _give_way(self, busy_s: float) -> None:
        """Rests for as long as the other copies at either end need for their turns."""
        if now_s() >= self._recount_s:
            self._crowd = copies_a_turn(self._replica.state, self._replica.number, self.node)
            self._recount_s = now_s() + RECOUNT_S
        if self._crowd > 1:
            await asyncio.sleep(min(busy_s, LONGEST_TURN_S) * (self._crowd - 1))
