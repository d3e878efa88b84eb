"""Evens out a cluster whose nodes fall into cells, by whole shards. Pure functions of the state and of a survey.

A move either brings a shard into a cell or lowers the sum of the cells' squared loads, so moving comes to an end.
"""

from collections import Counter
from collections.abc import Collection, Iterator, Sequence

from efface.cluster.control import commands as c
from efface.cluster.control.cells import Cell, by_cell, cell_of
from efface.cluster.control.placement import REPLICAS, Pool
from efface.cluster.control.state import ClusterState


def partition(state: ClusterState, nodes: Sequence[str]) -> list[Cell]:
    """Threes that each span the zones, those with the most shards first. Empty if the nodes do not divide so."""
    members = {name: state.nodes[name].member for name in nodes}
    zones = min(REPLICAS, len({member.zone for member in members.values()}))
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
    while members:
        pool, chosen = Pool(members.values(), {}), [next(iter(members.values()))]
        while len(chosen) < REPLICAS and (best := pool.best(chosen)):
            chosen.append(best)
        if not take(frozenset(member.name for member in chosen)):
            return []
    return cells


def moves(
    state: ClusterState,
    cells: Sequence[Cell],
    weight: Sequence[float],
    margins: Sequence[float],
    movable: Collection[int],
    spread: Collection[Collection[int]],
) -> Iterator[c.Want]:
    """The best first, each as if those before had been made. `spread` has the shards of each large tenant."""
    held = by_cell(state.shards, range(len(state.shards)))
    load = {cell: sum(weight[number] for number in held.get(cell, ())) for cell in cells}
    homes = list(map(cell_of, state.shards))

    def move(number: int, cell: Cell) -> c.Want:
        wanted = state.shards[number].wanted
        homes[number] = cell
        load[cell] += weight[number]
        return c.Want(number, (*filter(cell.__contains__, wanted), *sorted(cell.difference(wanted))))

    def siblings(number: int, cell: Cell) -> int:
        return sum(homes[other] == cell for shards in spread if number in shards for other in shards if other != number)

    strays = [number for number, home in enumerate(homes) if home not in load]
    mean = sum(weight) / len(cells)
    for number in sorted(filter(movable.__contains__, strays), key=lambda number: -weight[number]):
        lightest = min(cells, key=load.__getitem__)
        roomy = [cell for cell in cells if load[cell] + weight[number] <= mean + margins[number]] or [lightest]
        home = homes[number]
        yield move(number, max(roomy, key=lambda cell: (len(cell & home), siblings(number, cell), -load[cell])))
    for donor in () if strays else sorted(cells, key=lambda cell: -load[cell]):
        taker = min(cells, key=load.__getitem__)
        offers = [
            (siblings(number, taker) - siblings(number, donor), weight[number] * narrowed, number)
            for number in held.get(donor, ())
            if number in movable and (narrowed := load[donor] - load[taker] - weight[number]) > margins[number]
        ]
        if offers:
            number = max(offers)[-1]
            load[donor] -= weight[number]
            yield move(number, taker)
