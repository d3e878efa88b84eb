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
    shards: Sequence[Shard], held: Sequence[int], weight: Sequence[float], avoided: Collection[int]
) -> list[int]:
    """The other shards, in the order in which a tenant should get them: its own cells', then the lightest cell's.

    Of equally light shards, those that follow the tenant's first come first, so that tenants get different ones.
    """
    own, first = {cell_of(shards[number]) for number in held}, held[0] if held else 0
    cells = by_cell(shards, sorted([*range(first, len(shards)), *range(first)], key=weight.__getitem__))
    mean = {cell: sum(weight[number] for number in numbers) / len(numbers) for cell, numbers in cells.items()}
    order = (number for cell in sorted(cells, key=lambda cell: (cell not in own, mean[cell])) for number in cells[cell])
    return sorted((number for number in order if number not in held), key=avoided.__contains__)


def lightest_shards(
    shards: Sequence[Shard], count: int, weight: Sequence[float], avoided: Collection[int]
) -> list[int]:
    """For a new tenant."""
    if count > 1:
        return further_shards(shards, (), weight, avoided)[:count]
    # Every process runs this for every small tenant, so it sorts nothing.
    allowed = dict.fromkeys(range(len(shards)))
    for number in avoided:
        allowed.pop(number, None)
    return [min(allowed or range(len(shards)), key=weight.__getitem__)]
