"""On which side of its record's deletion an outside row lies (journal/lives-of-rows.md).

Revisions decide where the source has given them (events.py). Otherwise the row's key does, which names the life in
which it was given out. A row that neither can place gets `conflict`: it stays hidden, and undoes no deletion.
"""

from msgspec.structs import replace

from efface.base.row_keys import life_in
from efface.base.time_units import earliest_of
from efface.shard.writes.events import LIFE, UNORDERED, Event, Floor, Rank, Record


def life_of(row_key: bytes | None, item_key: bytes) -> int | None:
    """None unless it is a key of that record. One from before a redaction is judged by that."""
    return life_in(row_key) if row_key and row_key.startswith(item_key) else None


def floor_for(floor: Floor | None, revision: int | None, life: int | None) -> Floor | None:
    """A row with the key that the last redaction made needs no revision to show that it follows that."""
    return None if revision is None and life is not None else floor


def may_precede_deletion(record: Record, revision: int | None, life: int | None) -> bool:
    """Of a row that a sweep has found, and that no revision condemns."""
    is_deleted_since = LIFE not in record.values or (life is not None and life < record.life)
    earliest = earliest_of(revision or 0)
    is_known_to_follow = not record.deleted.tick and UNORDERED.revision < record.deleted.revision < earliest
    return is_deleted_since and not (is_known_to_follow or _is_written_again(record, revision, life))


def _is_written_again(record: Record, revision: int | None, life: int | None) -> bool:
    """Whether the row is of the lost life, and a write of the row's own revision has followed the deletion."""
    has_its_revision = revision == record.stamp_of(LIFE).revision > record.deleted.revision
    return 0 < record.lost_life == life and LIFE in record.values and has_its_revision and not record.is_undeleted


def may_follow_lost_write(record: Record, revision: int | None, life: int | None, is_from_before_loss: bool) -> bool:
    """Of a row that a deletion condemns. A repeat of that deletion says nothing of a later life."""
    is_undated = revision is None or revision >= record.stamp_of(LIFE).revision
    may_be_repeat = 0 < record.lost_life == life and (record.deleted == UNORDERED or record.deleted.tick > 0)
    return (life or 0) > record.life or may_be_repeat or (is_from_before_loss and is_undated)


def with_lost_undeletion(record: Record, revision: int | None, life: int | None) -> Record:
    """A row that was published after the deletion, and is not above it, shows that a lost write had undone that."""
    is_published_since = LIFE in record.values and record.revived_after == record.deleted and life == record.life
    is_proof = is_published_since and revision is not None and revision <= record.deleted.revision
    return replace(record, is_undeleted=True) if is_proof else record


def with_next_life(marker: Record, event: Event, after: Record, has_had_loss: bool, is_from_before_it: bool) -> Record:
    """A later deletion ends a life too, which the cluster may have lost. A repeat ends none.

    The first with no revision after a loss may be either, so that life's rows are neither shown nor deleted.
    """
    if LIFE in after.values:
        return replace(after, life=after.life + 1, revived_after=after.deleted if has_had_loss else UNORDERED)
    is_later = is_from_before_it if event.revision is None else after.deleted.revision > marker.deleted.revision
    if not is_later or event.rank < Rank.DELETION:
        return after
    return replace(after, life=after.life + 1, lost_life=after.life + 1 if event.revision is None else 0)
