"""Merges the folders that have been examined, and saves the result as the next snapshot."""

import asyncio
import secrets
from collections import Counter
from collections.abc import Sequence
from itertools import count

import apsw

from efface.base.digests import Digests
from efface.bundle.sealing import new_key
from efface.bundle.stores.objects import TakenOver
from efface.bundle.write_backups import secret_from
from efface.cluster.control import commands as c
from efface.cluster.control.local_log import LocalLog, Tombstones
from efface.cluster.control.state import TERMS_LOST_AT_MOST, ClusterState
from efface.engine.catalog import TERM_SHIFT
from efface.engine.door import Door
from efface.snapshots.archive import Archive
from efface.snapshots.bundle import HEAD, Catalog
from efface.snapshots.folders.examining import Examination
from efface.snapshots.folders.lives import Lives
from efface.snapshots.folders.merging import merge
from efface.snapshots.folders.past import Past
from efface.snapshots.folders.posts import last_posts
from efface.snapshots.folders.reports import vouch
from efface.snapshots.folders.screening import MergedSlice
from efface.snapshots.folders.sources import InFolder, InSnapshot, Source
from efface.snapshots.restore.checking import Findings
from efface.snapshots.restore.remains import Remains
from efface.snapshots.section import Section, Ticket
from efface.snapshots.sites import CONTENT, Site
from efface.snapshots.take import saving


class Gathering:
    def __init__(
        self, examined: Examination, remains: Remains, log: apsw.Connection, base: str, unlogged: list[c.LogSubjects]
    ) -> None:
        """The snapshot `base`, if there is one, is merged with the folders. `log` is a scratch copy of the log."""
        self._copies, self._remains, self._state = examined.copies, remains, remains.state
        self._snapshot = self._state.snapshots.by_id[base] if base else None
        self._base = self._snapshot.number if self._snapshot else 0
        self._restored_at = remains.state.position + len(unlogged) + 1
        self._past = Past(LocalLog(log), Tombstones(log))
        self._restored = _as_restored(remains.state, LocalLog(log), unlogged)
        self._door, self._digests = Door(self._restored, Tombstones(log)), Digests(remains.site.credentials.audit_key)

    async def save(self, drill: Site | None = None) -> tuple[bytes, Findings]:
        """Adds the next snapshot to the archive, or begins a drill's with it. Returns the archive's secret too.

        One write of the head commits it. Even so it counts only with the restore's entry, so this can be repeated.
        Its files are always sealed, so that what a crash leaves of them opens with no key.
        """
        known, number = self._state.snapshots, self._state.snapshots.taken + 1
        archive = await self._claim(drill)
        catalog, site = archive.catalog, archive.site
        is_outdated = bool(catalog.ready) and catalog.version < known.version
        catalog.turn = max(catalog.turn, known.version[0], self._state.position) + 1
        sections = [
            await Section.claim(site, Ticket(catalog.archive, shard, catalog.manifests.get(shard), archive.next_turn()))
            for shard in range(len(self._state.shards))
        ]
        findings = await self.read(sections)
        changes = [await section.finish() for section in sections]
        catalog.manifests = {shard: change.manifest for shard, change in enumerate(changes) if change.manifest}
        catalog.ready = sorted({*catalog.ready, number})
        if is_outdated:  # the new cluster must still see that the head has gone back, and may hold erased keys
            catalog.turn = 0
        await archive.commit()
        for shard, change in enumerate(changes):
            await archive.apply(shard, change)
        return archive.secret, findings

    async def _claim(self, drill: Site | None) -> Archive:
        remains = self._remains
        site = drill or remains.site
        if self._base and not drill:
            archive = await Archive.claim(site, remains.secret, None, None, despite_history=True)
            if archive.catalog.slices:
                await archive.begin(0)  # which converts format 1
        else:
            if drill:
                await site.require_no_history()
            for store in site.stores:
                await store.claim()
            await site.leave_marker(site.new_marker())  # or the new nodes would take the places for empty mount points
            name = self._state.snapshots.archive or remains.catalog.archive or f"{CONTENT}{secrets.token_hex(8)}"
            catalog = Catalog(name, site.credentials, remains.catalog.turn, log=[] if drill else remains.catalog.log)
            catalog.write_backup_secrets = (
                [] if drill else [secret_from(remains.secret), *remains.catalog.write_backup_secrets]
            )
            stored = await site.bundle.get(HEAD)
            archive = Archive(site, new_key(), catalog, stored.tag if stored else None)
        if not drill and await remains.log.read() != remains.tail:  # after the head was read, which a later one writes
            raise TakenOver(site.bundle.place)
        return archive

    async def read(self, into: Sequence[Section] = ()) -> Findings:
        """Merges one tenant at a time, and stages it in these sections, if any."""
        state, counts = self._state, Counter[str]()
        earlier = [await self._remains.section(shard) for shard in range(len(state.shards)) if self._base]
        fresh = count(((state.last_term + TERMS_LOST_AT_MOST - 1) << TERM_SHIFT) + 1)  # the restore skips this term
        posts = await last_posts(self._remains.places, state.bundle.manifests)
        for key, tenant in state.tenants.items():
            if tenant.gone:
                continue
            sources: list[Source] = [InFolder(copy, key) for copy in self._copies if key in copy.tenants]
            if base := self._snapshot:
                sources += [InSnapshot(section, key, base, state) for section in earlier if key in section.slices]
            own = Counter[str]()
            by_shard = await merge(tenant, sources, Lives(self._past, key), fresh)
            vouch(tenant, by_shard, state.losses, self._restored_at, fresh)
            for shard, chosen in by_shard.items():
                merged = MergedSlice(
                    self._restored, self._door, self._digests, key, shard, chosen, posts.get(shard, {})
                )
                await merged.screen()
                own += merged.counts()
                if into:
                    await saving.save(into[shard], state.snapshots.taken + 1, key, merged, base=0)
            counts += own + Counter(tenants=int(bool(own)))
            await asyncio.sleep(0)
        losses = {loss.name: loss for section in earlier for loss in section.losses}
        return Findings(counts, [loss for loss in losses.values() if loss.first <= self._base <= loss.last])


def _as_restored(lost: ClusterState, log: LocalLog, unlogged: list[c.LogSubjects]) -> ClusterState:
    """What the restored cluster's door will go by. The log is brought to the same point."""
    state = ClusterState.decode(lost.encode())
    state.position += 1
    state.losses.reload(range(len(state.shards)), state.position)
    entry = c.Entry(c.FORMAT, state.position, log.tip().link, 0, 0, list(unlogged))
    log.append([(entry, c.encode(entry))])
    for _ in log.index_reached():
        pass
    return state
