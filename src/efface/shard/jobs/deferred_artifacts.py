"""Takes the artifacts of people whose erasure is deferred, since a hold keeps only records.

An erasure of her hidden record would also take her aliases and bar her later posts. So those that name her or are named
after her are deleted, and what was made from the first kind goes as in a cascade. Her erasure reaches the snapshots.
"""

from typing import ClassVar

from msgspec.structs import replace

from efface.base.digests import unpack
from efface.base.hidden_records import hidden_key
from efface.base.items import Item
from efface.base.tasks import paced
from efface.shard import calls
from efface.shard.jobs import cascading, deleting
from efface.shard.replication.primary import Primary

DEFERRALS_A_STEP = 256


class DeleteArtifactsOf(calls.ToPrimary[None]):
    """To the tenant's first shard. It may be repeated."""

    since: ClassVar[int] = 8
    subjects: bytes


async def delete_artifacts_of(primary: Primary, call: DeleteArtifactsOf) -> None:
    await primary.writable()
    if not (slice_ := primary.replica.find(call.tenant)):
        return
    await primary.recovery_records.admit(call.tenant)
    catalog, below = slice_.catalog, dict[bytes, None]()
    async for keys in paced(named := slice_.named_after(call.subjects), deleting.ARTIFACTS_A_STEP):
        await primary.writable()
        for key in filter(catalog.has_future, keys):
            below |= dict.fromkeys(catalog.descendants(key))
            deleting.delete(primary, primary.slice(call.tenant), key)
    taken, withdrawn = await cascading.take_descendants(primary, call.tenant, _hidden_keys(call.subjects))
    await deleting.delete_parentless(primary, call.tenant, [*below, *withdrawn])
    await primary.durable(call.tenant, [*named, *below, *taken])
    await primary.recovery_records.save_recovery_records()  # with those of an earlier try


async def withdraw_again(primary: Primary, tenant: bytes) -> None:
    """After a loss. The recovery records have the deletions, but not the content that was left to a build."""
    guards, after = primary.replica.context.door.logged.guards, (b"", "")
    while not primary.state.tenants[tenant].gone and (page := guards.pending(tenant, after, DEFERRALS_A_STEP)):
        after, slice_ = (page[-1].target.digest, page[-1].reference or ""), primary.slice(tenant)
        subjects, catalog = b"".join(each.target.digest for each in page), slice_.catalog
        later = set(slice_.named_after(subjects))  # any earlier one is deleted
        stale = [key for key in cascading.with_words(catalog, _hidden_keys(subjects)) if key not in later]
        async for keys in paced(filter(catalog.recipes.__contains__, stale), deleting.ARTIFACTS_A_STEP):
            outlines = (cascading.withdrawn(slice_.stored(key)) for key in keys if catalog.alive(key))
            numbered = enumerate(outlines, primary.last_seqno(slice_) + 1)
            primary.adopt(tenant, [Item(replace(item.head, seqno=seqno), item.body) for seqno, item in numbered])


def _hidden_keys(subjects: bytes) -> list[bytes]:
    return list(map(hidden_key, unpack(subjects)))
