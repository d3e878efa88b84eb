"""How a tenant's range of record keys is divided among its shards, and which part moves next. Pure functions."""

from bisect import bisect_right
from collections import Counter

from efface.cluster.control.model import SLOTS, Move, Tenant, slot_of

Edges = tuple[int, ...]  # the first slot and the end of each of one shard's ranges, in order


def even_starts(count: int) -> tuple[int, ...]:
    return tuple(SLOTS * n // count for n in range(count))


def slots_owned(tenant: Tenant) -> Counter[int]:
    owned: Counter[int] = Counter()
    for first, end, owner in _ranges(tenant):
        owned[owner] += end - first
    return owned


def next_move(tenant: Tenant) -> Move | None:
    """The widest move that brings the shards nearer to equal shares, or None if they have them.

    A share only shrinks as shards are added, so the first shard, which starts with its whole share, never takes.
    """
    owned, bounds = slots_owned(tenant), (*even_starts(len(tenant.shards)), SLOTS)
    surplus = {shard: owned[shard] - (bounds[at + 1] - bounds[at]) for at, shard in enumerate(tenant.shards)}
    source = next((shard for shard, slots in surplus.items() if slots > 0), None)
    target = next((shard for shard in tenant.shards[1:] if surplus[shard] < 0), None)
    if source is None or target is None:
        return None
    first, end = next((first, end) for first, end, owner in reversed(_ranges(tenant)) if owner == source)
    return Move(max(first, end - surplus[source], end + surplus[target]), end, source, target)


def after_move(tenant: Tenant, move: Move) -> tuple[tuple[int, ...], tuple[int, ...]]:
    """The tenant's starts and owners, with neighbours of one owner joined."""
    starts: list[int] = []
    owners: list[int] = []
    for start in sorted({*tenant.starts, move.first, move.end} - {SLOTS}):
        moved = move.first <= start < move.end
        owner = move.target if moved else tenant.owners[bisect_right(tenant.starts, start) - 1]
        if owners[-1:] != [owner]:
            starts.append(start)
            owners.append(owner)
    return tuple(starts), tuple(owners)


def former_ranges(tenant: Tenant, move: Move) -> tuple[tuple[int, int, int], ...]:
    """After the move, with neighbours joined. Those of the first shard are left out: it may cite any record."""
    if move.source == tenant.shards[0]:
        return tenant.former_ranges
    others = {(first, shard): end for first, end, shard in tenant.former_ranges}
    end = max(others.pop((move.end, move.source), move.end), others.pop((move.first, move.source), 0))
    return *((first, end, shard) for (first, shard), end in others.items()), (move.first, end, move.source)


def former_owners(tenant: Tenant, shard: int, starts: tuple[int, ...], owners: tuple[int, ...]) -> list[int]:
    """The other shards that had, under these earlier ranges, slots which are this one's now."""
    own = [(first, end) for first, end, owner in _ranges(tenant) if owner == shard]
    earlier = zip(starts, (*starts[1:], SLOTS), owners, strict=True)
    return sorted({owner for first, end, owner in earlier if any(first < e and f < end for f, e in own)} - {shard})


def edges_of(shard: int, starts: tuple[int, ...], owners: tuple[int, ...]) -> Edges:
    bounds = (*starts, SLOTS)
    return tuple(edge for at, owner in enumerate(owners) if owner == shard for edge in bounds[at : at + 2])


def holds(edges: Edges, record: bytes) -> bool:
    return bisect_right(edges, slot_of(record)) % 2 == 1


def outside(edges: Edges) -> list[tuple[int, int]]:
    """The other shards' ranges."""
    return list(zip((0, *edges[1::2]), (*edges[::2], SLOTS), strict=True))


def _ranges(tenant: Tenant) -> list[tuple[int, int, int]]:
    return list(zip(tenant.starts, (*tenant.starts[1:], SLOTS), tenant.owners, strict=True))
