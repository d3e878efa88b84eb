"""What some drafts of records would do to a slice as it is now. Making a plan changes nothing and waits for nothing."""

from collections.abc import Container, Mapping
from functools import reduce

from msgspec.structs import replace

from efface.api.limits import SUBJECTS_IN_ALL
from efface.base.digests import DIGEST_BYTES, PREFIX_BYTES, united, unpack
from efface.base.items import Head, Item, Writes, record_detail
from efface.base.row_keys import key_text, packed_birth
from efface.cluster.control.links import Links
from efface.engine.catalog import SUMMARISED, WATERMARK_KEY
from efface.engine.coverage import covers
from efface.engine.slice import Slice
from efface.shard import calls
from efface.shard.replication.primary import Primary
from efface.shard.writes.drafts import Draft, completed, is_stale, only_subjects, outgrows_meta, under
from efface.shard.writes.fence import Fence, without_content
from efface.shard.writes.pending import first_half
from efface.shard.writes.updates import (
    Reviser,
    body_of,
    followed_by,
    narrowed,
    repeats,
    unnarrowed,
    with_detail,
    with_write_size,
    with_writes,
    writes_of,
)


def is_taken(outcome: calls.Outcome | None) -> bool:
    """Whether it says that the record has the write's subjects."""
    return outcome is not None and outcome[0] in ("stored", "stale")


class Plan:
    def __init__(
        self,
        primary: Primary,
        tenant: bytes,
        drafts: list[Draft],
        fence: Fence,
        outlived: Container[bytes],
        stuck: Container[bytes],
        new_keys: Mapping[bytes, bytes],
    ) -> None:
        """`outlived` are lost records that the first shard still has a source for. `stuck` ones cannot be written.

        The drafts come under the digests of their ids, and `new_keys` has an unused item key for each redaction. That
        must be its record's only draft. Everything else here goes by the records' current item keys.
        """
        self._primary, self._tenant, self._fence = primary, primary.state.tenants[tenant], fence
        self._outlived, self._stuck, self._new_keys = outlived, stuck, new_keys
        self._keys = [each.item.head.key for each in drafts]
        redactions = primary.replica.context.door.redactions(tenant, self._keys)
        self.redacted = {last.key: last for last in redactions.values()}
        if redactions:
            self._keys = [redactions[key].key if key in redactions else key for key in self._keys]
            drafts = [Draft(under(key, item), terms) for key, (item, terms) in zip(self._keys, drafts, strict=True)]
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
        self._registered: list[Head] = []  # records that had all of a registration's subjects
        self._staged = {key[:PREFIX_BYTES]: key for key in catalog.staged}  # by earlier redactions
        self._summarised = 0  # how many of this plan's redactions are of records that the nightly job has taken
        self._dropped: dict[bytes, bytes] = {}  # by new key: the digest of its id, and the subjects that it drops

        self.unfinished = [key for key in self._given if key in catalog.pending and key not in stuck]
        if self._staged:
            staged = filter(None, (self._staged.get(key[:PREFIX_BYTES]) for key in self._given))
            self.unfinished += [key for key in staged if key not in stuck]
        self.rekeyed: dict[bytes, bytes] = {}  # the new key of each record that it redacts
        self.kept_subjects: dict[bytes, list[bytes]] = {}  # by new key: those that the old version has too
        self.changed: dict[bytes, Item] = {}  # each record as it will be in the end
        self.gained: dict[bytes, bytes] = {}  # the new subjects of records that were there before
        self.unregistered: list[Head] = []  # refused registrations, of rows that no erasure has counted
        self.outcomes = [] if self.unfinished else list(map(self._decide, drafts))
        for key, (whole, narrow) in self._narrowed.items():
            if whole is not narrow and key in self.changed:
                self.changed[key] = unnarrowed(whole, self.changed[key])
        self.widened = [key for key in self.gained if key in catalog.heads]  # these are stored in two halves

    @property
    def keys(self) -> list[bytes]:
        """For each draft, the item key that its record has in the end."""
        return [self.rekeyed.get(key, key) for key in self._keys] if self.rekeyed else self._keys

    def row_keys(self) -> list[str]:
        """For each draft, what the rows of outside stores carry. It must be asked for before the plan is stored."""
        catalog, new = self.slice.catalog, packed_birth(self._reviser.birth)
        if not self._reviser.birth:
            return [key_text(key, new) for key in self.keys]
        return [key_text(key, catalog.birth_of(key) if key in catalog.heads else new) for key in self.keys]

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
        taken = (key for key, outcome in zip(self._keys, self.outcomes, strict=True) if is_taken(outcome))
        heads = [self._narrowed[key][0].head for key in taken if key in self._narrowed] + self._registered
        return [head.key for head in heads if len(head.subjects) > DIGEST_BYTES]

    @property
    def deletions(self) -> list[bytes]:
        """The stored records that it deletes or brings back, and those for which an earlier try may have done so."""
        versions = ((old.head, self.changed.get(key, old).head) for key, (old, _) in self._narrowed.items())
        unreported = self.slice.catalog.unreported
        return [
            old.key
            for old, new in versions
            if old.deleted or new.deleted or (old.version == new.version and old.key in unreported)
        ]

    @property
    def widens_uncommitted(self) -> bool:
        return bool(self.gained) and self._primary.is_uncommitted(self.gained)

    def unlinked(self, since: int) -> dict[bytes, bytes]:
        """The new subjects that the log must link to their records first. An older link may be on its way out."""
        if not self.gained or self._tenant.shards[0] == self.slice.shard:
            return {}
        return self._unlinked(self.gained, since)

    @property
    def unlinked_keys(self) -> dict[bytes, bytes]:
        """The new keys of redactions, each with what the log must link to it first."""
        return self._unlinked(self._dropped, 0) if self._dropped else {}

    def _unlinked(self, due: dict[bytes, bytes], since: int) -> dict[bytes, bytes]:
        pending = self._primary.state.links.get(self.slice.tenant, Links()).pending
        return {
            key: subjects
            for key, subjects in due.items()
            if not (link := pending.get(key)) or link.at <= since or united(link.subjects, subjects) != link.subjects
        }

    def _decide(self, sent: Draft) -> calls.Outcome | None:
        """The checks, in the order that clients are promised. None for a record that is not this shard's to write."""
        terms, head = sent.terms, sent.item.head
        if self._tenant.writer_of(head.key) != self.slice.shard:
            return None
        known, is_covered = self.slice.catalog.heads.get(head.key), self._erased and covers(self._erased, head)
        if head.key in self._erased or (known and self.slice.is_erased(known)):
            if terms.register and not known:
                self.unregistered.append(head)
            return "merged" if terms.merge and is_covered else "erased", None
        if self._stuck and (head.key in self._stuck or self._staged.get(head.key[:PREFIX_BYTES]) in self._stuck):
            return "unavailable", None
        revision, last = body_of(sent.item).revision, self.redacted.get(head.key)
        is_redacted = last is not None and (revision is None or revision < last.revision)
        if terms.register:
            return self._register(sent, known, is_redacted, bool(is_covered))
        old = self.changed.get(head.key) or (self._stored(head.key) if known else None)
        draft, is_living = completed(old, sent) if old else sent.item, old and not old.head.deleted
        if old and self._fence.refuses(known) and not self._undoes_nothing(old, draft, terms.write_digest):
            return self._fence.refusal(self._id_digest(head.key), writes_of(old), terms.write_digest)
        if is_redacted:
            return "stale", old.head.version if old else None
        if is_covered:
            return "merged" if terms.merge else "has_erased_subject" if is_living else "erased", None
        if terms.patch and not is_living:
            return "unknown", None
        if terms.if_related and old and self._has_subjects(old) and not _is_related(old, draft):
            return "unrelated", None
        shown = old.head.version if old and is_living else 0  # a marker passes as absent, and by its own version
        if terms.if_version not in (None, shown, old.head.version if old else 0):
            writes = writes_of(old) if old else ()
            if conflict := self._fence.conflict(self._id_digest(head.key), known, writes, terms.write_digest, shown):
                return conflict
        redact = None if last and revision == last.revision else terms.redact  # its repeat is an ordinary write
        if old and (is_stale(old, draft) or (redact and revision == body_of(old).revision)):
            return self._take_subjects(old, sent)
        if redact:
            return self._stage(known, with_detail(draft, redactor=redact.by), terms, writes_of(old) if old else ())
        if old and terms.patch and outgrows_meta(old, sent.item, draft):
            return "too_large", None
        return self._accept(old, draft, sent)

    def _register(self, sent: Draft, known: Head | None, is_redacted: bool, is_covered: bool) -> calls.Outcome:
        """It can undo no write, so the fence lets it pass. One that adds no subject reads and stores nothing."""
        head = sent.item.head
        known = changed.head if (changed := self.changed.get(head.key)) else known
        if is_redacted:
            return "stale", known.version if known else None
        if is_covered:
            self.unregistered.append(head)
            return "has_erased_subject" if known and not known.deleted else "erased", None
        if not known:
            return self._accept(None, Item(head, replace(body_of(sent.item), revision=None)), sent)
        if known.deleted:
            return "unknown", None
        if head.subjects == known.subjects or united(known.subjects, head.subjects) == known.subjects:
            self._registered.append(known)
            return "stored", known.version
        old = changed or self._stored(head.key)
        return self._accept(old, only_subjects(old, sent.item), sent)

    def _id_digest(self, key: bytes) -> bytes:
        return self.redacted[key].record if key in self.redacted else key

    def _stage(self, old: Head | None, draft: Item, terms: calls.Terms, writes: Writes) -> calls.Outcome:
        """A redacted version is a new record, which takes from the old one only its place among versions and writes."""
        key, record = draft.head.key, self._id_digest(draft.head.key)
        self.rekeyed[key] = new_key = self._new_keys[record]
        had, kept = united(old.subjects if old else b"", self._forgotten.get(key, b"")), {*unpack(draft.head.subjects)}
        self._dropped[new_key] = record + b"".join(subject for subject in unpack(had) if subject not in kept)
        self.kept_subjects[new_key] = list(filter(kept.__contains__, unpack(had)))
        version = self._primary.next_version(self.slice.tenant, old.version if old else self._reviser.forgotten_version)
        self._seqno += 1
        item = self._reviser.created(draft, version, is_outlived=False)
        item = with_detail(item, revived=True) if key in self.slice.catalog.revived else item
        item = with_write_size(
            with_writes(item, self._fence.with_write(without_content(writes), self._seqno, terms.write_digest)),
            len(self._keys),
        )
        head = replace(item.head, key=new_key, seqno=self._seqno, version=version, number=self._number_in_place_of(old))
        self.changed[new_key], self._relisted[new_key] = Item(head, item.body), None
        return "stored", version

    def _number_in_place_of(self, old: Head | None) -> int:
        """The record's nightly summary is rebuilt from the new version, so the next night must not take that again."""
        catalog = self.slice.catalog
        watermark = head.version if (head := catalog.heads.get(WATERMARK_KEY)) else 0
        if old and not old.deleted and not watermark < old.number < SUMMARISED:
            self._summarised += 1
            return catalog.last_summarised(self._primary.term) + self._summarised
        self._number += 1
        return self._number

    def _undoes_nothing(self, old: Item, draft: Item, write_digest: bytes) -> bool:
        """Whether it is a repeat. A stale write is one if it is the last to have changed the record."""
        is_own = is_stale(old, draft) and any(write_digest == its for _, _, its in writes_of(old)[-1:])
        return self._fence.admits_repeat(self._id_digest(draft.head.key)) and (is_own or repeats(old, draft))

    def _has_subjects(self, old: Item) -> bool:
        """The marker of an unknown id may have none."""
        return bool(old.head.subjects or self._unlisted_bytes(old.head.key))

    def _take_subjects(self, old: Item, sent: Draft) -> calls.Outcome:
        """Of a stale write. A late event may be the only one that names a person whom the record once held."""
        head = sent.item.head
        if not self._relists(old, head.subjects, united(old.head.subjects, head.subjects), sent):
            return "stale", old.head.version
        status, version = self._accept(old, only_subjects(old, sent.item), sent)
        return "stale" if status == "stored" else status, version

    def _relists(self, old: Item | None, listed: bytes, subjects: bytes, sent: Draft) -> bool:
        """Whether the log needs the record's `subjects`, since a write with another list may be sent again alone.

        A deletion, patch or registration cannot make a record with content, so it counts only if it adds a subject.
        """
        if sent.terms.patch or sent.terms.register or sent.item.head.deleted:
            return old is not None and not set(unpack(listed)).issubset(unpack(old.head.subjects))
        is_narrowed = old is not None and self._unlisted_bytes(old.head.key) > 0
        return is_narrowed or _differ(listed, subjects, old.head.subjects if old else listed)

    def _accept(self, old: Item | None, draft: Item, sent: Draft) -> calls.Outcome:
        key, listed = draft.head.key, draft.head.subjects
        if forgotten := self._forgotten.get(key):
            draft = Item(replace(draft.head, subjects=united(listed, forgotten)), draft.body)
        last = old.head.version if old else self._reviser.forgotten_version
        version = self._primary.next_version(self.slice.tenant, last)
        if old:
            record = self._reviser.updated(old, draft, version)
            if len(record.head.subjects) + self._unlisted_bytes(key) > SUBJECTS_IN_ALL * DIGEST_BYTES:
                return "too_many_subjects", None
            if record.head.subjects != old.head.subjects:
                self.gained[key] = self.gained.get(key, b"") + record.head.subjects[len(old.head.subjects) :]
            self._accepted.setdefault(key, []).append(draft)
            version = record.head.version
        else:
            record = self._reviser.created(draft, version, key in self._outlived)
            if key in self._outlived and record.head.subjects:
                self.gained[key] = record.head.subjects
        if self._relists(old, listed, record.head.subjects, sent):
            self._relisted[key] = None
        self._seqno += 1  # for a repeat too, or an earlier write that was held up could still land over it
        if not old or version != old.head.version:
            record = with_writes(
                record, self._fence.with_write(writes_of(record), self._seqno, sent.terms.write_digest)
            )
            record = with_write_size(record, len(self._keys))
        head = replace(record.head, seqno=self._seqno, version=version, number=self._number_after(old, record))
        self.changed[key] = Item(head, record.body)
        return "stored", version

    def _number_after(self, old: Item | None, record: Item) -> int:
        """A deleted record that is written again counts as new for the nightly job, unless lineage needs its number."""
        is_revived = old and old.head.deleted and not record.head.deleted
        if old and (not is_revived or self.slice.catalog.lineage.is_used(old.head.number)):
            return old.head.number
        self._number += 1
        return self._number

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
    """Whether the draft names nobody, shares a subject with the record, or has the same text."""
    if not draft.head.subjects:
        return True
    texts = [chunk.text for chunk in body_of(draft).chunks]
    is_same_text = bool(texts) and texts == [chunk.text for chunk in body_of(old).chunks]
    return is_same_text or not set(unpack(old.head.subjects)).isdisjoint(unpack(draft.head.subjects))


def _differ(first: bytes, *others: bytes) -> bool:
    """As sets of subjects."""
    return any(other != first and set(unpack(other)) != set(unpack(first)) for other in others)
