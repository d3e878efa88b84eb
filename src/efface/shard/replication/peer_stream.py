"""The primary's connection to one other member: an ordered stream of changes, and the comparison that reconciles it.

That is the only way in which replicas are ever brought to agree: after a failover, a restart, or an old or damaged
disk, and for a new replica. It compares what is stored, so there is no second log of content to purge. It shares
the stream with new writes and reads each item as it queues it, so a later change always arrives later.
"""

import asyncio
import math
from collections import deque
from collections.abc import AsyncIterator, Callable
from contextlib import aclosing
from typing import Any, NoReturn, TypeVar

from msgspec.structs import replace

from efface.base.errors import Unavailable
from efface.base.items import Item
from efface.base.net.rpc import Call
from efface.base.room import Room
from efface.base.tasks import Signal, now_s
from efface.engine.catalog import BUCKETS, is_given_up, seqno_in
from efface.engine.cost import parsing_us
from efface.engine.parsing import size_of_frame
from efface.engine.slice import Slice, size_of
from efface.engine.view import BATCH_BYTES
from efface.shard import calls
from efface.shard.replica import Replica
from efface.shard.replication.comparison import cell_prints, cells_a_bucket, states_in
from efface.shard.replication.crowding import CopyPace
from efface.shard.replication.second_offers import SecondOffers

T = TypeVar("T")

TICK_S = 0.25
HEARTBEAT_S = 0.4
DOUBT_S = 0.1  # after which a call without an answer has the member's machine looked at
SILENT_S = 2.0
TIMES_A_PEER, OVERLOADED_S = 16, 6.0  # while its peers are late too, a member gets so much longer, up to a limit
FADING = 0.95  # a tick, of the memory of a late answer
TRAILING_S, TRAILING_BYTES = 6.0, 64 << 20  # the most that a learner may be behind, since purges wait for it
PARSING_S = 4.0  # the most that a member is given on top of that, for a batch that takes long to parse
REPLICATE_S = 10.0
COMPARE_S = 30.0
KEYS_A_BATCH = 512
FRAME_BYTES_A_BYTE = 4
STATES_A_CALL = 100_000
LEAST_RAW_BATCH_RECORDS = 64
# The share that the member lacks. Raw batches bring all records, each for about that share of the cost.
LEAST_RAW_BATCH_SHARE = 1 / 4


class PeerStream:
    def __init__(self, replica: Replica, term: int, number: int, node: str, on_synced: Callable[[], None]) -> None:
        self._replica, self._term, self._number, self.node = replica, term, number, node
        self._address = replica.env.store_of(node, replica.number)
        self._on_synced = on_synced
        self._queue: deque[tuple[calls.Change, int, int]] = deque()  # with its size and its ticket
        self._stirred = Signal()
        self._drained = Signal()
        self._pushed = self._sent = self._queued_bytes = 0
        self._pushed_by_tick = deque([0], int(TRAILING_S / TICK_S))
        self._asked_s = math.inf  # when the batch that is under way was first sent
        self._ticks_unanswered = 0
        self._took_s = 0.0  # the last call of the stream that was answered
        self.lateness_s = 0.0  # the longest such time, fading
        self._patience_s = SILENT_S
        self._pace = CopyPace(replica, node)
        self.is_down = False  # its machine has been found so since its last answer
        self.is_due_a_copy = True  # false for a spare that takes only new writes
        self.awaits_copy = False  # all that comes before a copy is done, and so is any merge
        self.synced = 0  # the last ticket that the member has synced
        self.confirmed = 0  # the last ticket whose changes it shows
        self.merged = False  # the primary has taken whatever this member had that was newer
        self.merged_through = 0, 0  # the term and the ticket of the last change that the member had then
        self.is_copied = False  # it has been given all that the primary held
        self.reconciled = False  # and it has been told so
        self.room: Room | None = None  # on its disk, as of its last answer

    def tick(self, peers_lateness_s: float) -> None:
        """Counting ticks, not seconds, keeps our own pause from blaming the member."""
        self._ticks_unanswered += 1
        self._pushed_by_tick.append(self._pushed)
        self._patience_s = min(max(SILENT_S, TIMES_A_PEER * peers_lateness_s), OVERLOADED_S)
        self.lateness_s *= FADING

    @property
    def is_overdue(self) -> bool:
        return now_s() > self._asked_s + DOUBT_S

    @property
    def is_silent(self) -> bool:
        if self.node in self._replica.shard.learners:
            is_behind = self._sent < self._pushed_by_tick[0] or self._queued_bytes > TRAILING_BYTES
            return is_behind or self._ticks_unanswered * TICK_S > TRAILING_S
        return self.is_down or self._ticks_unanswered * TICK_S > self._patience_s

    @property
    def is_prompt(self) -> bool:
        return not self.is_down and self._ticks_unanswered * TICK_S < SILENT_S / 2

    def push(self, change: calls.Change, size: int, ticket: int = 0) -> None:
        if change.ticket and not self.is_copied:
            change = replace(change, is_ahead_of_copy=True)
        # Frames of a usual size ride free, so that a round trip carries as many items with them as without.
        frame_bytes = sum(map(size_of_frame, change.frames.values()))
        self._queue.append((change, max(size, frame_bytes // FRAME_BYTES_A_BYTE), ticket))
        self._pushed, self._queued_bytes = self._pushed + 1, self._queued_bytes + self._queue[-1][1]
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
                await self._stirred.wait(HEARTBEAT_S)
            changes, size, ticket = [], 0, self.synced
            while self._queue and size < BATCH_BYTES:
                change, more, its_ticket = self._queue.popleft()
                changes.append(change)
                size, ticket = size + more, max(ticket, its_ticket)
            batch, self._asked_s, self._queued_bytes = batch + 1, now_s(), self._queued_bytes - size
            self._ticks_unanswered -= int(_parsing_s(changes) / TICK_S)
            patience_s, through = SILENT_S / 2, ticket if self.is_copied else None
            while True:
                began_s = now_s()
                try:
                    self.room = await self._call(calls.Replicate, batch, changes, through, timeout_s=patience_s)
                    break
                except Unavailable:
                    patience_s = min(patience_s + now_s() - began_s, REPLICATE_S)
                    await asyncio.sleep(0.05)
            self._ticks_unanswered, self.synced, self._took_s = 0, ticket, now_s() - began_s
            self._asked_s, self.is_down, self.lateness_s = math.inf, False, max(self.lateness_s, self._took_s)
            if changes:
                self._sent += len(changes)
                self._drained.notify()
                self._on_synced()

    async def confirm(self, ticket: int) -> None:
        await self._call(calls.Confirm, ticket, timeout_s=max(SILENT_S / 2, 2 * self._took_s))
        self.confirmed = max(self.confirmed, ticket)

    async def drain(self, but: int = 0) -> None:
        """Waits until the member has synced what has been pushed, except for the last few changes."""
        pushed = self._pushed - but
        while self._sent < pushed:
            await self._drained.wait(1.0)

    async def _differences(
        self, tenants: set[bytes] | None = None, theirs: dict[bytes, int] | None = None
    ) -> AsyncIterator[tuple[bytes, dict[bytes, int], dict[bytes, int]]]:
        """For parts of these tenants, or of all, that differ: the tenant, our states and the member's."""
        replica = self._replica
        theirs = (await self._call(calls.Fingerprints))[0] if theirs is None else theirs
        for tenant in sorted(tenants or {*theirs, *replica.tenants()}):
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
        """Offers each item of which the member has a later seqno, since it may have been acknowledged.

        Also each of which it has the same seqno, and has kept more.
        """
        offers = SecondOffers(self._replica, adopt)
        fingerprints, last_change = await self._call(calls.Fingerprints)
        async for tenant, ours, theirs in self._differences(theirs=fingerprints):
            newer = sorted(
                (key for key, state in theirs.items() if _rank(state) > _rank(ours.get(key, 0))), key=theirs.__getitem__
            )
            while newer and not self._replica.state.tenants[tenant].gone:
                items = await self._call(calls.Fetch, tenant, newer[:KEYS_A_BATCH])
                if not items:
                    raise Unavailable("the member changed while it was compared")
                offers.offer(tenant, items)
                del newer[: newer.index(items[-1].head.key) + 1]
        await offers.finish()
        self.merged, self.merged_through = True, last_change

    async def fetch_discarded(self, first: int) -> tuple[list[tuple[bytes, Item]], int]:
        return await self._call(calls.FetchDiscarded, first)

    async def reconcile(self) -> int:
        """Makes the member hold just what the primary holds. Returns how many items differed.

        Its door judges an artifact by its sources and parents, also one that is streamed meanwhile. So artifacts are
        compared only once the rest is right, and again if a parent was out of date.
        """
        differed, tenants = await self._send_records()
        revived: set[tuple[bytes, bytes]] = set()
        while tenants:
            found = await self._send_artifacts(tenants) - revived
            tenants, revived = {tenant for tenant, _ in found}, revived | found
        self.is_copied = True
        return differed

    async def tell_caught_up(self, may_show: bool = True) -> None:
        """Lets the member be trusted, and show all that it holds."""
        await self.drain()  # a batch from before the end of the copy does not tell the member how far it is whole
        await self._call(calls.CaughtUp, self.synced, may_show)
        self.reconciled = True

    async def _send_records(self) -> tuple[int, set[bytes]]:
        """All but artifacts. Returns how many items differed, and the tenants among them that have artifacts."""
        replica, fingerprints = self._replica, (await self._call(calls.Fingerprints))[0]
        sent = {slice_.tenant: await self._send_raw_batches(slice_, fingerprints) for slice_ in replica.slices()}
        differed, tenants = sum(sent.values()), set(filter(sent.__getitem__, sent))
        async for tenant, ours, theirs in self._differences(theirs=None if differed else fingerprints):
            if replica.state.tenants[tenant].gone:
                continue
            catalog = replica.slice(tenant).catalog
            if extra := [key for key in theirs if key not in catalog.heads]:
                self.push(calls.Change(tenant, [], extra), 16 * len(extra))
            lacking = _lacking(ours, theirs)
            differed += len(extra) + len(lacking)
            tenants.add(tenant)
            await self._send(tenant, [key for key in lacking if key not in catalog.artifact_keys])
        await self.drain()
        return differed, {each.tenant for each in map(replica.find, tenants) if each and each.catalog.artifact_keys}

    async def _send_raw_batches(self, slice_: Slice, fingerprints: dict[bytes, int]) -> int:
        """If the member lacks much of the slice. Returns how many items that was."""
        tenant, catalog = slice_.tenant, slice_.catalog
        if catalog.records < LEAST_RAW_BATCH_RECORDS or fingerprints.get(tenant) == catalog.fingerprint():
            return 0
        held = (await self._call(calls.Buckets, tenant))[1] if tenant in fingerprints else 0
        if (lacking := len(catalog.heads) - held) <= LEAST_RAW_BATCH_SHARE * len(catalog.heads) or slice_.closed:
            return 0
        began_s = now_s()
        async with aclosing(self._replica.peer_view(tenant).raw_batches()) as raw_batches:
            async for raw_batch in raw_batches:
                self.push(
                    calls.Change(tenant, [], [], raw_batch=raw_batch, chunks_in_all=catalog.chunks), raw_batch.nbytes
                )
                self._replica.env.metrics["efface_parcel_bytes_total"] += raw_batch.nbytes
                await self._take_turn(began_s, raw_batch.nbytes)
                began_s = now_s()
        await self.drain()
        return lacking

    async def _send_artifacts(self, tenants: set[bytes]) -> set[tuple[bytes, bytes]]:
        """Returns the tenant and key of each that the member had given up, and the primary has not."""
        lacking: dict[bytes, list[bytes]] = {}
        revived = set()
        async for tenant, ours, theirs in self._differences(tenants):
            lacking.setdefault(tenant, []).extend(keys := _lacking(ours, theirs))
            revived |= {(tenant, key) for key in keys if is_given_up(theirs.get(key, 0)) and not is_given_up(ours[key])}
        for tenant, keys in lacking.items():
            if slice_ := self._replica.find(tenant):
                catalog = slice_.catalog
                await self._send(tenant, catalog.parents_first(filter(catalog.artifact_keys.__contains__, keys)))
        await self.drain()
        return revived

    async def _send(self, tenant: bytes, keys: list[bytes]) -> None:
        """A member that has missed little gets it without a rest, since it will then take its share of the searches."""
        replica, at, slice_ = self._replica, 0, self._replica.find(tenant)
        is_little = slice_ and len(keys) <= min(KEYS_A_BATCH, LEAST_RAW_BATCH_SHARE * len(slice_.catalog.heads))
        while at < len(keys) and not replica.state.tenants[tenant].gone:
            began_s = now_s()
            items, used = replica.peer_view(tenant).export(keys[at : at + KEYS_A_BATCH])
            self.push(calls.Change(tenant, items, []), nbytes := sum(map(size_of, items)))
            at += used
            await (self.drain(but=1) if is_little else self._take_turn(began_s, nbytes, len(items)))

    async def _take_turn(self, began_s: float, nbytes: int, decoded_items: int = 0) -> None:
        await self.drain(but=0 if await self._pace.turns() > 1 else 1)  # alone, it reads while the last is stored
        await self._pace.rest(now_s() - began_s, nbytes, decoded_items)
        if not self.is_due_a_copy:
            raise Unavailable(f"{self.node} needs no copy any more")


def _parsing_s(changes: list[calls.Change]) -> float:
    """On a crowded machine."""
    efforts = (parsing_us(item, change.frames.get(item.head.key)) for change in changes for item in change.items)
    return min(3 * sum(efforts) / 1e6, PARSING_S)


def _rank(state: int) -> tuple[int, int]:
    return seqno_in(state), -state


def _lacking(ours: dict[bytes, int], theirs: dict[bytes, int]) -> list[bytes]:
    return sorted((key for key, state in ours.items() if theirs.get(key) != state), key=ours.__getitem__)
