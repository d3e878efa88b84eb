"""Tells from the first minutes of a load whether it will end in time, and fit in memory and on disk."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

NEARLY_ALL = 0.9
USABLE_SHARES = {"memory": 0.93, "disk": 0.97}  # a node refuses writes when 5% and 2% are left


class Use(NamedTuple):
    seconds: float
    memory_bytes: float
    disk_bytes: float


def forecast(shares: Sequence[float], uses: Sequence[Use]) -> Use:
    """The use once all is loaded, from that at each share so far. The first third is left out, as fixed costs."""
    first = len(shares) // 3
    if shares[-1] <= shares[first]:
        return uses[-1] if shares[-1] > NEARLY_ALL else uses[-1]._replace(seconds=np.inf)
    slopes = np.polyfit(shares[first:], uses[first:], 1)[0].clip(min=0)
    return Use(*(np.array(uses[-1]) + slopes * max(0.0, 1 - shares[-1])).tolist())


def objection(expected: Use, limit: Use) -> str | None:
    if expected.seconds > limit.seconds:
        return f"loading would take {expected.seconds:.0f} s, and may take {limit.seconds:.0f}"
    for (what, share), needed, there in zip(USABLE_SHARES.items(), expected[1:], limit[1:], strict=True):
        if needed > share * there:
            return f"the data would take {needed / 1e9:.1f} GB of {what}, of {share * there / 1e9:.1f} usable"
    return None
