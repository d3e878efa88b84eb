"""The records that lived until a loss took them. Their sources and outside rows still have them.

    a marker that `is_lost`        the snapshot lacked the record, or its redacting deletion (shard/recovery/replay.py)
    a marker that is `undone`      the snapshot had it deleted, and a later write had brought it back
    no marker, a redaction's key   whatever awaits a lost redaction knows it by its absence, so it must get no marker
    no marker, logged subjects     it began as impersonal, and 0.4.0 restored it

A marker is forgotten only after the log has dropped its subjects, so an absent record that still has some is lost.
"""

from collections.abc import Iterable

from efface.base.items import Head, Kind
from efface.engine.catalog import Catalog, Marker
from efface.engine.slice import Slice


def marks_lost(catalog: Catalog, head: Head) -> bool:
    """Whether a stored head is of the first two kinds."""
    return head.is_lost or bool(catalog.markers.get(head.key, Marker()).undone)


def unmarked(slice_: Slice, targets: list[bytes]) -> list[Head]:
    """Those of the last two kinds that these subjects and item keys reach, with their subjects from the log.

    One is `deleted` if it is the marker of a redacting deletion. None is erased.
    """
    door, state = slice_.context.door, slice_.context.state
    if not (lost_at := state.losses.latest_at):
        return []
    tenant, logged = state.tenants[slice_.tenant], door.logged
    keys = {*targets, *(key for key, _, _ in logged.records(targets, lost_at))}
    absent = sorted(key for key in keys if key not in slice_.catalog.heads and tenant.shard_of(key) == slice_.shard)
    subjects = door.forgotten_subjects([Head(key, Kind.RECORD) for key in absent])
    ids = logged.redactions.records(absent, state.position) if tenant.redacted_at else {}
    if not (lost := [key for key in absent if key in ids or key in subjects]):
        return []
    deletions = {last.key for last in door.redactions(slice_.tenant, ids.values()).values() if last.leaves_marker}
    heads = [Head(key, Kind.RECORD, subjects=subjects.get(key, b""), deleted=key in deletions) for key in lost]
    erased = door.tombstones(slice_.tenant, heads) | door.lost_with_a_subject(slice_, heads, lost)
    return [head for head in heads if head.key not in erased]


def lost_among(slice_: Slice, keys: Iterable[bytes]) -> dict[bytes, Head]:
    """Of any kind, by item key."""
    catalog, keys = slice_.catalog, list(keys)
    marked = (head for head in map(catalog.alive, keys) if head and marks_lost(catalog, head))
    absent = (head for head in unmarked(slice_, [key for key in keys if key not in catalog.heads]) if not head.deleted)
    return {head.key: head for head in (*marked, *absent)}
