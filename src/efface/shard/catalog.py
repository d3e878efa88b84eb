"""The heads of one slice, in memory: who is alive, what descends from what, and a fingerprint to compare replicas by.

An item is *doomed* from the moment that a tombstone reaches it until it is buried on disk. Either way it is dead.
"""

import sys
from array import array
from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from efface.control.model import Move
from efface.digests import DIGEST_BYTES, unpack
from efface.items import Head, Item, Kind, artifact_detail
from efface.lineage.ancestry import Ancestry

BUCKETS = 256
TERM_SHIFT = 32
MARK_KEY = bytes(16)
SUMMARISED = 1 << 62  # numbers from here are for records that were summarised before they moved to this shard
_WORD = (1 << 64) - 1
_PLACE = (1 << TERM_SHIFT) - 1


def bucket_of(key: bytes) -> int:
    return key[2]  # the first two bytes choose the shard


def mark_of(head: Head, dead: bool) -> int:
    """Replicas bury at different times, so one may keep an artifact for a rebuild that another has given up."""
    return head.stamp << 2 | (head.buried and head.kind is Kind.ARTIFACT and not head.job) << 1 | dead


def stamp_in(mark: int) -> int:
    return mark >> 2


class Catalog:
    def __init__(self) -> None:
        self.heads: dict[bytes, Head] = {}  # without `sources`, which `ancestry` holds more compactly
        self.doomed: dict[bytes, None] = {}
        self.dead_numbers: set[int] = set()
        self.ancestry = Ancestry()
        self.artifact_keys: dict[bytes, None] = {}
        self.recipes: dict[bytes, str] = {}
        self.parents: dict[bytes, tuple[bytes, ...]] = {}  # between artifacts only
        self.children: dict[bytes, dict[bytes, None]] = {}
        self.waiting: dict[bytes, str] = {}  # the recipe of each item's job
        self.fingerprints = array("Q", bytes(8 * BUCKETS))
        self.last_stamp = self.last_number = 0
        self.records = self.chunks = self.artifacts = 0  # that are alive
        self.numbered = self.sources = self.subject_links = self.encoded_sources_bytes = 0  # dead ones too
        self.keys_by_number: dict[int, list[bytes | None]] = {}  # by term, then by place
        self.keys_by_subject: dict[bytes, list[bytes]] = {}
        self._keys_by_first_byte: dict[int, list[bytes]] = {}  # may repeat a key, or name one that has gone

    def is_dead(self, head: Head) -> bool:
        return head.buried or head.key in self.doomed

    def readable(self, key: bytes) -> Head | None:
        """The head, if the item has content that may be shown."""
        head = self.heads.get(key)
        return None if head is None or self.is_dead(head) or (head.job and head.kind is Kind.ARTIFACT) else head

    def has_future(self, artifact: bytes) -> bool:
        head = self.heads.get(artifact)
        return head is None or artifact in self.recipes or not self.is_dead(head)  # None: not copied here yet

    def mark(self, head: Head) -> int:
        """Replicas that have the same mark for a key hold the same item."""
        return mark_of(head, self.is_dead(head))

    def fingerprint(self) -> int:
        return sum(self.fingerprints) & _WORD

    def key_of(self, number: int) -> bytes | None:
        keys = self.keys_by_number.get(number >> TERM_SHIFT, ())
        return keys[number & _PLACE] if number & _PLACE < len(keys) else None

    def keys_of(self, numbers: list[int]) -> list[bytes]:
        """The keys of those numbers that are alive."""
        dead = self.dead_numbers
        return [key for number in numbers if number not in dead and (key := self.key_of(number))]

    def numbered_after(self, number: int) -> Iterator[bytes]:
        for term in sorted(self.keys_by_number):
            if number >> TERM_SHIFT <= term < SUMMARISED >> TERM_SHIFT:
                first = (number & _PLACE) + 1 if term == number >> TERM_SHIFT else 0
                yield from filter(None, self.keys_by_number[term][first:])

    def last_summarised(self, term: int) -> int:
        first = SUMMARISED + (term << TERM_SHIFT)
        return first + len(self.keys_by_number.get(first >> TERM_SHIFT, [None])) - 1

    def records_in(self, move: Move) -> list[bytes]:
        """The keys of the range's records, dead ones too."""
        first_bytes = range(move.first >> 8, ((move.end - 1) >> 8) + 1)
        keys = {key: None for byte in first_bytes for key in self._keys_by_first_byte.get(byte, ()) if move.covers(key)}
        return [key for key in keys if (head := self.heads.get(key)) and head.kind is Kind.RECORD]

    def covered_by(self, target: bytes) -> list[Head]:
        """The records and sources, dead ones too, of a subject or of a record's own digest."""
        keys = self.keys_by_subject.get(target) or ((target,) if target in self.heads else ())
        return [self.heads[key] for key in keys]

    def descendants(self, artifact: bytes) -> dict[bytes, None]:
        """The artifact, and all that name it as a parent, at any depth. Not through one that only awaits its purge."""
        found, queue = {artifact: None}, [artifact]
        while queue:
            children = self.children.get(queue.pop(), ())
            fresh = [child for child in children if child not in found and self.has_future(child)]
            found |= dict.fromkeys(fresh)
            queue += fresh
        return found

    def take_apart(self) -> Iterator[object]:
        """Gives up what grows with the records, one thing at a time. The catalog is of no use afterwards."""
        for table in (self._keys_by_first_byte, self.keys_by_subject, self.heads):
            while table:
                yield table.popitem()

    def enter(self, item: Item) -> None:
        """Adds an item in place of any other with its key."""
        head = item.head
        key = head.key
        old = self.heads.get(key)
        same_lineage = old is not None and old.stamp == head.stamp and old.number == len(head.sources)
        if old:
            self.remove(key, keep_lineage=same_lineage)
        else:
            self._keys_by_first_byte.setdefault(key[0], []).append(key)
        if head.kind is Kind.ARTIFACT:
            if head.sources and not same_lineage:
                self.ancestry.set(key, head.sources)
            self._enter_artifact(item)
            head = replace(head, sources=b"", number=len(head.sources))  # artifacts have no number of their own
            self.encoded_sources_bytes += head.number
        elif head.number:
            head = self._enter_source(head)
        self.heads[key] = head
        if head.job:
            self.waiting[key] = head.job
        if head.stamp > self.last_stamp:
            self.last_stamp = head.stamp
        self._count(head, head.buried, 1)

    def _enter_source(self, head: Head) -> Head:
        number, key = head.number, head.key
        keys, place = self.keys_by_number.setdefault(number >> TERM_SHIFT, [None]), number & _PLACE
        if place >= len(keys):
            keys += [None] * (place + 1 - len(keys))
            if self.last_number < number < SUMMARISED:
                self.last_number = number
        keys[place] = key
        for subject in (head.subjects,) if len(head.subjects) == DIGEST_BYTES else unpack(head.subjects):
            fellows = self.keys_by_subject.setdefault(subject, [])
            if fellows and fellows[0] != key and (shared := self.heads[fellows[0]].subjects) == head.subjects:
                head = replace(head, subjects=shared)  # one object for all of a person's records
            fellows.append(key)
        if head.buried:
            self.dead_numbers.add(number)
        self._count_lineage(head, 1)
        return head

    def _count_lineage(self, head: Head, sign: int) -> None:
        self.numbered += sign
        self.sources += sign * (head.kind is Kind.SOURCE)
        self.subject_links += sign * len(head.subjects) // DIGEST_BYTES

    def _enter_artifact(self, item: Item) -> None:
        key = item.head.key
        self.artifact_keys[key] = None
        if item.body:
            detail = artifact_detail(item.body.detail)
            if detail.recipe:
                self.recipes[key] = sys.intern(detail.recipe)
            if detail.artifacts:
                self.parents[key] = tuple(parent for parent, _ in detail.artifacts)
                for parent in self.parents[key]:
                    self.children.setdefault(parent, {})[key] = None

    def remove(self, key: bytes, keep_lineage: bool = False) -> None:
        head = self.heads.pop(key)
        self._count(head, self.is_dead(head), -1)
        self.doomed.pop(key, None)
        self.waiting.pop(key, None)
        if head.kind is Kind.ARTIFACT:
            if head.number and not keep_lineage:
                self.ancestry.remove(key)
            self.encoded_sources_bytes -= head.number
            del self.artifact_keys[key]
            self.recipes.pop(key, None)
            for parent in self.parents.pop(key, ()):
                del self.children[parent][key]
                if not self.children[parent]:
                    del self.children[parent]
        elif head.number:
            self.keys_by_number[head.number >> TERM_SHIFT][head.number & _PLACE] = None
            self.dead_numbers.discard(head.number)
            self._count_lineage(head, -1)
            for subject in unpack(head.subjects):
                self.keys_by_subject[subject].remove(key)
                if not self.keys_by_subject[subject]:
                    del self.keys_by_subject[subject]

    def doom(self, keys: Iterable[bytes]) -> None:
        """A buried artifact that waits for a rebuild can be doomed again, since its last parent may have gone."""
        for key in keys:
            head = self.heads[key]
            if not self.is_dead(head):
                self._count(head, False, -1)
                self._count(head, True, 1)
            self.doomed[key] = None
            if head.kind is not Kind.ARTIFACT:
                self.dead_numbers.add(head.number)
                self.waiting.pop(key, None)
            elif key in self.recipes:
                self.waiting[key] = self.recipes[key]

    def _count(self, head: Head, dead: bool, sign: int) -> None:
        key = head.key
        term = (int.from_bytes(key[8:]) | 1) * mark_of(head, dead)
        self.fingerprints[key[2]] = (self.fingerprints[key[2]] + sign * term) & _WORD
        if not dead:
            if head.kind is Kind.RECORD:
                self.records += sign
                self.chunks += sign * head.chunks
            elif head.kind is Kind.ARTIFACT:
                self.artifacts += sign
