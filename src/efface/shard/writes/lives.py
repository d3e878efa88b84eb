"""On which side of its record's deletion an outside row lies (journal/lives-of-rows.md).

Revisions decide where the source has given them (events.py). Otherwise the row's key does, which names the life in
which it was given out. A row that neither can place gets `conflict`: it stays hidden, and undoes no deletion.
"""

from efface.base.row_keys import life_in
from efface.shard.writes.events import LIFE, UNORDERED, Record


def life_of(row_key: bytes | None, item_key: bytes) -> int | None:
    """None unless it is a key of that record. One from before a redaction is judged by that."""
    return life_in(row_key) if row_key and row_key.startswith(item_key) else None


def may_precede_deletion(record: Record, revision: int | None, life: int | None) -> bool:
    """Of a row that a sweep has found, and that no revision condemns."""
    is_deleted_since = LIFE not in record.values or (life is not None and life < record.life)
    is_known_to_follow = not record.deleted.tick and UNORDERED.revision < record.deleted.revision < (revision or 0)
    return is_deleted_since and not is_known_to_follow


def may_follow_lost_write(record: Record, revision: int | None, life: int | None) -> bool:
    """Of a row that a deletion from before a loss condemns."""
    return revision is None or revision >= record.stamp_of(LIFE).revision or (life or 0) > record.life
