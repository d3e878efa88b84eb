"""Whether a snapshot and the bundle hold every acknowledged write of a lost shard (models/lost_shards.py).

The first look only spares a give-up that would have to wait. The proof is the load itself (replay.py), since a primary
that is only cut off goes on writing until it is fenced, and anything may be damaged in between.
"""

from efface.base.errors import Unavailable
from efface.bundle.recovery_records import RecoveryManifest
from efface.cluster.control import commands as c
from efface.cluster.control.state import ClusterState
from efface.shard.calls import ToShard
from efface.shard.recovery.access import Access
from efface.shard.recovery.manifest_writer import ManifestWriter, ends_of
from efface.shard.replica import Replica

AGAIN_S = 30.0  # after which what was missing is looked for again
NO_COPIES = "its writes were not being copied to the recovery bundle"
NO_MANIFEST = "the recovery bundle has lost its checkpoint of the shard, or a part of that"
NO_ENTRIES = "the recovery log is damaged, or a mirror that may have its last writes is away"
NO_SNAPSHOT = "the snapshot that the copies of its writes build on is damaged, gone or was never taken"
NO_WITNESS = "the node that knew how far its writes had come is away, or has restarted"
WENT_BACK = "the recovery bundle or a mirror has gone back to a copy that lacks its last writes"
DAMAGED = "a copy of its writes or deletions in the recovery bundle is damaged or gone"


class Incomplete(Unavailable):
    """The message says what may be missing."""


class FindGap(ToShard[str]):
    """To any store process that has the shard's number. The reply is as that message, or empty."""

    snapshot: int  # the number of a whole one, or 0


def describe(shard: int, gap: str) -> str:
    cure = "Bring a replica back, or see `efface cluster give-up`"
    return f"cannot bring shard {shard} back by itself, since {gap}. {cure}"


def require_no_gap(state: ClusterState, shard: int, manifest: RecoveryManifest, snapshot: int) -> None:
    if (base := state.snapshots.write_backup_bases.get(shard)) is None:
        raise Incomplete(NO_COPIES)
    if manifest.has_gap or not state.snapshots.counts_write_backups_of(manifest.archive):
        raise Incomplete(NO_MANIFEST)
    if snapshot < max(base, manifest.builds_on):
        raise Incomplete(NO_SNAPSHOT)


def require_witnessed(state: ClusterState, shard: int, ends: dict[int, tuple[int, int]], through_term: int) -> None:
    """The bundle must have come as far as it once had. Until version 7 nobody is told of that."""
    if state.version < 7:
        return
    accepted = state.bundle.accepted_terms.get(shard, -1)
    named = [its for term, its in state.bundle.witnesses.get(shard, {}).items() if accepted < term <= through_term]
    if shard not in state.bundle.witnesses or any(its.node for its in named):
        raise Incomplete(NO_WITNESS)
    if _falls_short(ends, named):
        raise Incomplete(WENT_BACK)


def lacks_accepted_writes(state: ClusterState, shard: int, ends: dict[int, tuple[int, int]]) -> bool:
    """Whether an operator has given the shard up with a bundle that is known to have gone back."""
    accepted = state.bundle.accepted_terms.get(shard, -1)
    return _falls_short(ends, [its for term, its in state.bundle.witnesses.get(shard, {}).items() if term <= accepted])


def _falls_short(ends: dict[int, tuple[int, int]], named: list[c.SetWitness]) -> bool:
    return not all(c.Saved(*ends[its.term]).covers(its.saved) for its in named)


async def find_gap(replica: Replica, access: Access, call: FindGap) -> str:
    """It changes nothing, and needs no key: the recovery manifest has each object's hash."""
    await replica.follower.reach(call.position)
    state, manifest_writer = replica.state, ManifestWriter(replica, access, replica.follower.propose)
    manifest, later = await manifest_writer.latest(call.shard)
    try:
        require_no_gap(state, call.shard, manifest, call.snapshot)
        if not later.is_whole:
            return NO_ENTRIES
        require_witnessed(
            state, call.shard, ends_of(state, call.shard, manifest, later.ends), state.shards[call.shard].term
        )
    except Incomplete as gap:
        return str(gap)
    async for _, stored in manifest_writer.read(call.shard, sorted(manifest.keys), manifest):
        if not (stored and stored.data):
            return DAMAGED
    return ""
