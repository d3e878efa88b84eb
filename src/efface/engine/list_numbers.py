"""Keeps the list numbers in a slice's files close to those of its index, so that its next start need not train."""

from efface.engine.slice import Slice
from efface.engine.storage.layout import serial_of
from efface.engine.storage.segment import Segment

LEAST_UNLISTED_SLOTS = 256
_MOST_UNLISTED_SHARE = 1 / 64  # Each round reads the row numbers of every list.
_SEGMENTS_A_ROUND = 64  # A purge waits for the round.


def lacks_list_numbers(slice_: Slice) -> bool:
    if (unlisted := sum(_unlisted(slice_).values())) < LEAST_UNLISTED_SLOTS:
        return False
    return unlisted > _MOST_UNLISTED_SHARE * sum(segment.slots for segment in slice_.segment_store.segments)


async def write_list_numbers(slice_: Slice) -> None:
    index, segments = slice_.index, list(_unlisted(slice_))
    for first in range(0, len(segments), _SEGMENTS_A_ROUND):
        async with slice_.upkeep:
            with slice_.closing_on_failure():
                slice_.require_open()
                trainings, numbers_of = index.trainings, await index.list_numbers(slice_.unconfirmed.masked)
                for segment in segments[first : first + _SEGMENTS_A_ROUND]:
                    slice_.require_open()
                    slots, rules = segment.slots, list(filter(None, index.search_rules().values())) or [b""]
                    rule = rules[serial_of(segment.id) % len(rules)]  # a header has room for one
                    await slice_.segment_store.write_list_numbers(segment, numbers_of, rule)
                    segment.listed_by, segment.listed_slots = trainings, slots


def _unlisted(slice_: Slice) -> dict[Segment, int]:
    """How many slots of each segment have no list numbers of the index's trainings."""
    trainings = slice_.index.trainings
    framed = (segment for segment in (slice_.segment_store.segments if trainings else ()) if segment.has_index_frames)
    counts = {each: each.slots - each.listed_slots * (each.listed_by == trainings) for each in framed}
    return {segment: count for segment, count in counts.items() if count}
