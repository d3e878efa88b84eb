"""What has become of an artifact's parents, and so of the artifact. It goes by the record, whatever keys that has had.

Only a parent that is deleted or erased is lost to its artifacts. The door applies the part of this rule that every
replica can tell alone (`can_rebuild`), and leaves the rest to the primary.
"""

from collections.abc import Iterable, Mapping
from enum import Enum, auto

from efface.api.schemas import WriteStatus
from efface.base.items import Head, Kind, artifact_detail
from efface.base.nightly_ids import is_nightly
from efface.engine.catalog import Catalog
from efface.engine.lineage.sources import parent_numbers
from efface.engine.slice import Slice
from efface.shard.writes.updates import body_of


class Fate(Enum):
    LIVING = auto()
    AWAITED = auto()  # a restore or a give-up has lost it, and its client may send it again
    DELETED = auto()
    ERASED = auto()


def awaiting_text(catalog: Catalog, artifact: str, records: Iterable[bytes]) -> dict[bytes, WriteStatus]:
    """Those of its parents that were lost and are only registered again, as refusals.

    A nightly summary keeps them, since no later nightly job would take them again.
    """
    if not catalog.awaiting_text or is_nightly(artifact):
        return {}
    return dict.fromkeys(filter(catalog.awaiting_text.__contains__, records), "unknown_parent")


class Fates:
    """Of a stored artifact with a recipe. `absent` is what other shards have just said of their records."""

    def __init__(self, slice_: Slice, artifact: bytes, absent: Mapping[bytes, WriteStatus] = {}) -> None:
        self._slice, self.item = slice_, slice_.stored(artifact)
        heads, markers, numbers = slice_.catalog.heads, slice_.catalog.markers, parent_numbers(self.item)
        rows = heads.rows_numbered(numbers)
        numbers, rows = numbers[rows != 0], rows[rows != 0]
        keys, dead = dict(zip(numbers.tolist(), heads.keys_at(rows), strict=True)), numbers[heads.dead_at(rows)]
        keys |= {number: last.key for number, last in slice_.redacted(dead).items() if not last.is_deletion}
        self._absent = absent = {**awaiting_text(slice_.catalog, body_of(self.item).id, keys.values()), **absent}
        # The current keys of its parent records, by the numbers that it has declared.
        self.records: dict[Fate, dict[int, bytes]] = {fate: {} for fate in Fate} | {Fate.LIVING: keys}
        away = [number for number, key in keys.items() if key in absent or key in markers] if absent or markers else []
        for number in dict.fromkeys([*dead.tolist(), *away]):
            key = keys.pop(number)
            self.records[self._of_record(key)][number] = key

    def _of_record(self, key: bytes) -> Fate:
        slice_, said = self._slice, self._absent.get(key)
        catalog, door = slice_.catalog, slice_.context.door
        if ((head := catalog.heads.get(key)) and catalog.is_dead(head)) or said == "erased":
            return Fate.ERASED
        if key in catalog.markers:
            return Fate.AWAITED if catalog.markers[key].undone else Fate.DELETED
        is_own = slice_.context.state.tenants[slice_.tenant].shard_of(key) == slice_.shard
        if said != "unknown_parent" and (head or not is_own):
            return Fate.LIVING
        if door.tombstones(slice_.tenant, [Head(key, Kind.RECORD)]) or door.lost_with_a_subject(slice_, [], [key]):
            return Fate.ERASED
        return Fate.AWAITED

    def kept_records(self) -> set[int]:
        """A nightly summary awaits none, since the nightly job takes a record that comes back."""
        awaited = () if is_nightly(body_of(self.item).id) else self.records[Fate.AWAITED]
        return {*self.records[Fate.LIVING], *awaited}

    def of_artifact(self) -> Fate:
        """One that stays is LIVING, even if it cannot be built now. It is AWAITED if only a lost post has saved it."""
        slice_, head, body = self._slice, self.item.head, body_of(self.item)
        catalog, detail = slice_.catalog, artifact_detail(body.detail)
        is_erased = catalog.is_dead(head) or bool(self.records[Fate.ERASED])
        parents = list(filter(None, (catalog.heads.get(key) for key, _ in detail.artifacts)))
        staying = [parent.key for parent in parents if catalog.has_future(parent.key)]
        has_inputs = bool(self.kept_records()) or not all(map(catalog.placeholders.__contains__, staying))
        if not is_erased and (
            detail.superseded_at and detail.is_placeholder if has_inputs else detail.superseded_at or staying
        ):
            return Fate.AWAITED
        if has_inputs or staying:
            return Fate.ERASED if is_erased and slice_.names_erased_person(head, body) else Fate.LIVING
        if not detail.superseded_at and (self.records[Fate.DELETED] or any(parent.deleted for parent in parents)):
            return Fate.DELETED
        return Fate.ERASED if is_erased or not head.chunks else Fate.LIVING
