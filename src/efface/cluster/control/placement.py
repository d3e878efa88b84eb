"""Where replicas should be. Pure functions of the members and their load."""

import hashlib
from bisect import bisect_left, insort
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence

from efface.base.config.settings import Member

REPLICAS = 3
DEFAULT_STORES = (2, 3, 4)  # the counts of store processes that a machine may get unasked
CELLS_IN_A_ROW_SINCE = 8


class Pool:
    """Nodes that may take a replica, kept in order of load within each zone, so that a choice sorts nothing."""

    def __init__(self, members: Iterable[Member], load: Mapping[str, float]) -> None:
        self._places = {member.name: (load.get(member.name, 0), at, member) for at, member in enumerate(members)}
        self._zones: dict[str, list[tuple[float, int, Member]]] = {}
        for place in sorted(self._places.values()):
            self._zones.setdefault(place[2].zone, []).append(place)

    def best(self, beside: Sequence[Member], is_fit: Callable[[str], bool] = lambda _: True) -> Member | None:
        """The node for one more replica beside these: a zone of its own, then the least load."""
        names, zones = [member.name for member in beside], [member.zone for member in beside]
        firsts = []
        for zone, places in self._zones.items():
            for place in places:
                if place[2].name not in names and is_fit(place[2].name):
                    firsts.append((zones.count(zone), place))
                    break
        return min(firsts)[1][2] if firsts else None

    def remove(self, name: str) -> None:
        if place := self._places.pop(name, None):
            places = self._zones[place[2].zone]
            del places[bisect_left(places, place[:2])]

    def burden(self, name: str, weight: float) -> None:
        if name in self._places:
            load, at, member = self._places[name]
            self.remove(name)
            self._places[name] = place = (load + weight, at, member)
            insort(self._zones[member.zone], place)


def first_placement(members: Sequence[Member], shards: int, version: int) -> list[tuple[str, ...]]:
    """Each shard's nodes, the primary first: over as many zones as there are, and evenly over the nodes."""
    pool = Pool(members, {})
    led: Counter[str] = Counter()
    placement = []
    for _ in range(shards):
        chosen: list[Member] = []
        while len(chosen) < REPLICAS and (best := pool.best(chosen)):
            chosen.append(best)
            pool.burden(best.name, 1)
        names = sorted((member.name for member in chosen), key=led.__getitem__)
        led[names[0]] += 1
        placement.append(tuple(names))
    cells = [*dict.fromkeys(map(frozenset, placement))]
    if version >= CELLS_IN_A_ROW_SINCE and sum(map(len, cells)) == len(frozenset().union(*cells)):
        # Each node is in one cell, so its shards get numbers in a row, which suit any count of stores.
        return sorted(placement, key=lambda nodes: cells.index(frozenset(nodes)))
    return _numbered_across_stores(placement)


def _numbered_across_stores(placement: list[tuple[str, ...]]) -> list[tuple[str, ...]]:
    """A shard runs in store `number % stores`, so nodes that took turns could leave some of their stores idle."""
    crowding: Counter[tuple[str, int, int]] = Counter()
    numbered: list[tuple[str, ...]] = []

    def lanes(nodes: tuple[str, ...]) -> list[tuple[str, int, int]]:
        return [(node, stores, len(numbered) % stores) for node in nodes for stores in DEFAULT_STORES]

    while placement:
        nodes = min(placement[: max(DEFAULT_STORES)], key=lambda nodes: sum(crowding[lane] for lane in lanes(nodes)))
        placement.remove(nodes)
        crowding.update(lanes(nodes))
        numbered.append(nodes)
    return numbered


def ranked(candidates: Iterable[Member], beside: Sequence[Member], load: Mapping[str, float]) -> list[Member]:
    """All the candidates, in the order in which a Pool would offer them."""
    zones = Counter(member.zone for member in beside)
    return sorted(
        (member for member in candidates if member not in beside),
        key=lambda member: (zones[member.zone], load.get(member.name, 0)),
    )


def spare_order(shard: int, names: Iterable[str]) -> dict[str, int]:
    """Each shard's own shuffle of the nodes, so that primaries which all need a spare at once take different ones.

    Starting each shard elsewhere in one list would not do: all that start in a lost zone end on the node after it.
    """
    return {name: int.from_bytes(hashlib.blake2b(f"{shard}/{name}".encode(), digest_size=8).digest()) for name in names}
