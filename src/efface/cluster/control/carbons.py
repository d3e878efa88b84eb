"""When the shards copy their writes to the bundle (shard/facts/carbons.py), and which snapshot those copies need."""

from efface.cluster.control.fields import StateFields

LEAST_NODES = 7  # of which a minority can hold all three disks of a write


def is_large(state: StateFields) -> bool:
    """Nodes that have yet to start count too, so that the carbons begin before the seventh does."""
    if state.size >= LEAST_NODES or len(state.nodes) < LEAST_NODES:
        return state.size >= LEAST_NODES
    added = sum(not (node.started or node.leaving or node.replaces) for node in state.nodes.values())
    return state.size + added >= LEAST_NODES


def are_wanted(state: StateFields) -> bool:
    """A cluster that has shrunk goes on until a snapshot has the writes that it acknowledged before."""
    return state.bundle.shared and (state.snapshots.carbons_until > 0 or is_large(state))


def archive_for(state: StateFields) -> str:
    """Carbons are made only while the snapshots are a custodian, so that certificates list an abandoned bundle.

    Nor are they made if nobody could ever open them.
    """
    return state.snapshots.marker if are_wanted(state) and state.snapshots.carbon_key != b"" else ""


def await_archive(state: StateFields) -> bool:
    """Whether they can begin only once a snapshot has opened the archive, and none has failed to."""
    snapshots = state.snapshots
    return not snapshots.marker and need_snapshot(state) and not (snapshots.moving or snapshots.has_just_failed)


def need_snapshot(state: StateFields) -> bool:
    """Whether no whole snapshot, together with the carbons, has every write."""
    snapshots = state.snapshots
    return are_wanted(state) and bool(state.tenants) and snapshots.newest_current < max(snapshots.least_base, 1)
