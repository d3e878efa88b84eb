"""The order of a record's events. In whatever order they arrive, and however often, they leave the same record.

Each event has a stamp, and each part of a record keeps the highest stamp that has set it. The parts are whether it
lives, its chunks, its phrases and each key of its `meta`. An event with no revision comes right after all that the
record has had. Events with equal stamps have no order, so the last to arrive wins.

Four events are refused rather than placed. One whose revision is a time in another unit may sort unlike that time. One
that sets a key may be older than a removal which the record has forgotten. A patch of a record that does not live must
be sent again. A redaction whose text has since been replaced could not promise anything, since the newer text may hold
the same words. Nor may it take the key of a later deletion: a restore would lose that marker, and the record could come
back.
"""

import hashlib
import re
from collections.abc import Collection, Iterable, Iterator
from enum import IntEnum
from typing import Any, Literal, NamedTuple

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from efface.api import limits
from efface.base.items import Chunk
from efface.base.time_units import in_one_unit
from efface.engine.kept_vectors import only_adds_vectors, stands_for, with_kept_vectors, with_vectors_of
from efface.engine.next_vectors import next_vector

Part = int | str  # one of the next three, or a key of `meta`
LIFE, CHUNKS, PHRASES = range(3)

REMOVED_KEYS_BYTES = 64 << 10  # of the keys whose removal a record remembers
_A_KEY_BYTES = 16
_WORD = re.compile(r"\w+|[^\0-\x7f]")  # or a sign, such as an emoji


class Rank(IntEnum):
    """Orders the events of one revision."""

    WRITE = 0  # or an upsert, or a registration
    PATCH = 1
    REDACTION = 2
    DELETION = 3
    REDACTING_DELETION = 4


class Stamp(NamedTuple):
    revision: int
    rank: int
    tick: int = 0  # counts the changes with no revision that have followed


UNORDERED = Stamp(-1, Rank.WRITE)  # of all that comes before a record's first revision
NEVER = Stamp(-1, -1)  # of a part that no event has set or removed


class Event(Struct, frozen=True, gc=False):
    rank: Rank
    revision: int | None
    values: dict[Part, Any]  # None removes a part
    subjects: dict[str, bytes]  # each with its digest
    is_whole: bool = False  # it also removes every part that it leaves out
    is_registration: bool = False
    is_expiry: bool = False  # a deletion of the version that its sender has read, so it cannot be a late event

    @property
    def redacts(self) -> bool:
        return self.rank in (Rank.REDACTION, Rank.REDACTING_DELETION)


class Record(Struct, frozen=True, gc=False):
    """A marker has no `LIFE`. Its other values are of patches after its deletion, and show if it is revived late."""

    values: dict[Part, Any] = {}
    subjects: dict[str, bytes] = {}  # it may leave out those that no event at hand names
    revision: int | None = None  # that reads show
    stamps: dict[Part, Stamp] = {}
    rest: Stamp = UNORDERED  # of every other part
    written: Stamp = UNORDERED  # when its text was last set or deleted, here or in an outside store
    named: dict[str, tuple[bytes, Stamp]] = {}  # the subjects of events since then, which a late redaction may keep
    redaction: bytes = b""  # a digest of the last one, if it is known
    deleted: Stamp = UNORDERED  # its last deletion. Older outside rows go even if it lives again
    is_undeleted: bool = False  # a write with no revision has undone that, so a new row may have any revision
    life: int = 0  # no event changes it (base/row_keys.py)
    revived_after: Stamp = UNORDERED  # the deletion that this life follows, if a loss may have taken its first write
    has_more_subjects: bool = False  # than `subjects` lists
    undone: int = 0  # as in `RecordDetail`, until it lives or is deleted anew
    lost_life: int = 0  # one that a deletion with no revision has ended after a loss, unless that was only a repeat
    whole: Stamp | None = None  # of its last whole event, if it has since raised `rest` to forget removed keys

    def stamp_of(self, part: Part) -> Stamp:
        return self.stamps.get(part, self.rest)

    @property
    def shown(self) -> dict[Part, Any]:
        return self.values if LIFE in self.values else {}


class Floor(NamedTuple):
    """A record's last redaction, as the log has it. That outlasts a loss of the record."""

    revision: int
    shown: int  # the record's revision right after it


# `barred`: it is from before the last redaction, and so adds no subject either. `redacted`: the record needs a new key.
# `overtaken`: a barred redaction that cannot count as made.
Verdict = Literal[
    "stored", "stale", "barred", "overtaken", "unknown", "redacted", "not_redacted", "too_late", "incomparable"
]

_ABSENT = Record(rest=NEVER)


def apply(
    stored: Record | None, event: Event, floor: Floor | None = None, has_outside_rows: bool = False
) -> tuple[Verdict, Record]:
    record = stored or _ABSENT
    at = _stamp(record, event, floor)
    if floor and _is_barred(event, at, floor):
        is_same = at.revision == floor.revision and event.revision is not None and _says_the_same(record, event)
        if is_same and event.subjects.keys() <= record.subjects.keys():
            return "stored", _with_vectors(record, event, at, replacing=True)
        return "overtaken" if event.redacts and _holds_more(record, event) else "barred", record
    if event.revision and not event.is_registration and _sorts_unlike_its_time(record, at):
        return "not_redacted" if event.redacts else "incomparable", _with_subjects(record, event, UNORDERED)
    if event.redacts and not (floor and at.revision == floor.revision):
        return _redact(record, event, at, floor, has_outside_rows)
    if event.redacts:
        if record.redaction not in (b"", digest := digest_of(event.values, event.subjects.values())):
            return "not_redacted", record
        if at >= record.written or record.stamp_of(CHUNKS) == NEVER:  # a loss has taken it, and a sweep came first
            record = replace(record, redaction=digest)
        elif not record.redaction and _holds_more(record, event):
            return "not_redacted", _with_subjects(record, event, at)
    if LIFE not in record.values and _needs_life(stored, event, at):
        return "unknown", record
    is_dated_row = event.is_registration and event.revision is not None
    if is_dated_row and not record.is_undeleted and _precedes(at, record.deleted):
        return "unknown", record
    if event.is_registration:
        if not event.subjects.keys() <= record.subjects.keys():
            record = _with_subjects(record, event, at)
        return "stored", _merged(record, event, UNORDERED if event.revision is None else at)
    if record.whole and record.whole <= at < record.rest and not event.redacts and _sets_unknown_key(record, event):
        return "too_late", record
    after = _with_vectors(_merged(record, event, at), event, at, replacing=False)
    if after.values:
        after = _emptied_if_nobodys(after)
    if (revision := _highest(record.revision, event.revision, floor.shown if floor else None)) != record.revision:
        after = replace(after, revision=revision)
    is_taken = _has_set_any(after, event, at) or after.shown != record.shown
    return "stored" if is_taken or (event.revision == revision and _says_the_same(after, event)) else "stale", after


def replaces(before: Record, after: Record) -> bool:
    """Whether anything differs but the first vectors of its chunks, or the first content of a registered record."""
    if before.rest == NEVER and before.stamps.keys() == before.values.keys() == {LIFE}:
        return False
    own, new = before.shown.get(CHUNKS, []), after.shown.get(CHUNKS, [])
    filled = [now if only_adds_vectors(old, now) else old for old, now in zip(own, new, strict=False)]
    return after.shown not in (before.shown, before.shown | {CHUNKS: filled + own[len(filled) :]})


def loses_text(before: Record, after: Record) -> bool:
    """Whether a living record is deleted, or no longer has each of its chunks' texts, in their order."""
    if LIFE not in before.values or LIFE not in after.values:
        return LIFE in before.values
    left = (chunk.text for chunk in after.values.get(CHUNKS, ()))
    return not all(chunk.text in left for chunk in before.values.get(CHUNKS, ()))


def digest_of(values: dict[Part, Any], subjects: Iterable[bytes]) -> bytes:
    """Tells a redaction's repeat from another one at the same revision. Vectors do not count."""
    content = {repr(part): _plain(part, value) for part, value in values.items() if value is not None}
    encoded = msgspec.json.encode((content, sorted(set(subjects))), order="sorted")
    return hashlib.blake2b(encoded, digest_size=12).digest()


def _stamp(record: Record, event: Event, floor: Floor | None) -> Stamp:
    if event.revision is not None:
        return Stamp(event.revision, event.rank)
    top = max(Stamp(floor.revision, Rank.REDACTION) if floor else UNORDERED, record.rest, *record.stamps.values())
    # A patch that sets no field shows only in its subjects and in the revision, which a late redaction raises too.
    top = max([top, *(stamp for _, stamp in record.named.values())])
    if record.revision is not None and not (floor and floor.shown == record.revision):
        top = max(top, Stamp(record.revision, Rank.WRITE))
    return top if top == UNORDERED else Stamp(top.revision, max(top.rank, event.rank), top.tick + 1)


def _is_barred(event: Event, at: Stamp, floor: Floor) -> bool:
    if event.revision is None:
        return not event.is_expiry
    return _precedes(at, Stamp(floor.revision, Rank.WRITE if event.is_registration else Rank.REDACTION))


def _precedes(at: Stamp, other: Stamp) -> bool:
    return at < other or _is_earlier_in_time(at, other)


def _is_earlier_in_time(at: Stamp, other: Stamp) -> bool:
    own, its = in_one_unit(at.revision, other.revision)
    return (own, *at[1:]) < (its, *other[1:])


def _sorts_unlike_its_time(record: Record, at: Stamp) -> bool:
    return any((at < each) != _is_earlier_in_time(at, each) for each in {record.rest, *record.stamps.values()})


def _needs_life(marker: Record | None, event: Event, at: Stamp) -> bool:
    """A row revives only a marker that it is known to follow. A patch from before the deletion is merely stale."""
    if marker is None:
        return LIFE not in event.values
    deleted_at = marker.stamp_of(LIFE)
    if event.is_registration:
        return event.revision is None or not UNORDERED < deleted_at < at
    return LIFE not in event.values and at >= deleted_at


def _sets_unknown_key(record: Record, event: Event) -> bool:
    keys = (part for part, value in event.values.items() if isinstance(part, str) and value is not None)
    return any(key not in record.values and key not in record.stamps for key in keys)


def _redact(
    record: Record, event: Event, at: Stamp, floor: Floor | None, has_outside_rows: bool
) -> tuple[Verdict, Record]:
    """It always raises the revision that reads show, so that whoever cites an earlier one is known to have old text.

    An outside row can be made from any stored event, and a change with no revision from the text to be redacted.
    """
    shown = _highest(record.revision, floor.shown if floor else None)
    revision = at.revision if shown is None else max(at.revision, shown + 1)
    unrevised = (stamp for stamp in record.stamps.values() if stamp.tick)
    is_replaced = max(record.written, record.rest, *unrevised) > at
    if is_replaced or revision > (at.revision if has_outside_rows else limits.VERSION):
        return "not_redacted", _with_subjects(record, event, at)
    kept = {name: digest for name, (digest, stamp) in record.named.items() if stamp > at}
    digest = digest_of(event.values, event.subjects.values())
    values = {part: value for part, value in record.values.items() if part != CHUNKS}  # so that no vector is kept
    before = replace(record, values=values, subjects=event.subjects | kept, revision=revision, redaction=digest)
    after = replace(_merged(before, event, at), has_more_subjects=False)
    return "redacted", _emptied_if_nobodys(after)


def _emptied_if_nobodys(record: Record) -> Record:
    """No person's erasure would reach what a marker with no subjects held."""
    if LIFE in record.values or record.subjects or record.has_more_subjects:
        return record
    return replace(record, values={}, stamps={part: stamp for part, stamp in record.stamps.items() if part == LIFE})


def _merged(record: Record, event: Event, at: Stamp) -> Record:
    given, rest = event.values, record.rest
    if event.is_whole:
        given, rest = dict.fromkeys([*record.values, *record.stamps]) | given, max(rest, at)
    values, stamps = record.values.copy(), record.stamps.copy()
    for part, value in given.items():
        if at < record.stamp_of(part):
            continue
        if value is None:
            values.pop(part, None)
        else:
            values[part] = with_kept_vectors(values.get(CHUNKS, []), value)[0] if part == CHUNKS else value
        if at == rest:
            stamps.pop(part, None)
        else:
            stamps[part] = at
    after = replace(record, values=values, stamps=stamps, rest=rest)
    if record.whole and event.is_whole:
        after = replace(after, whole=None if at >= rest else max(record.whole, at))
    if event.rank >= Rank.DELETION and at > record.deleted:
        after = replace(after, deleted=at, is_undeleted=False)
    elif at.tick and LIFE in values and LIFE not in record.values:
        after = replace(after, is_undeleted=True)
    is_new_deletion = event.rank >= Rank.DELETION and (event.revision is None or at > record.deleted)
    if record.undone and (is_new_deletion or LIFE in values):
        after = replace(after, undone=0)
    if at > record.written and (event.is_whole or CHUNKS in event.values or event.is_registration):
        after = replace(after, written=at, named={name: its for name, its in record.named.items() if its[1] > at})
    if not event.is_whole and any(value is None for value in given.values()):
        after = _with_few_removed_keys(after)
    return _with_subjects(after, event, at)


def _with_subjects(record: Record, event: Event, at: Stamp) -> Record:
    """Even a stale event adds them, since it may be the only one that names a person whom the record once held."""
    if not event.subjects.keys() <= record.subjects.keys():
        record = replace(record, subjects=record.subjects | event.subjects)
    if at <= record.written:
        return record
    named = record.named
    later = {name: (its, at) for name, its in event.subjects.items() if name not in named or named[name][1] < at}
    return replace(record, named=named | later) if later else record


def _with_few_removed_keys(record: Record) -> Record:
    """Past the limit, every absent key counts as removed when the older half of them had been."""
    removed = {key: at for key, at in record.stamps.items() if isinstance(key, str) and key not in record.values}
    if _size_of(removed) <= REMOVED_KEYS_BYTES:
        return record
    rest = max(record.rest, sorted(removed.values())[len(removed) // 2])
    kept = LIFE, CHUNKS, PHRASES, *record.values, *(key for key, at in removed.items() if at > rest)
    stamps = {part: at for part in kept if (at := record.stamp_of(part)) != rest}
    return _with_few_removed_keys(replace(record, stamps=stamps, rest=rest, whole=record.whole or record.rest))


def _size_of(keys: Collection[str]) -> int:
    return sum(map(len, keys)) + _A_KEY_BYTES * len(keys)


def _has_set_any(after: Record, event: Event, at: Stamp) -> bool:
    if event.rank >= Rank.DELETION:
        return after.stamp_of(LIFE) == at
    fields = [part for part in event.values if part != LIFE] or [LIFE]
    return LIFE in after.values and any(after.stamp_of(part) <= at for part in fields)


def _says_the_same(record: Record, event: Event) -> bool:
    """Whether the record lives and holds all that the event gives, apart from vectors."""
    parts = event.values.keys() | record.values.keys() if event.is_whole else event.values
    return LIFE in record.values and all(
        _plain(part, record.values.get(part)) == _plain(part, event.values.get(part)) for part in parts
    )


def _holds_more(record: Record, redaction: Event) -> bool:
    """Whether the record has a person or a word that the redaction lacks, and so may be meant to remove.

    This judges one that no digest can show to be a repeat. Only the last redaction's digest is kept, since an earlier
    one's would let anyone guess and confirm the words that have been redacted since.
    """
    if record.has_more_subjects or not record.subjects.keys() <= redaction.subjects.keys():
        return True
    for part, own in record.values.items():
        left = _words(part, redaction.values.get(part))
        if not all(word in left for word in _words(part, own)):  # in order, since a word may go in only one place
            return True
    return False


def _words(part: Part, value: Any) -> Iterator[str]:
    texts = _plain(part, value) or () if part in (CHUNKS, PHRASES) else [msgspec.json.encode(value).decode()]
    return (word for text in texts for word in _WORD.findall(text))


def _with_vectors(record: Record, event: Event, at: Stamp, replacing: bool) -> Record:
    """Of an event that is outranked within its revision, as when a writer brings a new model's for the same texts."""
    given, own, set_at = event.values.get(CHUNKS), record.values.get(CHUNKS, []), record.stamp_of(CHUNKS)
    if not given or set_at <= at or set_at.revision > at.revision or _plain(CHUNKS, given) != _plain(CHUNKS, own):
        return record
    chunks = [_with_vector(old, new, replacing) for old, new in zip(own, given, strict=True)]
    return replace(record, values=record.values | {CHUNKS: chunks})


def _with_vector(old: Chunk, new: Chunk, replacing: bool) -> Chunk:
    if (second := new.next) and (replacing or not next_vector(old)):
        old = old.with_next(second.version, second.vector)
    if not new.vector or (old.vector and not replacing):
        return old
    return with_vectors_of(old, new) if stands_for(old, new) else new


def _plain(part: Part, value: Any) -> Any:
    return [chunk.text for chunk in value] if part == CHUNKS and value else value


def _highest(*revisions: int | None) -> int | None:
    return max([revision for revision in revisions if revision is not None], default=None)
