"""The people whose last record in a slice went with an erasure that was not their own.

Their own erasure counts nothing, and must not say that it found nothing. A stub cannot name them, since that would tell
whom the erased person dealt with. So one item lists them all, sorted, and is rewritten whole: it says neither when nor
with which record anybody came. They leave it with their own erasure.
"""

from collections.abc import Callable, Iterable, Set

from efface.base.digests import DIGEST_BYTES, unpack
from efface.base.items import Body, Head, Item, Kind

KEY = bytes(DIGEST_BYTES - 1) + b"\1"
MOST_LISTED = 32_768
_ANYBODY = b"\xff" * DIGEST_BYTES  # in place of a list that has grown too long


class Bystanders:
    def __init__(self, head_of: Callable[[bytes], Head | None], stored: Callable[[bytes], Item]) -> None:
        self._head_of, self._stored = head_of, stored
        self._seqno, self._listed = 0, frozenset[bytes]()
        # Those whom a stub has dropped, perhaps before the primary has listed them. Each with its erasure's position.
        self.dropped: dict[bytes, int] = {}
        self.listed_through = 0  # a position. A purge leaves the records of later erasures that name other people

    @property
    def seqno(self) -> int:
        return head.seqno if (head := self._head_of(KEY)) else 0

    @property
    def listed(self) -> frozenset[bytes]:
        if (seqno := self.seqno) != self._seqno:
            body = self._stored(KEY).body if seqno else None
            self._seqno, self._listed = seqno, frozenset(unpack(body.detail if body else b""))
        return self._listed

    def has(self, subject: bytes) -> bool:
        return subject in self.dropped or subject in self.listed

    @property
    def may_be_anybody(self) -> bool:
        return _ANYBODY in self.listed

    def note_dropped(self, subjects: Iterable[bytes], position: int) -> None:
        self.dropped |= {subject: max(position, self.dropped.get(subject, 0)) for subject in subjects}

    def note_listed(self, position: int) -> None:
        self.listed_through = max(self.listed_through, position)

    def settle(self, position: int) -> None:
        """The primary has listed those of the erasures up to here."""
        self.dropped = {subject: at for subject, at in self.dropped.items() if at > position}


def listing(subjects: Set[bytes], seqno: int) -> Item:
    packed = _ANYBODY if len(subjects) > MOST_LISTED else b"".join(sorted(subjects))
    return Item(Head(KEY, Kind.WATERMARK, seqno), Body("", "", [], packed))


def subjects_of(heads: Iterable[Head]) -> set[bytes]:
    """Of the records among them that are no stubs."""
    return {one for head in heads if head.kind is Kind.RECORD and not head.purged for one in unpack(head.subjects)}
