"""The control log and the bundle can show a replica to be old when no other disk can.

A subject is logged only once every trusted replica has committed it, and a record never loses a logged subject. So a
living record that lacks one is from an old disk, and an erasure of that person would miss it. So is a replica that
lacks the last change which the bundle has as committed. Its slice tells that, or, once the tenant is erased, its
manifest.
"""

import asyncio
import logging
from collections import defaultdict

from efface.base.digests import unpack
from efface.base.errors import Unavailable
from efface.base.items import Head, Kind
from efface.cluster.control import commands as c
from efface.engine.slice import Slice
from efface.shard.recovery.recovery_segments import LOOK_S, RecoverySegments
from efface.shard.replica import Replica
from efface.shard.restore_subjects import keys_in_steps

log = logging.getLogger(__name__)

COMMITTED_SINCE = 4  # the format of an entry. An earlier release also logged the subjects of writes that then failed


async def step_down_if_old(
    replica: Replica, nodes: list[str], recovery_segments: RecoverySegments | None = None
) -> bool:
    """Whether it is. The replica has merged all that `nodes` hold, so the log is told that they are all old."""
    if any([await _lacks_a_subject(slice_) for slice_ in replica.slices()]):
        witness = "control log"
    elif recovery_segments and await _lacks_a_commit(replica, recovery_segments):
        witness = "recovery bundle"
    else:
        return False
    log.error("shard %d lacks a write that the %s names, on %s", replica.number, witness, ", ".join(nodes))
    doubts = (c.Suspect(replica.number, node, True) for node in nodes)
    await replica.follower.propose(*doubts, c.Outdated(replica.number, tuple(nodes)))
    return True


async def _lacks_a_commit(replica: Replica, recovery_segments: RecoverySegments) -> bool:
    """A replica that has been compared with all its peers does not wait for a bundle that is away."""
    state, shard = replica.state, replica.shard
    if not state.bundle.shared:
        return False
    is_vouched_for = len(shard.trusted) > 1 and not shard.awaits_merge
    try:
        async with asyncio.timeout(LOOK_S if is_vouched_for else None):
            commit = await recovery_segments.last_commit()
    except (Unavailable, TimeoutError):
        if is_vouched_for:
            return False
        raise
    replica.require_open()
    held = {slice_.tenant: slice_.catalog.last_seqno for slice_ in replica.slices()}
    if living := [key for key in commit.seqnos if key in state.tenants and not state.tenants[key].gone]:
        return any(held.get(key, 0) < commit.seqnos[key] for key in living)
    return any(own := replica.manifest.last_change) and max(own, replica.merged_through) < commit.last_change


async def _lacks_a_subject(slice_: Slice) -> bool:
    state, logged = slice_.context.state, slice_.context.door.logged
    # What was logged before a shard went back is regained (restore_subjects.py), or is lost with its record.
    since = max(map(state.losses.went_back_at, state.tenants[slice_.tenant].shards), default=0)
    if (last := state.losses.subjects_logged_at) > since:
        async for keys in keys_in_steps(slice_):
            by_record = defaultdict[bytes, dict[bytes, int]](dict)
            for key, subject, position in logged.subjects(keys, last):
                if position > since:
                    by_record[key][subject] = position
            for head in filter(None, map(slice_.catalog.alive, by_record)):
                logged_at = by_record[head.key]
                lacked_at = [logged_at[subject] for subject in logged_at.keys() - unpack(head.subjects)]
                is_lacking = lacked_at and _is_kept_current(slice_, head)
                if is_lacking and logged.entry(max(lacked_at)).format >= COMMITTED_SINCE:
                    return True
    return False


def _is_kept_current(slice_: Slice, head: Head) -> bool:
    """A remote record gains a subject later than its record, and a link stands in for that meanwhile."""
    state = slice_.context.state
    tenant, links = state.tenants[slice_.tenant], state.links.get(slice_.tenant)
    if tenant.shard_of(head.key) == slice_.shard:
        return head.kind is Kind.RECORD
    is_linked = links and (head.key in links.pending or head.key in links.struck)
    return head.kind is Kind.REMOTE_RECORD and not is_linked and slice_.catalog.lineage.is_used(head.number)
