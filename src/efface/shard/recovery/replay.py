"""Applies the recovery records to a shard that is back at a snapshot or old folders, before any replica is trusted.

A record's versions rise across shards and losses, so they tell which recovery records the shard lacks. It can be
repeated.
"""

import asyncio
from collections import defaultdict
from functools import partial, reduce

from msgspec.structs import replace

from efface.base.digests import united
from efface.base.items import Head, Item, Kind, placeholder_outline, record_detail
from efface.base.tasks import paced, together
from efface.bundle.recovery_records import Commit, Did, RecoveryRecord
from efface.cluster.control.reloads import needs_proof
from efface.engine.door import artifact_stub
from efface.engine.slice import Slice
from efface.shard.jobs.deferred_artifacts import withdraw_again
from efface.shard.jobs.deleting import deletion_of, vacated
from efface.shard.recovery import completeness
from efface.shard.recovery.completeness import Incomplete
from efface.shard.recovery.items import after, lost_record, with_aliases_of, with_cascade_of
from efface.shard.recovery.replay_backups import replay_backups
from efface.shard.replica import Replica
from efface.shard.replication.primary import Primary
from efface.shard.writes.artifact_subjects import regained
from efface.shard.writes.citing import next_sources
from efface.shard.writes.drafts import record_in, whole_draft
from efface.shard.writes.gained_subjects import forgotten_gains, regain
from efface.shard.writes.updates import Reviser, body_of, over, with_detail

KEYS_A_STEP = 64
SHARDS_AT_ONCE = 16  # which share a round of reading the recovery log

_ByItem = dict[tuple[bytes, bool], list[RecoveryRecord]]  # by key, with an artifact's subjects apart
Lacking = dict[bytes, _ByItem]  # by tenant


async def replay(primary: Primary) -> None:
    state, recovery_segments, number = primary.state, primary.recovery_records.recovery_segments, primary.replica.number
    if number not in state.losses.reloading or not (state.bundle.shared or needs_proof(state, number)):
        return
    lacking = await _read_until_complete(primary)
    # They are saved anew, since their segments may count as covered by a snapshot that was made of old folders.
    again = {
        tenant: [recovery_record for recovery_records in its.values() for recovery_record in recovery_records]
        for tenant, its in lacking.items()
    }
    await primary.control.bundled(max((state.tenants[tenant].erased_at for tenant in again), default=0))
    await recovery_segments.add(
        await recovery_segments.screened(again),
        lambda old: old.with_commit(Commit(reloaded_at=recovery_segments.reloaded_at)),
    )
    gains = await forgotten_gains(primary)
    for tenant, its in lacking.items():
        async for some in paced(sorted(its.values(), key=_turn), KEYS_A_STEP):
            for recovery_records in some if not state.tenants[tenant].gone else ():
                slice_ = primary.slice(tenant)
                numbered = enumerate(_items(primary, slice_, recovery_records), primary.last_seqno(slice_) + 1)
                primary.adopt(
                    tenant, [_numbered(slice_, item, seqno, recovery_records[-1]) for seqno, item in numbered]
                )
    for tenant, unreached in gains.items():
        await regain(primary, tenant, unreached)
    for tenant in [slice_.tenant for slice_ in primary.replica.slices() if slice_.catalog.recipes]:
        await _remove_orphans(primary, tenant)
        await withdraw_again(primary, tenant)


def _turn(recovery_records: list[RecoveryRecord]) -> int:
    """Records come first, hidden ones among them.

    An artifact gets its subjects before its other recovery records take it.
    """
    return 1 if recovery_records[0].did is Did.NAME_SUBJECTS else 2 * (recovery_records[0].did >= Did.DELETE_ARTIFACT)


async def _read_until_complete(primary: Primary) -> Lacking:
    """If no operator has accepted a loss, the term goes no further until all is there."""
    notices, name = primary.env.notices, f"unproven_{primary.replica.number}"
    try:
        while True:
            try:
                return await _read(primary)
            except Incomplete as gap:
                notices.problem(name, completeness.describe(primary.replica.number, str(gap)))
                await asyncio.sleep(completeness.AGAIN_S)
    finally:
        notices.clear(name)


async def _read(primary: Primary) -> Lacking:
    state, number, recovery_records = primary.state, primary.replica.number, primary.recovery_records
    await recovery_records.checkpoints.fold_earlier()  # its former members may only be cut off, and still take writes
    if must_prove := needs_proof(state, number):
        completeness.require_no_gap(
            state, number, recovery_records.manifest_writer.held, state.losses.unproven[number].snapshot
        )
    losses = recovery_records.write_backups.losses, recovery_records.recovery_segments.gaps
    await replay_backups(primary)
    lacking = await _lacking(primary)
    if must_prove and losses != (recovery_records.write_backups.losses, recovery_records.recovery_segments.gaps):
        raise Incomplete(completeness.DAMAGED)
    return lacking


async def _remove_orphans(primary: Primary, tenant: bytes) -> None:
    """The door has kept their outlines, in case a parent was posted anew. Any later post outranks the stubs."""
    if primary.state.tenants[tenant].gone or not primary.state.tenants[tenant].erased_at:
        return
    catalog = primary.slice(tenant).catalog
    async for keys in paced(catalog.parents_first(filter(catalog.parents.__contains__, catalog.recipes)), KEYS_A_STEP):
        for key in keys if not primary.state.tenants[tenant].gone else ():
            slice_ = primary.slice(tenant)
            if not slice_.catalog.alive(key) and not (stub := artifact_stub(slice_, slice_.stored(key))).head.job:
                primary.adopt(tenant, [Item(replace(stub.head, seqno=stub.head.seqno + 1), stub.body)])


def _numbered(slice_: Slice, item: Item, seqno: int, recovery_record: RecoveryRecord) -> Item:
    """An artifact gets its recovery record's seqno, so that a later post in an old folder still outranks it."""
    if recovery_record.did >= Did.DELETE_ARTIFACT and recovery_record.key == item.head.key:
        old = slice_.catalog.heads.get(recovery_record.key)
        seqno = seqno if old and old.seqno >= recovery_record.order[0] else min(seqno, recovery_record.order[0])
    return item if item.head.is_lost else Item(replace(item.head, seqno=seqno), item.body)


async def _lacking(primary: Primary) -> Lacking:
    """Of each item, its last recovery record, after its last deletion if that is another.

    A range may have been any shard's.
    """
    number, lacking = primary.replica.number, defaultdict[bytes, _ByItem](dict)
    tenants = {key: tenant for key, tenant in primary.state.tenants.items() if number in tenant.shards}

    async def read(shard: int) -> None:
        async for segment in primary.recovery_records.recovery_segments.all_of(shard):
            for key in (key for key in segment if key in tenants and not tenants[key].gone):
                is_lacking = partial(_is_lacking, primary.replica, key, is_own=shard == number)
                for recovery_record in filter(is_lacking, segment[key]):
                    item = recovery_record.key, recovery_record.did is Did.NAME_SUBJECTS
                    lacking[key][item] = _decisive([*lacking[key].get(item, ()), recovery_record])
            await asyncio.sleep(0)

    shards = {shard for tenant in tenants.values() if not tenant.gone for shard in tenant.shards}
    async for some in paced(sorted(shards), SHARDS_AT_ONCE):
        await together(*map(read, some))
    return lacking


def _is_lacking(replica: Replica, tenant: bytes, recovery_record: RecoveryRecord, is_own: bool) -> bool:
    slice_ = replica.find(tenant)
    head = slice_.catalog.heads.get(recovery_record.key) if slice_ else None
    if recovery_record.did in (Did.REPLACE_ARTIFACT, Did.NAME_SUBJECTS):
        return bool(head and is_own and head.seqno < recovery_record.order[0])
    if recovery_record.did is Did.DELETE_ARTIFACT:
        fences_late_posts = is_own and replica.number == replica.state.tenants[tenant].shards[0]
        return _precedes(head, recovery_record, is_own) if head else fences_late_posts
    if replica.state.tenants[tenant].shard_of(recovery_record.key) != replica.number:
        return False
    if not (slice_ and head):
        return True
    if head.kind is not Kind.RECORD or slice_.is_erased(head):
        return False
    if head.version > recovery_record.version and recovery_record.did is not Did.WRITE:
        return 0 < record_detail(body_of(slice_.stored(head.key)).detail).united_from < recovery_record.version
    return head.version < recovery_record.version


def _precedes(artifact: Head, deletion: RecoveryRecord, is_own: bool) -> bool:
    """A nightly summary is handed to the first shard before it is deleted, and has other seqnos there."""
    is_older_text = bool(artifact.chunks) and artifact.version <= deletion.version
    return not artifact.deleted and (is_older_text or (is_own and artifact.seqno < deletion.order[0]))


def _decisive(recovery_records: list[RecoveryRecord]) -> list[RecoveryRecord]:
    *earlier, last = sorted(recovery_records, key=_place)
    if last.did is Did.NAME_SUBJECTS:  # a post after an erasure lacks the earlier ones' people
        people = [recovery_record.subjects for recovery_record in recovery_records if recovery_record.subjects]
        return [replace(last, subjects=reduce(united, people) if len(people) == len(recovery_records) else None)]
    is_write = last.did in (Did.WRITE, Did.REPLACE_ARTIFACT)
    deletions = (
        [recovery_record for recovery_record in earlier if recovery_record.did is not last.did] if is_write else []
    )
    return [*deletions[-1:], last]


def _place(recovery_record: RecoveryRecord) -> tuple[int, ...]:
    if recovery_record.did >= Did.DELETE_ARTIFACT:
        return recovery_record.version, *recovery_record.order
    return recovery_record.version, recovery_record.did, recovery_record.subjects is None, *recovery_record.order[2:]


def _items(primary: Primary, slice_: Slice, recovery_records: list[RecoveryRecord]) -> list[Item]:
    first, last = recovery_records[0], recovery_records[-1]
    if last.did is Did.NAME_SUBJECTS:
        return regained(primary, slice_, last)
    if last.did is Did.REPLACE_ARTIFACT and (items := _superseded(primary, slice_, last, first is not last)):
        return items
    if first.did is Did.REPLACE_ARTIFACT:
        return []
    if first.did is Did.DELETE_ARTIFACT:
        is_due = last.key not in slice_.catalog.heads or slice_.has_future(last.key)
        return deletion_of(primary, slice_, last.key) if is_due else []
    if (head := slice_.catalog.heads.get(last.key)) and slice_.is_erased(head):
        return []
    if head and not head.is_lost:
        old = slice_.stored(head.key)
        item = _marked_if_undone(first, last, _over_stored(slice_, old, first, last.subjects or b""))
        item = with_cascade_of(first, item, old.head.version)
        item = with_aliases_of(last, item)
        return [] if item == old else [item]
    if last.subjects is None:
        return [Item(Head(last.key, Kind.RECORD, purged=True), None)]
    if first.did is Did.DELETE:
        return [
            with_aliases_of(last, _marked_if_undone(first, last, _new_marker(primary, slice_, first, last.subjects)))
        ]
    is_known = head or _is_redacted_version(slice_, last.key)
    return [lost_record(last.key, last.subjects, last.had_text)] if last.did is Did.WRITE and not is_known else []


def _is_redacted_version(slice_: Slice, key: bytes) -> bool:
    """The log has its subjects, and its artifacts await it. After a redacting deletion, the log shows no later life."""
    door = slice_.context.door
    if not (ids := door.logged.redactions.records([key], slice_.context.state.position)):
        return False
    last = door.redactions(slice_.tenant, ids.values()).get(ids[key])
    return not (last and last.key == key and last.leaves_marker)


def _superseded(primary: Primary, slice_: Slice, post: RecoveryRecord, was_deleted: bool) -> list[Item]:
    """Of one that is deleted or erased for good only a place among its children's parents stays, if it has any."""
    key, seqno, catalog = post.key, post.order[0], slice_.catalog
    artifact = slice_.stored(key)
    if catalog.alive(key) or (key in catalog.recipes and not was_deleted):
        marked = with_detail(artifact, superseded_at=seqno)
        return vacated(slice_, with_detail(marked, subjects={})) if was_deleted else [marked]
    if key not in catalog.children:
        return []
    is_erased = slice_.lineage.judge(artifact.head).is_dead or not artifact.head.deleted
    sources = next_sources(primary, slice_, key) if is_erased else artifact.head.sources
    head = replace(artifact.head, sources=sources, purged=False, deleted=False)
    return vacated(slice_, Item(head, placeholder_outline(seqno)))


def _marked_if_undone(first: RecoveryRecord, last: RecoveryRecord, item: Item) -> Item:
    """If the record lived in the end, its artifacts must await it, and not go with its marker."""
    is_undone = item.head.deleted and last.did is Did.WRITE
    if is_undone and not record_detail(body_of(item).detail).undone:
        item = with_detail(item, undone=max(item.head.version, 0 if first is last else first.version))
    return with_detail(item, awaits_text=last.had_text) if is_undone else item


def _over_stored(slice_: Slice, old: Item, first: RecoveryRecord, subjects: bytes) -> Item:
    head, state = old.head, slice_.context.state
    if first.did is not Did.WRITE:
        record = record_in(old, (), None, state.tenants[slice_.tenant].model_at)
        if (left := after(first, record)) != record:
            draft = whole_draft(left, head.key, body_of(old).id, subjects, old)
            return over(old, draft, max(first.version, head.version + 1), True, state.clock_ms)
    subjects = united(head.subjects, subjects if head.deleted else b"")  # the log has what a living record gained
    return Item(replace(head, subjects=subjects), old.body)


def _new_marker(primary: Primary, slice_: Slice, deletion: RecoveryRecord, subjects: bytes) -> Item:
    """It is reported, since another shard's artifacts may have outlived the record."""
    draft, version = whole_draft(after(deletion, None), deletion.key, "", subjects, None), deletion.version
    birth, now_ms = Reviser(slice_).birth, primary.state.clock_ms
    marker = with_detail(draft, birth=birth, deleted_ms=now_ms, rewritten=version, unreported=True)
    head = replace(marker.head, version=version, number=primary.last_number(slice_) + 1)
    return with_cascade_of(deletion, Item(head, marker.body))
