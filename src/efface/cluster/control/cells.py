"""Which shards a tenant gets. A cell is three nodes with the same shards, any of which can search them with no hop."""

from collections.abc import Collection, Iterable, Sequence

from efface.cluster.control.model import Shard

Cell = frozenset[str]


def cell_of(shard: Shard) -> Cell:
    return frozenset(shard.wanted)


def by_cell(shards: Sequence[Shard], numbers: Iterable[int]) -> dict[Cell, list[int]]:
    cells: dict[Cell, list[int]] = {}
    for number in numbers:
        cells.setdefault(cell_of(shards[number]), []).append(number)
    return cells


def further_shards(
    shards: Sequence[Shard], held: Collection[int], weight: Sequence[float], avoided: Collection[int]
) -> list[int]:
    """The other shards, in the order in which a tenant should get them: its own cells', then the lightest cell's."""
    own = {cell_of(shards[number]) for number in held}
    cells = by_cell(shards, sorted(range(len(shards)), key=weight.__getitem__))
    mean = {cell: sum(weight[number] for number in numbers) / len(numbers) for cell, numbers in cells.items()}
    order = (number for cell in sorted(cells, key=lambda cell: (cell not in own, mean[cell])) for number in cells[cell])
    return sorted((number for number in order if number not in held), key=avoided.__contains__)
