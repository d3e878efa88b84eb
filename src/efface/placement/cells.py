"""Evens out a cluster whose nodes fall into cells, by whole shards. Pure functions of the state and of a survey.

A move either brings a shard into a cell or lowers the sum of the cells' squared loads, so moving comes to an end.
"""

from collections import Counter
from collections.abc import Callable, Collection, Iterator, Sequence
from functools import cached_property

from efface.cluster.control import commands as c
from efface.cluster.control.cells import Cell, by_cell, cell_of
from efface.cluster.control.placement import REPLICAS, Pool
from efface.cluster.control.state import ClusterState


class Siblings:
    """Which shards share a tenant. That takes a walk over all tenants, so it is made only once a move is weighed."""

    def __init__(self, state: ClusterState) -> None:
        self._state = state

    def of(self, number: int) -> set[int]:
        return {other for shards in self._spread if number in shards for other in shards} - {number}

    @cached_property
    def _spread(self) -> set[tuple[int, ...]]:
        return {tenant.shards for tenant in self._state.tenants.values() if len(tenant.shards) > 1 and not tenant.gone}


def partition(state: ClusterState, nodes: Sequence[str]) -> list[Cell]:
    """The nodes in threes, each in three zones unless all nodes share one. Empty if they do not divide so."""
    members = {name: state.nodes[name].member for name in nodes}
    zones = REPLICAS if len({member.zone for member in members.values()}) > 1 else 1
    cells: list[Cell] = []

    def take(cell: Cell) -> bool:
        fits = len(cell) == REPLICAS and cell <= members.keys() and len({members[n].zone for n in cell}) == zones
        if fits:
            cells.append(cell)
            for name in cell:
                del members[name]
        return fits

    for cell, _ in Counter(map(cell_of, state.shards)).most_common():
        take(cell)
    # Two nodes that have lost their third stay together.
    remnants = Counter(tuple(sorted(members.keys() & shard.wanted)) for shard in state.shards if members)
    for names in [*(names for names, _ in remnants.most_common() if len(names) == 2), *zip(members)]:
        if members.keys() >= set(names):
            pool, chosen = Pool(members.values(), {}), [members[name] for name in names]
            while len(chosen) < REPLICAS and (best := pool.best(chosen)):
                chosen.append(best)
            take(frozenset(member.name for member in chosen))
    return [] if members else cells


def moves(
    state: ClusterState,
    cells: Sequence[Cell],
    weight: Sequence[float],
    margins: Sequence[float],
    movable: Collection[int],
    has_room: Callable[[str, int], bool],
) -> Iterator[c.Want]:
    """The best first, each as if those before it had been made. A move must narrow a gap by its shard's margin."""
    held, homes = by_cell(state.shards, range(len(state.shards))), list(map(cell_of, state.shards))
    load = {cell: sum(weight[number] for number in held.get(cell, ())) for cell in cells}
    siblings, mean = Siblings(state), sum(weight) / len(cells)

    def move(number: int, cell: Cell) -> c.Want:
        wanted = state.shards[number].wanted
        homes[number] = cell
        load[cell] += weight[number]
        return c.Want(number, (*filter(cell.__contains__, wanted), *sorted(cell.difference(wanted))))

    def with_room(number: int, offered: Collection[Cell]) -> list[Cell]:
        return [cell for cell in offered if all(has_room(name, number) for name in cell - homes[number])]

    def siblings_by_cell(number: int) -> Counter[Cell]:
        return Counter(homes[other] for other in siblings.of(number))

    strays = [number for number, home in enumerate(homes) if home not in load and with_room(number, cells)]
    for number in sorted(filter(movable.__contains__, strays), key=lambda number: -weight[number]):
        able, home, near = with_room(number, cells), homes[number], siblings_by_cell(number)
        light = [cell for cell in able if load[cell] + weight[number] <= mean + margins[number]]
        best = max(light, key=lambda cell: (len(cell & home), near[cell], -load[cell]), default=None)
        yield move(number, best or min(able, key=load.__getitem__))
    for donor in () if strays else sorted(cells, key=lambda cell: -load[cell]):
        offers = {}
        for number in filter(movable.__contains__, held.get(donor, ())):
            left = load[donor] - weight[number]
            if takers := with_room(number, [cell for cell in cells if left - load[cell] > margins[number]]):
                near = siblings_by_cell(number)
                for taker in takers:
                    offers[number, taker] = near[taker] - near[donor], weight[number] * (left - load[taker])
        if offers:
            number, taker = max(offers, key=offers.__getitem__)
            load[donor] -= weight[number]
            yield move(number, taker)
