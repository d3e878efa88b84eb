"""Tells that an old folder's record was deleted, although no input has its marker any more.

Once a marker is forgotten, its id can begin another *life*, with other people. Each rule here compares two inputs
between which the cluster lost nothing, since a record that was lost must come back.
"""

from collections.abc import Iterable

from efface.base.digests import unpack
from efface.base.items import Head, Kind
from efface.engine.catalog import FORGOTTEN_KEY
from efface.snapshots.folders.sources import Source


class Absences:
    """What the whole copies of a tenant's slices lack. Only those that have forgotten a marker are remembered."""

    def __init__(self) -> None:
        self._witnesses: list[tuple[Source, int, set[bytes]]] = []

    def note(self, source: Source, heads: Iterable[Head]) -> None:
        versions = {head.key: head.version for head in heads}
        if source.is_whole and (forgotten := versions.get(FORGOTTEN_KEY)):
            self._witnesses.append((source, forgotten, set(versions)))

    def has_ended(self, head: Head, source: Source) -> bool:
        """A record that is written after a marker was forgotten gets a higher version than that marker had.

        So its owner had this version before the copy was made, and would still have the key unless it was forgotten.
        """
        return any(
            head.version <= forgotten
            and head.key not in keys
            and later.owns(head.key)
            and _can_end(head, source, later)
            for later, forgotten, keys in self._witnesses
        )


def is_former_life(head: Head, source: Source, newer: Head, newer_source: Source) -> bool:
    """Within one life a record's committed subjects only grow."""
    if newer.purged or not newer.number or newer.version <= head.version or not _can_end(head, source, newer_source):
        return False
    return not set(unpack(head.subjects)) <= set(unpack(newer.subjects))


def _can_end(head: Head, source: Source, later: Source) -> bool:
    """No marker is forgotten once it is erased, or while a snapshot has its record.

    After any loss, a remote record may stand for a record that was lost, and must then stay for its artifacts' sake.
    """
    if head.purged or not head.number or source.lost_at is None:
        return False
    return later.last_loss_at <= (source.lost_at if head.kind is Kind.RECORD else 0)
