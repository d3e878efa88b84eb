"""How many nodes vote, and which."""

from collections import Counter
from collections.abc import Sequence

from efface.base.config.settings import Member

MOST_VOTERS = 9
TWO_NODES = "a cluster of two nodes has one voter, and is lost with that one disk"


def voter_count(nodes: int) -> int:
    """Every node, but one of an even count: that one would raise the quorum, and let no more of them fail."""
    return max(1, min(MOST_VOTERS, nodes - 1 + nodes % 2))


def across_zones(members: Sequence[Member], count: int) -> list[Member]:
    """Takes the zones in turn, so that losing one zone costs as few of the chosen as it can."""
    seen: Counter[str] = Counter()
    turns = []
    for index, member in enumerate(members):
        turns.append((seen[member.zone], index))
        seen[member.zone] += 1
    return [members[index] for index in sorted(index for _, index in sorted(turns)[:count])]
