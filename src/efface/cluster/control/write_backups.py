"""When the shards make write backups (shard/recovery/write_backups.py), and which snapshot those need."""

from efface.cluster.control.fields import StateFields

BEFORE_ARCHIVE_SINCE = 6  # the version from which they are made before the archive is open
LEAST_NODES = 7  # of which a minority can hold all three disks of a write


def is_large(state: StateFields) -> bool:
    """Nodes that have yet to start count too, so that the write backups begin before the seventh does."""
    if state.size >= LEAST_NODES or len(state.nodes) < LEAST_NODES:
        return state.size >= LEAST_NODES
    return state.size + len(_added(state)) >= LEAST_NODES


def _added(state: StateFields) -> list[str]:
    """The nodes that will make the cluster larger when they start, in the order in which they were added."""
    successors = state.successors.values()
    return [name for name, node in state.nodes.items() if not (node.started or node.leaving or name in successors)]


def kept_waiting(state: StateFields) -> list[str]:
    """The nodes that would make seven while a minority of those could still hold the only copies of a write.

    Small shards wait for a first snapshot too, since three of six may take the key's shares with them, and the
    recovery key gives that back only through the archive.
    """
    if state.size >= LEAST_NODES or not (is_large(state) and state.bundle.shared):
        return []
    shards = {shard for tenant in state.tenants.values() if not tenant.gone for shard in tenant.shards}
    if not shards or (shards <= state.snapshots.write_backup_bases.keys() and not need_snapshot(state)):
        return []
    return _added(state)[LEAST_NODES - 1 - state.size :]


def are_wanted(state: StateFields) -> bool:
    """A cluster that has shrunk goes on until a snapshot has the writes that it acknowledged before."""
    return state.bundle.shared and (state.snapshots.write_backups_until > 0 or is_large(state))


def archive_for(state: StateFields) -> str:
    """The name under which write backups are made, or "" if none are wanted or nobody could ever open them.

    They need only the snapshots' key, so the name of that stands in for the marker until the archive is open.
    """
    snapshots = state.snapshots
    if not are_wanted(state) or snapshots.write_backup_key == b"":
        return ""
    return snapshots.marker or (snapshots.secret if state.tenants and state.version >= BEFORE_ARCHIVE_SINCE else "")


def need_snapshot(state: StateFields) -> bool:
    """Whether no whole snapshot, together with the write backups, has every write."""
    snapshots = state.snapshots
    return are_wanted(state) and bool(state.tenants) and snapshots.newest_current < max(snapshots.least_base, 1)
