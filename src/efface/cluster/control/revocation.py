"""When a node's key may be destroyed, and what that does to the node and its shards. Rules of the cluster state."""

from collections.abc import Container

from efface.cluster.control import commands as c
from efface.cluster.control import merge_partial
from efface.cluster.control.fields import StateFields
from efface.cluster.control.holders import Event
from efface.cluster.control.model import Node, Shard, majority, owner_of, without


def can_revoke(state: StateFields, name: str, absent: Container[str]) -> bool:
    """No key is destroyed while it may guard the last copies, or while the other keys need its keeper."""
    if not state.usable(name) or not state.can_spare_shares_of(name):
        return False
    if name in state.control and len(state.usable_voters) - 1 < majority(len(state.control)):
        return False
    return not state.nodes[name].shed_at and not guarded(state, name, absent)


def guarded(state: StateFields, name: str, absent: Container[str]) -> list[int]:
    """The shards of which the node may hold one of the last copies."""
    needed = 1 if state.nodes[name].stray_key and state.size == 2 else min(2, state.min_disks)

    def is_guarded(number: int, shard: Shard) -> bool:
        is_short = sum(other != name and other not in absent for other in shard.trusted) < needed
        return is_short or number in state.losses.unproven

    return [number for number, shard in enumerate(state.shards) if name in shard.holders and is_guarded(number, shard)]


def revoke(state: StateFields, command: c.Revoke) -> None:
    name = command.node
    if not can_revoke(state, name, ()) or (node := state.nodes[name]).incarnation != command.incarnation:
        return
    node.revoked_at, node.stray_key, node.kept = state.position, False, {}
    node.has_lease = command.is_early
    _take_out(state, node)


def revoke_replicas(state: StateFields, command: c.RevokeReplicas) -> None:
    """The node stays a member, and begins a new incarnation that has only the replicas that are kept."""
    name, kept = command.node, command.kept
    if not state.usable(name) or (node := state.nodes[name]).incarnation != command.incarnation or node.shed_at:
        return
    if set(guarded(state, name, ())) <= set(kept) and all(state.living(node.secret_of(shard)) for shard in kept):
        node.kept, node.shed_at = {shard: node.kept.get(shard, node.incarnation) for shard in kept}, state.position
        _take_out(state, node)
        node.incarnation += 1


def _take_out(state: StateFields, node: Node) -> None:
    name, term = node.member.name, state.next_term()
    for number, shard in enumerate(state.shards):
        if name in shard.members and number not in node.kept:
            primary = without(shard.trusted, name)[0] if shard.primary == name else shard.primary
            state.shards[number] = shard.dropping(name, term, primary)
            if state.version >= merge_partial.REVOCATIONS_SINCE:
                merge_partial.note_members(state, number, shard)
    merge_partial.note_revoked(state, name, [number for number in range(len(state.shards)) if number not in node.kept])
    spared = set(map(node.secret_of, node.kept))
    dealt = [secret for secret in state.dealings if state.living(secret)] + list(state.open_dealings)
    for secret in dict.fromkeys([*dealt, node.secret]):
        if owner_of(secret) == owner_of(node.secret) and secret not in spared:
            state.destroy(secret)
    release_destroyed(state)


def release_destroyed(state: StateFields) -> None:
    """A revoked replica stops being a custodian only when no process has its key, and too few shares are left."""
    for name, node in state.nodes.items():
        if (node.revoked_at or node.shed_at) and state.is_destroyed(node.secret) and not node.has_lease:
            for number, shard in enumerate(state.shards):
                # One that is a member again is so under its next key.
                if name in shard.holders and (
                    node.revoked_at or (number not in node.kept and name not in shard.members)
                ):
                    state.note(number, Event.RELEASE, [name])
            node.shed_at = 0
            if node.revoked_at:  # a rotation has done its work, whether or not the node comes back
                node.worn_incarnation = 0


def rejoin(state: StateFields, command: c.Rejoin) -> None:
    node = state.nodes.get(command.node)
    if not node or node.leaving or not node.revoked_at or node.incarnation != command.incarnation:
        return
    if state.is_destroyed(node.secret):
        node.revoked_at, node.incarnation = 0, node.incarnation + 1
