"""The records of one tenant that wait to be embedded, and that no worker has been offered yet. Each is one bit."""

from collections import OrderedDict

from efface.base.tasks import now_s
from efface.engine.catalog import SUMMARISED, Catalog
from efface.engine.waiting import PAGE, Waiting

BEHIND_S = 5.0
DEEP = 256  # records; a new primary does not know how long they have waited
TURNS = 8  # behind a backlog, the oldest jobs have one of so many turns
LOOKS = 1024


class Unleased:
    """First in, first out while the workers keep up. Once they do not, that would make every write late."""

    def __init__(self, catalog: Catalog, waiting: Waiting) -> None:
        self._catalog, self._waiting = catalog, waiting
        pages, now = waiting.pages, now_s()
        in_order = sorted(pages, key=lambda page: (page * PAGE < SUMMARISED, page))
        self._pages = OrderedDict((page, (pages[page], now)) for page in in_order)  # the bits, and since when
        # The oldest page is taken out of line. Later records of that page go to the back, with a time of their own.
        self._front, self._front_bits, self._front_s = -1, 0, now
        self._turn = 0

    def add(self, number: int) -> None:
        """One that is here already keeps its place, or a record that is written often would never get a turn."""
        page, place = divmod(number, PAGE)
        if page != self._front or not self._front_bits >> place & 1:
            bits, since_s = self._pages.get(page) or (0, now_s())
            self._pages[page] = bits | 1 << place, since_s

    def since_s(self) -> float | None:
        """When the oldest came. None if there is none."""
        pages = self._waiting.pages
        self._front_bits &= pages.get(self._front, 0)
        while not self._front_bits and self._pages:
            self._front, (bits, self._front_s) = self._pages.popitem(last=False)
            self._front_bits = bits & pages.get(self._front, 0)
        return self._front_s if self._front_bits else None

    def wants_newest(self) -> bool:
        """Whether the next turn is for a new write."""
        self._turn += 1
        since_s = self.since_s()
        is_behind = since_s is not None and (self._waiting.records > DEEP or now_s() > since_s + BEHIND_S)
        return is_behind and bool(self._turn % TURNS)

    def take_oldest(self) -> tuple[bytes, float] | None:
        """Its key, and since when it waits."""
        while self.since_s() is not None:
            if found := self._take(self._front * PAGE + (self._front_bits & -self._front_bits).bit_length() - 1):
                return found
        return None

    def take_newest(self) -> tuple[bytes, float] | None:
        for _ in range(LOOKS):
            if (number := self._waiting.pop_newest()) is None:
                break
            if self._waiting.has_number(number) and (found := self._take(number)):
                return found
        return None

    def _take(self, number: int) -> tuple[bytes, float] | None:
        page, place = divmod(number, PAGE)
        bits, since_s = self._pages.get(page, (0, 0.0))
        if page == self._front and self._front_bits >> place & 1:
            self._front_bits ^= 1 << place
            since_s = self._front_s
        elif bits == 1 << place:
            del self._pages[page]
        elif bits >> place & 1:
            self._pages[page] = bits ^ 1 << place, since_s
        else:
            return None
        return (keys[0], since_s) if (keys := self._catalog.keys_of([number])) else None
