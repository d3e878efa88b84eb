"""What the cluster should do about nodes that are lost, leaving or new. Pure functions of the state and of absences."""

from collections import Counter
from collections.abc import Collection

from efface.control import commands as c
from efface.control.placement import REPLICAS, ranked
from efface.control.state import ClusterState


def staying(state: ClusterState, lost: Collection[str]) -> list[str]:
    return [name for name, node in state.nodes.items() if node.state == "active" and node.started and name not in lost]


def replace_replicas(state: ClusterState, away: Collection[str], lost: Collection[str]) -> list[c.Want]:
    """Takes lost and leaving nodes out of each shard's wanted ones, and fills up from the rest."""
    stay = staying(state, lost)
    load = Counter(name for shard in state.shards for name in shard.wanted)
    wants = []
    for number, shard in enumerate(state.shards):
        wanted = [name for name in shard.wanted if name in stay]
        # A spare that already holds the shard has nothing to copy.
        head_start = {name: load[name] - 1e9 * (name in shard.members) for name in stay}
        while len(wanted) < REPLICAS:
            others = [state.nodes[name].member for name in stay if name not in away and name not in wanted]
            if not others:
                break
            wanted.append(ranked(others, [state.nodes[name].member for name in wanted], head_start)[0].name)
            load[wanted[-1]] += 1
        if wanted and tuple(wanted) != shard.wanted:
            wants.append(c.Want(number, tuple(wanted)))
    return wants


def choose_control(state: ClusterState, away: Collection[str], lost: Collection[str]) -> c.ChangeControl | None:
    """One step towards five control nodes from five nodes up, three from three, and else one, all of them staying."""
    size = 5 if state.size >= 5 else 3 if state.size >= 3 else 1
    stay, control = staying(state, lost), state.control
    going = [name for name in control if name not in stay]
    beside = [state.nodes[name].member for name in control if name in stay]
    others = [state.nodes[name].member for name in stay if name not in control and name not in away]
    best = tuple(member.name for member in ranked(others, beside, {})[:1])
    if len(control) > size:
        out = (going or [name for name in control if name in away] or list(control))[-1]
        after = tuple(name for name in control if name != out)
    elif best and going:
        after = tuple(name for name in control if name != going[0]) + best
    elif best and len(control) < size and not any(name in away for name in control):
        after = control + best
    else:
        return None
    return c.ChangeControl(control, after)


def revocations(state: ClusterState, away: Collection[str], lost: Collection[str], encrypt: bool) -> list[c.Revoke]:
    """Without encryption a revocation would prove nothing, so only a node that holds nothing is then revoked."""
    for name, node in state.nodes.items():
        if not (name in lost or node.leaving) or not state.can_revoke(name) or (node.leaving and name in state.control):
            continue
        held = [shard for shard in state.shards if name in shard.holders]
        copies = min((sum(n != name and n not in away for n in shard.trusted) for shard in held), default=REPLICAS)
        keeps = any(name in dealing.keepers for dealing in state.dealings.values())
        drained = node.leaving and not held and (not keeps or name in away)
        abandoned = encrypt and node.started and (name in lost or name in away) and copies >= min(2, state.min_disks)
        if drained or abandoned:
            return [c.Revoke(name, node.incarnation)]
    return []


def problems(state: ClusterState, away: Collection[str]) -> list[str]:
    """Why the cluster is not healthy, if it is not."""
    found: dict[str, list[int]] = {}
    for number, shard in enumerate(state.shards):
        for name in shard.wanted:
            if name in away or name not in shard.trusted:
                found.setdefault(f"{name} is {'away' if name in away else 'catching up'}", []).append(number)
        if len(shard.wanted) < min(REPLICAS, state.size):
            found.setdefault("too few nodes are up for all replicas", []).append(number)
    return [f"{problem} (shards {', '.join(map(str, shards))})" for problem, shards in found.items()]
