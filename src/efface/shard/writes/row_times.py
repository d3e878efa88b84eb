"""Orders an outside row whose store keeps a time in another unit, or less precisely, than the cluster is sent it."""

from msgspec.structs import replace

from efface.base.time_units import UNIX_UNITS, end_of_day, in_unit, precision_of, unit_of
from efface.shard.writes.events import LIFE, Event, Floor, Record

_DAY_S = 86_400


def as_recorded(row: Event, record: Record | None, floor: Floor | None, life: int | None, is_swept: bool) -> Event:
    """The registration, with its revision in the unit of its record's, unless those are in several.

    A swept row that may have been cut off from a redaction's time counts as having that time. One that may have been
    cut off from a time after a deletion follows that, if its key or a later write says so.
    """
    if not (row.revision and unit_of(row.revision)):
        return row
    stamps = [record.rest, *record.stamps.values(), record.deleted] if record else []
    known = [stamp.revision for stamp in stamps] + [floor.revision if floor else 0]
    units = {UNIX_UNITS.get(unit_of(revision) or "") for revision in known if revision > 0}
    if len(units) != 1 or not (unit := units.pop()) or not (first := in_unit(row.revision, unit)):
        return row
    if not is_swept:
        return replace(row, revision=first)
    is_a_day = life is not None and end_of_day(first) is not None  # too long for a row that has no key to date it
    last, revision = first + (_DAY_S * unit if is_a_day else precision_of(first)) - 1, first
    if floor and first < floor.revision <= last:
        revision = floor.revision
    if record and LIFE in record.values and first <= (deleted := record.deleted.revision) < last:
        is_published_since = life == record.life and first < deleted
        if is_published_since or (life in (None, record.life) and deleted < record.stamp_of(LIFE).revision <= last):
            revision = max(revision, deleted + 1)
    return replace(row, revision=revision)
