"""What a primary has queued for each client's request, so that a request which is sent again counts all its tries."""

from efface.base.tasks import now_s

KEPT_S = 600.0  # after the last try
MOST_KEPT = 1024


class Tallies:
    def __init__(self) -> None:
        self._counts: dict[str, tuple[int, float]] = {}  # with when each was last used, the oldest first

    def add(self, request: str, count: int = 0) -> int:
        """Returns the total. Work that no client has asked for has an empty request."""
        total = self._counts.pop(request, (0, 0.0))[0] + count
        counts, now = self._counts, now_s()
        while counts and (len(counts) >= MOST_KEPT or next(iter(counts.values()))[1] + KEPT_S < now):
            del counts[next(iter(counts))]
        if request:
            counts[request] = total, now
        return total
