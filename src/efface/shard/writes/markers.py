"""Forgets the markers of deleted records, so that their memory and disk are used again (models/markers.py).

    it grows old -> other shards drop their remote records -> it is stamped -> older snapshots go -> it is dropped

Afterwards the id is free for other people, so nothing may be left that ties it to those whom it had: no artifact, no
remote record, no logged subject, and no snapshot or absent replica with an earlier version. Each step can be repeated.
A write of the record voids its stamp, and so does any loss. Snapshots save a stamped marker blank, so that none names
its people once it has gone.

A restore from old data folders must not bring these records back (snapshots/folders/lives.py). Two watermarks tell it
enough until the cluster has a loss. From then on an absent record may also be a lost one, so each key is logged.
"""

import asyncio
import math
from collections.abc import Callable

from msgspec.structs import replace

from efface.base.duties import keep_up
from efface.base.environment import Environment
from efface.base.hidden_records import is_hidden
from efface.base.items import Body, Head, Item, Kind, RecordDetail, encode_detail, record_detail
from efface.base.tasks import attempt, every, now_s, paced, paced_by
from efface.bundle.recovery_records import Did, RecoveryRecord
from efface.cluster.control import commands as c
from efface.cluster.control.state import ClusterState
from efface.engine.catalog import FORGOTTEN_KEY, TERM_SHIFT, Marker, unlogged_key
from efface.engine.slice import STEP_BYTES, STEP_ITEMS, Slice
from efface.shard import calls
from efface.shard.jobs import changes
from efface.shard.jobs.watermarks import raise_watermark, watermark_of
from efface.shard.replication.primary import Primary
from efface.shard.routing import ask_primary
from efface.shard.spread.citers import ask_each, citers
from efface.shard.writes.updates import with_detail

LOOK_S = 1.0
LONGEST_PAUSE_S = 600.0
KEYS_A_CALL = 1024


class ReleaseSources(calls.ToPrimary[list[bytes]]):
    """To a shard that may cite them. The reply is those of the markers of which it keeps nothing any more."""

    versions: dict[bytes, int]  # by key


async def forget_markers(primary: Primary) -> None:
    """Goes over all markers eight times in `deleted_keep_s`.

    A time of day may leap, so they age by a clock in the log. A primary that has seen one reading of it for a whole
    period, by its own monotonic time, moves it on by that period.
    """
    env, state = primary.env, primary.state
    seen_ms, seen_s, passed_s, has_young = state.clock_ms, now_s(), -math.inf, False

    async def age() -> None:
        nonlocal seen_ms, seen_s
        if has_young and seen_ms == state.clock_ms and (left_s := seen_s + _period_s(env) - now_s()) < LOOK_S:
            await asyncio.sleep(left_s)
            await primary.propose(c.Aged(seen_ms + int(1000 * _period_s(env))))
        if seen_ms != state.clock_ms:
            seen_ms, seen_s = state.clock_ms, now_s()

    async def forget() -> None:
        nonlocal passed_s, has_young
        if now_s() >= passed_s + _period_s(env) - LOOK_S and primary.is_writable:
            passed_s = now_s()
            has_outside_rows = state.outside.covers  # which the id's next record would bring back to life
            slices = (each for each in primary.replica.slices() if each.catalog.markers)
            passes = [_Forgetting(primary, each) for each in slices if not has_outside_rows(each.tenant)]
            for one in passes:
                await attempt(env.pace.run(one.run()))
            has_young = any(one.has_young for one in passes)

    await keep_up(env, ageing_markers=lambda: every(LOOK_S, age), forgetting_markers=lambda: every(LOOK_S, forget))


def _period_s(env: Environment) -> float:
    return min(max(env.settings.deleted_keep_s / 8, LOOK_S), LONGEST_PAUSE_S)


def _is_stamped(state: ClusterState, marker: Marker) -> bool:
    return marker.stamp[0] > state.losses.latest_at


def as_saved(state: ClusterState, tenant: bytes, item: Item) -> Item:
    """What a snapshot keeps of an item."""
    if item.head.deleted and item.head.kind is Kind.RECORD and item.body and not state.outside.covers(tenant):
        detail = record_detail(item.body.detail)
        if _is_stamped(state, marker := Marker.of(detail)) and not detail.pending:
            return _blank(item.head, marker)
    return item


def _has_no_absent_copy(primary: Primary) -> bool:
    """Such a copy might be merged later, with a record or a remote record that nothing would then outrank."""
    shard = primary.replica.shard
    return set(shard.holders) == set(shard.trusted) and not shard.awaits_merge


class _Forgetting:
    """One pass over a slice's markers."""

    def __init__(self, primary: Primary, slice_: Slice) -> None:
        self._primary, self._state, self._slice, self._catalog = primary, primary.state, slice_, slice_.catalog
        self._tenant, self.has_young = slice_.tenant, False

    async def run(self) -> None:
        async for keys in paced(list(self._catalog.markers), KEYS_A_CALL):
            if unstamped := await self._released(keys, self._awaits_stamp):
                await self._stamp(unstamped)
            # They are asked again, since a late answer about the living record may have reached another shard.
            if due := await self._released(keys, self._is_due):
                await self._forget(due)

    def _is_old(self, marker: Marker) -> bool:
        """The clock may have been up to a period behind at the deletion. One that holds aliases is in use."""
        if marker.aliases:
            return False
        env = self._primary.env
        is_old = self._state.clock_ms >= marker.deleted_ms + 1000 * (env.settings.deleted_keep_s + _period_s(env))
        self.has_young |= not is_old
        return is_old

    def _awaits_stamp(self, marker: Marker) -> bool:
        return self._is_old(marker) and not _is_stamped(self._state, marker)

    def _is_due(self, marker: Marker) -> bool:
        oldest = min(self._state.snapshots.kept, default=math.inf)
        return _is_stamped(self._state, marker) and oldest > marker.stamp[1] and self._is_old(marker)

    async def _released(self, keys: list[bytes], is_wanted: Callable[[Marker], bool]) -> list[Head]:
        """Those of the wanted markers of which no shard keeps anything, as they were before the shards were asked."""
        slice_ = self._slice
        catalog, tenant = slice_.catalog, slice_.tenant
        wanted = [key for key in keys if (marker := catalog.markers.get(key)) and is_wanted(marker)]
        if not (heads := self._unchanged([catalog.heads[key] for key in wanted])):
            return []
        await self._primary.writable()
        await self._primary.committed()
        versions = {head.key: head.version for head in heads}

        async def kept_by(shard: int, keys: list[bytes]) -> set[bytes]:
            asked = {key: versions[key] for key in keys}
            return asked.keys() - await ask_primary(self._primary.control, shard, ReleaseSources, tenant, asked)

        released = set(versions).difference(*await ask_each(citers(self._state.tenants[tenant], [*versions]), kept_by))
        return [head for head in heads if head.key in released and is_wanted(catalog.markers.get(head.key, Marker()))]

    def _unchanged(self, heads: list[Head]) -> list[Head]:
        """Those that are still this shard's markers, and that the log does not name. It holds for this step."""
        state, slice_, catalog = self._state, self._slice, self._catalog
        logged, is_settled = slice_.context.door.logged, not (slice_.closed or slice_.is_hiding)
        is_settled &= not state.outside.covers(slice_.tenant)
        if not heads or not is_settled or slice_.tenant in state.spreading or state.upgrade.is_running:
            return []
        staying = logged.last_logged([head.key for head in heads], state.position)
        return [
            head
            for head in (heads if _has_no_absent_copy(self._primary) else ())
            if head.kind is Kind.RECORD
            and not head.is_lost
            and not (is_hidden(head) and catalog.lineage.is_used(head.number))  # a post may list it at any moment
            and head.key in catalog.markers
            and catalog.heads[head.key].seqno == head.seqno
            and not (head.key in staying or head.key in catalog.pending or slice_.context.door.is_named(head.key))
        ]

    async def _stamp(self, heads: list[Head]) -> None:
        primary, slice_ = self._primary, self._slice
        began_at = self._state.position
        await primary.propose()  # so that the state has every snapshot that was begun before this
        stamp, stored = (began_at, self._state.snapshots.taken), list[Head]()
        async for some in paced_by(heads, STEP_BYTES, _weight_of):
            await primary.writable()
            stamped = (
                with_detail(slice_.stored(each.key), stamp=stamp, deleted_ms=self._catalog.markers[each.key].deleted_ms)
                for each in self._unchanged(some)
            )
            stored += [item.head for item in changes.store(primary, slice_, stamped)]
        await primary.committed()
        await primary.propose()
        if stored and self._state.snapshots.taken != stamp[1]:  # that one may have saved them whole
            await self._stamp(stored)

    async def _forget(self, heads: list[Head]) -> None:
        if self._state.losses.any_since_restore:  # a later loss voids their stamps
            await _log(self._primary, c.LogForgotten(self._tenant, {head.key: head.version for head in heads}))
        async for some in paced_by(heads, STEP_BYTES, _weight_of):
            if unchanged := [head for head in self._unchanged(some) if self._is_due(self._catalog.markers[head.key])]:
                self._drop(unchanged)
        await self._primary.durable(self._tenant, [head.key for head in heads])

    def _drop(self, heads: list[Head]) -> None:
        """The watermarks go first, so that no version is given out again."""
        highest, tenant = max(head.version for head in heads), self._state.tenants[self._tenant]
        raise_watermark(self._primary, self._slice, FORGOTTEN_KEY, highest)
        if not self._state.losses.any_since_restore:
            raise_watermark(self._primary, self._slice, unlogged_key(tenant.flipped_at), highest)
        changes.store(self._primary, self._slice, [_blank(head, self._catalog.markers[head.key]) for head in heads])
        _drop(self._primary, self._slice, [head.key for head in heads])
        self._primary.recovery_records.note(
            self._tenant, [RecoveryRecord(head.key, Did.FORGET, head.version) for head in heads]
        )
        self._primary.env.metrics["efface_markers_forgotten_total"] += len(heads)


def _drop(primary: Primary, slice_: Slice, keys: list[bytes]) -> None:
    """An item that stays takes the last seqno, or the files would seem older than they are (old_replicas.py)."""
    kept = Head(FORGOTTEN_KEY, Kind.WATERMARK, version=watermark_of(slice_, FORGOTTEN_KEY))
    changes.store(primary, slice_, [Item(kept, None)])
    primary.drop(slice_, keys)


def _weight_of(head: Head) -> int:
    return STEP_BYTES // STEP_ITEMS + 64 * len(head.subjects)


def _blank(head: Head, marker: Marker) -> Item:
    """What a crash may bring back of a dropped marker. The id's next record can inherit nothing from it."""
    detail = RecordDetail([], [], b"{}", rewritten=head.version, deleted_ms=marker.deleted_ms, stamp=marker.stamp)
    return Item(replace(head, subjects=b""), Body("", "chunk", [], encode_detail(detail)))


async def _log(primary: Primary, command: c.LogForgotten) -> None:
    await primary.control.bundled(await primary.propose(command))
    await primary.writable()


async def release_sources(primary: Primary, call: ReleaseSources) -> list[bytes]:
    await primary.writable()
    state, slice_ = primary.state, primary.slice(call.tenant)
    unused, released = list[bytes](), list[bytes]()
    async for keys in paced(call.versions if _has_no_absent_copy(primary) else (), STEP_ITEMS):
        unused += _unused(slice_, keys, call.versions)
    if doubtful := {
        head.key: call.versions[head.key]
        for head in _remote_records(slice_, unused)
        if state.losses.any_since_restore or state.losses.is_before_restore(head.number >> TERM_SHIFT)
    }:
        await _log(primary, c.LogForgotten(call.tenant, doubtful, only_remote=True))
    async for keys in paced(unused if _has_no_absent_copy(primary) else (), STEP_ITEMS):
        slice_ = primary.slice(call.tenant)
        released += (free := _unused(slice_, keys, call.versions))
        # A crash may undo the drop, and must then bring back no subject.
        if remote := [head.key for head in _remote_records(slice_, free)]:
            changes.store(primary, slice_, [Item(Head(key, Kind.REMOTE_RECORD), None) for key in remote])
            _drop(primary, slice_, remote)
    await primary.committed()
    return released


def _remote_records(slice_: Slice, keys: list[bytes]) -> list[Head]:
    heads = slice_.catalog.heads
    return [head for head in map(heads.get, keys if heads.sources else ()) if head and head.kind is Kind.REMOTE_RECORD]


def _unused(slice_: Slice, keys: list[bytes], versions: dict[bytes, int]) -> list[bytes]:
    return [key for key in keys if _is_unused(slice_, key, versions[key])]


def _is_unused(slice_: Slice, key: bytes, version: int) -> bool:
    catalog = slice_.catalog
    if (head := catalog.heads.get(key)) is None or not head.number:
        return True
    if catalog.awaiting and catalog.markers.get(key, Marker()).undone:  # no lineage shows which record is awaited
        return False
    return head.version <= version and not slice_.is_erased(head) and not catalog.lineage.is_used(head.number)
