"""One record while a call's events are applied to it. It is decoded once and encoded once, however many they are."""

import msgspec

from efface.api.limits import META_BYTES, SUBJECTS_IN_ALL
from efface.api.schemas import is_meta_too_large
from efface.base.digests import unpack
from efface.base.items import Item, Writes, record_detail
from efface.base.time_units import may_differ_in_unit
from efface.cluster.control.redactions import Redaction
from efface.shard import calls
from efface.shard.writes.drafts import Draft, meta_in, record_in, whole_draft
from efface.shard.writes.events import CHUNKS, LIFE, NEVER, Event, Floor, Part, Record, Verdict, replaces
from efface.shard.writes.fence import are_of_one_request
from efface.shard.writes.updates import body_of


class WorkingCopy:
    def __init__(self, stored: Item | None, name: str, sent: list[Item], last: Redaction | None, model: int) -> None:
        self.stored, self._name = stored, name
        self.floor = Floor(last.revision, last.shown) if last else None
        self._text_redacted_at = last.revision if last and not last.leaves_marker else None
        self.record = record_in(stored, sent, self.floor, model) if stored else None
        self.subjects = dict.fromkeys(unpack(stored.head.subjects)) if stored else {}  # all of their digests
        self.version = stored.head.version if stored else 0
        self.seqno = 0  # until something is to be stored
        self.is_written = False  # more than its stamps is to be stored
        self.given: tuple[Part, ...] | None = ()  # the parts that its events have given, unless that is all
        detail = record_detail(body_of(stored).detail) if stored else None
        self.writes: Writes = detail.writes if detail else ()
        self.cascaded = detail.cascade.version if detail and detail.cascade else 0  # as in `Cascade`
        self.has_new_cascade = False
        self._rewritten = detail.rewritten if detail else 0
        # At most. A marker's hidden `meta` has not been measured.
        self._meta_bytes = META_BYTES if stored and stored.head.deleted else len(detail.meta) if detail else 0

    @property
    def is_living(self) -> bool:
        return self.record is not None and LIFE in self.record.values

    @property
    def has_cascaded(self) -> bool:
        """Whether what is stored is a marker whose deletion has had `cascade`."""
        return bool(self.stored and self.stored.head.deleted) and 0 < self.cascaded >= self._rewritten

    def draft(self, key: bytes, over: Item | None) -> Item:
        """All that the record is to hold."""
        return whole_draft(self.record or Record(), key, self._name, b"".join(self.subjects), over)

    def is_changed_by(self, after: Record) -> bool:
        """Whether a client could tell, so that it takes a new version."""
        before = self.record
        if before is None or (before.revision, len(before.subjects)) != (after.revision, len(after.subjects)):
            return True
        return before.shown != after.shown or before.undone != after.undone

    def lacking(self, subjects: bytes) -> dict[bytes, None]:
        return {subject: None for subject in unpack(subjects) if subject not in self.subjects}

    def refusal(
        self, sent: Draft, event: Event, verdict: Verdict, after: Record, is_covered: bool
    ) -> calls.Outcome | None:
        """The checks, in the order that clients are promised. A covered draft names an erased subject."""
        terms = sent.terms
        if verdict == "overtaken":
            return "not_redacted", self.version or None
        if verdict == "barred" and not (terms.register and is_covered):
            return self._barred(sent, event)
        if is_covered:
            return "merged" if terms.merge else "has_erased_subject" if self.is_living else "erased", None
        if verdict == "unknown" or verdict == "too_late":
            return verdict, None
        if terms.if_related and self._is_unrelated_to(event):
            return "unrelated", None
        shown = self.version if self.is_living else 0  # a marker passes as absent, and by its own version
        if terms.if_version not in (None, shown, self.version):
            return "conflict", shown or None
        if self.record is None:
            return None
        is_overwrite = terms.is_blind and self.stored and replaces(self.record, after)
        if is_overwrite and not are_of_one_request(self.writes, terms.write_digest):
            return "unordered", shown or None
        if verdict == "redacted":
            return ("too_many_subjects", None) if len(after.subjects) > SUBJECTS_IN_ALL else None
        if verdict == "stored" and self._outgrows_meta(sent, after):
            return "too_large", None
        added = {digest for digest in event.subjects.values() if digest not in self.subjects}
        return ("too_many_subjects", None) if len(self.subjects) + len(added) > SUBJECTS_IN_ALL else None

    def _barred(self, sent: Draft, event: Event) -> calls.Outcome:
        """A loss may have taken the redacted version. Then no later text is stored, and the sender must hear of that.

        Nothing tells whether a write at the redaction's revision has its text or the old one: a digest in the log
        would outlast a later redaction or erasure, and confirm guesses at what that has removed.
        """
        is_lost = self._text_redacted_at is not None and (not self.record or self.record.stamp_of(CHUNKS) == NEVER)
        if not (is_lost and event.values.get(LIFE)) or event.is_registration:
            return self._stale(sent)
        return "awaits_redaction" if event.revision in (None, self._text_redacted_at) else "before_lost_redaction", None

    def _stale(self, sent: Draft, is_in_doubt: bool = False) -> calls.Outcome:
        """The sender must hear if its event may be the later one after all, as when a feed has changed its unit."""
        own, stored = body_of(sent.item).revision, self.record.revision if self.record else None
        is_deletion = sent.item.head.deleted
        if stored is None or sent.terms.redact or sent.terms.register or (is_deletion and not self.is_living):
            return "stale", self.version or None
        is_in_doubt |= is_deletion if own is None else may_differ_in_unit(own, stored)
        return "incomparable" if is_in_doubt else "stale", self.version or None

    def outcome(self, sent: Draft, verdict: Verdict) -> calls.Outcome:
        """Of an event that is not refused."""
        if verdict == "stale" or verdict == "incomparable":
            return self._stale(sent, verdict == "incomparable")
        return verdict if verdict == "not_redacted" else "stored", self.version or None

    def redact(self, after: Record) -> None:
        self.subjects = dict.fromkeys(after.subjects.values())
        self.floor = Floor(after.written.revision, after.revision or 0)

    def suppose(self, sent: Draft, verdict: Verdict, after: Record) -> calls.Outcome:
        """Takes an event of a dry run."""
        self.subjects |= self.lacking(sent.item.head.subjects)
        if verdict == "redacted":
            self.redact(after)
        self.version += self.is_changed_by(after)
        self.record = after
        return self.outcome(sent, verdict)

    def _is_unrelated_to(self, event: Event) -> bool:
        """Whether both name somebody, and share neither a subject nor their text."""
        if not (self.record and self.subjects and event.subjects):
            return False
        given, own = ([chunk.text for chunk in each.get(CHUNKS) or ()] for each in (event.values, self.record.shown))
        return not (given and given == own) and self.subjects.keys().isdisjoint(event.subjects.values())

    def _outgrows_meta(self, sent: Draft, after: Record) -> bool:
        """Whether the merged `meta` is past the limit that the stored and the given one were within."""
        given = len(record_detail(body_of(sent.item).detail).meta)
        self._meta_bytes += given
        if self.record is None or self._meta_bytes <= META_BYTES:
            return False
        merged, before = meta_in(after.values), len(meta_in(self.record.values))
        self._meta_bytes = max(len(merged), before)
        return len(merged) > max(META_BYTES, before, given) and is_meta_too_large(msgspec.json.decode(merged))
