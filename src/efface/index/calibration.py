"""Works out how far a search must go in one part, by rehearsing searches whose exact answers are known."""

from itertools import product
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from efface.index.kernel import Pointer, ffi, lib

TARGET_RECALL = 0.98  # 0.95 is promised. The rest is for sampling error, and for growth between calibrations.
_LEAST_QUERIES, _MOST_QUERIES = 192, 512  # More for more lists, since a large part counts for more.
_SHAPES = np.array(list(product((0.0, 0.5, 1.0), (0.0, 0.5))), np.float32)

Floats = NDArray[np.float32]
Counts = NDArray[np.uint32]


class Rule(NamedTuple):
    """`Rule` in native/api.h."""

    by_kth: float
    by_best: float
    constant: float
    mean_rows: int
    least_fit: float = 0


def calibrate(writer: Pointer, part: Pointer, table: int, lists: int) -> None:
    wanted = min(max(_LEAST_QUERIES, lists // 2), _MOST_QUERIES)
    kth, cosines = np.empty(wanted, np.float32), np.empty((wanted, lists), np.float32)
    homes, sizes = np.zeros((wanted, lib.CALIBRATION_DEPTH), np.uint32), np.empty(lists, np.uint32)
    floats = (ffi.from_buffer("float[]", array) for array in (kth, cosines))
    counts = (ffi.from_buffer("uint32_t[]", array) for array in (homes, sizes))
    queries = lib.ix_rehearse(writer, part, table, wanted, *floats, *counts)
    rule = cheapest_rule(kth[:queries], cosines[:queries], homes[:queries], sizes)
    # Set once: later samples hold strays, which would lower it.
    least_fit = lib.ix_rule(writer, table).least_fit or _least_fit(cosines[:queries])
    lib.ix_set_rule(writer, table, rule._replace(least_fit=least_fit))


def _least_fit(cosines: Floats) -> float:
    """About one in 300 ordinary rows fits worse. Taken from the bulk, so that a few odd rows cannot move it."""
    fits = np.sort(cosines.max(axis=1))
    low, middle = fits[len(fits) // 20], fits[len(fits) // 2]
    return float(min(middle - 1.65 * (middle - low), middle - 0.05))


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
