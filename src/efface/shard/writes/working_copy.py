"""One record while a call's events are applied to it. It is decoded once and encoded once, however many they are."""

import msgspec

from efface.api.limits import META_BYTES, SUBJECTS_IN_ALL
from efface.api.schemas import is_meta_too_large
from efface.base.digests import unpack
from efface.base.items import Item, Writes, record_detail
from efface.shard.writes.drafts import Draft, meta_in, record_in, whole_draft
from efface.shard.writes.events import CHUNKS, LIFE, Event, Floor, Record
from efface.shard.writes.updates import body_of


class WorkingCopy:
    def __init__(self, stored: Item | None, name: str, events: list[Event], floor: Floor | None, model: int) -> None:
        self.stored, self._name, self.floor = stored, name, floor
        self.record = record_in(stored, events, floor, model) if stored else None
        self.subjects = dict.fromkeys(unpack(stored.head.subjects)) if stored else {}  # all of their digests
        self.version = stored.head.version if stored else 0
        self.seqno = 0  # until something is to be stored
        self.is_written = False  # more than its stamps is to be stored
        detail = record_detail(body_of(stored).detail) if stored else None
        self.writes: Writes = detail.writes if detail else ()
        # At most. A marker's hidden `meta` has not been measured.
        self._meta_bytes = META_BYTES if stored and stored.head.deleted else len(detail.meta) if detail else 0

    @property
    def is_living(self) -> bool:
        return self.record is not None and LIFE in self.record.values

    def draft(self, key: bytes, over: Item | None) -> Item:
        """All that the record is to hold."""
        return whole_draft(self.record or Record(), key, self._name, b"".join(self.subjects), over)

    def is_changed_by(self, after: Record) -> bool:
        """Whether a client could tell, so that it takes a new version."""
        before = self.record
        if before is None or (before.revision, len(before.subjects)) != (after.revision, len(after.subjects)):
            return True
        return before.shown != after.shown

    def is_unrelated_to(self, event: Event) -> bool:
        """Whether both name somebody, and share neither a subject nor their text."""
        if not (self.record and self.subjects and event.subjects):
            return False
        given, own = ([chunk.text for chunk in each.get(CHUNKS) or ()] for each in (event.values, self.record.shown))
        return not (given and given == own) and self.subjects.keys().isdisjoint(event.subjects.values())

    def lacking(self, subjects: bytes) -> dict[bytes, None]:
        return {subject: None for subject in unpack(subjects) if subject not in self.subjects}

    def has_room_for(self, lacking: dict[bytes, None]) -> bool:
        return len(self.subjects) + len(lacking) <= SUBJECTS_IN_ALL

    def outgrows_meta(self, sent: Draft, after: Record) -> bool:
        """Whether the merged `meta` is past the limit that the stored and the given one were within."""
        given = len(record_detail(body_of(sent.item).detail).meta)
        self._meta_bytes += given
        if self.record is None or self._meta_bytes <= META_BYTES:
            return False
        merged, before = meta_in(after.values), len(meta_in(self.record.values))
        self._meta_bytes = max(len(merged), before)
        return len(merged) > max(META_BYTES, before, given) and is_meta_too_large(msgspec.json.decode(merged))
