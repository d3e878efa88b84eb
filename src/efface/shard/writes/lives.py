"""On which side of its record's deletion an outside row lies (journal/lives-of-rows.md).

Revisions decide where the source has given them (events.py). Otherwise the row's key does, which names the life in
which it was given out. A row that neither can place gets `conflict`: it stays hidden, and undoes no deletion.
"""

from msgspec.structs import replace

from efface.base.row_keys import life_in
from efface.shard.writes.events import LIFE, UNORDERED, Event, Rank, Record


def life_of(row_key: bytes | None, item_key: bytes) -> int | None:
    """None unless it is a key of that record. One from before a redaction is judged by that."""
    return life_in(row_key) if row_key and row_key.startswith(item_key) else None


def may_precede_deletion(record: Record, revision: int | None, life: int | None) -> bool:
    """Of a row that a sweep has found, and that no revision condemns."""
    is_deleted_since = LIFE not in record.values or (life is not None and life < record.life)
    is_known_to_follow = not record.deleted.tick and UNORDERED.revision < record.deleted.revision < (revision or 0)
    return is_deleted_since and not is_known_to_follow


def may_follow_lost_write(record: Record, revision: int | None, life: int | None, is_from_before_loss: bool) -> bool:
    """Of a row that a deletion condemns. A repeat of that deletion says nothing of a later life."""
    is_undated = revision is None or revision >= record.stamp_of(LIFE).revision
    return (life or 0) > record.life or (is_from_before_loss and is_undated)


def with_lost_undeletion(record: Record, revision: int | None, life: int | None) -> Record:
    """A row that was published after the deletion, and is not above it, shows that a lost write had undone that."""
    is_published_since = LIFE in record.values and record.revived_after == record.deleted and life == record.life
    is_proof = is_published_since and revision is not None and revision <= record.deleted.revision
    return replace(record, is_undeleted=True) if is_proof else record


def with_next_life(marker: Record, event: Event, after: Record, has_had_loss: bool, is_from_before_it: bool) -> Record:
    """A later deletion ends a life too, which the cluster may have lost. A repeat ends none."""
    if LIFE in after.values:
        return replace(after, life=after.life + 1, revived_after=after.deleted if has_had_loss else UNORDERED)
    is_later = is_from_before_it if event.revision is None else after.deleted.revision > marker.deleted.revision
    return replace(after, life=after.life + 1) if is_later and event.rank >= Rank.DELETION else after
