"""One slice's autocomplete list. A phrase is here only while a living record supports it, or one is `leaving`."""

from bisect import bisect_left, bisect_right, insort
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from itertools import islice

from efface.api.limits import PHRASE_BYTES
from efface.base.text import caseless
from efface.cluster.control.model import Move

PHRASES_A_STEP = 4096
_BLOCK = 512
_LAST = "\U0010ffff" * PHRASE_BYTES  # sorts after any phrase


class Phrases:
    """Phrases in caseless order, in blocks that each know a bound on their counts, so that a short prefix of a
    long list opens only the few blocks that can hold its best."""

    def __init__(self) -> None:
        self.by_record: dict[bytes, tuple[str, ...]] = {}
        self.counts: dict[str, int] = {}
        self.leaving: dict[bytes, None] = {}  # erased records. No answer may be made until they are removed
        self.blocks: list[list[tuple[str, str]]] = [[]]
        self.splits: list[tuple[str, str]] = []  # no entry of a block is below the split before it
        self._bounds: list[int] = [0]
        self.links = 0  # between records and phrases
        self.recounted: list[tuple[int, int] | None] = [None]  # verification's note of each block, until it changes
        self._hosted: Move | None = None
        self._of_guests: Counter[str] = Counter()

    def host(self, move: Move | None, records_in: Callable[[Move], Iterable[bytes]]) -> None:
        """From now on no answer counts the records of this range, for which another shard answers."""
        if move == self._hosted:
            return
        for phrase in self._of_guests:
            at = bisect_right(self.splits, (caseless(phrase), phrase))
            self._bounds[at] = max(self._bounds[at], self.counts[phrase])
        guests = records_in(move) if move else ()
        self._hosted, self._of_guests = move, Counter(each for key in guests for each in self.by_record.get(key, ()))

    def count(self, phrase: str) -> int:
        return self.counts.get(phrase, 0) - self._of_guests.get(phrase, 0)

    def add(self, record: bytes, phrases: Sequence[str]) -> None:
        self.by_record[record] = tuple(dict.fromkeys(phrases))
        self.links += len(self.by_record[record])
        if self._hosted and self._hosted.covers(record):
            self._of_guests.update(self.by_record[record])
        for phrase in self.by_record[record]:
            count = self.counts[phrase] = self.counts.get(phrase, 0) + 1
            entry = (caseless(phrase), phrase)
            at = bisect_right(self.splits, entry)
            self._bounds[at], self.recounted[at] = max(self._bounds[at], self.count(phrase)), None
            if count == 1:
                insort(self.blocks[at], entry)
                if len(self.blocks[at]) > 2 * _BLOCK:
                    self._split(at)

    def _split(self, at: int) -> None:
        block = self.blocks[at]
        self.blocks[at : at + 1] = halves = [block[:_BLOCK], block[_BLOCK:]]
        self._bounds[at : at + 1] = [max(self.count(phrase) for _, phrase in half) for half in halves]
        self.recounted.insert(at, None)
        self.splits.insert(at, block[_BLOCK])

    def remove_leaving(self) -> None:
        """One step's work. A person may have a million phrases."""
        removed = 0
        while self.leaving and removed < PHRASES_A_STEP:
            record, _ = self.leaving.popitem()
            removed += len(self.by_record[record])
            self.remove(record)

    def total(self) -> int:
        return sum(self.counts.values()) - sum(len(self.by_record[record]) for record in self.leaving)

    def remove(self, record: bytes) -> None:
        self.leaving.pop(record, None)
        self.links -= len(phrases := self.by_record.pop(record, ()))
        for phrase in phrases:
            if self._hosted and self._hosted.covers(record) and (left := self._of_guests.pop(phrase) - 1):
                self._of_guests[phrase] = left
            entry = (caseless(phrase), phrase)
            at = bisect_right(self.splits, entry)
            self.counts[phrase] -= 1
            self.recounted[at] = None
            if not self.counts[phrase]:
                del self.counts[phrase]
                block = self.blocks[at]
                del block[bisect_left(block, entry)]
                # A split is a copy of a phrase, and must go with it.
                if not block and self.splits:
                    del self.blocks[at], self._bounds[at], self.recounted[at], self.splits[max(at - 1, 0)]
                elif at:
                    self.splits[at - 1] = block[0]

    def top(self, prefix: str, count: int) -> list[tuple[str, int]]:
        """The most supported phrases with this prefix, whatever its case; among equals, in order."""
        low, high = (caseless(prefix), ""), (caseless(prefix) + _LAST, _LAST)
        span = range(bisect_right(self.splits, low), bisect_right(self.splits, high) + 1)
        best: list[tuple[int, tuple[str, str]]] = []
        for at in sorted(span, key=lambda at: -self._bounds[at]):
            block = self.blocks[at]
            if not self._bounds[at] or (len(best) == count and best[-1] < (-self._bounds[at], block[0])):
                break
            matches = block[bisect_left(block, low) : bisect_right(block, high)]
            ranked = [(-times, entry) for entry in matches if (times := self.count(entry[1]))]
            if len(matches) == len(block):  # so that a block of guests' phrases is not opened again
                self._bounds[at] = -min(ranked)[0] if ranked else 0
            best = sorted(best + ranked)[:count]
        return [(entry[1], -negated) for negated, entry in best]

    def page(self, prefix: str, after: str) -> tuple[list[tuple[str, int]], str, int]:
        """In order, with their counts. Then the `after` of the next page, and how many phrases are left for later."""
        low, high = (caseless(prefix), ""), (caseless(prefix) + _LAST, _LAST)
        low = (caseless(after), after + "\0") if after else low
        blocks = self.blocks[bisect_right(self.splits, low) : bisect_right(self.splits, high) + 1]
        spans = [(block, bisect_left(block, low), bisect_right(block, high)) for block in blocks]
        matches = (block[at][1] for block, first, end in spans for at in range(first, end))
        page = list(islice(matches, PHRASES_A_STEP))
        left = sum(end - first for _, first, end in spans) - len(page)
        return [(phrase, count) for phrase in page if (count := self.count(phrase))], page[-1] if left else "", left

    def listed(self) -> list[str]:
        return [phrase for block in self.blocks for _, phrase in block]
