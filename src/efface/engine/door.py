"""The one door. Whatever enters a slice passes it: a client's write, replication, catch-up, a job's result, a
snapshot, and the slice's own files at a start.

It runs in the same step of the event loop as the write that follows it, and so do tombstones. An item therefore meets
a tombstone either here or in the slice, never in neither.
"""

from collections.abc import Callable, Iterable, Sequence
from typing import Protocol

import numpy as np
from msgspec.structs import replace

from efface.base.digests import united, unpack
from efface.base.items import Body, Head, Item, Kind, artifact_detail, namesakes_of, outline_of, placeholder_outline
from efface.cluster.control.local_log import Tombstones
from efface.cluster.control.redactions import Redaction
from efface.cluster.control.state import ClusterState
from efface.cluster.control.upgrade import erased_before_upgrade
from efface.engine.catalog import DeadNumbers
from efface.engine.coverage import causes, covers, digests_of
from efface.engine.heads import Heads, Listed, Mask, among
from efface.engine.lineage.encoding import Numbers
from efface.engine.lineage.graph import LineageGraph
from efface.engine.lineage.sources import for_stub, parent_numbers
from efface.engine.namesakes import Namesakes
from efface.engine.old_meta import may_be_rebuilt, without_old_meta
from efface.engine.table import Table


class Surroundings(Protocol):
    """What the door must know of the slice behind it."""

    tenant: bytes
    shard: int
    dead_numbers: DeadNumbers
    lineage: LineageGraph
    namesakes: Namesakes

    def has_future(self, artifact: bytes) -> bool:
        """Whether the item is alive, will be rebuilt or has yet to come."""

    def may_be_reposted(self, artifact: bytes) -> bool:
        """Whether the recovery records may yet show that a later post of it is lost.

        Their replay then judges its children.
        """

    def names_erased_person(self, head: Head, body: Body) -> bool:
        """Whether an artifact's id, kind or recipe does."""

    def redacted(self, numbers: Numbers) -> dict[int, Redaction]:
        """As `Door.redacted`."""


class Door:
    """Nothing that a tombstone covers gets past it with content.

    - It knows every tombstone that its process has applied, however old, and the keys that they struck or retired.
    - A covered record comes out as a stub with the same seqno, so replicas agree wherever the tombstone met them.
    - An artifact with a dead ancestor comes out with no content. So a slice enters a batch's records and parents before
      it shows the door their children.
    - An artifact that is named after an erased ancestor, even a former one, comes out as a stub.
    - It refuses nothing and changes nothing itself: what is not covered comes out as the same object.
    """

    def __init__(self, state: ClusterState, tombstones: Tombstones) -> None:
        self._state, self.logged = state, tombstones
        self.has_old_files = False  # then a record may lack the subject by which it was erased, as after a restore

    def tombstones(self, tenant: bytes, heads: Sequence[Head]) -> set[bytes]:
        """The erased ones among these records and their subjects."""
        if not self._state.tenants[tenant].erased_at:
            return set()
        digests = {digest for head in heads for digest in digests_of(head)}
        # A remote record with no number has no subjects or descendants. Only nodes with old files would find it dead.
        keys = [head.key for head in heads if head.number or head.subjects or head.kind is not Kind.REMOTE_RECORD]
        return self._erased(tenant, digests, keys, digests)

    def stops(self, inside: Surroundings, heads: Heads) -> Mask:
        """Which of these living records `screen` must see. It would let the others through as they are."""
        stopped, keys = np.zeros(len(heads), bool), Listed(heads.keys)
        found = set(self.gained_subjects(inside, keys))
        if self._state.tenants[inside.tenant].erased_at:
            digests = np.concatenate([heads.keys, heads.subjects])
            sifted = set(digests[self.logged.may_have(digests)].tolist())
            if erased := self._erased(inside.tenant, Listed(digests), keys, sifted):
                stopped[heads.owners()[among(heads.subjects.tolist(), erased)]] = True
                found |= erased
        return stopped | among(heads.keys.tolist(), found) if found else stopped

    def _erased(
        self, tenant: bytes, digests: Iterable[bytes], keys: Iterable[bytes], sifted: Iterable[bytes]
    ) -> set[bytes]:
        """`sifted` has at least those of the digests that have a tombstone of their own."""
        if self._state.tenants[tenant].gone:
            return set(digests)
        erased = self.logged.among(list(sifted), self._state.position)
        if self._state.tenants[tenant].redacted_at:
            erased |= self.logged.redactions.retired(digests, self._state.position)
        links = self._state.links.get(tenant)
        if through := self._state.position if self.has_old_files else self._state.losses.latest_at:
            erased |= self.logged.reached(list(keys), through)
        return erased.union(filter(links.struck.__contains__, digests)) if links and links.struck else erased

    def redactions(self, tenant: bytes, keys: Iterable[bytes]) -> dict[bytes, Redaction]:
        """For those of the keys that are no longer their record's, its last redaction, which has the current one."""
        is_possible = self._state.tenants[tenant].redacted_at
        return self.logged.redactions.latest(keys, self._state.position) if is_possible else {}

    def current_keys(self, tenant: bytes, digests: list[bytes]) -> list[bytes]:
        """The digest of a redacted id gives way to its record's item key. Any other stays."""
        last = self.redactions(tenant, digests)
        return [last[digest].key if digest in last else digest for digest in digests] if last else digests

    def redacted(self, tenant: bytes, heads: Table, numbers: Numbers) -> dict[int, Redaction]:
        """As `redactions`, by the numbers that the keys have in a slice."""
        if not self._state.tenants[tenant].redacted_at:
            return {}
        rows = heads.rows_numbered(numbers)
        is_dead = (rows != 0) & heads.dead_at(rows)
        dead = dict(zip(heads.keys_at(rows[is_dead]), numbers[is_dead].tolist(), strict=True))
        return {dead[key]: last for key, last in self.redactions(tenant, dead).items()}

    def erased_people(self, people: list[bytes]) -> set[bytes]:
        """Those with a tombstone. All that names one of them as its subject is refused and destroyed."""
        return self.logged.among(people, self._state.position) if people else set()

    def unmentionable(self, tenant: bytes, people: list[bytes]) -> set[bytes]:
        """Those whom no artifact's name or `meta` may show: the erased, and those whose erasure a hold has deferred.

        A deferred erasure takes her other records by their ids, and later cannot reach what was rebuilt without them.
        """
        erased = self.erased_people(people)
        if not (people and tenant in self._state.holds.deferred_at):
            return erased
        return erased | self.logged.guards.deferred(tenant, people, self._state.position)

    def former_owners(self, tenant: bytes, aliases: list[bytes], after: int = 0) -> list[tuple[bytes, bytes]]:
        """Each alias with each `unmentionable` subject who had it, unless she was erased by the position `after`.

        An alias bars no post, since she may return. It counts only for the artifacts that were there before.
        """
        if not (self._state.version >= 8 and tenant in self._state.aliased_at):
            return []
        pairs = self.logged.aliases.owners(aliases)
        owners = [owner for _, owner in pairs]
        barring = self.unmentionable(tenant, owners) - self.logged.among(owners, after) if owners else set()
        return [(alias, owner) for alias, owner in pairs if owner in barring]

    def is_named(self, key: bytes) -> bool:
        """Whether a redaction has given this key to its record."""
        return bool(self.logged.redactions.named([key], self._state.position))

    def lost_with_a_subject(self, inside: Surroundings, heads: Sequence[Head], absent: Sequence[bytes]) -> set[bytes]:
        """Those of the records that had a subject before a loss who is erased now.

        One that is `absent` may have been lost by another shard, whose range has moved here since.
        """
        subjects = self.gained_subjects(inside, [head.key for head in heads])
        subjects |= self._logged_subjects(absent, self._state.losses.latest_at)
        erased = self._erased_among(subjects)
        return {key for key, packed in subjects.items() if not erased.isdisjoint(unpack(packed))}

    def forgotten_subjects(self, heads: Sequence[Head]) -> dict[bytes, bytes]:
        """By record, the living subjects that writes which may be lost have given it."""
        subjects = self._logged_subjects([head.key for head in heads], self._state.losses.latest_at)
        erased = self._erased_among(subjects)
        return {key: b"".join(s for s in unpack(packed) if s not in erased) for key, packed in subjects.items()}

    def gained_subjects(self, inside: Surroundings, keys: Iterable[bytes]) -> dict[bytes, bytes]:
        """By record, the subjects that were logged before its shard last went back to a snapshot or to old folders.

        Old folders get none whose erasure was proven before any loss had come since it was logged. That erasure
        saw the true records and logged those that it took, so a write that named the subject for another had no effect.
        """
        losses = self._state.losses
        reloaded_at, through = losses.reloaded_at.get(inside.shard, 0), losses.went_back_at(inside.shard)
        pairs, spent = self.logged.subjects(list(keys), through) if through else [], set[tuple[bytes, bytes, int]]()
        for start in losses.trusted_starts:
            since = [pair for pair in pairs if max(reloaded_at, start.whole_since) < pair[2] <= start.position]
            proven = self.logged.among([subject for _, subject, _ in since], start.proven_through)
            spent.update(pair for pair in since if pair[1] in proven)
        return _by_record(pair for pair in pairs if pair not in spent)

    def _logged_subjects(self, keys: Sequence[bytes], through: int) -> dict[bytes, bytes]:
        return _by_record(self.logged.subjects(keys, through) if through else ())

    def _erased_among(self, subjects: dict[bytes, bytes]) -> set[bytes]:
        return self.logged.among([s for packed in subjects.values() for s in unpack(packed)], self._state.position)

    def screen(self, inside: Surroundings, items: Sequence[Item]) -> list[Item]:
        """Each item as it may be kept: itself, or its purged form if an erasure covers it.

        A record from a snapshot gets back the subjects that it had gained since, so that all else sees them as its own.
        """
        if through := erased_before_upgrade(self._state, inside.tenant):
            items = [self._without_old_words(inside, item, through) for item in items]
        if self._state.losses.went_back_at(inside.shard):
            gained = self.gained_subjects(inside, [item.head.key for item in items if not item.head.purged])
            items = [_with_subjects(item, gained.get(item.head.key, b"")) for item in items]
        records = [item.head for item in items if item.head.kind is not Kind.ARTIFACT and not item.head.purged]
        erased = self.tombstones(inside.tenant, records) if records else set()
        if self._state.tenants[inside.tenant].erased_at:
            items = [artifact_stub(inside, item) if self._has_erased_namesake(item) else item for item in items]
        if not erased and not inside.dead_numbers:
            return list(items)
        return [self._screen(inside, item, erased) for item in items]

    def _without_old_words(self, inside: Surroundings, item: Item, through: int) -> Item:
        """The lineage of what an earlier release rebuilt no longer shows whose name it bears."""
        if not (item.body and may_be_rebuilt(item)):
            return item
        is_named = self.logged.among(inside.namesakes.plainly_named(item.body), through)
        return artifact_stub(inside, Item(item.head, None)) if is_named else without_old_meta(item)

    def _has_erased_namesake(self, item: Item) -> bool:
        return bool(item.head.kind is Kind.ARTIFACT and item.body and self.erased_people(namesakes_of(item.body)))

    def _screen(self, inside: Surroundings, item: Item, erased: set[bytes]) -> Item:
        head = item.head
        if head.kind is Kind.ARTIFACT:
            tainted = head.sources and inside.lineage.judge(head).is_dead
            return artifact_stub(inside, item, inside.may_be_reposted) if tainted else item
        return record_stub(head, erased) if erased and not head.purged and covers(erased, head) else item


def _by_record(pairs: Iterable[tuple[bytes, bytes, int]]) -> dict[bytes, bytes]:
    found: dict[bytes, list[bytes]] = {}
    for key, subject, _ in pairs:
        found.setdefault(key, []).append(subject)
    return {key: b"".join(subjects) for key, subjects in found.items()}


def _with_subjects(item: Item, more: bytes) -> Item:
    if not more or item.head.purged or (subjects := united(item.head.subjects, more)) == item.head.subjects:
        return item
    return Item(replace(item.head, subjects=subjects), item.body)


def record_stub(head: Head, erased: set[bytes]) -> Item:
    """A head with no body. It keeps its seqno, so replicas that purge at different times still agree."""
    subjects = b"".join(cause for cause in causes(erased, head) if cause != head.key)
    return Item(replace(head, subjects=subjects, job="", purged=True), None)


def stub_after(ours: Head | None, stub: Item) -> Item:
    """It names nobody whom the stub that it replaces has forgotten, since this replica may have signed for that."""
    if not (ours and ours.purged and ours.number == stub.head.number):
        return stub
    kept = set(unpack(ours.subjects))
    return Item(replace(stub.head, subjects=b"".join(filter(kept.__contains__, unpack(stub.head.subjects)))), stub.body)


def artifact_stub(inside: Surroundings, item: Item, is_awaited: Callable[[bytes], bool] = lambda _: False) -> Item:
    """A job that holds no content if it can be rebuilt, and else its `last_stub`."""
    head, body = item.head, item.body
    if body and can_rebuild(inside, item, lambda parent: inside.has_future(parent) or is_awaited(parent)):
        outline = outline_of(inside.namesakes.noted(head, body))
        return Item(replace(head, job=artifact_detail(body.detail).recipe, purged=True), outline)
    return last_stub(inside, item)


def last_stub(inside: Surroundings, item: Item) -> Item:
    """A head with no body, unless a lost post may come again for its children."""
    head, post = item.head, awaited_post(inside, item)
    sources = for_stub(head.sources, is_erased=inside.lineage.judge(head).is_dead)
    return Item(replace(head, sources=sources, job="", purged=True), placeholder_outline(post) if post else None)


def awaited_post(inside: Surroundings, artifact: Item) -> int:
    """The seqno of its lost post, or 0 if it has none or its name bars that. Until then it stays a parent."""
    body = artifact.body
    superseded_at = artifact_detail(body.detail).superseded_at if body else 0
    return superseded_at if body and superseded_at and not inside.names_erased_person(artifact.head, body) else 0


def can_rebuild(inside: Surroundings, artifact: Item, has_future: Callable[[bytes], bool]) -> bool:
    """A rebuild needs a recipe and a parent. It keeps the artifact's names, which must not tell who was erased."""
    body = artifact.body
    if body is None or not (detail := artifact_detail(body.detail)).recipe:
        return False
    if inside.names_erased_person(artifact.head, body):
        return False
    records = parent_numbers(artifact)
    if not inside.dead_numbers.issuperset(records) or any(has_future(key) for key, _ in detail.artifacts):
        return True
    return any(not last.is_deletion and inside.has_future(last.key) for last in inside.redacted(records).values())
