"""How many nodes vote, and which."""

import math
from collections import Counter
from collections.abc import Sequence
from typing import TypeVar

from efface.base.config.settings import Member

T = TypeVar("T")

FEW_VOTERS = 9  # so many can each call all the others


def voter_count(nodes: int, most: int = FEW_VOTERS) -> int:
    """Every node, but one of an even count: that one would raise the quorum, and let no more of them fail."""
    voters = min(most, nodes)
    return max(1, voters - 1 + voters % 2)


def turns_for(voters: int) -> int:
    """In how many turns a node gets round to every voter, calling a few in each."""
    return max(1, math.ceil(voters / FEW_VOTERS))


def in_turn(voters: Sequence[T], turn: int) -> Sequence[T]:
    turns = turns_for(len(voters))
    return voters[turn % turns :: turns]


def across_zones(members: Sequence[Member], count: int) -> list[Member]:
    """Takes the zones in turn, so that losing one zone costs as few of the chosen as it can."""
    seen: Counter[str] = Counter()
    turns = []
    for index, member in enumerate(members):
        turns.append((seen[member.zone], index))
        seen[member.zone] += 1
    return [members[index] for index in sorted(index for _, index in sorted(turns)[:count])]
