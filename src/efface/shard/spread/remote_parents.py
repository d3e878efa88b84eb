"""What a shard knows of the other shards' records that it cites: a remote record each, whose subjects only grow.

A shard is told the version that each remote record has, and speaks only of the records that differ. A version stands
for its subjects too, so a parent that is known already costs one look-up on each side.
"""

from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from efface.api.schemas import WriteStatus
from efface.base.digests import united
from efface.base.errors import Refused
from efface.base.items import Cascade, Head, Item, Kind, artifact_detail
from efface.base.tasks import attempt_all, paced
from efface.engine.slice import STEP_ITEMS, Slice
from efface.shard import calls
from efface.shard.jobs import changes, states
from efface.shard.replication.primary import Primary
from efface.shard.routing import MOVED, ask_primary, by_shard, learn_of_move
from efface.shard.spread.strays import is_dropped
from efface.shard.spread.stubs import anonymised
from efface.shard.writes.parents import parents_of
from efface.shard.writes.posted_versions import unpacked
from efface.shard.writes.updates import body_of, cascade_in, with_cascade

DESCRIBE_KEYS = 1024

Describer = Callable[[int, list[bytes], list[int]], Awaitable[calls.Described]]  # of a shard, keys and known versions


class RemoteParents:
    """One inquiry of a tenant's other shards. Each record that is alive there gets a current remote record here."""

    def __init__(self, primary: Primary, tenant: bytes) -> None:
        self._primary, self._tenant = primary, tenant
        self.absent: dict[bytes, WriteStatus] = {}  # why a record that was asked for cannot be a parent
        self.unreachable = False

    async def describe(self, keys: Iterable[bytes], settling: bool = False) -> "RemoteParents":
        def describer(shard: int, some: list[bytes], versions: list[int]) -> Awaitable[calls.Described]:
            return ask_primary(self._primary.control, shard, calls.Describe, self._tenant, some, versions, settling)

        if len(self._primary.state.tenants[self._tenant].shards) > 1:
            await self.ask(list(dict.fromkeys(keys)), describer)
        return self

    async def ask(self, keys: list[bytes], describer: Describer) -> list[bytes]:
        """Returns the keys that are this shard's own."""
        shares = by_shard(self._primary.state.tenants[self._tenant], keys)
        own = shares.pop(self._primary.replica.number, [])
        await attempt_all(self._ask_shard(*share, describer) for share in shares.items())
        return own

    async def _ask_shard(self, shard: int, keys: list[bytes], describer: Describer) -> None:
        primary, known = self._primary, self._primary.state.tenants[self._tenant]
        try:
            while keys:
                flipped_at = known.flipped_at
                try:
                    keys = keys[await self._ask_some(shard, keys[:DESCRIBE_KEYS], describer) :]
                except Refused as refusal:
                    if refusal.code != MOVED:
                        raise
                    if all(known.shard_of(key) == shard for key in keys):
                        await learn_of_move(primary.control, known, flipped_at)
                    keys = await self.ask(keys, describer)
                    break
        finally:
            if keys:
                self.absent |= dict.fromkeys(keys, "unavailable")
                self.unreachable = True

    async def _ask_some(self, shard: int, keys: list[bytes], describer: Describer) -> int:
        primary, catalog = self._primary, self._primary.slice(self._tenant).catalog
        versions, numbers = catalog.living(keys)
        heads = [catalog.heads.get(keys[at]) for at in np.flatnonzero(numbers == 0).tolist()]
        dead = {head.key: head.seqno for head in heads if head}
        answer = await describer(shard, keys, versions.tolist())
        if answer.erased:  # perhaps only redacted, which this shard must know before it gives a parent up
            await primary.control.reach(answer.position)
        self.absent |= dict.fromkeys(answer.unknown, "unknown_parent")
        self.absent |= dict.fromkeys(answer.erased, "erased")
        known = dict(zip(keys, versions.tolist(), strict=True)) if answer.changed else {}
        described = (each.head for each in answer.changed)
        if older := {head.key: head.version for head in described if head.version < known.get(head.key, 0)}:
            await _refresh_descendants(primary, self._tenant, older)
        async for sources in paced(answer.changed, 2 * STEP_ITEMS):
            slice_ = primary.slice(self._tenant)
            _merge_sources(primary, slice_, [one for one in sources if not _is_overtaken(slice_, one, known)], dead)
        return answer.used

    def refusals(self, slice_: Slice, records: Sequence[bytes]) -> dict[bytes, WriteStatus]:
        """Those of the records, here or on another shard, that may not be parents, and why."""
        catalog = slice_.catalog
        found = {key: self.absent[key] for key in filter(self.absent.__contains__, records)} if self.absent else {}
        for at in np.flatnonzero(catalog.living(records)[1] == 0).tolist():
            head = catalog.heads.get(key := records[at])
            is_erased = head and catalog.is_dead(head) and not is_dropped(head)
            found[key] = "erased" if is_erased else found.get(key, "unknown_parent")
        for key in catalog.deleted_among(records):
            found.setdefault(key, "unknown_parent")
        return found


async def _refresh_descendants(primary: Primary, tenant: bytes, records: dict[bytes, int]) -> None:
    """The records have gone back to these versions in a loss, so their artifacts may tell of ones that are gone.

    This is committed before the remote records go back too, after which nothing would show it.
    """
    catalog = primary.slice(tenant).catalog
    numbers = catalog.living(records)[1]
    reached = catalog.parents_first(sorted(catalog.lineage.reached(numbers[numbers != 0])))
    doubted = set(reached)

    def unless_posted_before(slice_: Slice, artifact: Item) -> Item | None:
        body, heads = body_of(artifact), slice_.catalog.heads
        parents, artifacts = parents_of(slice_.catalog, artifact, body)
        read = unpacked(parents, artifact_detail(body.detail).posted_over)
        is_later = read is None or any(read.get(key, 0) > version for key, version in records.items())
        if is_later or any(key in doubted or heads[key].version != version for key, version in artifacts):
            return states.to_refresh(slice_, artifact)
        doubted.remove(artifact.head.key)
        return None

    await changes.change_all(primary, tenant, reached, unless_posted_before)


def _is_overtaken(slice_: Slice, source: Item, known: Mapping[bytes, int]) -> bool:
    """Whether a quicker answer has told of a later cascade. Its sweep may be over, so the record must not come back."""
    own = slice_.catalog.alive(source.head.key)
    if not own or own.version <= source.head.version or own.version == known[own.key]:
        return False
    cascade = cascade_in(slice_.stored(own.key))
    return cascade is not None and cascade.version > source.head.version


def _merge_sources(primary: Primary, slice_: Slice, sources: Iterable[Item], dead: Mapping[bytes, int]) -> None:
    """The sources are a shard's answer, and `dead` has the seqnos of those that were dead before it was asked.

    A remote record may outlive its record in a restore, since the first shard is saved last. That then comes back,
    unless anything has been said of it since: the answer might lack a subject. It gets a new number: what was made from
    the dead one may not be purged yet, and would be alive again at the next load.

    A record that an old disk has left here gives way once its owner has one, or its artifacts would miss new subjects.
    """
    catalog, tenant = slice_.catalog, primary.state.tenants[slice_.tenant]
    seqno, last_number = primary.last_seqno(slice_), primary.last_number(slice_)
    changed: list[Item] = []
    new: list[Item] = []
    for source in sources:
        key, version, subjects = source.head.key, source.head.version, source.head.subjects
        old = catalog.heads.get(key)
        is_stray = old and old.kind is Kind.RECORD and tenant.writer_of(key) not in (None, slice_.shard)
        if old and old.kind is not Kind.REMOTE_RECORD and not is_stray:
            continue
        if old is None or catalog.is_dead(old) or not old.number:
            if source.head.deleted or (old and dead.get(key) != old.seqno):  # nothing here descends from the marker
                continue
            number = last_number = last_number + 1
            group = new
            if cascade := cascade_in(source):
                source = with_cascade(source, cascade._replace(is_unswept=False))
        else:
            number, subjects, group = old.number, united(old.subjects, subjects), changed
            if (version, subjects, Kind.REMOTE_RECORD) == (old.version, old.subjects, old.kind):
                continue
            source = _with_own_cascade(slice_, old, source)
        seqno += 1
        group.append(Item(replace(source.head, seqno=seqno, number=number, subjects=subjects), source.body))
    primary.put(slice_, sorted([*changed, *anonymised(slice_, new)], key=lambda item: item.head.seqno))


def _with_own_cascade(slice_: Slice, old: Head, source: Item) -> Item:
    """Each shard sweeps once for each such deletion, whatever the record's own has done (jobs/cascading.py)."""
    told, unswept = cascade_in(source), old.key in (slice_.catalog.cascades or ())
    own = cascade_in(slice_.stored(old.key)) if told or unswept or source.head.version < old.version else None
    if told and not (own and own.version >= told.version):
        return with_cascade(source, Cascade(told.version))
    return with_cascade(source, own._replace(is_untold=False)) if own else source
