"""A primary's duties to its recovery segments."""

from functools import partial

from msgspec.structs import replace

from efface.base.duties import keep_up
from efface.base.items import Head, Item, Kind
from efface.base.tasks import every, insist
from efface.bundle.recovery_records import Did, RecoveryManifest, RecoveryRecord
from efface.engine.catalog import FORGOTTEN_KEY, TERM_SHIFT
from efface.engine.heads import DELETED, keys_in
from efface.engine.slice import Slice
from efface.shard.jobs.watermarks import watermark_of
from efface.shard.recovery.items import recovery_records_of
from efface.shard.recovery.read_back import READ_BACK_S, ReadBack
from efface.shard.replication.primary import Primary
from efface.shard.restore_subjects import keys_in_steps
from efface.shard.writes.artifact_subjects import naming_again

TIDY_S = 60.0
RETRY_S = ROOM_S = 1.0


async def keep_recovery_records(primary: Primary) -> None:
    recovery_segments, checkpoints = primary.recovery_records.recovery_segments, primary.recovery_records.checkpoints

    async def tidy() -> None:
        await insist(primary.writable)
        await primary.control.wait_until(lambda: primary.state.bundle.shared)
        await primary.recovery_records.save_recovery_records()
        await checkpoints.save_if_due()
        await recovery_segments.tidy()
        await primary.recovery_records.manifest_writer.hash_old_recovery_segments()
        if primary.recovery_records.manifest_writer.held.has_gap:
            await _fill_gap(primary)
        await primary.recovery_records.write_backups.tidy(checkpoints.save)
        if primary.recovery_records.write_backups.are_needed:
            await primary.recovery_records.manifest_writer.log_count()
            await primary.recovery_records.witnessing.tidy()
        await recovery_segments.sort()

    async def follow_bundle() -> None:
        """One that is made in place of an abandoned one has no recovery records, and a restore from it needs them."""
        place = primary.env.settings.bundle_path
        await primary.control.wait_until(lambda: primary.env.settings.bundle_path != place)
        await insist(tidy, RETRY_S)

    async def settle_and_tidy() -> None:
        await insist(partial(_settle_earlier_terms, primary), RETRY_S)
        await every(TIDY_S, tidy, primary.recovery_records.untidy)

    reading = ReadBack(primary.replica.number, primary.recovery_records.manifest_writer)

    async def read_back() -> None:
        if await reading.find_damage():
            primary.recovery_records.untidy.notify()

    await keep_up(
        primary.env,
        saving_facts=primary.recovery_records.run,
        checkpointing_facts=checkpoints.run,
        tidying_facts=settle_and_tidy,
        reading_back=lambda: every(READ_BACK_S, read_back),
        measuring_bundle=lambda: primary.recovery_records.write_backups.watch_room(ROOM_S),
        moving_facts=lambda: every(0.0, follow_bundle),
    )


async def purge_recovery_records(primary: Primary, erasures: dict[bytes, bytes], through: int) -> None:
    """Once in each term, since a merge may have brought a subject by which more has died."""
    recovery_records, pace = primary.recovery_records, primary.env.pace
    if primary.state.bundle.shared and through > recovery_records.purged_through:
        await pace.run_purge(recovery_records.write_backups.begin_purge(erasures, through))
        await recovery_records.save_recovery_records()
        await recovery_records.checkpoints.drop_keys(erasures)
        await pace.run_purge(recovery_records.recovery_segments.purge(erasures))
        if recovery_records.manifest_writer.held.has_gap:
            recovery_records.untidy.notify()
        await pace.run_purge(recovery_records.write_backups.purge(erasures, recovery_records.checkpoints.save))
        await recovery_records.manifest_writer.access.require_no_history(primary.replica.number)
        recovery_records.purged_through = through


async def _settle_earlier_terms(primary: Primary) -> None:
    """Reads show a deletion whose primary died before saving its recovery record, so its sender may never repeat it."""
    manifest_writer = primary.recovery_records.manifest_writer
    await primary.writable()
    await primary.control.wait_until(lambda: primary.state.bundle.shared)
    await primary.recovery_records.checkpoints.fold_earlier()
    for tenant in primary.replica.tenants():
        await _save_again(primary, tenant, deleted_after=manifest_writer.held.settled_term << TERM_SHIFT)
    await manifest_writer.change(lambda manifest: replace(manifest, settled_term=primary.term))


async def _fill_gap(primary: Primary) -> None:
    """The recovery manifest shows the gap until the end, so that a restore does too."""
    recovery_segments, gaps = (
        primary.recovery_records.recovery_segments,
        primary.recovery_records.recovery_segments.gaps,
    )
    for tenant in primary.replica.tenants():
        await _save_again(primary, tenant)
    position = 0
    if any(watermark_of(slice_, FORGOTTEN_KEY) for slice_ in primary.replica.slices()):
        await _forget_again(primary)
        await primary.committed()
        position = await primary.propose()  # a trusted replica whose node has this entry has dropped those markers

    def filled(manifest: RecoveryManifest) -> RecoveryManifest:
        """Slices that have gone back since an earlier gap may not show what that was of, so its position stays."""
        went_back_at = primary.state.losses.went_back_at(primary.replica.number)
        if position and not (manifest.lacks_forgotten and manifest.forgotten_by < went_back_at):
            manifest = replace(manifest, lacks_forgotten=True, forgotten_by=position)
        return replace(manifest, has_gap=recovery_segments.gaps > gaps)

    await primary.recovery_records.manifest_writer.change(filled)


async def _forget_again(primary: Primary) -> None:
    """The recovery records that are left of a forgotten record would give its id to its former people."""
    replica = primary.replica

    def is_forgotten(slice_: Slice, recovery_record: RecoveryRecord) -> bool:
        is_ours = primary.state.tenants[slice_.tenant].shard_of(recovery_record.key) == replica.number
        is_gone = recovery_record.key not in slice_.catalog.heads and recovery_record.version <= watermark_of(
            slice_, FORGOTTEN_KEY
        )
        left_a_marker = recovery_record.did is Did.DELETE or (
            recovery_record.did is Did.WRITE and recovery_record.subjects is not None
        )
        return is_ours and is_gone and left_a_marker and not replica.context.door.is_named(recovery_record.key)

    async for recovery_records in primary.recovery_records.recovery_segments.all_of(replica.number):
        for slice_ in filter(None, map(replica.find, recovery_records)):
            forgotten = [
                recovery_record
                for recovery_record in recovery_records[slice_.tenant]
                if is_forgotten(slice_, recovery_record)
            ]
            highest = watermark_of(slice_, FORGOTTEN_KEY)  # the id's next record gets a version above it
            primary.recovery_records.note(
                slice_.tenant,
                [RecoveryRecord(recovery_record.key, Did.FORGET, highest) for recovery_record in forgotten],
            )
        await primary.recovery_records.save_recovery_records()


async def _save_again(primary: Primary, tenant: bytes, deleted_after: int | None = None) -> None:
    """All that the slice can tell, or only its deletions after a seqno."""
    if not (slice_ := primary.replica.find(tenant)) or slice_.catalog.last_seqno < (deleted_after or 0):
        return

    def has_recovery_record(head: Head) -> bool:
        if head.kind is Kind.ARTIFACT:  # on another shard, its stub may stand for one that was handed over
            return head.deleted and head.seqno > 0 and slice_.shard == primary.state.tenants[tenant].shards[0]
        return head.kind is Kind.RECORD and not slice_.is_erased(head)

    async for keys in keys_in_steps(slice_):
        if deleted_after is not None:
            rows = (table := slice_.catalog.heads).find(keys_in(b"".join(keys)))
            is_deleted = table.column("flags", rows) & DELETED != 0
            keys = table.keys_at(rows[is_deleted & (table.column("seqno", rows) > deleted_after)])
        heads = filter(has_recovery_record, map(slice_.catalog.heads.__getitem__, keys))
        items = (slice_.stored(head.key) if head.deleted else Item(head, None) for head in heads)
        primary.recovery_records.note(
            tenant, [recovery_record for item in items for recovery_record in recovery_records_of(item, slice_.catalog)]
        )
        if deleted_after is None:
            named = map(slice_.stored, filter(slice_.catalog.with_subjects.__contains__, keys))
            primary.recovery_records.note(tenant, list(map(naming_again, named)))
        await primary.recovery_records.save_recovery_records()
