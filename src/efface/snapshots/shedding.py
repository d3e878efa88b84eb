"""Frees a full place without writing to it, since opening the archive, a sweep and thinning all begin with a write.

No writer can be shut out then, so this deletes only what no head can ever need again, however late the deletion comes:

- Key files and manifests of earlier turns that the head does not list. No earlier leader can commit any more.
- Those of the head's own turn too, if this node has closed that turn at this very head, with no write of it on its way.
- Content that no kept snapshot shows. Only a snapshot writes content, none ran during the look, and a later one reuses
  only the files of one that is kept.
- The key files of slices that no kept snapshot shows.

The head may go on listing some of these until its shards are thinned, for which there is now room.
"""

import logging
from collections.abc import Awaitable, Callable

from efface.base.tasks import now_s
from efface.bundle.stores.objects import own_names
from efface.cluster.control.follower import StateFollower
from efface.snapshots.bundle import Catalog, SliceName, Turn, content_folder, read_key_file, read_manifest
from efface.snapshots.section import views_shown
from efface.snapshots.sites import Site, Sites, for_each

log = logging.getLogger(__name__)

REST_S = 5.0  # between two looks, each of which lists the whole archive


class Shedding:
    def __init__(self, follower: StateFollower, sites: Sites, secret: Callable[[], Awaitable[bytes]]) -> None:
        self._follower, self._snapshots, self._sites, self._secret = follower, follower.state.snapshots, sites, secret
        self._next_s = float("-inf")
        self.is_due = False  # a write has found a place full
        self.closed_at: tuple[int, int] | None = None  # what `Archive.close` gave for this node's last turn

    async def look(self) -> None:
        snapshots = self._snapshots
        if (
            self.is_due
            and snapshots.marker
            and not (snapshots.taking or snapshots.restoring)
            and now_s() > self._next_s
        ):
            self.is_due = False
            try:
                await self.shed()
            finally:
                self._next_s = now_s() + REST_S

    async def shed(self) -> None:
        """No snapshot may be running when it is called."""
        snapshots, site = self._snapshots, self._sites.at()
        began, kept, version = self._situation(), snapshots.kept, snapshots.version
        content = await own_names(site.content, snapshots.archive)
        keys = await own_names(site.bundle, "keys")
        manifests = await own_names(site.bundle, "manifests")
        head, _ = await site.head()
        if not head or head.moved_to or not await site.has_marker(snapshots.marker):
            return
        catalog = head.catalog(await self._secret())  # which fails once a restored cluster has taken it over
        if catalog.version < version or catalog.archive != snapshots.archive or catalog.slices:
            return
        needed, unshown = await _sort_out(site, catalog, kept, snapshots.outdated_through) if kept else (set(), {*keys})
        needed.update(ref.name for ref in catalog.manifests.values())
        await self._follower.propose()
        if self._situation() != began:
            return
        is_over = Turn(catalog.turn + 1 if catalog.version == self.closed_at else catalog.turn, 0).follows
        content = [name for name in content if name not in needed]
        keys = [name for name in (*keys, *manifests) if name in unshown or (name not in needed and is_over(name))]
        if content or keys:
            log.warning("a place of the snapshots is full, so %d needless files are deleted", len(content) + len(keys))
            await site.delete_content(content)
            await site.bundle.delete(keys)

    def _situation(self) -> object:
        return self._snapshots.taken, self._snapshots.marker, self._sites.at().stores


async def _sort_out(site: Site, catalog: Catalog, kept: list[int], outdated_through: int) -> tuple[set[str], set[str]]:
    """The objects that the kept snapshots need, and the key files of the slices that they do not show."""
    needed, unshown = set[str](), set[str]()

    async def note(shard: int) -> None:
        for tenant, ref in (await read_manifest(site.bundle, catalog.manifests[shard])).items():
            shown = views_shown(ref.views_since, kept, outdated_through)
            (needed if shown else unshown).add(ref.name)
            if len(shown) == len(ref.views_since) and ref.content:
                folder = content_folder(catalog.archive, SliceName(shard, tenant))
                needed.update(f"{folder}/{name}" for name in ref.content)
            elif shown:
                views = (await read_key_file(site.bundle, ref)).views
                needed.update(name for view in views if view.since in shown for name in view.rows)

    await for_each(list(catalog.manifests), note)
    return needed, unshown
