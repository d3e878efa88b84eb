"""Works out how far a search must go in one part, by rehearsing searches whose exact answers are known."""

from itertools import product
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from efface.index.kernel import Pointer, ffi, lib

TARGET_RECALL = 0.98  # Real queries are not rows of the index, and the index grows between calibrations.
_QUERIES = 256
_SHAPES = np.array(list(product((0.0, 0.5, 1.0), (0.0, 0.5))), np.float32)

Floats = NDArray[np.float32]
Counts = NDArray[np.uint32]


class Rule(NamedTuple):
    """`Rule` in native/api.h."""

    by_kth: float
    by_best: float
    constant: float
    mean_rows: int


def calibrate(writer: Pointer, part: Pointer, table: int, lists: int) -> None:
    kth, cosines = np.empty(_QUERIES, np.float32), np.empty((_QUERIES, lists), np.float32)
    homes, sizes = np.zeros((_QUERIES, lib.CALIBRATION_DEPTH), np.uint32), np.empty(lists, np.uint32)
    floats = (ffi.from_buffer("float[]", array) for array in (kth, cosines))
    counts = (ffi.from_buffer("uint32_t[]", array) for array in (homes, sizes))
    queries = lib.ix_rehearse(writer, part, table, _QUERIES, *floats, *counts)
    lib.ix_set_rule(writer, table, cheapest_rule(kth[:queries], cosines[:queries], homes[:queries], sizes))


def cheapest_rule(kth: Floats, cosines: Floats, homes: Counts, sizes: Counts) -> Rule:
    """Of several shapes of rule, each set to reach the target, the one that scans the fewest rows."""
    best = cosines.max(axis=1)
    needed = np.take_along_axis(cosines, homes, axis=1)
    needed[needed == best[:, None]] = np.inf  # The nearest list is always scanned.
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
