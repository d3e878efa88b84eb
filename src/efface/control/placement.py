"""Where replicas should be. Pure functions of the members and their load."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence

from efface.config.settings import Member

REPLICAS = 3


def first_placement(members: Sequence[Member], shards: int) -> list[tuple[str, ...]]:
    """Each shard's nodes, the primary first: over as many zones as there are, and evenly over the nodes."""
    load: Counter[str] = Counter()
    led: Counter[str] = Counter()
    placement = []
    for _ in range(shards):
        chosen: list[Member] = []
        while len(chosen) < min(REPLICAS, len(members)):
            chosen.append(ranked(members, chosen, load)[0])
            load[chosen[-1].name] += 1
        names = sorted((member.name for member in chosen), key=led.__getitem__)
        led[names[0]] += 1
        placement.append(tuple(names))
    return placement


def ranked(candidates: Iterable[Member], beside: Sequence[Member], load: Mapping[str, float]) -> list[Member]:
    """The candidates for one more replica beside these, best first: a zone of its own, then the least load."""
    zones = Counter(member.zone for member in beside)
    return sorted(
        (member for member in candidates if member not in beside),
        key=lambda member: (zones[member.zone], load.get(member.name, 0)),
    )
