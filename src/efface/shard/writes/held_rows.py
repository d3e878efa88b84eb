"""What legal holds and deferrals say of an outside row that a purger asks about (journal/holds.md, Outside rows).

The cluster knows a row's people only once a purger has read it. So an erasure, deletion or redaction may pass that the
row would have stopped, and the order decides: a hold keeps the row unless such an event had condemned it first.
"""

from collections.abc import Container

from efface.base.digests import DIGEST_BYTES, unpack
from efface.base.items import Head
from efface.engine.slice import Slice
from efface.shard.calls import Outcome
from efface.shard.holding import Holding
from efface.shard.writes.drafts import Draft, event_of
from efface.shard.writes.events import Floor, Verdict, apply
from efface.shard.writes.row_times import as_recorded
from efface.shard.writes.updates import body_of
from efface.shard.writes.working_copy import WorkingCopy


class HeldRow:
    """`sent` is the row's registration, under its record's item key. `record` is the digest of that record's id."""

    def __init__(self, holding: Holding, slice_: Slice, record: bytes, sent: Draft) -> None:
        self._holding, self._context, self._tenant = holding, slice_.context, slice_.tenant
        self._logged = slice_.context.door.logged
        self._record, self._sent, self._row = record, sent, sent.item.head

    def outlasts_erasure(self, stub: Head | None) -> bool:
        """Of a row whose record is erased."""
        placed_at = self._holding.since(self._record, self._row.subjects)
        if not placed_at or self._context.state.tenants[self._tenant].gone:
            return False
        if self._was_redacted(placed_at) or (
            stub and stub.deleted and not stub.is_lost and self._was_deleted(placed_at)
        ):
            return False
        causes = [self._record, *unpack(self._row.subjects + (stub or self._row).subjects)]
        return not (self._logged.among(causes, placed_at) or self._logged.reached([self._row.key], placed_at))

    def outlasts_person(self, copy: WorkingCopy, verdict: Verdict, subjects: bytes, erased: Container[bytes]) -> bool:
        """Of a row that names somebody who is erased. Its record has these subjects, if it lives or is lost."""
        if self._is_outranked(copy, verdict) and not (verdict == "unknown" and subjects and not copy.is_living):
            return self._outlasts_event(verdict)
        subjects += b"".join(subject for subject in unpack(self._row.subjects) if subject not in erased)
        is_at_stake = subjects or copy.is_living or self._holding.names(self._record)
        return bool(is_at_stake and self._holding.keeping({self._record: subjects}))

    def outcome(self, copy: WorkingCopy, verdict: Verdict, subjects: bytes, is_refused: bool) -> Outcome | None:
        """Of any other row that a sweep has found. `held` has a version if only a deletion stands against it."""
        if self._sent.terms.row_key is None:
            return None
        if self._is_outranked(copy, verdict):
            return ("held", copy.version if verdict == "unknown" else None) if self._outlasts_event(verdict) else None
        if not is_refused and self._adds_deferred_person(subjects):
            return "has_erased_subject" if copy.is_living else "erased", None
        return None

    def _is_outranked(self, copy: WorkingCopy, verdict: Verdict) -> bool:
        """Whether it is known to precede its record's deletion (`unknown`) or redaction (`barred`)."""
        is_dated = bool(self._sent.terms.row_key) or body_of(self._sent.item).revision is not None
        return is_dated if verdict == "barred" else verdict == "unknown" and copy.record is not None

    def _outlasts_event(self, verdict: Verdict) -> bool:
        placed_at = self._holding.since(self._record, self._row.subjects)
        if not placed_at or self._was_redacted(placed_at):
            return False
        if verdict == "unknown":
            return not self._was_deleted(placed_at)
        last = self._context.door.redactions(self._tenant, [self._record]).get(self._record)
        return bool(last and last.position > placed_at)

    def _was_deleted(self, position: int) -> bool:
        """Whether its record's last deletion came before the hold that was placed then."""
        return self._holding.deleted_at(self._record) < position

    def _was_redacted(self, position: int) -> bool:
        """Whether the row is from before a redaction that had been logged by then."""
        if not (last := self._logged.redactions.latest([self._record], position).get(self._record)):
            return False
        floor, row_key = Floor(last.revision, last.shown), self._sent.terms.row_key or b""
        event = as_recorded(event_of(self._sent), None, floor, None, is_swept=True)
        if event.revision is None:
            return len(row_key) >= DIGEST_BYTES and bool(
                self._logged.redactions.retired([row_key[:DIGEST_BYTES]], position)
            )
        return apply(None, event, floor)[0] == "barred"

    def _adds_deferred_person(self, subjects: bytes) -> bool:
        """Whether her deferral would have erased its record, had the row been read by then."""
        known, state = set(unpack(subjects)), self._context.state
        added = [subject for subject in unpack(self._row.subjects) if subject not in known]
        if not (added and self._logged.guards.deferred(self._tenant, added, state.position)):
            return False
        return not self._holding.keeping({self._record: subjects + self._row.subjects})
