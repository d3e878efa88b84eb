"""What the kernel is told about a search: how many rows it keeps, and how hard it looks for them."""

import math
import struct
from functools import lru_cache

from efface.api.limits import HITS
from efface.engine.index.kernel import lib

REQUEST, SOURCE = struct.Struct("8I2f2I2f2I"), struct.Struct("3Q2I")  # as in native/api.h
LEAST_THINNED_ROWS = 4096  # Thinned out, a query's neighbours lie farther from its centroids.

_USUAL_CANDIDATES = 100  # The rule is calibrated for this many. Asking for more buys more effort.
_ROWS_A_HIT = 16
_ESTIMATES_A_HIT, _MOST_ESTIMATES = 4, 2 * HITS  # are kept of rows on disk. The kernel's pools have room for no more
_LEAST_SHARE, _FIRST_SHARE = 0.25, 0.3  # of a usual search: scanned in any case, and before the rule is first asked


def depth_of(k: int, candidates: int, is_deep: bool) -> int:
    """Fusing, here or on another node, takes more than the first k."""
    deep = max(k, candidates, 1)
    if deep > HITS:
        raise ValueError(f"a search has at most {HITS} hits and candidates")
    return deep if is_deep else max(k, 1)


@lru_cache(1024)
def head(
    source_bytes: int, vector_bytes: int, text_bytes: int, k: int, candidates: int, kinds: int, flags: int, depth: int
) -> bytes:
    """With a `depth` of 0, the kernel is to make the whole answer."""
    k, parts, deep = max(k, 1), source_bytes // SOURCE.size, depth_of(k, candidates, True)
    depth = depth or (deep if text_bytes and vector_bytes else k)
    effort = max(candidates / _USUAL_CANDIDATES, math.sqrt(k / lib.REHEARSED))
    rows, share = max(candidates, _ROWS_A_HIT * k), 1 / math.sqrt(max(parts, 1))  # One threshold serves them all.
    usual = (_LEAST_SHARE * share, _FIRST_SHARE * share, rows, False)
    thinned = 1.5 * max(effort, 1), _FIRST_SHARE, max(LEAST_THINNED_ROWS, _ROWS_A_HIT * k), True
    efforts = *(usual if effort <= 1 else (1.5 * effort, _FIRST_SHARE, rows, True)), *thinned
    on_disk = max(depth, deep, min(_ESTIMATES_A_HIT * k, _MOST_ESTIMATES))
    return REQUEST.pack(parts, vector_bytes, text_bytes, k, depth, on_disk, flags, kinds, *efforts)
