"""Evens out the nodes, a few replicas at a time. Pure functions of the state and of a survey.

Nodes that fall into cells pass on whole shards (cells.py). Otherwise a replica moves only to a zone that suits its
shard at least as well, and only if that clearly narrows the gap between the two nodes. Each move thus lowers the zones'
overlap or the sum of the squared loads, so moving comes to an end.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Sequence

from efface.base.config.settings import Settings
from efface.cluster.control import commands as c
from efface.cluster.control.cells import further_shards
from efface.cluster.control.model import Shard, without
from efface.cluster.control.placement import REPLICAS, Pool, ranked
from efface.cluster.control.state import ClusterState
from efface.placement import cells
from efface.placement.load import FEW_SEARCHES_PER_S, Survey

SMALL_CHUNKS = 20_000  # below this, for each shard on average, size counts for less: there is nothing yet to even out
LOADING_S = 600.0  # so it does this early in a bulk load, when sizes differ mostly by when they were reported
EMPTY_WEIGHT = 0.25  # of a shard with nothing in it; size and searches each add 1 to the average shard
TOLERANCE = 0.1  # of the average node's load
NOISE = 0.25  # of a shard's weight
ROOM_TO_MOVE = 2  # times the replica's size, so that evening out brings no disk near its reserve
COPIES_A_NODE = 2  # at once, in or out
NODES_A_COPY = 8
HANDOVERS_A_STEP = 8
HOT_SEARCHES_PER_S = 1000.0  # for each serving process of a replica's node
FILL_AFTER_SPREAD = 0.75


def weights(survey: Survey) -> list[float]:
    """Searches count only if they keep a node busy. Till then, parting a large tenant's shards would only add hops."""
    loads = survey.shards
    total = max(sum(load.chunks for load in loads), survey.chunks_per_s * LOADING_S)
    chunks = max(total / len(loads), SMALL_CHUNKS)
    searches = max(sum(load.searches_per_s for load in loads) / len(loads), FEW_SEARCHES_PER_S)
    searches = searches if survey.is_busy else math.inf
    return [EMPTY_WEIGHT + load.chunks / chunks + load.searches_per_s / searches for load in loads]


def node_loads(state: ClusterState, weight: Sequence[float]) -> defaultdict[str, float]:
    """As they will be once every replica is where it is wanted."""
    load: defaultdict[str, float] = defaultdict(float)
    for shard, its_weight in zip(state.shards, weight, strict=True):
        for name in shard.wanted:
            load[name] += its_weight
    return load


def is_settled(shard: Shard, present: Collection[str]) -> bool:
    """A slow node's replica is in its place, and so is a whole spare that stands in for it."""
    wanted, placed = shard.wanted, (*shard.trusted, *shard.learners)
    is_calm = len(placed) == len(shard.members) and len(shard.trusted) <= len(wanted)
    return is_calm and all(name in present and name in placed for name in wanted)


def is_repairing(state: ClusterState, present: Collection[str]) -> bool:
    """Whether a shard that is short of replicas is getting one."""
    return any(
        sum(name in present for name in shard.trusted) < REPLICAS
        and any(name in present and name not in shard.trusted for name in shard.writers)
        for shard in state.shards
    )


def pass_over_full(
    state: ClusterState, present: Sequence[str], survey: Survey, refusing: Collection[str] = ()
) -> list[c.Want]:
    """A replica that waits for a node with no room for it goes to another, and first to one that has it already.

    A holder that is behind needs room only for what it lacks, so it is passed over only if it is `refusing` a replica.
    """
    load, wants = node_loads(state, weights(survey)), []
    for number, shard in enumerate(state.shards):
        placed = set(shard.holders).difference(shard.out_of_space, set(refusing).difference(shard.members))
        takers = (name for name in shard.wanted if name not in placed and name in present)
        if full := next((name for name in takers if not survey.has_room(name, number)), None):
            rest = without(shard.wanted, full)
            able = (state.nodes[n].member for n in present if n in shard.roomy or survey.has_room(n, number))
            beside, order = [state.nodes[name].member for name in rest], load | dict.fromkeys(shard.roomy, -1.0)
            wants += [c.Want(number, (*rest, best.name)) for best in ranked(able, beside, order)[:1]]
    return wants


def unload_full(state: ClusterState, present: Sequence[str], survey: Survey, full: Collection[str]) -> list[c.Want]:
    """A nearly full node that cannot leave all its shards leaves those that fit elsewhere, until it has room again.

    They go one at a time, the largest first.
    """
    load = node_loads(state, weights(survey)) if full else {}
    others = [name for name in present if name not in full]
    for name in filter(present.__contains__, full):
        held = {number: shard for number, shard in enumerate(state.shards) if name in shard.holders}
        leaving = (shard for shard in held.values() if name not in shard.wanted)
        if any(taker in shard.roomy for shard in leaving for taker in shard.joining):
            continue
        for number in sorted(held, key=lambda number: -survey.shards[number].nbytes):
            able = (state.nodes[n].member for n in others if survey.has_room(n, number, ROOM_TO_MOVE))
            rest = without(held[number].wanted, name)
            if rest != held[number].wanted and (best := ranked(able, [state.nodes[n].member for n in rest], load)):
                return [c.Want(number, (*rest, best[0].name))]
    return []


def move_replicas(
    state: ClusterState,
    present: Sequence[str],
    weight: Sequence[float],
    spared: Collection[int] = (),
    has_room: Callable[[str, int, int], bool] = lambda *_: True,
) -> list[c.Want]:
    """`present` are the nodes that are up and staying. The shards in `spared` stay where they are."""
    members = {name: state.nodes[name].member for name in present}
    movable: defaultdict[str, list[int]] = defaultdict(list)
    copies: Counter[str] = Counter()
    for number, shard in enumerate(state.shards):
        if is_settled(shard, members) and number not in spared:
            for name in shard.wanted:
                movable[name].append(number)
        for name in shard.wanted:
            if name in members and name not in (*shard.trusted, *shard.learners):
                copies.update((name, shard.primary))
    load = node_loads(state, weight)
    pool = Pool((member for name, member in members.items() if copies[name] < COPIES_A_NODE), load)
    tolerance = TOLERANCE * REPLICAS * sum(weight) / max(len(present), 1)
    budget = max(COPIES_A_NODE, len(present) // NODES_A_COPY) - copies.total() // 2
    wants: dict[int, c.Want] = {}
    margins = [max(tolerance, NOISE * its_weight) for its_weight in weight]

    def fits(name: str, number: int) -> bool:
        return has_room(name, number, ROOM_TO_MOVE)

    if whole := cells.partition(state, list(dict.fromkeys([*present, *load]))):  # one that is away stays in its cell
        settled = {number for numbers in movable.values() for number in numbers}
        for want in cells.moves(state, whole, weight, margins, settled, fits):
            shard = state.shards[want.shard]
            takers = [name for name in want.nodes if name not in shard.wanted]
            if budget <= 0:
                break
            if all(name in members and copies[name] < COPIES_A_NODE for name in (*takers, shard.primary)):
                wants[want.shard], budget = want, budget - len(takers)
                copies.update([*takers, *[shard.primary] * len(takers)])
        return list(wants.values())
    siblings = cells.Siblings(state)

    def offer(donor: str, number: int) -> tuple[int, int, float, int, str] | None:
        """A move's gain: in zones, in shards of a tenant that share a node, and in the sum of squares."""
        shard, its_weight = state.shards[number], weight[number]
        beside = [members[name] for name in shard.wanted if name != donor]
        if number in wants or copies[shard.primary] >= COPIES_A_NODE:
            return None
        if (taker := pool.best(beside, lambda name: name == donor or fits(name, number))) is None:
            return None
        zones = [member.zone for member in beside]
        parted = zones.count(members[donor].zone) - zones.count(taker.zone)
        narrowed = load[donor] - load[taker.name] - its_weight
        if parted < 0 or (parted == 0 and narrowed <= margins[number]):
            return None
        near = Counter(name for other in siblings.of(number) for name in state.shards[other].wanted)
        return parted, near[taker.name] - near[donor], its_weight * narrowed, number, taker.name

    for donor in sorted(movable, key=lambda name: -load[name]):
        if len(wants) >= budget:
            break
        if offers := list(filter(None, (offer(donor, number) for number in movable[donor]))):
            *_, number, taker = max(offers)
            shard = state.shards[number]
            wants[number] = c.Want(number, (*(name for name in shard.wanted if name != donor), taker))
            for name, change in (donor, -weight[number]), (taker, weight[number]):
                load[name] += change
                pool.burden(name, change)
            for name in taker, shard.primary:
                copies[name] += 1
                if copies[name] >= COPIES_A_NODE:
                    pool.remove(name)
    return list(wants.values())


def even_primaries(state: ClusterState, present: Collection[str], spared: Collection[int] = ()) -> list[c.Want]:
    """A handover copies nothing, but it pauses the shard's writes and fences its leases, so only a few go at once."""
    led = Counter(shard.wanted[0] for shard in state.shards)
    wants = []
    for number, shard in enumerate(state.shards):
        first, heir = shard.wanted[0], min(shard.wanted, key=led.__getitem__)
        may_change = first == shard.primary and number not in spared
        if led[first] > led[heir] + 1 and may_change and is_settled(shard, present):
            wants.append(c.Want(number, (heir, *(name for name in shard.wanted if name != heir))))
            led[first] -= 1
            led[heir] += 1
            if len(wants) == HANDOVERS_A_STEP:
                break
    return wants


def shards_to_avoid(weight: Sequence[float]) -> tuple[int, ...]:
    """Those clearly above the lightest half."""
    limit = sorted(weight)[(len(weight) - 1) // 2] * (1 + NOISE)
    return tuple(number for number, its_weight in enumerate(weight) if its_weight > limit)


def spread_tenants(state: ClusterState, survey: Survey, settings: Settings) -> list[c.Spread]:
    """More shards for each tenant that has outgrown its own, or that keeps the nodes of one of them busy.

    Every search goes to all of a tenant's shards, so spreading cools only a large tenant, and only onto other nodes.
    """
    weight, spreads = weights(survey), dict[bytes, c.Spread]()
    for (number, key), load in sorted(survey.large.items(), key=lambda each: -each[1].chunks):
        tenant, shard_rate = state.tenants[key], survey.shards[number].searches_per_s
        full = load.chunks > settings.spread_at_chunks
        hot = shard_rate > REPLICAS * settings.workers * HOT_SEARCHES_PER_S and 2 * load.searches_per_s > shard_rate
        if not (full or hot) or tenant.gone or key in state.spreading or key in spreads:
            continue
        own = {name for shard in tenant.shards for name in state.shards[shard].wanted}
        roomy = own | {name for name in state.members if survey.has_room(name, number)}
        out_of_space = (other for other, shard in enumerate(state.shards) if not roomy.issuperset(shard.wanted))
        others = further_shards(state.shards, tenant.shards, weight, {*shards_to_avoid(weight), *out_of_space})
        if full:
            needed = load.chunks * len(tenant.shards) / (FILL_AFTER_SPREAD * settings.spread_at_chunks)
            added = others[: math.ceil(needed) - len(tenant.shards)]
        else:
            cool = (other for other in others if 2 * survey.shards[other].searches_per_s < shard_rate)
            added = [other for other in cool if own.isdisjoint(state.shards[other].wanted)][:1]
        for other in added:
            weight[other] += weight[number] * len(tenant.shards) / (len(tenant.shards) + len(added))
        if added:
            spreads[key] = c.Spread(key, len(tenant.shards) + len(added), tuple(added))
    return list(spreads.values())
