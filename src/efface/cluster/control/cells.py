"""Which shards a tenant gets. A cell is three nodes with the same shards, any of which can search them with no hop."""

from collections.abc import Collection, Iterable, Sequence
from functools import lru_cache
from itertools import zip_longest

from efface.cluster.control.model import Shard

Cell = frozenset[str]


def cell_of(shard: Shard) -> Cell:
    return frozenset(shard.wanted)


def by_cell(shards: Sequence[Shard], numbers: Iterable[int]) -> dict[Cell, list[int]]:
    cells: dict[Cell, list[int]] = {}
    for number in numbers:
        cells.setdefault(cell_of(shards[number]), []).append(number)
    return cells


def in_turns(shards: Sequence[Shard]) -> Sequence[int]:
    """A shard of each cell, and then the next of each. By number, the first tenants would all lie in one cell."""
    return _in_turns(tuple([shard.wanted for shard in shards]))


@lru_cache(maxsize=1)  # every process runs this for every new tenant
def _in_turns(placement: tuple[tuple[str, ...], ...]) -> tuple[int, ...]:
    cells: dict[Cell, list[int]] = {}
    for number, nodes in enumerate(placement):
        cells.setdefault(frozenset(nodes), []).append(number)
    return tuple(number for lap in zip_longest(*cells.values()) for number in lap if number is not None)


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
    shards: Sequence[Shard], count: int, weight: Sequence[float], avoided: Collection[int], turns: Sequence[int]
) -> list[int]:
    """For a new tenant. Of equally light shards, a small one gets the first in `turns`."""
    if count > 1:
        return further_shards(shards, (), weight, avoided)[:count]
    # Every process runs this for every small tenant, so it sorts nothing.
    allowed = dict.fromkeys(turns)
    for number in avoided:
        allowed.pop(number, None)
    return [min(allowed or turns, key=weight.__getitem__)]
