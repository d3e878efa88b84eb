"""The age of a stored time, for schedules and alerts, whatever the clock that stored it said."""

from efface.base.tasks import now_s


class Age:
    """Of whichever time it was last asked about. It is never less than how long this process has known that time."""

    def __init__(self) -> None:
        self._stored_ms, self._known_s = -1, 0.0

    def seconds(self, stored_ms: int, now_ms: int) -> float:
        """A time in the future came from a wrong clock, and is taken to be as far in the past."""
        if stored_ms != self._stored_ms:
            self._stored_ms, self._known_s = stored_ms, now_s()
        return max(abs(now_ms - stored_ms) / 1000, now_s() - self._known_s)
