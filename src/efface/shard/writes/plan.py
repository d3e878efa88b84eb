"""What some drafts of records would do to a slice as it is now. Making a plan changes nothing and waits for nothing."""

from collections.abc import Container
from functools import reduce
from typing import NamedTuple

from msgspec.structs import replace

from efface.api.limits import SUBJECTS_IN_ALL
from efface.base.digests import DIGEST_BYTES, united, unpack
from efface.base.items import Head, Item, Kind, record_detail
from efface.cluster.control.links import Links
from efface.engine.coverage import covers
from efface.engine.slice import Slice
from efface.shard import calls
from efface.shard.replication.primary import Primary
from efface.shard.writes.fence import Fence
from efface.shard.writes.pending import first_half
from efface.shard.writes.updates import (
    Reviser,
    body_of,
    followed_by,
    narrowed,
    repeats,
    unnarrowed,
    with_write_size,
    with_writes,
    writes_of,
)


class Draft(NamedTuple):
    item: Item
    terms: calls.Terms


class Plan:
    def __init__(
        self,
        primary: Primary,
        tenant: bytes,
        drafts: list[Draft],
        fence: Fence,
        outlived: Container[bytes],
        stuck: Container[bytes],
    ) -> None:
        """`outlived` are lost records that the first shard still has a source for. `stuck` ones cannot be written."""
        self._primary, self._tenant, self._fence = primary, primary.state.tenants[tenant], fence
        self._outlived, self._stuck, self._size = outlived, stuck, len(drafts)
        self.slice: Slice = primary.slice(tenant)
        self._reviser = Reviser(self.slice)
        self._seqno, self._number = primary.last_seqno(self.slice), primary.last_number(self.slice)
        catalog, door, heads = self.slice.catalog, self.slice.context.door, [each.item.head for each in drafts]
        absent = [head.key for head in heads if head.key not in catalog.heads]
        self._erased = door.tombstones(tenant, heads) | door.lost_with_a_subject(self.slice, heads, absent)
        self._forgotten = door.forgotten_subjects(heads)
        self._given: dict[bytes, list[Item]] = {}  # by record
        for item, _ in drafts:
            self._given.setdefault(item.head.key, []).append(item)
        self._accepted: dict[bytes, list[Item]] = {}  # the same of those that change a stored record
        self._narrowed: dict[bytes, tuple[Item, Item]] = {}  # stored records, whole and with the subjects in play
        self._relisted: dict[bytes, None] = {}

        self.unfinished = [key for key in self._given if key in catalog.pending and key not in stuck]
        self.changed: dict[bytes, Item] = {}  # each record as it will be in the end
        self.gained: dict[bytes, bytes] = {}  # the new subjects of records that were there before
        self.outcomes = [] if self.unfinished else [self._decide(*each) for each in drafts]
        for key, (whole, narrow) in self._narrowed.items():
            if whole is not narrow and key in self.changed:
                self.changed[key] = unnarrowed(whole, self.changed[key])
        self.widened = [key for key in self.gained if key in catalog.heads]  # these are stored in two halves

    def items(self) -> list[Item]:
        """What is to be stored now."""
        halves = {
            key: first_half(self._narrowed[key][0], self.changed[key], reduce(followed_by, self._accepted[key]))
            for key in self.widened
        }
        return list((self.changed | halves).values())

    @property
    def relisted(self) -> list[Head]:
        """The records that a draft lists with other subjects than they had, or than they have now."""
        return [self.changed[key].head for key in self._relisted]

    @property
    def shared(self) -> list[bytes]:
        """The stored records with several subjects, of which an earlier write may have added one just now."""
        return [k for k in self._narrowed if k in self.changed and len(self.changed[k].head.subjects) > DIGEST_BYTES]

    @property
    def widens_uncommitted(self) -> bool:
        return bool(self.gained) and self._primary.is_uncommitted(self.gained)

    def unlinked(self, since: int) -> dict[bytes, bytes]:
        """The new subjects that the log must link to their records first. An older link may be on its way out."""
        if not self.gained or self._tenant.shards[0] == self.slice.shard:
            return {}
        pending = self._primary.state.links.get(self.slice.tenant, Links()).pending
        return {
            key: subjects
            for key, subjects in self.gained.items()
            if not (link := pending.get(key)) or link.at <= since or united(link.subjects, subjects) != link.subjects
        }

    def _decide(self, draft: Item, terms: calls.Terms) -> calls.Outcome | None:
        """None for a record that is not this shard's to write."""
        head = draft.head
        if self._tenant.writer_of(head.key) != self.slice.shard:
            return None
        known, is_covered = self.slice.catalog.heads.get(head.key), self._erased and covers(self._erased, head)
        if head.key in self._erased or (known and self.slice.is_erased(known)):
            return "merged" if terms.merge and is_covered else "erased", None
        if head.key in self._stuck:
            return "unavailable", None
        old = self.changed.get(head.key) or (self._stored(head.key) if known else None)
        if old and self._fence.refuses(known) and not (self._fence.admits_repeat(head.key) and repeats(old, draft)):
            return self._fence.refusal(head.key, writes_of(old), terms.mark)
        if is_covered:
            return "merged" if terms.merge else "has_erased_subject" if old else "erased", None
        if terms.if_related and old and not _is_related(old, draft):
            return "unrelated", None
        version = old.head.version if old else 0
        if terms.if_version is not None and terms.if_version != version:
            return "conflict", version or None
        return self._accept(old, draft, terms.mark)

    def _accept(self, old: Item | None, draft: Item, mark: bytes) -> calls.Outcome:
        key, listed = draft.head.key, draft.head.subjects
        if forgotten := self._forgotten.get(key):
            draft = Item(replace(draft.head, subjects=united(listed, forgotten)), draft.body)
        version = self._primary.next_version(self.slice.tenant, old.head.version if old else 0)
        if old:
            record, number = self._reviser.updated(old, draft, version), old.head.number
            if len(record.head.subjects) + self._unlisted_bytes(key) > SUBJECTS_IN_ALL * DIGEST_BYTES:
                return "too_many_subjects", None
            if record.head.subjects != old.head.subjects:
                self.gained[key] = self.gained.get(key, b"") + record.head.subjects[len(old.head.subjects) :]
            self._accepted.setdefault(key, []).append(draft)
            version = record.head.version
        else:
            record = self._reviser.created(draft, version, key in self._outlived)
            number = self._number = self._number + 1
            if key in self._outlived:
                self.gained[key] = record.head.subjects
        head = record.head
        if self._unlisted_bytes(key) or _differ(listed, head.subjects, old.head.subjects if old else listed):
            self._relisted[key] = None
        self._seqno += 1  # for a repeat too, or an earlier write that was held up could still land over it
        if not old or version != old.head.version:
            record = with_writes(record, self._fence.with_write(writes_of(record), self._seqno, mark))
            record = with_write_size(record, self._size)
        head = Head(key, Kind.RECORD, self._seqno, version, number, head.subjects, b"", head.chunks, head.job)
        self.changed[key] = Item(head, record.body)
        return "stored", version

    def _stored(self, key: bytes) -> Item:
        """Without the subjects that no draft lists. They come back once all drafts are decided."""
        if key not in self._narrowed:
            whole, drafts = self.slice.stored(key), self._given[key]
            listed = b"".join(draft.head.subjects for draft in drafts) + self._forgotten.get(key, b"")
            if listed == whole.head.subjects:
                self._narrowed[key] = whole, whole
            else:
                names = {name for draft in drafts for name in record_detail(body_of(draft).detail).subjects}
                self._narrowed[key] = whole, narrowed(whole, set(unpack(listed)), names)
        return self._narrowed[key][1]

    def _unlisted_bytes(self, key: bytes) -> int:
        if key not in self._narrowed:
            return 0
        whole, narrow = self._narrowed[key]
        return len(whole.head.subjects) - len(narrow.head.subjects)


def _is_related(old: Item, draft: Item) -> bool:
    """Whether the draft shares a subject with the record, or has the same text."""
    texts = [chunk.text for chunk in body_of(draft).chunks]
    is_same_text = bool(texts) and texts == [chunk.text for chunk in body_of(old).chunks]
    return is_same_text or not set(unpack(old.head.subjects)).isdisjoint(unpack(draft.head.subjects))


def _differ(first: bytes, *others: bytes) -> bool:
    """As sets of subjects."""
    return any(other != first and set(unpack(other)) != set(unpack(first)) for other in others)
