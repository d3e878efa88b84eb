"""Moves a tenant's records to its other shards, a small range of keys at a time. The source's primary drives it.

    BeginMove -> copy -> FlipMove -> replace the copies here by remote records -> EndMove

The range takes no write from the first step to the last, so both shards hold the same subjects for as long as both hold
content, and an erasure finds both copies. Every step may be repeated, and a new primary goes on from the log. A remote
record has a later seqno than the record that it replaces, so no comparison of replicas can bring the record back.

Old folders that an earlier release has trusted may be from before a move. So each shard of such a tenant then hands
over whatever it has of the others' ranges. Until all have, the tenant's records are not read, written or moved.
"""

import asyncio
import math

from msgspec.structs import replace

from efface.base.duties import keep_up
from efface.base.items import Head, Item, Kind
from efface.base.tasks import Signal, attempt, now_s, paced
from efface.cluster.control import commands as c
from efface.cluster.control import ranges
from efface.cluster.control.model import Move, Tenant
from efface.engine.catalog import FORGOTTEN_KEY, WATERMARK_KEY
from efface.engine.slice import STEP_ITEMS, Slice
from efface.gate.witness import Announcer
from efface.shard import calls
from efface.shard.jobs.watermarks import watermark_of
from efface.shard.replication.primary import Primary
from efface.shard.routing import ask_primary, by_shard
from efface.shard.spread import linking, taking
from efface.shard.spread.describing import as_remote_record
from efface.shard.spread.strays import misplaced
from efface.shard.store import Store
from efface.shard.writes.pending import require_finished

FIRST_CHUNKS, RANGE_CHUNKS = 2000, 16_000  # about the least and the most that is frozen at once
FROZEN_S = 1.0  # a range has as many chunks as would move in this time, at the last one's pace
RETRY_S = 0.5
BATCH_KEYS = 512


class Mover:
    def __init__(self, store: Store) -> None:
        self._follower, self._state = store.follower, store.state
        self._announcer = Announcer(store.env, store.state)
        self._stirred = Signal()
        self._paces: dict[bytes, float] = {}  # by tenant, the chunks a second of its last range
        store.duties.append(lambda primary: keep_up(store.env, moving=lambda: self._move_ranges(primary)))
        store.follower.on_command.append(self._on_command)
        store.as_primary(calls.TakeRecords, taking.take_records)
        store.as_primary(linking.FollowSubjects, linking.follow_subjects)
        store.as_primary(taking.TakeMoved, taking.take_moved)
        store.as_primary(taking.TakeStrays, taking.take_strays)

    def _on_command(self, _: c.Entry, command: c.Command) -> None:
        is_trusted_start = isinstance(command, c.Restarted) and command.trusted
        if is_trusted_start or isinstance(command, c.Spread | c.BeginMove | c.EndMove | c.HandedOver | c.Upgraded):
            self._stirred.notify()

    async def _move_ranges(self, primary: Primary) -> None:
        tenants = self._state.tenants
        while True:
            for key in [key for key in self._state.spreading if primary.replica.number in tenants[key].handing_over]:
                await attempt(_hand_over(primary, key))
            if due := self._due(primary):
                began_s = now_s()
                done = await self._move_one(primary, due)
                # Half of the time is left to searches, and to reads that must start again when a range moves.
                await asyncio.sleep(min(now_s() - began_s, RETRY_S) if done else RETRY_S)
            else:
                self._paces = {key: pace for key, pace in self._paces.items() if key in self._state.spreading}
                await self._stirred.wait(RETRY_S if self._state.spreading else 60)

    def _due(self, primary: Primary) -> list[tuple[bytes, Move]]:
        """A range that is frozen already comes first."""
        state, tenants = self._state, self._state.tenants
        moves = [(key, tenants[key].move) for key in state.spreading if not tenants[key].handing_over]
        if not state.snapshots.taking:
            moves += [(key, ranges.next_move(tenants[key])) for key, frozen in moves if frozen is None]
        return [(key, move) for key, move in moves if move and move.source == primary.replica.number]

    async def _move_one(self, primary: Primary, due: list[tuple[bytes, Move]]) -> bool:
        """A target that takes nothing holds up no move to another."""
        failed = set[int]()
        for key, move, shaped_at in [(key, move, self._state.tenants[key].shaped_at) for key, move in due]:
            if move.target not in failed and await attempt(self._move(primary, key, move, shaped_at)):
                return True
            failed.add(move.target)
        return False

    async def _move(self, primary: Primary, key: bytes, move: Move, shaped_at: int) -> bool:
        tenant = self._state.tenants[key]
        await primary.writable()
        slice_ = primary.slice(key)
        async with slice_.condensing:  # the nightly watermark must stand still while it is compared with numbers
            chunks_a_slot, began_s, is_new = _chunks_a_slot(tenant, slice_), now_s(), tenant.move is None
            if is_new:
                # Nothing is frozen until the target has shown that it can take records.
                forgotten = watermark_of(slice_, FORGOTTEN_KEY)  # which stands still while the tenant is being spread
                await ask_primary(self._follower, move.target, calls.TakeRecords, key, move, [], [], forgotten)
                chunks = min(max(FIRST_CHUNKS, self._paces.pop(key, 0) * FROZEN_S), RANGE_CHUNKS)
                move = replace(move, first=max(move.first, move.end - math.ceil(chunks / chunks_a_slot)))
                await primary.propose(c.BeginMove(key, shaped_at, move))
            if tenant.move != move:
                return False
            flipped_at, seen = tenant.flipped_at, self._state.position
            if not tenant.has_flipped:
                await _copy(primary, slice_, move)
                # Only the stubs here say whose they were. This also hides them, so the census seldom keeps their heads.
                await log_erased(primary, slice_, slice_.catalog.records_in(move))
                await primary.propose(c.FlipMove(key, move, flipped_at, seen))
            if tenant.move != move or not tenant.has_flipped:
                return False
            flipped_at = tenant.flipped_at
            await self._announcer.announce(flipped_at)
            await self._follower.published(flipped_at)  # or a rebuilt control store might give the range back
            await _let_go(primary, slice_, slice_.catalog.records_in(move))
            await primary.propose(c.EndMove(key, flipped_at))
        if is_new:
            self._paces[key] = (move.end - move.first) * chunks_a_slot / max(now_s() - began_s, 1e-3)
        return True


def _chunks_a_slot(tenant: Tenant, slice_: Slice) -> float:
    """Keys are digests, so each slot holds about the same."""
    size = max(slice_.catalog.chunks, slice_.catalog.records, 1)
    return size / max(ranges.slots_owned(tenant).get(slice_.shard, 0), 1)


async def _copy(primary: Primary, slice_: Slice, move: Move) -> None:
    await require_finished(primary, slice_.tenant, slice_.catalog.staged)
    await primary.committed()  # a write from before the freeze may yet be lost, and must then not have been copied
    keys, watermark = slice_.catalog.records_in(move), slice_.catalog.heads.get(WATERMARK_KEY)
    summarised_through, at = watermark.version if watermark else 0, 0
    while at < len(keys):
        primary.check()
        items, used = primary.replica.peer_view(slice_.tenant).export(keys[at : at + BATCH_KEYS])
        summarised = taking.are_summarised(items, summarised_through)
        await ask_primary(primary.control, move.target, calls.TakeRecords, slice_.tenant, move, items, summarised)
        at += used


async def _hand_over(primary: Primary, key: bytes) -> None:
    tenant, trusted_at, shard = primary.state.tenants[key], primary.state.losses.trusted_at, primary.replica.number
    await primary.writable()
    if slice_ := primary.replica.find(key):
        arriving = set() if tenant.has_flipped else slice_.guests()
        keys = [record for record in misplaced(slice_) if record not in arriving]
        for owner, left in by_shard(tenant, keys).items() if keys else ():
            while left:
                primary.check()
                items, used = primary.replica.peer_view(key).export(left[:BATCH_KEYS])
                await ask_primary(primary.control, owner, taking.TakeStrays, key, trusted_at, items)
                del left[:used]
        await _let_go(primary, slice_, keys)
    await primary.propose(c.HandedOver(key, shard, trusted_at))


async def _let_go(primary: Primary, slice_: Slice, keys: list[bytes]) -> None:
    """Of records that their owner has committed."""
    await log_erased(primary, slice_, keys)
    await _leave_remote_records(primary, slice_, keys)


async def log_erased(primary: Primary, slice_: Slice, records: list[bytes]) -> None:
    """As erasure/reached.py would. The target may have done so before these came, and here they are about to go."""
    await slice_.hide_rest()
    catalog = slice_.catalog
    erased = [key for key in records if key in catalog.hidden or key in catalog.naming_stubs]
    async for keys in paced(erased, BATCH_KEYS):
        await primary.propose(c.LogReached(slice_.tenant, b"".join(keys)))


async def _leave_remote_records(primary: Primary, slice_: Slice, records: list[bytes]) -> None:
    """Where there may be artifacts, a remote record keeps the number and the subjects that their lineage needs."""
    with_lineage = primary.state.tenants[slice_.tenant].shards[0] == slice_.shard or slice_.catalog.artifact_keys
    async for keys in paced(records, STEP_ITEMS):
        await primary.writable()
        await slice_.hide_rest()
        if with_lineage:
            remote_records = [_remote_record(primary.slice(slice_.tenant), key) for key in keys]
        else:
            remote_records = [(Item(Head(key, Kind.REMOTE_RECORD), None), 0) for key in keys]
        numbered = enumerate(remote_records, primary.last_seqno(slice_) + 1)
        primary.put(slice_, [Item(replace(i.head, seqno=s, number=n), i.body) for s, (i, n) in numbered])
        primary.env.metrics["efface_records_moved_total"] += len(keys)
    await primary.committed()


def _remote_record(slice_: Slice, key: bytes) -> tuple[Item, int]:
    head = slice_.catalog.heads[key]
    if slice_.catalog.is_dead(head):
        return Item(replace(slice_.copies([key])[0].head, kind=Kind.REMOTE_RECORD, chunks=0), None), head.number
    return as_remote_record(slice_.stored(key)), head.number
