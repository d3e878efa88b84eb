"""Under load, a serving process takes up its clients' requests in beats, and is deaf to clients between them.

Being woken costs about as much CPU as a search does, and a freshness round several times that. All that arrives in a
beat shares one of each. The figures are in journal/search-path.md.
"""

_WORTH_A_BEAT = 4  # requests in the time of one
_THIN_BEATS = 4  # so many in a row end the beats
_FEW_CLIENTS = 32  # connections
_SHY_S = 1.0  # after beats that gathered nothing, as with one quick client among idle ones


class Pacer:
    def __init__(self, beat_s: float) -> None:
        self._beat_s = beat_s
        self._beats_left = 0
        self._has_paid = False  # whether any of these beats was worth it
        self._counted_from_s, self._requests = 0.0, 0

    def rest_s(self, now_s: float, requests: int, connections: int) -> float:
        """For how long to be deaf, having just read so many requests."""
        if self._beats_left:
            self._has_paid |= requests >= _WORTH_A_BEAT
            self._beats_left = _THIN_BEATS if requests >= _WORTH_A_BEAT else self._beats_left - 1
            if not self._beats_left or not _more_may_come(requests, connections):
                self._beats_left = self._requests = 0
                self._counted_from_s = now_s if self._has_paid else now_s + _SHY_S
        elif now_s >= self._counted_from_s:
            if now_s >= self._counted_from_s + self._beat_s:
                self._counted_from_s, self._requests = now_s, 0
            self._requests += requests
            if self._requests >= _WORTH_A_BEAT and _more_may_come(self._requests, connections):
                self._beats_left, self._has_paid = _THIN_BEATS, False
        return self._beat_s if self._beats_left else 0.0


def _more_may_come(requests: int, connections: int) -> bool:
    """Clients that each wait for a reply before they ask again would only be slowed."""
    return connections > max(_FEW_CLIENTS, 2 * requests)
