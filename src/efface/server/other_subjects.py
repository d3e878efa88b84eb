"""Counts the other people in the records that a preview's targets reach, each once over all shards."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from efface.base.digests import unpack
from efface.base.tasks import paced_by
from efface.shard import calls

NUMBERED_BYTES_A_STEP = 256 << 10
COUNTED_A_STEP = 1 << 20
_A_GROUP = 500  # costs as much to count as so many subjects in it

Group = NDArray[np.intp]


async def count_other_subjects(by_shard: Sequence[calls.Previewed], targets: int) -> list[int]:
    """For each target, and last for all together."""
    numbers: dict[bytes, int] = {}
    groups = [await _numbered(part.groups, numbers) for part in by_shard]
    counts, counted_for = [0] * (targets + 1), np.full(len(numbers), -1)
    named = (
        (target, its_groups[place])
        for target in range(targets + 1)
        for part, its_groups in zip(by_shard, groups, strict=True)
        for place in (part.each[target] if target < targets else part.together).groups
    )
    async for some in paced_by(named, COUNTED_A_STEP, lambda pair: _A_GROUP + len(pair[1])):
        for target, group in some:
            counts[target] += int(np.count_nonzero(counted_for[group] != target))
            counted_for[group] = target
    return counts


async def _numbered(groups: list[bytes], numbers: dict[bytes, int]) -> list[Group]:
    numbered: list[Group] = []
    async for some in paced_by(groups, NUMBERED_BYTES_A_STEP, lambda packed: 64 + len(packed)):
        for packed in some:
            numbered.append(np.array([numbers.setdefault(each, len(numbers)) for each in unpack(packed)], np.intp))
    return numbered
