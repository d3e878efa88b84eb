"""Works out how far a search must go in one part, by rehearsing searches whose exact answers are known."""

import math
from itertools import product
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from efface.engine.index.kernel import Pointer, ffi, lib

TARGET_RECALL = 0.98  # 0.95 is promised. The rest is for sampling error, and for growth between calibrations.
_LEAST_QUERIES, _MOST_QUERIES = 192, 1024  # More for more lists, since a large part counts for more.
_LEAST_GROUPS, _MISSED_BY_GROUPS = 16, 0.005
_SHAPES = np.array(list(product((0.0, 0.5, 1.0), (0.0, 0.5))), np.float32)

Floats = NDArray[np.float32]
Counts = NDArray[np.uint32]


class Rule(NamedTuple):
    """`Rule` in native/api.h."""

    by_kth: float
    by_best: float
    constant: float
    mean_rows: int
    groups: int = 0
    least_fit: float = 0


def calibrate(writer: Pointer, part: Pointer, table: int, lists: int) -> None:
    wanted = min(max(_LEAST_QUERIES, lists), _MOST_QUERIES)
    kth, cosines = np.empty(wanted, np.float32), np.empty((wanted, lists), np.float32)
    homes, sizes = np.zeros((wanted, lib.CALIBRATION_DEPTH), np.uint32), np.empty(lists, np.uint32)
    floats = (ffi.from_buffer("float[]", array) for array in (kth, cosines))
    counts = (ffi.from_buffer("uint32_t[]", array) for array in (homes, sizes))
    groups = np.empty((wanted, lists // lib.GROUP_LISTS if lists > lib.MOST_FLAT_LISTS else 0), np.int32)
    queries = lib.ix_rehearse(writer, part, table, wanted, *floats, ffi.from_buffer("int32_t[]", groups), *counts)
    kth, cosines, homes = kth[:queries], cosines[:queries], homes[:queries]
    # Set once: later samples hold strays, which would lower it.
    least_fit = lib.ix_rule(writer, table).least_fit or _least_fit(cosines)
    considered = _keep_nearest_groups(groups[:queries], cosines, homes) if groups.size else 0
    rule = cheapest_rule(kth, cosines, homes, sizes)
    lib.ix_set_rule(writer, table, rule._replace(groups=considered, least_fit=least_fit))


def _keep_nearest_groups(ranks: NDArray[np.int32], cosines: Floats, homes: Counts) -> int:
    """How many of a query's nearest groups hold nearly all its neighbours. Puts the other lists out of reach."""
    places = np.argsort(np.argsort(-ranks, axis=1), axis=1)
    needed = np.take_along_axis(places, homes // lib.GROUP_LISTS, axis=1)
    needed[homes == cosines.shape[1] - 1] = 0
    # Twice as many, since the few queries that need the most make a poor sample, and a group costs little.
    considered = _LEAST_GROUPS + 2 * int(np.quantile(needed, 1 - _MISSED_BY_GROUPS))
    cosines[np.repeat(places >= considered, lib.GROUP_LISTS, axis=1)] = -np.inf
    return considered


def _least_fit(cosines: Floats) -> float:
    """About one in 300 ordinary rows fits worse, and fewer in a large part, since every search scans them all.

    Taken from the bulk, so that a few odd rows cannot move it.
    """
    fits = np.sort(cosines.max(axis=1))
    low, middle = fits[len(fits) // 20], fits[len(fits) // 2]
    spreads = 1.65 + 0.125 * max(0, math.log2(cosines.shape[1] / lib.MOST_FLAT_LISTS))
    return float(min(middle - spreads * (middle - low), middle - 0.05))


def cheapest_rule(kth: Floats, cosines: Floats, homes: Counts, sizes: Counts) -> Rule:
    """Of several shapes of rule, each set to reach the target, the one that scans the fewest rows."""
    best = cosines.max(axis=1)
    needed = np.take_along_axis(cosines, homes, axis=1)
    needed[(needed == best[:, None]) | (homes == len(sizes) - 1)] = np.inf  # These two lists are always scanned.
    misses = int(needed.size * (1 - TARGET_RECALL))
    weights = sizes.astype(np.float32)
    rules = []
    for by_kth, by_best in _SHAPES:
        moving = (by_kth * kth + by_best * best)[:, None]
        constant = min(np.partition((needed - moving).ravel(), misses)[misses], (best[:, None] - moving).min())
        scanned = cosines >= moving + constant
        rows = np.einsum("ql,l->", scanned, weights) / len(kth)
        rules.append(Rule(float(by_kth), float(by_best), float(constant), int(rows)))
    return min(rules, key=lambda rule: rule.mean_rows)
