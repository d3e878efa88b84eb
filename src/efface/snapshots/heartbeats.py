"""A small object that the snapshot leader rewrites in both places every few seconds.

It shows the leader that it can still write there, and a worker that it has the same storage before it as the leader,
not a copy. It shows `efface restore` that a place is in use, and how new a copy of it is.
"""

import msgspec
from msgspec import Struct

from efface.base.tasks import attempt_all
from efface.bundle.stores.objects import ArchiveError, ObjectStore, Stored, TakenOver
from efface.snapshots.sites import Site

HEARTBEAT_S = 3.0


class LeaderHeartbeat(Struct, frozen=True, order=True):
    turn: int  # the catalog's
    beat: int
    commits: int
    newest: int  # the number of the newest snapshot that is all there

    @property
    def version(self) -> tuple[int, int]:
        return self.turn, self.commits


def name_of(cluster: str) -> str:
    return f"pulses/{cluster}"


async def read(store: ObjectStore, cluster: str) -> LeaderHeartbeat | None:
    return _decode(await store.get(name_of(cluster)))


async def write(site: Site, marker: str, heartbeat: LeaderHeartbeat, is_first: bool) -> None:
    """The first of a turn replaces any, since the head that the turn began with may have been an old one."""

    async def write_to(store: ObjectStore) -> None:
        # Before the marker, so that the swap fails if the place goes meanwhile.
        # A heartbeat would vouch for a mount point.
        stored = await store.get(name_of(site.cluster))
        if await store.get(marker) is None:
            raise ArchiveError(f"{store.place} is empty, or no longer the same storage")
        if not is_first and (last := _decode(stored)) and last.turn > heartbeat.turn:
            raise TakenOver(store.place)
        await store.swap(name_of(site.cluster), msgspec.json.encode(heartbeat), stored.tag if stored else None)

    await write_to(site.bundle)  # first, or a restore would take a bundle that the cluster has just lost for a copy
    await write_to(site.content)


async def is_in(site: Site, least: LeaderHeartbeat) -> bool:
    """Whether both places have this heartbeat or a later one."""
    found = await attempt_all(read(store, site.cluster) for store in site.stores)
    return all(one is not None and one >= least for one in found)


def _decode(stored: Stored | None) -> LeaderHeartbeat | None:
    try:
        return msgspec.json.decode(stored.data, type=LeaderHeartbeat) if stored else None
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None
