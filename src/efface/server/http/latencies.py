"""How long a serving process takes over the requests that succeed, from reading each to making its reply."""

import numpy as np

BOUNDS_S = (0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 10.0)
HISTOGRAMS = {  # by route
    "search": "efface_search_duration_seconds",
    "write_records": "efface_write_duration_seconds",
    "erase": "efface_blocked_duration_seconds",
}
_UNCOUNTED = 2048


class Histogram:
    """It counts times in bulk, so that one costs only an append."""

    def __init__(self) -> None:
        self._times_s: list[float] = []
        self._counts, self._sum_s = np.zeros(len(BOUNDS_S) + 1, np.int64), 0.0

    def note(self, times_s: list[float]) -> None:
        self._times_s += times_s
        if len(self._times_s) >= _UNCOUNTED:
            self._count()

    def _count(self) -> None:
        self._counts += np.bincount(np.searchsorted(BOUNDS_S, self._times_s), minlength=len(self._counts))
        self._sum_s, self._times_s = self._sum_s + sum(self._times_s), []

    def report(self, name: str) -> dict[str, float]:
        """As series that can be added up over processes."""
        self._count()
        counts = zip([*map(str, BOUNDS_S), "+Inf"], self._counts.cumsum().tolist(), strict=True)
        return {f"{name}{{{bound}}}": count for bound, count in counts} | {name: self._sum_s}
