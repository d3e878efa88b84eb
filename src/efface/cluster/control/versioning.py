"""The rules by which the cluster's version rises, which whoever appends checks against the end of the log.

They are not left to `ClusterState.apply`, since a node of the earlier version cannot even read past a `SetVersion`.
"""

from collections.abc import Sequence

from efface.base.errors import Unavailable
from efface.base.versions import Versions
from efface.cluster.control import commands as c
from efface.cluster.control.membership import Membership


def boots_of(state: Membership) -> dict[str, int]:
    """Of the nodes that must run a release before its version begins. One that is away or revoked may come back."""
    return {name: node.boot for name, node in state.nodes.items() if node.started and node.state != "removed"}


def objection(state: Membership, commands: Sequence[c.Command]) -> Unavailable | None:
    for command in commands:
        if type(command) is c.Restarted and max(command.speaks, command.can_speak) < state.version:
            return Unavailable(f"the cluster has version {state.version}, which the release of {command.node} lacks")
        if type(command) is c.SetVersion and command.boots not in (None, boots_of(state)):
            return Unavailable("a node has started meanwhile, perhaps with another release")
    return None


def with_first_version(state: Membership, commands: list[c.Command], speaks: Versions) -> list[c.Command]:
    """A new cluster has no way back, and nor has one that this release cannot be rolled over. So neither waits."""
    if state.version < speaks.oldest < speaks.newest and any(type(command) is c.Restarted for command in commands):
        first = c.SetVersion(speaks.newest)  # a new cluster is founded by that version's rules
        return [*commands, first] if state.nodes else [first, *commands]
    return commands
