"""A primary's duties to its sheets."""

from functools import partial

from msgspec.structs import replace

from efface.base.duties import keep_up
from efface.base.items import Head, Item, Kind
from efface.base.tasks import every, insist
from efface.bundle.facts import Binder, Did, Fact
from efface.engine.catalog import FORGOTTEN_KEY, TERM_SHIFT
from efface.engine.heads import DELETED, keys_in
from efface.engine.slice import Slice
from efface.shard.facts.items import facts_of
from efface.shard.jobs.watermarks import watermark_of
from efface.shard.regaining import keys_in_steps
from efface.shard.replication.primary import Primary
from efface.shard.writes.artifact_subjects import naming_again

TIDY_S = 60.0
RETRY_S = ROOM_S = 1.0


async def keep_facts(primary: Primary) -> None:
    sheets, checkpoints = primary.facts.sheets, primary.facts.checkpoints

    async def tidy() -> None:
        await insist(primary.writable)
        await primary.follower.wait_until(lambda: primary.state.bundle.shared)
        await primary.facts.save_facts()
        await checkpoints.save_if_due()
        await sheets.tidy()
        await primary.facts.binding.hash_old_sheets()
        if primary.facts.binding.held.has_gap:
            await _fill_gap(primary)
        await primary.facts.carbons.tidy(checkpoints.save)
        if primary.facts.carbons.are_needed:
            await primary.facts.binding.log_count()
            await primary.facts.witnessing.tidy()
        await sheets.sort()

    async def follow_bundle() -> None:
        """One that is made in place of an abandoned one has no facts, and a restore from it needs them."""
        place = primary.env.settings.bundle_path
        await primary.follower.wait_until(lambda: primary.env.settings.bundle_path != place)
        await insist(tidy, RETRY_S)

    async def settle_and_tidy() -> None:
        await insist(partial(_settle_earlier_terms, primary), RETRY_S)
        await every(TIDY_S, tidy, primary.facts.untidy)

    await keep_up(
        primary.env,
        saving_facts=primary.facts.run,
        checkpointing_facts=checkpoints.run,
        tidying_facts=settle_and_tidy,
        measuring_bundle=lambda: primary.facts.carbons.watch_room(ROOM_S),
        moving_facts=lambda: every(0.0, follow_bundle),
    )


async def purge_facts(primary: Primary, erasures: dict[bytes, bytes], through: int) -> None:
    """Once in each term, since a merge may have brought a subject by which more has died."""
    facts, pace = primary.facts, primary.env.pace
    if primary.state.bundle.shared and through > facts.purged_through:
        await pace.run_purge(facts.carbons.begin_purge(erasures, through))
        await facts.save_facts()
        await facts.checkpoints.drop_keys(erasures)
        await pace.run_purge(facts.sheets.purge(erasures))
        if facts.binding.held.has_gap:
            facts.untidy.notify()
        await pace.run_purge(facts.carbons.purge(erasures, facts.checkpoints.save))
        await facts.binding.access.require_no_history(primary.replica.number)
        facts.purged_through = through


async def _settle_earlier_terms(primary: Primary) -> None:
    """Reads show a deletion whose primary has died before it saved the fact, so its sender may never repeat it."""
    binding = primary.facts.binding
    await primary.writable()
    await primary.follower.wait_until(lambda: primary.state.bundle.shared)
    await primary.facts.checkpoints.fold_earlier()
    for tenant in primary.replica.tenants():
        await _save_again(primary, tenant, deleted_after=binding.held.settled_term << TERM_SHIFT)
    await binding.change(lambda binder: replace(binder, settled_term=primary.term))


async def _fill_gap(primary: Primary) -> None:
    """The binder shows the gap until the end, so that a restore does too."""
    sheets, gaps = primary.facts.sheets, primary.facts.sheets.gaps
    for tenant in primary.replica.tenants():
        await _save_again(primary, tenant)
    position = 0
    if any(watermark_of(slice_, FORGOTTEN_KEY) for slice_ in primary.replica.slices()):
        await _forget_again(primary)
        await primary.committed()
        position = await primary.propose()  # a trusted replica whose node has this entry has dropped those markers

    def filled(binder: Binder) -> Binder:
        """Slices that have gone back since an earlier gap may not show what that was of, so its position stays."""
        went_back_at = primary.state.losses.went_back_at(primary.replica.number)
        if position and not (binder.lacks_forgotten and binder.forgotten_by < went_back_at):
            binder = replace(binder, lacks_forgotten=True, forgotten_by=position)
        return replace(binder, has_gap=sheets.gaps > gaps)

    await primary.facts.binding.change(filled)


async def _forget_again(primary: Primary) -> None:
    """The facts that are left of a forgotten record would give its id to its former people."""
    replica = primary.replica

    def is_forgotten(slice_: Slice, fact: Fact) -> bool:
        is_ours = primary.state.tenants[slice_.tenant].shard_of(fact.key) == replica.number
        is_gone = fact.key not in slice_.catalog.heads and fact.version <= watermark_of(slice_, FORGOTTEN_KEY)
        left_a_marker = fact.did is Did.DELETE or (fact.did is Did.WRITE and bool(fact.subjects))
        return is_ours and is_gone and left_a_marker and not replica.context.door.is_named(fact.key)

    async for facts in primary.facts.sheets.all_of(replica.number):
        for slice_ in filter(None, map(replica.find, facts)):
            forgotten = [fact for fact in facts[slice_.tenant] if is_forgotten(slice_, fact)]
            highest = watermark_of(slice_, FORGOTTEN_KEY)  # the id's next record gets a version above it
            primary.facts.note(slice_.tenant, [Fact(fact.key, Did.FORGET, highest) for fact in forgotten])
        await primary.facts.save_facts()


async def _save_again(primary: Primary, tenant: bytes, deleted_after: int | None = None) -> None:
    """All that the slice can tell, or only its deletions after a seqno."""
    if not (slice_ := primary.replica.find(tenant)) or slice_.catalog.last_seqno < (deleted_after or 0):
        return

    def has_fact(head: Head) -> bool:
        if head.kind is Kind.ARTIFACT:  # on another shard, its stub may stand for one that was handed over
            return head.deleted and head.seqno > 0 and slice_.shard == primary.state.tenants[tenant].shards[0]
        return head.kind is Kind.RECORD and not slice_.is_erased(head)

    async for keys in keys_in_steps(slice_):
        if deleted_after is not None:
            rows = (table := slice_.catalog.heads).find(keys_in(b"".join(keys)))
            is_deleted = table.column("flags", rows) & DELETED != 0
            keys = table.keys_at(rows[is_deleted & (table.column("seqno", rows) > deleted_after)])
        heads = filter(has_fact, map(slice_.catalog.heads.__getitem__, keys))
        items = (slice_.stored(head.key) if head.deleted else Item(head, None) for head in heads)
        primary.facts.note(tenant, [fact for item in items for fact in facts_of(item, slice_.catalog)])
        if deleted_after is None:
            named = map(slice_.stored, filter(slice_.catalog.with_subjects.__contains__, keys))
            primary.facts.note(tenant, list(map(naming_again, named)))
        await primary.facts.save_facts()
