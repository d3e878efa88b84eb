"""What the cluster state knows of the one pass over earlier releases' data. The package `upgrade` does the work."""

from efface.cluster.control import commands as c
from efface.cluster.control.fields import StateFields
from efface.cluster.control.losses import TrustedStart

KEEPS_META = 4  # the only version in which an artifact's `meta` outlived an erasure


def exposed_nodes(state: StateFields) -> list[str]:
    """Those whose key of a disk that was taken out has yet to be destroyed."""
    nodes = ((state.nodes[name], incarnation) for name, incarnation in state.upgrade.swapped.items())
    return [
        node.member.name
        for node, incarnation in nodes
        if node.incarnation == incarnation and not (node.revoked_at and state.is_destroyed(node.secret))
    ]


def awaited_keys(state: StateFields) -> list[str]:
    """The exposed nodes that erasures wait for."""
    return exposed_nodes(state) if state.upgrade.waits_for_keys else []


def erased_before_upgrade(state: StateFields, tenant: bytes) -> int:
    """The position of its last erasure before the cluster left release 0.2.0, or 0."""
    known = state.tenants[tenant]
    return known.erased_at if state.version == KEEPS_META else known.erased_before_upgrade


def leave_version(state: StateFields, version: int) -> None:
    """The cluster has just gone on from it to a later one."""
    if version < 7 <= state.version:
        state.retention.has_undated_artifacts = bool(state.tenants)
    erased = [each for each in state.tenants.values() if each.erased_at] if version == KEEPS_META else []
    for tenant in erased:
        tenant.erased_before_upgrade = tenant.erased_at
    if erased and state.snapshots.kept:
        state.upgrade.unpurged_shards = list(range(len(state.shards)))


def apply(state: StateFields, command: c.UpgradeCommand) -> None:
    upgrade = state.upgrade
    match command:
        case c.Upgraded() if not upgrade.began_at:
            _begin(state, command)
        case c.ShardUpgraded() if command.shard in upgrade.unlogged_shards:
            upgrade.unlogged_shards.remove(command.shard)
        case c.SnapshotsUpgraded() if command.shard in upgrade.unpurged_shards and not state.snapshots.is_word_void:
            upgrade.unpurged_shards.remove(command.shard)
        case c.AbandonSwappedDisks():
            upgrade.waits_for_keys = False
        case c.UpgradeEnded() if upgrade.is_running:
            upgrade.ended_at, upgrade.waits_for_keys = state.position, False


def _begin(state: StateFields, command: c.Upgraded) -> None:
    upgrade, losses = state.upgrade, state.losses
    upgrade.began_at, upgrade.began_ms = state.position, command.at_ms
    upgrade.unlogged_shards = list(range(len(state.shards))) if command.lacks_subjects else []
    upgrade.swapped, upgrade.waits_for_keys = command.swapped, bool(command.swapped)
    state.snapshots.inherits_plain &= not command.was_always_sealed
    # A start that was logged as trusted, or a restore, has done all this for the starts before it.
    covered = max(losses.trusted_at, state.snapshots.restored_at)
    starts = [TrustedStart(*start) for start in command.unvouched_starts if start[1] > covered]
    if starts:
        losses.trusted_starts += starts
        losses.trusted_at, losses.latest_at = starts[-1].position, max(losses.latest_at, starts[-1].position)
    reloaded = {shard for shard, position in losses.reloaded_at.items() if position <= command.strays_through}
    for key, tenant in state.tenants.items():
        if tenant.flipped_at and not tenant.gone and (starts or reloaded.intersection(tenant.shards)):
            tenant.handing_over, state.spreading[key] = tenant.shards, None
    if state.snapshots.kept and (starts or reloaded or command.lacks_subjects):
        upgrade.unpurged_shards = list(range(len(state.shards)))
