"""Durations in buckets one percent wide, so that any number of processes and seconds can be added together."""

import math
from collections.abc import Iterable

import numpy as np
from msgspec import Struct
from numpy.typing import ArrayLike

LEAST_S = 1e-6
GROWTH = 1.01


class Histogram(Struct):
    counts: dict[int, int] = {}

    @classmethod
    def of(cls, durations_s: ArrayLike) -> "Histogram":
        steps = np.log(np.maximum(durations_s, LEAST_S) / LEAST_S) / math.log(GROWTH)
        buckets, counts = np.unique(np.ceil(steps).astype(np.int64), return_counts=True)
        return cls(dict(zip(buckets.tolist(), counts.tolist(), strict=True)))

    @classmethod
    def total(cls, histograms: Iterable["Histogram"]) -> "Histogram":
        counts: dict[int, int] = {}
        for histogram in histograms:
            for bucket, count in histogram.counts.items():
                counts[bucket] = counts.get(bucket, 0) + count
        return cls(counts)

    def quantile_ms(self, share: float) -> float | None:
        """Errs on the high side, by one percent at most. None when nothing was timed."""
        wanted = share * sum(self.counts.values())
        for bucket in sorted(self.counts):
            wanted -= self.counts[bucket]
            if wanted <= 0:
                return LEAST_S * GROWTH**bucket * 1000
        return None
