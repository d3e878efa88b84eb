"""The items of one slice that wait for a job. A backlog is nearly all records to embed, and each is one bit."""

from array import array
from collections.abc import Iterable, Iterator, Sequence

from efface.base.items import EMBED, Head, Kind
from efface.engine.heads import keys_in
from efface.engine.table import Table

PAGE = 1024  # numbers
SIZE_CLASSES = 6  # of writes: 1 record, 2 or 3, 4 to 7, and so on
LARGE_WRITE = 1 << SIZE_CLASSES - 1
RECENT = 1 << 15  # records of each class that are remembered as the newest, at least


class Waiting:
    """Maps keys to recipes."""

    __slots__ = ("_heads", "_recent", "by_key", "pages", "records")

    def __init__(self, heads: Table) -> None:
        self._heads = heads
        self.by_key: dict[bytes, str] = {}  # all but the records to embed
        self.pages: dict[int, int] = {}  # a bit for each of those, by its number
        self.records = 0
        self._recent: dict[int, array[int]] = {}  # their numbers by the size of the write, the newest last

    def __len__(self) -> int:
        return len(self.by_key) + self.records

    def __contains__(self, key: bytes) -> bool:
        return self.get(key) is not None

    def get(self, key: bytes) -> str | None:
        head = self._heads.get(key) if self.records else None
        return EMBED if head and head.kind is Kind.RECORD and self.has_number(head.number) else self.by_key.get(key)

    def has_number(self, number: int) -> bool:
        return bool(self.pages.get(number // PAGE, 0) >> number % PAGE & 1)

    def among(self, keys: Sequence[bytes]) -> list[bytes]:
        """Those of the keys that wait. Cheaper than asking for each."""
        if not self.records:
            return list(filter(self.by_key.__contains__, keys)) if self.by_key else []
        pages = (self._heads.numbers_at(self._heads.find(keys_in(b"".join(keys)))) // PAGE).tolist()
        pairs = zip(keys, pages, strict=True)
        return [key for key, page in pairs if key in self.by_key or (page in self.pages and key in self)]

    def numbers(self) -> Iterator[range]:
        """Ranges that hold the number of every record that waits now."""
        return (range(page * PAGE, (page + 1) * PAGE) for page in list(self.pages))

    def add(self, head: Head) -> None:
        if head.kind is not Kind.RECORD or head.job != EMBED or not head.number:
            self.by_key[head.key] = head.job
        elif not self.has_number(head.number):
            page, place = divmod(head.number, PAGE)
            self.pages[page] = self.pages.get(page, 0) | 1 << place
            self.records += 1

    def discard(self, key: bytes) -> None:
        """While the table still has the head that it was added with."""
        self.by_key.pop(key, None)
        head = self._heads.get(key) if self.records else None
        if head and head.kind is Kind.RECORD and self.has_number(head.number):
            page, place = divmod(head.number, PAGE)
            self.pages[page] ^= 1 << place
            self.records -= 1
            if not self.pages[page]:
                del self.pages[page]
            if not self.records:
                self._recent.clear()

    def note_write(self, numbers: Iterable[int], is_older: bool, size: int = 0) -> None:
        """Of records that came in one step, or by writes of one size. Every replica keeps this, so that a failover
        buries no new write."""
        if written := array("Q", filter(self.has_number, numbers)):
            recent = self._recent.setdefault(min((size or len(written)).bit_length(), SIZE_CLASSES), array("Q"))
            if not is_older:
                recent += written
            elif len(recent) < RECENT:  # files are read newest first
                recent[:0] = written[::-1]
            if len(recent) > 2 * RECENT:
                del recent[:RECENT]

    def pop_newest(self) -> int | None:
        """The last record of the smallest writes, since large ones are imports. It may have been embedded since."""
        for size in range(1, SIZE_CLASSES + 1):
            if recent := self._recent.get(size):
                return recent.pop()
        return None
