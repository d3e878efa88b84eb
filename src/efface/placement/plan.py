"""What the cluster should do about nodes that are lost, leaving or new. Pure functions of the state and of absences."""

from collections.abc import Collection, Sequence

from efface.base.config.voters import voter_count
from efface.cluster.control import commands as c
from efface.cluster.control.cells import cell_of
from efface.cluster.control.model import Node, Shard
from efface.cluster.control.placement import REPLICAS, Pool, ranked
from efface.cluster.control.reloads import is_lost
from efface.cluster.control.state import ClusterState
from efface.cluster.control.write_backups import kept_waiting
from efface.placement.balance import TOLERANCE, node_loads

LOST = "lost: no replica in sync is up. Bring one back, or see `efface cluster give-up`"
TOO_FEW_DISKS = "no writes, until more nodes are up and have room for a replica"
COMPARING = "the nodes' load is being compared"


def staying(state: ClusterState, lost: Collection[str]) -> list[str]:
    """The nodes that should hold replicas. One whose key is to be rotated hands them over, if others can take them."""
    active = [name for name in state.members if state.usable(name) and name not in lost]
    rest = [name for name in active if not state.nodes[name].is_rotating]
    return rest if len(rest) >= REPLICAS else active


def replace_replicas(
    state: ClusterState, away: Collection[str], lost: Collection[str], weights: Sequence[float] = ()
) -> list[c.Want]:
    """Takes lost and leaving nodes out of each shard's wanted ones, and fills up from the rest.

    A leaving node that is up keeps its place while the node that would take it is away. A cell stays whole where it
    can: its shards go to the node that was named to replace the one that is gone, or else to one that has room for all.
    """
    stay = {name: state.nodes[name].member for name in staying(state, lost)}
    enough = min(REPLICAS, len(stay))
    short = [
        (number, shard)
        for number, shard in enumerate(state.shards)
        if len(shard.wanted) < enough or not all(map(stay.__contains__, shard.wanted))
    ]
    if not short:
        return []
    weights = weights or [1.0] * len(state.shards)
    load, able = node_loads(state, weights), {name: member for name, member in stay.items() if name not in away}
    pool, fair = Pool(able.values(), load), (1 + TOLERANCE) * REPLICAS * sum(weights) / max(1, len(stay))
    # One that has just started counts as away until its first heartbeat, and would find all its shards given to others.
    successors = {old: stay[name] for name in stay if (old := state.nodes[name].replaces) in away or name in able}
    thirds = {cell_of(shard) - {name}: able[name] for shard in state.shards for name in shard.wanted if name in able}
    wants = []
    for number, shard in short:
        wanted = [stay[name] for name in shard.wanted if name in stay]
        spares = [stay[name] for name in shard.roomy if name in stay and name not in away]
        while len(wanted) < enough and (lightest := pool.best(wanted)):
            pair = frozenset(member.name for member in wanted)
            named = [successors[name] for name in shard.wanted if name in successors and name not in stay]
            in_cell = [third] if (third := thirds.get(pair)) and load[third.name] + weights[number] <= fair else []
            offered = [*named, *spares, *in_cell, lightest]  # a spare may have nothing left to copy
            taker = thirds[pair] = ranked(offered, wanted, {})[0]
            wanted.append(taker)
            pool.burden(taker.name, weights[number])
            load[taker.name] += weights[number]
        names = tuple(member.name for member in wanted)
        standing_in = [name for name in shard.wanted if name not in (*stay, *away, *lost) and state.usable(name)]
        names += tuple(standing_in[: max(0, enough - len(names))])
        if names and names != shard.wanted:
            wants.append(c.Want(number, names))
    return wants


def revocations(
    state: ClusterState,
    away: Collection[str],
    lost: Collection[str],
    encrypt: bool,
    lapsed: Collection[str] = (),
    restarting: Collection[str] = (),
) -> list[c.Revoke]:
    """An absent node's disk counts towards the copies of earlier writes, so its key stays until they are made again.

    Without encryption a revocation would prove nothing, so a node that holds anything is then abandoned: only once the
    operator has removed it, and its lease has `lapsed`. A node that may only be `restarting` is worth a third copy too.
    """
    for name, node in state.nodes.items():
        if not (name in lost or node.leaving) or not state.can_revoke(name) or (node.leaving and name in state.control):
            continue
        held = [shard for shard in state.shards if name in shard.holders]
        copies = min((sum(n != name and n not in away for n in shard.trusted) for shard in held), default=REPLICAS)
        keeps = any(name in dealing.keepers for dealing in state.kept_dealings())
        drained = node.leaving and not held and (not keeps or name in away)
        is_gone = (name in lost or name in away) if encrypt else (node.leaving and name in lapsed)
        enough = max(state.min_disks, min(REPLICAS, len(staying(state, lost))) if name in restarting else 0)
        if drained or (node.started and is_gone and copies >= enough):
            is_early = bool(held) and encrypt and node.leaving and name not in lapsed
            return [c.Revoke(name, node.incarnation, bool(held) and not encrypt, is_early)]
    return []


def replica_revocations(
    state: ClusterState, away: Collection[str], lost: Collection[str], awaited: Collection[int] = ()
) -> list[c.RevokeReplicas]:
    """A lost node keeps the keys of the shards that are lost or have yet to be copied, and holds up no other shard.

    While copies are being made, that is worth doing only for the `awaited` shards, which have open erasures.
    A node counts as `lost` here only if it has its key in memory no longer.
    """
    for name, node in state.nodes.items():
        if name in away and name in lost and state.usable(name) and not node.shed_at:
            held = {number: shard for number, shard in enumerate(state.shards) if name in shard.holders}
            kept = tuple(
                number
                for number, shard in held.items()
                if sum(other != name and other not in away for other in shard.trusted) < state.min_disks
            )
            has_own_keys = node.derives_keys or set(kept) <= node.kept.keys()
            is_due = all(is_lost(state, n, away) for n in kept) or any(n in awaited for n in held.keys() - set(kept))
            if 0 < len(kept) < len(held) and has_own_keys and is_due:
                return [c.RevokeReplicas(name, node.incarnation, kept)]
    return []


def shown_state(node: Node, is_away: bool, is_sick: bool) -> str:
    if node.revoked_at:
        return "leaving" if node.leaving else "revoked"
    if not node.started:
        return "added"
    if is_sick:
        return "sick"
    return "away" if is_away or node.stopping else node.state


def problems(state: ClusterState, away: Collection[str], sick: Collection[str] = ()) -> list[str]:
    """Why the cluster is not healthy, if it is not. A replica on its way to another node is no reason.

    A sick node gives its own reason, and no replica is blamed for what its primary may have caused.
    """
    found: dict[str, list[int]] = {}
    silent = [name for name in away if name not in sick]
    for number, shard in enumerate(state.shards):
        whole = sum(name not in away for name in shard.trusted) >= REPLICAS
        if is_lost(state, number, silent):
            found.setdefault(LOST, []).append(number)
        elif number in state.snapshots.reloads:
            found.setdefault("being refilled after it was given up", []).append(number)
            continue
        elif sum(name not in silent for name in shard.members) < state.min_disks:
            found.setdefault(TOO_FEW_DISKS, []).append(number)
        is_led = shard.primary not in away and shard.primary not in sick
        for name in (name for name in shard.wanted if name not in sick):
            if name in away or state.nodes[name].stopping:
                found.setdefault(f"{name} is away", []).append(number)
            elif (
                name not in shard.trusted
                and is_led
                and (not whole or (name in shard.holders and name not in shard.joining))
            ):
                found.setdefault(_lack(name, shard), []).append(number)
        if len(shard.wanted) < min(REPLICAS, state.size):
            found.setdefault("too few nodes are up for all replicas", []).append(number)
    if unchecked := {number for key in state.spreading for number in state.tenants[key].handing_over}:
        found["spread tenants wait until their misplaced records are handed over"] = sorted(unchecked)
    stray = [
        f"{name} has yet to replace its earlier disk's key" for name, node in state.nodes.items() if node.stray_key
    ]
    undealt = [f"key shares have yet to be dealt to {', '.join(names)}"] if (names := state.undealt()) else []
    if revoked := [name for name in names if not state.usable(name)]:
        undealt[0] += f"; bring {', '.join(revoked)} back, or use `efface cluster remove`"
    return _with_shards(found) + stray + undealt


def _lack(name: str, shard: Shard) -> str:
    if name not in shard.members:
        return f"the primary {shard.primary} has lost touch with {name}, or waits until it stays well"
    if name in shard.learners:
        return f"{name} is slow, so no write waits for it"
    return f"{name} is catching up" + (f" with {shard.primary}" if name != shard.primary else "")


def is_shut_out(state: ClusterState, name: str, away: Collection[str]) -> bool:
    """Whether a removal is over: no voter that is up takes a connection of the node, or has one still."""
    voters = state.admissions.lingering.get(name, ())
    return name in state.admissions.withdrawn and all(voter in away or voter not in state.control for voter in voters)


def changes(state: ClusterState, away: Collection[str] = ()) -> list[str]:
    """What is under way, in words."""
    found: dict[str, list[int]] = {}
    for number, shard in enumerate(state.shards):
        lacking = [name for name in shard.wanted if name not in shard.trusted]
        for name in (coming := [name for name in lacking if name not in shard.learners]):
            doing = "copying to" if name in shard.members else "waiting to copy to"
            found.setdefault(f"{doing} {name}", []).append(number)
        for name in (name for name in shard.holders if name not in shard.wanted and not state.nodes[name].has_lease):
            if name in shard.joining:
                found.setdefault(f"the spare {name} is not whole yet", []).append(number)
            elif name not in shard.members or not lacking:
                found.setdefault(f"taking off {name}", []).append(number)
            elif coming or len(shard.trusted) > state.min_disks:  # a slow node's spare stays, which is no change
                found.setdefault(f"{name} stands in for {', '.join(lacking)}", []).append(number)
    told, waiting = _with_shards(found), kept_waiting(state)
    for name, node in state.nodes.items():
        if name in waiting:
            told.append(f"{name} joins once it is started, and a snapshot is ready for it")
        elif not node.started and not node.leaving:
            told.append(f"waiting for {name} to start")
        elif node.state == "leaving" or (node.leaving and not is_shut_out(state, name, away)):
            told.append(f"removing {name}")
        elif node.is_rotating and not node.leaving:
            told.append(f"rotating the data key of {name}")
    if state.former_control or len(state.control) != voter_count(state.size):
        told.append("changing the control nodes")
    if state.upgrade.is_running:
        told.append("mending what earlier releases have stored")
    if state.spreading:
        told.append(f"spreading tenants over more shards ({len(state.spreading)} left)")
    return told


def _with_shards(found: dict[str, list[int]]) -> list[str]:
    return [f"{what} (shards {', '.join(map(str, shards))})" for what, shards in found.items()]
