"""A primary's duties to its sheets."""

from efface.base.duties import keep_up
from efface.base.items import Head, Item, Kind
from efface.base.tasks import every, insist
from efface.shard.facts.items import facts_of
from efface.shard.regaining import keys_in_steps
from efface.shard.replication.primary import Primary

TIDY_S = 60.0


async def keep_facts(primary: Primary) -> None:
    sheets = primary.facts.sheets

    async def tidy() -> None:
        await insist(primary.writable)
        await primary.follower.wait_until(lambda: primary.state.bundle.shared)
        await _save_all(primary)
        await sheets.tidy(primary.propose)
        for tenant in list(sheets.bereft):
            await _save_again(primary, tenant)
            sheets.bereft.remove(tenant)

    await keep_up(
        primary.env, saving_facts=primary.facts.run, tidying_facts=lambda: every(TIDY_S, tidy, primary.facts.untidy)
    )


async def purge_facts(primary: Primary, erasures: dict[bytes, bytes]) -> None:
    if primary.state.bundle.shared:
        await _save_all(primary)
        await primary.env.pace.run_purge(primary.facts.sheets.purge(erasures))
        if primary.facts.sheets.bereft:
            primary.facts.untidy.notify()


async def _save_again(primary: Primary, tenant: bytes) -> None:
    """All that the slice can tell, since the bundle is damaged, new, or an old copy."""
    if not (slice_ := primary.replica.find(tenant)):
        return

    def has_fact(head: Head) -> bool:
        if head.kind is Kind.ARTIFACT:  # on another shard, its stub may stand for one that was handed over
            return head.deleted and head.seqno > 0 and slice_.shard == primary.state.tenants[tenant].shards[0]
        return head.kind is Kind.RECORD and not slice_.is_erased(head)

    async for keys in keys_in_steps(slice_):
        heads = filter(has_fact, map(slice_.catalog.heads.__getitem__, keys))
        items = (slice_.stored(head.key) if head.deleted else Item(head, None) for head in heads)
        primary.facts.note(tenant, [fact for item in items for fact in facts_of(item)])
        await _save_all(primary)


async def _save_all(primary: Primary) -> None:
    """Also those for which no client waits."""
    if noted := primary.facts.last_of():
        await primary.committed()
        await primary.facts.save(noted)
