"""What some drafts of records would do to a slice as it is now. Making a plan changes nothing and waits for nothing."""

from collections.abc import Container, Iterable, Mapping

from msgspec.structs import replace

from efface.base.digests import DIGEST_BYTES, PREFIX_BYTES, united, unpack
from efface.base.items import Cascade, Head, Item, record_detail
from efface.base.row_keys import key_text, life_in, packed_birth
from efface.bundle.recovery_records import RecoveryRecord
from efface.cluster.control.links import Links
from efface.engine.catalog import SUMMARISED, TERM_SHIFT, WATERMARK_KEY
from efface.engine.coverage import covers
from efface.engine.lost_records import lost_among
from efface.engine.slice import Slice
from efface.shard import calls
from efface.shard.holding import Guards, Holding
from efface.shard.recovery.items import deletion_in, recovery_records_of
from efface.shard.replication.primary import Primary
from efface.shard.writes import lives
from efface.shard.writes.drafts import Draft, encoded_stamps, event_of, under
from efface.shard.writes.events import CHUNKS, LIFE, Event, Record, Verdict, apply, loses_text
from efface.shard.writes.fence import Fence, without_content
from efface.shard.writes.given_parts import with_parts
from efface.shard.writes.held_rows import HeldRow
from efface.shard.writes.pending import first_half
from efface.shard.writes.row_times import as_recorded
from efface.shard.writes.updates import Reviser, body_of, with_detail, with_write_size, writes_of
from efface.shard.writes.working_copy import WorkingCopy


def is_taken(outcome: calls.Outcome | None) -> bool:
    """Whether it says that the record has the write's subjects."""
    return outcome is not None and outcome[0] in ("stored", "stale", "not_redacted", "incomparable")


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
        supposed: dict[bytes, WorkingCopy] | None = None,
    ) -> None:
        """`outlived` are lost records that the first shard still has a source for. `stuck` ones cannot be written.

        The drafts come under the digests of their ids, and `new_keys` has an unused item key for each redaction. That
        must be its record's only draft. Everything else here goes by the records' current item keys.

        A dry run gives `supposed`, which carries its records from plan to plan. It gets outcomes, and nothing to store.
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
        absent = [head.key for head in heads if catalog.lacks(head.key)]
        self._erased = door.tombstones(tenant, heads) | door.lost_with_a_subject(self.slice, heads, absent)
        self._forgotten = door.forgotten_subjects(heads)
        self._has_outside_rows = primary.state.outside.covers(tenant)
        self._counts_lives = primary.state.outside.counts_lives(tenant)
        self._holding = Holding(self.slice.context, tenant) if tenant in primary.state.holds.active else None
        self._lost = lost_among(self.slice, self._keys) if self._holding else {}
        self._given: dict[bytes, list[Item]] = {}  # by record
        for item, _ in drafts:
            self._given.setdefault(item.head.key, []).append(item)
        self._known = dict(zip(self._given, map(catalog.heads.get, self._given), strict=True))
        self._copies, self._is_dry = {} if supposed is None else supposed, supposed is not None
        self._redactors = {item.head.key: terms.redact.by for item, terms in drafts if terms.redact}
        self._halves: dict[bytes, Item] = {}  # the first ones, of stored records that gain subjects
        self._relisted: dict[bytes, None] = {}
        self._registered: list[Head] = []  # records that had all of a registration's subjects
        self._undone: dict[bytes, RecoveryRecord] = {}  # the deletions that a later draft undoes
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
        for key, copy in self._copies.items():
            if copy.seqno:
                self._encode(key, copy)
        self.widened = list(self._halves)
        self.unguarded = self._unguarded(self._holding) if self._holding else {}  # the log must have them first

    @property
    def keys(self) -> list[bytes]:
        """For each draft, the item key that its record has in the end."""
        return [self.rekeyed.get(key, key) for key in self._keys] if self.rekeyed else self._keys

    def row_keys(self) -> list[str]:
        """For each draft, what the rows of outside stores carry. It must be asked for before the plan is stored."""
        details = ((key, record_detail(body_of(item).detail)) for key, item in self.changed.items())
        births = {key: packed_birth(detail.birth, detail.life) for key, detail in details}
        return [key_text(key, births.get(key) or self.slice.catalog.birth_of(key)) for key in self.keys]

    def items(self) -> list[Item]:
        """What is to be stored now."""
        return list((self.changed | self._halves).values())

    @property
    def relisted(self) -> list[Head]:
        """The records that a draft lists with other subjects than they had, or than they have now."""
        return [self.changed[key].head for key in self._relisted]

    @property
    def shared(self) -> list[bytes]:
        """The stored records with several subjects, of which an earlier write may have added one just now."""
        taken = (key for key, outcome in zip(self._keys, self.outcomes, strict=True) if is_taken(outcome))
        stored = (copy.stored for key in taken if (copy := self._copies.get(key)))
        heads = [item.head for item in stored if item] + self._registered
        return [head.key for head in heads if len(head.subjects) > DIGEST_BYTES]

    @property
    def deletions(self) -> list[bytes]:
        """The stored records that it deletes or brings back, and those for which an earlier try may have done so."""
        stored = (copy.stored for copy in self._copies.values())
        versions = ((old.head, self.changed.get(old.head.key, old).head) for old in stored if old)
        unreported = self.slice.catalog.unreported
        return [
            old.key
            for old, new in versions
            if old.deleted or new.deleted or (old.version == new.version and old.key in unreported)
        ]

    @property
    def recovery_records(self) -> list[RecoveryRecord]:
        """Of the deletions and the writes that undo one, and of the records that this primary has not changed before.

        An earlier one may have committed such a record, and never saved its recovery record. A redaction's are in the
        log. A record's first text gets a recovery record too, so that builds await it after a loss.
        """
        records, catalog = dict(self.changed), self.slice.catalog
        for key, copy in self._copies.items():
            if key in self.rekeyed:
                del records[self.rekeyed[key]]
            elif stored := copy.stored:
                head = records.setdefault(key, stored).head
                has_first_text = head.chunks and not stored.head.chunks
                if not (head.deleted or has_first_text) and key not in self._undone and self._is_known_to_live(stored):
                    del records[key]
        for head in (head for head in self._registered if head.key not in self._copies):
            is_of_this_term = head.seqno >> TERM_SHIFT == self._primary.term  # if not, it need not be read
            if not (is_of_this_term and self._is_known_to_live(self.slice.stored(head.key))):
                records[head.key] = Item(head, None)
        return [
            *self._undone.values(),
            *(
                recovery_record
                for record in records.values()
                for recovery_record in recovery_records_of(record, catalog)
            ),
        ]

    def _is_known_to_live(self, stored: Item) -> bool:
        """Whether this primary has noted that recovery record."""
        last = [(shard, seqno >> TERM_SHIFT) for shard, seqno, _ in writes_of(stored)[-1:]]
        return not stored.head.deleted and last == [(self.slice.shard, self._primary.term)]

    @property
    def widens_uncommitted(self) -> bool:
        return bool(self.gained) and self._primary.is_uncommitted(self.gained)

    def _unguarded(self, holding: Holding) -> Guards:
        old_keys = {new: old for old, new in self.rekeyed.items()}
        heads = (item.head for item in self.changed.values() if not item.head.deleted)
        due = holding.unguarded({self._id_digest(old_keys.get(head.key, head.key)): head for head in heads}, old_keys)
        if due:
            return due
        markers = (old_keys.get(key, key) for key, item in self.changed.items() if item.head.deleted)
        new = (key for key in markers if key in self._lost or not ((known := self._known[key]) and known.deleted))
        return holding.undated(list(map(self._id_digest, new)))

    @property
    def guarded(self) -> Iterable[bytes]:
        """The held records that it changes, and those whose deletion a guard dates."""
        if not self._holding:
            return ()
        heads = [item.head for item in self.changed.values()]
        dated = (head.key for head in heads if head.deleted)
        return self._holding.kept(head for head in heads if not head.deleted).union(dated)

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
        known, is_covered = self._known[head.key], self._erased and covers(self._erased, head)
        if head.key in self._erased or (known and self.slice.is_erased(known)):
            row = self._holding and HeldRow(self._holding, self.slice, self._id_digest(head.key), sent)
            if terms.register and row and row.outlasts_erasure(known):
                return "held", None
            if terms.register and not known:
                self.unregistered.append(head)
            return "merged" if terms.merge and is_covered else "erased", None
        if known and known.is_lost:
            self._forgotten[head.key], known = united(self._forgotten.get(head.key, b""), known.subjects), None
        if self._stuck and (head.key in self._stuck or self._staged.get(head.key[:PREFIX_BYTES]) in self._stuck):
            return "unavailable", None
        if terms.rules_at and terms.rules_at != self._primary.state.retention.changed_at(self.slice.tenant):
            return "unavailable", None
        if not (known or is_covered or self._is_dry) and self._is_alone(sent):
            return self._create(sent)
        event = event_of(sent)
        if terms.register and known and not (is_covered or terms.patch) and self._is_registered(known, event, terms):
            self._registered.append(known)
            return "stored", known.version
        copy, id_digest = self._copy(sent.item, known), self._id_digest(head.key)
        life = lives.life_of(terms.row_key, head.key)
        if terms.register:
            event = as_recorded(event, copy.record, copy.floor, life, is_swept=terms.row_key is not None)
        before = copy.record and lives.with_lost_undeletion(copy.record, event.revision, life)
        verdict, after = apply(before, event, lives.floor_for(copy.floor, event.revision, life), self._has_outside_rows)
        # A registration can undo no write, so the fence lets it pass.
        is_fenced = not terms.register and self._fence.refuses(known)
        if is_fenced and not (self._fence.admits_repeat(id_digest) and _is_repeat(copy, verdict, after, terms)):
            return self._fence.refusal(id_digest, copy.writes, terms.write_digest)
        refusal = copy.refusal(sent, event, verdict, after, bool(is_covered))
        if refusal and refusal[0] == "conflict":
            unconditional = Draft(sent.item, replace(terms, if_version=None))
            refusal = self._fence.conflict(id_digest, known, copy.writes, terms.write_digest, refusal[1] or 0)
            refusal = refusal or copy.refusal(unconditional, event, verdict, after, is_covered=False)
        if self._holding and (outcome := self._by_holds(self._holding, copy, sent, verdict, after, refusal)):
            return outcome
        if is_covered and terms.register:
            self.unregistered.append(head)
        if terms.register and self._is_in_doubt(copy, event.revision, terms, refusal):
            return "conflict", None
        if terms.register and terms.patch:  # it only asks
            return refusal or ("conflict", None)
        if refusal or self._is_dry:
            return refusal or copy.suppose(sent, verdict, after)
        if copy.record and not copy.is_living and self._counts_lives:
            is_from_before_loss = bool(copy.stored and self._reviser.is_from_before_loss(copy.stored))
            after = lives.with_next_life(copy.record, event, after, self._reviser.has_had_loss, is_from_before_loss)
        if verdict == "redacted":
            self._stage(copy, after, sent)
        else:
            self._accept(copy, after, sent, event, is_write=verdict == "stored" and not terms.register)
        return copy.outcome(sent, verdict)

    def _by_holds(
        self,
        holding: Holding,
        copy: WorkingCopy,
        sent: Draft,
        verdict: Verdict,
        after: Record,
        refusal: calls.Outcome | None,
    ) -> calls.Outcome | None:
        """The outcome, if a hold stops what would be done otherwise."""
        head, status, record = sent.item.head, refusal and refusal[0], self._id_digest(sent.item.head.key)
        lost = None if copy.seqno or (self._is_dry and copy.record and not copy.stored) else self._lost.get(head.key)
        subjects = lost.subjects if lost else b"".join(copy.subjects) * copy.is_living
        if sent.terms.register:
            row = HeldRow(holding, self.slice, record, sent)
            if status in ("erased", "has_erased_subject"):
                return ("held", None) if row.outlasts_person(copy, verdict, subjects, self._erased) else None
            return row.outcome(copy, verdict, subjects + self._forgotten.get(head.key, b""), is_refused=bool(status))
        if status:
            is_at_stake = status == "merged"  # which erases the id
        elif lost:  # only a lost redaction itself brings its text back
            last = None if copy.record else self.redacted.get(head.key)
            is_resent = last and not head.deleted and body_of(sent.item).revision == last.revision
            is_at_stake = (verdict == "redacted" and not is_resent) or (head.deleted and not after.undone)
        else:
            is_at_stake = copy.is_living and (verdict == "redacted" or loses_text(copy.record or Record(), after))
        return ("held", None) if is_at_stake and holding.keeping({record: subjects}) else None

    def _is_alone(self, sent: Draft) -> bool:
        """Whether it is a plain write or deletion of a new record, which has no other event to be ordered with."""
        key, terms = sent.item.head.key, sent.terms
        if terms.patch or terms.redact or terms.register or terms.if_version or len(self._given[key]) > 1:
            return False
        if terms.cascade:
            return False
        return not (key in self.redacted or key in self._forgotten or key in self._outlived)

    def _create(self, sent: Draft) -> calls.Outcome:
        """Such a draft is whole as it came, so a bulk load need not decode it."""
        self._seqno += 1
        version = self._primary.next_version(self.slice.tenant, self._reviser.forgotten_version)
        record = self._reviser.created(sent.item, version, is_outlived=False)
        record = with_detail(record, writes=self._fence.with_write((), self._seqno, sent.terms.write_digest))
        head = replace(record.head, seqno=self._seqno, version=version, number=self._number_after(None, record))
        self.changed[head.key] = with_write_size(Item(head, record.body), len(self._keys))
        return "stored", version

    def _is_in_doubt(
        self, copy: WorkingCopy, revision: int | None, terms: calls.Terms, refusal: calls.Outcome | None
    ) -> bool:
        """Whether a row may be on either side of its record's deletion. A purger deletes on `unknown`."""
        if not (copy.stored and copy.record):
            return False
        row = copy.record, revision, lives.life_of(terms.row_key, copy.stored.head.key)
        if refusal == ("unknown", None):
            return lives.may_follow_lost_write(*row, self._reviser.is_from_before_loss(copy.stored))
        return not refusal and terms.row_key is not None and lives.may_precede_deletion(*row)

    def _is_registered(self, known: Head, event: Event, terms: calls.Terms) -> bool:
        """Whether the head alone shows that a registration changes nothing, so that the record need not be read."""
        if event.revision is not None or known.deleted or known.key in self.redacted or known.key in self._copies:
            return False
        if terms.row_key and life_in(known.key + self.slice.catalog.birth_of(known.key)):
            return False
        return set(unpack(known.subjects)).issuperset(event.subjects.values())

    def _copy(self, sent: Item, known: Head | None) -> WorkingCopy:
        if (key := sent.head.key) not in self._copies:
            stored, last = self.slice.stored(key) if known else None, self.redacted.get(key)
            self._copies[key] = WorkingCopy(stored, body_of(sent).id, self._given[key], last, self._tenant.model_at)
        return self._copies[key]

    def _id_digest(self, key: bytes) -> bytes:
        return self.redacted[key].record if key in self.redacted else key

    def _accept(self, copy: WorkingCopy, after: Record, sent: Draft, event: Event, is_write: bool) -> None:
        """The log needs a record's subjects if a write with another list may be sent again alone.

        A deletion, patch or registration cannot make a record with content, so it counts only if it adds a subject.
        """
        key, listed = sent.item.head.key, sent.item.head.subjects
        makes_content = event.values.get(LIFE) and not event.is_registration
        unlisted = len(copy.subjects) > len(set(event.subjects.values())) and makes_content
        relists = copy.record is not None and (unlisted or copy.lacking(listed))
        if not (is_write or relists or after != copy.record):
            return
        lacking = copy.lacking(listed + self._forgotten.get(key, b""))
        if relists or (key in self._forgotten and makes_content and lacking.keys() - event.subjects.values()):
            self._relisted[key] = None
        is_changed = bool(lacking) or copy.is_changed_by(after)
        if cascades := sent.terms.cascade and is_write and LIFE not in after.values:
            is_changed = cascades = is_changed or not copy.has_cascaded  # other shards learn of it by the version
        copy.subjects |= lacking
        copy.is_written |= is_write or is_changed
        if is_write:
            copy.given = with_parts(copy.given, None if event.is_whole else event.values)
        if copy.seqno and copy.record and not copy.is_living and LIFE in after.values:
            self._undone[key] = deletion_in(copy.record, key, copy.version, b"".join(copy.subjects), copy.cascaded)
        self._take(copy, after, sent.terms, is_changed)
        if cascades:
            copy.cascaded, copy.has_new_cascade = copy.version, True

    def _take(self, copy: WorkingCopy, after: Record, terms: calls.Terms, is_changed: bool) -> None:
        self._seqno += 1  # for a repeat too, or an earlier write that was held up could still land over it
        if is_changed:
            last = copy.version if copy.record else self._reviser.forgotten_version
            copy.version = self._primary.next_version(self.slice.tenant, last)
            copy.writes = self._fence.with_write(copy.writes, self._seqno, terms.write_digest)
        copy.record, copy.seqno = after, self._seqno

    def _stage(self, copy: WorkingCopy, after: Record, sent: Draft) -> None:
        key, record = sent.item.head.key, self._id_digest(sent.item.head.key)
        self.rekeyed[key] = new_key = self._new_keys[record]
        had = copy.subjects | copy.lacking(self._forgotten.get(key, b""))
        copy.redact(after)
        kept = copy.subjects
        self._dropped[new_key] = record + b"".join(subject for subject in had if subject not in kept)
        self.kept_subjects[new_key] = list(filter(kept.__contains__, had))
        self._relisted[new_key], copy.writes = None, without_content(copy.writes)
        self._take(copy, after, sent.terms, is_changed=True)

    def _encode(self, key: bytes, copy: WorkingCopy) -> None:
        """A redacted version is a new item, which takes over the old one's place among versions and writes."""
        old, version = copy.stored, copy.version
        if new_key := self.rekeyed.get(key):
            draft, is_revived = copy.draft(new_key, None), key in self.slice.catalog.revived
            draft = with_detail(draft, redactor=self._redactors[key], revived=is_revived)
            record = self._reviser.created(draft, version, is_outlived=False)
            number = self._number_in_place_of(old.head if old else None)
        else:
            draft = copy.draft(key, old)
            if copy.given is not None and CHUNKS not in copy.given and self._awaits_text(key):
                draft = with_detail(draft, awaits_text=True)
            if copy.has_new_cascade:
                draft = with_detail(draft, cascade=Cascade(copy.cascaded, is_untold=len(self._tenant.shards) > 1))
            if not old:
                record = self._reviser.created(draft, version, key in self._outlived)
            elif copy.is_written:
                record = self._reviser.updated(old, draft, version, copy.given)
            else:
                record = with_detail(old, stamps=encoded_stamps(copy.record or Record()))
            number = self._number_after(old, record)
        if not old or version != old.head.version:
            record = with_write_size(with_detail(record, writes=copy.writes), len(self._keys))
        head = replace(record.head, seqno=copy.seqno, version=version, number=number)
        self.changed[head.key] = record = Item(head, record.body)
        gained = head.subjects[len(old.head.subjects) :] if old else head.subjects if key in self._outlived else b""
        if gained and not new_key:
            self.gained[key] = gained
            if old:
                self._halves[key] = first_half(old, record, draft)

    def _awaits_text(self, key: bytes) -> bool:
        """A lost redaction has no marker, since the log shows that a write is owed."""
        catalog, last = self.slice.catalog, self.redacted.get(key)
        is_lost = self._reviser.has_had_loss and key not in catalog.heads
        return key in catalog.awaiting_text or bool(is_lost and last and not last.is_deletion)

    def _number_in_place_of(self, old: Head | None) -> int:
        """The record's nightly summary is rebuilt from the new version, so the next night must not take that again."""
        catalog = self.slice.catalog
        watermark = head.version if (head := catalog.heads.get(WATERMARK_KEY)) else 0
        if old and not old.deleted and not watermark < old.number < SUMMARISED:
            self._summarised += 1
            return catalog.last_summarised(self._primary.term) + self._summarised
        self._number += 1
        return self._number

    def _number_after(self, old: Item | None, record: Item) -> int:
        """A revived record counts as new for the nightly job, unless artifacts need its number."""
        is_revived = old and old.head.deleted and not record.head.deleted
        is_awaited = old and is_revived and record_detail(body_of(old).detail).undone
        if old and (not is_revived or is_awaited or self.slice.catalog.lineage.is_used(old.head.number)):
            return old.head.number
        self._number += 1
        return self._number


def _is_repeat(copy: WorkingCopy, verdict: Verdict, after: Record, terms: calls.Terms) -> bool:
    """A stale write is one if it is the last to have changed the record."""
    if verdict == "stored":
        return not copy.is_changed_by(after)
    return verdict != "redacted" and any(terms.write_digest == its for _, _, its in copy.writes[-1:])
