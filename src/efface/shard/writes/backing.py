"""Which guards a shard's held records still back (models/holds.py).

A guard is logged before its write, which may then fail. So a deferral puts its targets' guards in doubt, and from then
on a write logs such a guard anew before it relies on it. A primary that has seen the doubt therefore holds every record
for which the guard must stay, unless the log has a renewal, which voids the verdict.
"""

from typing import ClassVar

from msgspec import Struct

from efface.base.digests import unpack
from efface.cluster.control.links import Links
from efface.shard import calls
from efface.shard.guarding import records_of
from efface.shard.holding import Holding
from efface.shard.replication.primary import Primary
from efface.shard.writes.placing import end_earlier_writes

Guard = tuple[bytes, bytes]  # a digest, and the hold that guards it


class Backing(Struct, array_like=True):
    backed: set[Guard]
    unsure: set[Guard]  # a link may yet strike a held record for it, or a former member may bring such a record


class FindBacked(calls.ToPrimary[Backing]):
    since: ClassVar[int] = 8
    guards: list[Guard]


async def find_backed(primary: Primary, call: FindBacked) -> Backing:
    """Nearly every guard is backed, which the first look shows with no entry in the log."""
    await primary.writable()
    due, unsure, slice_ = set(call.guards), set[Guard](), primary.replica.find(call.tenant)
    if not (slice_ and slice_.catalog.staged):  # a redaction from before the hold may yet drop some of them
        due = await _unbacked(primary, call.tenant, due)
    if due:
        await end_earlier_writes(primary, call.tenant)
        links = primary.state.links.get(call.tenant, Links()).pending.values()
        linked = set(unpack(b"".join(link.subjects + link.watched for link in links)))
        unsure = due if primary.members.unmerged() else {guard for guard in due if guard[0] in linked}
        due = await _unbacked(primary, call.tenant, due)
    await primary.committed()  # or the guard of a write that is then lost would count as backed for good
    return Backing(set(call.guards) - due, unsure & due)


async def _unbacked(primary: Primary, tenant: bytes, guards: set[Guard]) -> set[Guard]:
    if not (slice_ := primary.replica.find(tenant)):
        return guards
    holding, left = Holding(slice_.context, tenant), set(guards)
    keys = slice_.context.door.current_keys(tenant, sorted({digest for digest, _ in guards}))
    async for heads in records_of(slice_, keys):
        ids = holding.ids(head.key for head in heads if not head.deleted)
        subjects = {ids[head.key]: head.subjects for head in heads if not head.deleted}
        for record, holds in holding.keeping(subjects).items():
            left -= {(digest, hold) for digest in (record, *unpack(subjects[record])) for hold in holds}
        if not left:
            break
    return left
