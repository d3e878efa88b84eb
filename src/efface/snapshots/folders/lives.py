"""Tells that an old folder's record was deleted, although no input has its marker any more.

Once a marker is forgotten, its id can begin another *life*, with other people. A record that the cluster has lost is
just as absent, but must come back. So a record counts as deleted only if the log says so, or if a whole copy shows that
it survived until markers were last forgotten without the log (shard/writes/markers.py).
"""

from collections.abc import Iterable
from itertools import pairwise
from typing import NamedTuple

from efface.base.digests import unpack
from efface.base.items import Head, Kind
from efface.engine.catalog import FORGOTTEN_KEY, TERM_SHIFT, unlogged_key
from efface.snapshots.folders.past import Past
from efface.snapshots.folders.sources import Source


class _Witness(NamedTuple):
    """A whole copy of one of the tenant's slices, which has forgotten a marker."""

    source: Source
    versions: dict[bytes, int]  # of all its items


class Lives:
    """Of one tenant's records. Every source must have been noted before anything is asked."""

    def __init__(self, past: Past, tenant: bytes) -> None:
        self._past, self._tenant, self._ranges = past, tenant, list(past.ranges[tenant].values())
        self._endings, self._remote_endings = past.endings(tenant)
        self._witnesses: list[_Witness] = []

    def note(self, source: Source, heads: Iterable[Head]) -> None:
        versions = {head.key: head.version for head in heads}
        if source.is_whole and FORGOTTEN_KEY in versions:
            self._witnesses.append(_Witness(source, versions))

    def has_ended(self, head: Head, source: Source) -> bool:
        if not self._can_end(head, source):
            return False
        ending = (self._endings if head.kind is Kind.RECORD else self._remote_endings).get(head.key)
        if ending and head.version <= ending.version and head.seqno >> TERM_SHIFT <= ending.term:
            return True
        if ending and head.kind is Kind.RECORD:  # a lost write undid that deletion, which is why the copies lack it
            return False
        return not self._may_be_orphan(head, source) and any(
            self._has_had(each, head, source) or _would_have(each, head, source)
            for each in self._witnesses
            if head.key not in each.versions
        )

    def is_former_life(self, head: Head, source: Source, newer: Head, newer_source: Source) -> bool:
        """Within one life a record's committed subjects only grow."""
        if newer.purged or not newer.number or newer.version <= head.version or not self._can_end(head, source):
            return False
        if self._may_be_orphan(head, source) or set(unpack(head.subjects)) <= set(unpack(newer.subjects)):
            return False
        return _is_lossless(source, newer_source) or any(self._has_had(each, head, source) for each in self._witnesses)

    def may_be_lost(self, head: Head, source: Source, later: Source) -> bool:
        """Whether the cluster may have gone on without this version, so that a later one lacks its events."""
        return not (_is_lossless(source, later) or any(self._has_had(each, head, source) for each in self._witnesses))

    def _can_end(self, head: Head, source: Source) -> bool:
        """No marker is forgotten once it is erased or redacted, or while a snapshot has its record."""
        may_end = not head.purged and bool(head.number) and source.lost_at is not None
        return may_end and not self._past.is_redacted_key(self._tenant, head.key)

    def _may_be_orphan(self, head: Head, source: Source) -> bool:
        """A remote record may stand for a record that was lost earlier, and must then stay for its artifacts' sake."""
        losses = self._past.state.losses
        is_after_loss = source.last_loss_at > losses.restored_through
        return head.kind is not Kind.RECORD and (is_after_loss or losses.is_before_restore(head.number >> TERM_SHIFT))

    def _has_had(self, witness: _Witness, head: Head, source: Source) -> bool:
        """Whether the record is older than something that the witness has kept from before the first loss.

        A loss takes a whole copy back to an earlier time, so that one has not taken the record. But a shard to which
        the range went afterwards may have written it again.
        """
        shard, owners = witness.source.shard, [each.shard_of(head.key) for each in self._ranges]
        for at, then in enumerate(self._ranges if shard not in self._past.pieced else ()):
            if owners[at] == shard and head.version <= witness.versions.get(unlogged_key(then.flipped_at), 0):
                later = {after for before, after in pairwise(owners[at:]) if after != before}
                if not later or (head.kind is Kind.RECORD and source.shard not in later):
                    return True
        return False


def _would_have(witness: _Witness, head: Head, source: Source) -> bool:
    """A record that is written after a marker was forgotten gets a higher version than that marker had.

    So its owner had this version before the copy was made, and would still have the key unless it was forgotten.
    """
    is_older = head.version <= witness.versions[FORGOTTEN_KEY]
    return is_older and witness.source.owns(head.key) and _is_lossless(source, witness.source)


def _is_lossless(source: Source, later: Source) -> bool:
    return later.last_loss_at <= (source.lost_at or 0)
