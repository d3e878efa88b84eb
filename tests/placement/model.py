"""A cluster state in which every wanted copy is made at once, so that only the plans are under test."""

from collections.abc import Iterable, Sequence

from efface.base.config.settings import Member
from efface.base.config.voters import voter_count
from efface.cluster.control import commands as c
from efface.cluster.control.state import ClusterState
from efface.placement import balance, plan


def member(number: int, zones: str = "abc") -> Member:
    return Member(f"n{number}", "127.0.0.1", 7000 + 50 * number, zones[number % len(zones)])


def apply(state: ClusterState, *commands: c.Command) -> None:
    state.position += 1
    for command in commands:
        state.apply(command)


def founded(nodes: int, shards: int, zones: str = "abc") -> ClusterState:
    state, members = ClusterState(), [member(number, zones) for number in range(nodes)]
    control = [one.name for one in members[: voter_count(nodes)]]
    apply(state, c.Found(members, control, shards, b"admin"))
    return state


def join(state: ClusterState, new: Member, replaces: str = "") -> None:
    apply(state, c.AddNode(new, "admin", replaces), c.Restarted(new.name, 1, False))


def carry_out(state: ClusterState, wants: Iterable[c.Want]) -> None:
    for want in wants:
        apply(state, want, c.Configure(want.shard, state.shards[want.shard].epoch, want.nodes[0], want.nodes, (), ()))


def settle(state: ClusterState, weights: Sequence[float]) -> int:
    """Returns how many replicas were copied."""
    present, copies = plan.staying(state, ()), 0
    for _ in range(10_000):
        moves = plan.replace_replicas(state, (), (), weights) or balance.move_replicas(state, present, weights)
        copies += sum(len(set(want.nodes).difference(state.shards[want.shard].wanted)) for want in moves)
        if not (wants := moves or balance.even_primaries(state, set(present))):
            return copies
        carry_out(state, wants)
    raise AssertionError("the plan never ends")
