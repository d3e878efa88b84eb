"""Unites the versions that a record has on the two sides of a loss, as if the cluster had had the events of both."""

from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from functools import partial, reduce

from msgspec.structs import replace

from efface.base.digests import united
from efface.base.items import Cascade, Item, record_detail
from efface.base.tasks import paced
from efface.shard.writes.drafts import record_in, whole_draft
from efface.shard.writes.events import LIFE, UNORDERED, Part, Record, Stamp
from efface.shard.writes.given_parts import given_in, written_in
from efface.shard.writes.updates import body_of, over, with_detail
from efface.snapshots.folders.sources import Source

STEP_KEYS = 20_000  # whose bodies are in memory at once


async def unite(
    forks: Mapping[bytes, Sequence[Source]], cited: set[bytes], version: int, model: int
) -> AsyncIterator[Item]:
    """Each key's sources come latest first. A record that gains nothing is left out, unless it is `cited`."""
    async for keys in paced(list(forks), STEP_KEYS):
        wanted = defaultdict[Source, list[bytes]](list)
        for key in keys:
            for source in forks[key]:
                wanted[source].append(key)
        items = {(source, item.head.key): item for source, some in wanted.items() async for item in source.fetch(some)}
        for key in keys:
            sides = [items[source, key] for source in forks[key]]
            latest = record_in(sides[0], (), None, model)
            record = _all_joined(sides, model)
            subjects = reduce(united, (side.head.subjects for side in sides))
            alone = joined(latest, latest)  # in the same form, so that all of the two can be compared
            is_edited = key in cited or (record.values, record.revision) != (alone.values, alone.revision)
            own, *lost = (set(record_detail(body_of(side).detail).subjects) for side in sides)  # their names
            gains = not all(map(own.issuperset, lost)) or _with_last_aliases(sides) is not sides[0]
            if is_edited or gains or (record, subjects) != (alone, sides[0].head.subjects):
                yield _as_item(record, subjects, sides, version, is_edited)


def _with_last_aliases(sides: Sequence[Item]) -> Item:
    """Of a hidden record. Among equal revisions, the latest side has the list that was set last."""
    return max(sides, key=lambda side: record_detail(body_of(side).detail).aliases_revision)


def _all_joined(sides: Sequence[Item], model: int) -> Record:
    def is_latest(at: int, part: Part | None) -> bool:
        *earlier, own = (given_in(side.head, detail, part) for side, detail in in_order[: at + 1])
        return own >= max(earlier)

    in_order = [(side, record_detail(body_of(side).detail)) for side in sides]
    in_order.sort(key=lambda each: (written_in(each[0].head, each[1]), each[0].head.seqno))
    record, *others = (record_in(side, (), None, model) for side, _ in in_order)
    for at, later in enumerate(others, 1):
        record = joined(later, record, partial(is_latest, at))
    return record


def joined(later: Record, lost: Record, follows: Callable[[Part | None], bool] = lambda _: True) -> Record:
    """Each part has the value with the higher stamp. The subjects are left to the caller.

    `follows` says whether the later side was given a part after the lost events, or has only kept it from before.
    """
    values, stamps, rest = {}, {}, max(_placed(later.rest, lost.rest) if follows(None) else later.rest, lost.rest)
    for part in dict.fromkeys([*later.values, *later.stamps, *lost.values, *lost.stamps]):
        ours, theirs = later.stamp_of(part), lost.stamp_of(part)
        if is_given := follows(part):
            ours = _placed(ours, theirs)
        if part in (winner := later if ours > theirs or (is_given and ours == theirs) else lost).values:
            values[part] = winner.values[part]
        if (stamp := max(ours, theirs)) != rest:
            stamps[part] = stamp
    written = max(_placed(later.written, lost.written) if later.written.tick else later.written, lost.written)
    by_stamp = sorted([*lost.named.items(), *later.named.items()], key=lambda each: each[1][1])
    named = {name: its for name, its in by_stamp if its[1] > written}
    revision = max((each.revision for each in (later, lost) if each.revision is not None), default=None)
    deletion = max((each.deleted, each.is_undeleted) for each in (later, lost))
    lives = *deletion, *max((each.life, each.revived_after) for each in (later, lost))
    redaction, undone = later.redaction or lost.redaction, 0 if LIFE in values else later.undone
    order, lost_life = (stamps, rest, written, named, redaction), max(later.lost_life, lost.lost_life)
    whole = max(each.whole or each.rest for each in (later, lost))
    forgetful = whole if whole < rest and (later.whole or lost.whole) else None
    return Record(values, {}, revision, *order, *lives, undone=undone, lost_life=lost_life, whole=forgetful)


def _placed(later: Stamp, lost: Stamp) -> Stamp:
    """An event with no revision comes after all that the record has had, and so also after what it had lost."""
    has_no_revision = later.tick or later == UNORDERED
    return (
        Stamp(lost.revision, max(lost.rank, later.rank), lost.tick + 1) if has_no_revision and later < lost else later
    )


def _as_item(record: Record, subjects: bytes, sides: Sequence[Item], version: int, is_edited: bool) -> Item:
    """If it is edited, each side's artifacts were made without the other's events. Subjects and stamps outdate none."""
    latest, details = sides[0], [record_detail(body_of(side).detail) for side in sides]
    record = replace(record, subjects={name: b"" for detail in details for name in detail.subjects})
    draft = whole_draft(record, latest.head.key, body_of(latest).id, subjects, latest)
    item = over(latest, draft, version, is_edited, max(detail.deleted_ms for detail in details))
    if cascades := [detail.cascade for detail in details if detail.cascade]:  # either side may lack its sweep
        is_shared = len({each.version for each in cascades}) == 1 and len(cascades) == len(details)
        item = with_detail(item, cascade=max(cascades) if is_shared else Cascade(max(cascades).version, is_untold=True))
    listing = record_detail(body_of(_with_last_aliases(sides)).detail)
    item = with_detail(item, aliases=listing.aliases, aliases_revision=listing.aliases_revision)
    item = with_detail(item, united_from=details[0].united_from or latest.head.version)
    return with_detail(item, rewritten=version if is_edited else details[0].rewritten, unreported=True)
