"""The calls that a full process has refused, so that later ones cannot pass them for ever."""

from collections import OrderedDict, deque

KEPT_S = 15.0  # from a call's last refusal
CALLS_MOST = 65_536


class Line:
    """Some of the process's places are held for the calls that have been refused for longest.

    A call is known by a hash, so nothing of it is kept. Two that look alike share their place in the line.
    """

    def __init__(self, places: int) -> None:
        self._places = places
        self._refused_s: dict[int, float] = {}  # when each was last refused
        self._front: OrderedDict[int, None] = OrderedDict()  # that have a place held, the longest unseen first
        self._behind: deque[int] = deque()

    def __bool__(self) -> bool:
        return bool(self._refused_s)

    def admits(self, call: int, free: int, now_s: float) -> bool:
        """`free` is how many places would be left with the call let in."""
        self._move_up(now_s)
        if free >= (0 if call in self._front else len(self._front)):
            self._refused_s.pop(call, None)
            self._front.pop(call, None)
            return True
        if call in self._refused_s:
            self._refused_s[call] = now_s
            if call in self._front:
                self._front.move_to_end(call)
        elif self._places and len(self._behind) < CALLS_MOST:
            self._refused_s[call] = now_s
            self._behind.append(call)
        return False

    def _move_up(self, now_s: float) -> None:
        front, refused_s, since_s = self._front, self._refused_s, now_s - KEPT_S
        while front and refused_s[next(iter(front))] < since_s:
            del refused_s[front.popitem(last=False)[0]]
        while self._behind and len(front) < self._places:
            if refused_s.get(call := self._behind.popleft(), since_s) > since_s:
                front[call] = None
            elif call not in front:
                refused_s.pop(call, None)
