"""Finds out which records an erasure has reached, since a stored row may be older than the subject that was erased.

The log has every record that a replica's purge took (`Targets.reached`), and the subjects of those that a restore or a
lost shard has taken away. The replicas say which tombstone took which record, for the certificates' counts. The purge
and the verifier each ask for themselves.
"""

from collections import defaultdict
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial

import numpy as np

from efface.base.digests import DIGEST_BYTES, unpack
from efface.base.errors import Refused, Unavailable
from efface.base.gains import ABOVE_ALL, gain_key, seqno_in
from efface.base.items import Head, Kind, has_words
from efface.base.tasks import paced
from efface.bundle.copies import Damaged
from efface.cluster.control import local_log
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.reloads import is_lost
from efface.cluster.control.upgrade import erased_before_upgrade
from efface.engine.old_meta import has_old_meta
from efface.shard.routing import MOVED, across_moves
from efface.snapshots import calls
from efface.snapshots.dispatch import Waiting
from efface.snapshots.format import content
from efface.snapshots.format.content import ContentFile, Index
from efface.snapshots.section import Section
from efface.snapshots.sites import Site

ASK_S = 20.0
TOMBSTONES_A_CALL = 1024
SUBJECTS_A_STEP = 64
RECORDS_A_STEP = 8192

_Causes = defaultdict[bytes, list[bytes]]


@dataclass(frozen=True)
class Erased:
    tombstones: frozenset[bytes]  # those of the tenant that the archive has not been purged of
    records: Mapping[bytes, Sequence[bytes]]  # the keys that they have reached, with the tombstones known to have
    gone_artifacts: bytes  # the keys of the tenant's dead artifacts that will not be rebuilt
    old_meta: bool = False  # whether the `meta` that release 0.2.0 has kept through a rebuild counts as erased
    gains: Mapping[bytes, int] = field(default_factory=dict)  # by an artifact's gain key, the last seqno (gained.py)

    @property
    def size(self) -> int:
        return len(self.tombstones) + len(self.records) + len(self.gone_artifacts) // DIGEST_BYTES


class Reach:
    def __init__(self, follower: StateFollower) -> None:
        self._follower, self._env, self._state = follower, follower.env, follower.state
        self.logged = local_log.Tombstones(self._env.open_database(local_log.DATABASE))

    async def of_all(
        self, site: Site, brief: calls.Brief, targets: Mapping[bytes, calls.Targets]
    ) -> Callable[[bytes], Awaitable[Erased]]:
        """Gives each tenant's, once. The replica is asked in one go for those whose records have never moved."""
        tenants, position = self._state.tenants, self._state.position
        unmoved = {tenant: its.tombstones for tenant, its in targets.items() if not tenants[tenant].flipped_at}
        known = {tenant: _Causes(list) for tenant in unmoved}
        try:
            await self._ask(brief.replica, brief.ticket.shard, position, unmoved, known)
        except Refused as refusal:
            if refusal.code != MOVED:
                raise
            known = {}
        return lambda tenant: self._of(site, brief, tenant, targets[tenant], known.pop(tenant, None))

    async def _of(
        self, site: Site, brief: calls.Brief, tenant: bytes, targets: calls.Targets, causes: _Causes | None
    ) -> Erased:
        known, own = self._state.tenants[tenant], brief.ticket.shard
        slots = await _slots_of_records(await Section.read(site, brief.ticket), tenant) if known.flipped_at else None
        lost = self._lost_shards(known.shards) if known.flipped_at else set()

        async def ask_owners() -> _Causes:
            """A record that has moved since it was saved may have gained the subject on its new shard."""
            position, asked, causes = self._state.position, {tenant: targets.tombstones}, {tenant: _Causes(list)}
            owners = known.shards if slots is None else map(known.shard_of, slots)
            for shard in sorted(set(owners) - {own} - lost) if known.flipped_at else ():
                if shard not in targets.signed:
                    raise Waiting(f"shard {shard} has yet to sign")
                try:
                    await self._ask(targets.signed[shard], shard, position, asked, causes)
                except Unavailable as failure:
                    raise Waiting(f"shard {shard} has not said which records were erased") from failure
            await self._ask(brief.replica, own, position, asked, causes)
            return causes[tenant]

        if causes is None or known.flipped_at:
            causes = await across_moves(self._follower, known, ask_owners)
        if known.gone:
            raise Unavailable("the tenant has been erased meanwhile, so its replicas know no records")
        if lost_at := self._state.position if lost else self._state.losses.latest_at:
            async for subjects in paced(unpack(targets.tombstones), SUBJECTS_A_STEP):
                for record, subject, _ in self.logged.records(subjects, lost_at):
                    causes[record].append(subject)
        async for records in paced(unpack(targets.reached), RECORDS_A_STEP):
            causes |= {record: [] for record in records if record not in causes}
        old_meta = bool(erased_before_upgrade(self._state, tenant))
        gains = await self._gains(targets.tombstones)
        gains = gains if own == known.shards[0] else dict.fromkeys(gains, ABOVE_ALL)
        return Erased(frozenset(unpack(targets.tombstones)), causes, targets.gone_artifacts, old_meta, gains)

    async def _gains(self, tombstones: bytes) -> dict[bytes, int]:
        """The keys of records that have gained them are among these, and match no artifact."""
        gains = dict[bytes, int]()
        async for subjects in paced(unpack(tombstones), SUBJECTS_A_STEP):
            for key, _, _ in self.logged.records(subjects, self._state.position):
                gains[gain_key(key)] = max(seqno_in(key), gains.get(gain_key(key), 0))
        return gains

    def _lost_shards(self, shards: Sequence[int]) -> set[int]:
        """Those that are no longer waited for, since other tenants would wait too. The log answers for them."""
        state, evict_after_s = self._state, self._env.settings.evict_after_s
        absences = state.absences
        gone = [node for node, mark in absences.marks.items() if mark.away_s >= absences.limit_s(node, evict_after_s)]
        return {shard for shard in shards if is_lost(state, shard, gone) and shard not in state.upgrade.unlogged_shards}

    async def _ask(
        self, node: str, shard: int, position: int, tombstones: dict[bytes, bytes], causes: dict[bytes, _Causes]
    ) -> None:
        """Both are by tenant."""
        cursors = {tenant: (0, 0) for tenant, its in tombstones.items() if its}  # a place in those, and a bucket
        while cursors:
            asked, room = dict[bytes, tuple[bytes, int]](), TOMBSTONES_A_CALL * DIGEST_BYTES
            for tenant, (at, bucket) in cursors.items():
                asked[tenant] = (some := tombstones[tenant][at : at + room]), bucket
                if not (room := room - len(some)):
                    break
            call = calls.ListErased(shard, position, asked)
            pages = await self._env.net.call(self._env.store_of(node, shard), call, ASK_S)
            if (
                sum(len(keys) for page in pages.values() for keys in page.records.values())
                < RECORDS_A_STEP * DIGEST_BYTES
            ):
                _note(pages, causes)
            else:
                await self._env.disk.run(partial(_note, pages, causes))
            for tenant, page in pages.items():
                cursors[tenant] = (at := cursors[tenant][0] + page.finished * DIGEST_BYTES), page.next_bucket
                if at == len(tombstones[tenant]):
                    del cursors[tenant]


async def rows_with_old_meta(site: Site, file: ContentFile, index: Index) -> list[int]:
    """Only that release's files list `metas`. Each is an artifact's own row, or the outline that follows it."""
    held, outlines = file.tree.held(), set(index.outlines)
    if not (own_rows := {row: row - (row in outlines) for row in index.metas if held[row]}):
        return []
    data, keys = await content.read(site.content, file), content.digests(index.keys)
    items = filter(None, content.unpack(file, data, np.isin(np.arange(len(keys)), list(own_rows.values()))))
    sound = await site.offload(lambda: {item.head.key for item in items if has_words(item) and not has_old_meta(item)})
    return [row for rows in own_rows.items() if keys[rows[0]] not in sound for row in set(rows)]


def _note(pages: dict[bytes, calls.ErasedPage], causes: dict[bytes, _Causes]) -> None:
    for tenant, page in pages.items():
        for tombstone, keys in page.records.items():
            for key in content.digests(keys):
                causes[tenant][key].append(tombstone)


async def _slots_of_records(section: Section, tenant: bytes) -> set[bytes] | None:
    """Of the records that the slice's files can still give, whether or not a snapshot shows them. None if unknown."""
    site, slots = section.site, set[bytes]()
    for file in (await section.key_file(tenant)).files:
        if not file.artifacts:
            try:
                slots |= await site.offload(partial(_slots, file, await content.read_heads(site.content, file)))
            except Damaged:
                return None
    return slots


def _slots(file: ContentFile, heads: list[Head]) -> set[bytes]:
    """A slot is the first two bytes of a key."""
    rows = zip(heads, file.tree.held().tolist(), strict=True)
    return {head.key[:2] for head, is_held in rows if is_held and head.kind is Kind.RECORD and not head.purged}
