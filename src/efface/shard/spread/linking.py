"""Settles links at the tenant's first shard: it learns the records' subjects, and tells the log.

    LinkSubjects -> the record changes, or does not -> its remote records follow it -> UnlinkSubjects

The writer asks for the last two steps before it answers. What a failure has left is settled here unasked.
"""

from itertools import compress

from efface.base.duties import keep_up
from efface.base.errors import Unavailable
from efface.base.tasks import attempt_all, every
from efface.cluster.control import commands as c
from efface.shard import calls
from efface.shard.replication.primary import Primary
from efface.shard.routing import ask_primary, by_shard
from efface.shard.spread.citers import ask_each, citers
from efface.shard.spread.remote_parents import RemoteParents
from efface.shard.writes.pending import final

LEFT_S = 1.0


class FollowSubjects(calls.ToPrimary[None]):
    """To a shard that had these records before a spread. Afterwards its remote records have all their subjects."""

    records: list[bytes]


async def settle_links(primary: Primary, call: calls.SettleLinks) -> int:
    await _settle(primary, call.tenant, call.records)
    return primary.state.position


async def _settle(primary: Primary, tenant: bytes, records: list[bytes]) -> None:
    await primary.writable()
    seen = primary.state.position
    if own := by_shard(primary.state.tenants[tenant], records).get(primary.replica.number):  # keys of redactions
        async with final(primary, tenant, own):
            pass
    remote = await RemoteParents(primary, tenant).describe(records, settling=True)
    await primary.committed()
    await _tell_former_owners(primary, tenant, records)
    if settled := [record for record in records if remote.absent.get(record) != "unavailable"]:
        await primary.propose(c.UnlinkSubjects(tenant, seen, settled))
    if remote.unreachable:
        raise Unavailable("a shard with a record that gains a subject cannot be reached")


async def _tell_former_owners(primary: Primary, tenant: bytes, records: list[bytes]) -> None:
    known, first = primary.state.tenants[tenant], primary.replica.number
    shares = {n: [key for key in keys if known.shard_of(key) != n] for n, keys in citers(known, records).items()}
    await ask_each(
        {shard: keys for shard, keys in shares.items() if keys and shard != first},
        lambda shard, keys: ask_primary(primary.control, shard, FollowSubjects, tenant, keys),
    )


async def follow_subjects(primary: Primary, call: FollowSubjects) -> None:
    await primary.writable()
    if slice_ := primary.replica.find(call.tenant):
        catalog = slice_.catalog
        records = call.records if catalog.artifact_keys else compress(call.records, catalog.living(call.records)[1])
        if (await RemoteParents(primary, call.tenant).describe(records)).unreachable:
            raise Unavailable("a shard with a record that gains a subject cannot be reached")
    await primary.committed()


async def settle_leftovers(primary: Primary) -> None:
    state, through = primary.state, 0

    async def step() -> None:
        nonlocal through
        left = {
            tenant: [record for record, link in links.pending.items() if link.at <= through]
            for tenant, links in state.links.items()
            if links.pending and state.tenants[tenant].shards[0] == primary.replica.number
        }
        through = state.position
        await attempt_all(_settle(primary, tenant, records) for tenant, records in left.items() if records)

    await keep_up(primary.env, linking=lambda: every(LEFT_S, step))
