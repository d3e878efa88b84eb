"""The two places of a cluster's archive, as this node reaches them."""

import asyncio
import contextlib
import hashlib
import secrets
from collections.abc import Awaitable, Callable, Iterable, Mapping
from dataclasses import dataclass
from functools import cache
from typing import Protocol, TypeVar

from efface.base.config import shared
from efface.base.config.layout import Credentials
from efface.base.config.settings import PLACE_KEYS, NodeConfig
from efface.bundle import recovery_records, uses
from efface.bundle.stores.objects import ANCHOR, ArchiveError, Conflict, Full, ObjectStore, TakenOver
from efface.bundle.tail import Bundle
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.state import ClusterState
from efface.snapshots.bundle import HEAD, Head, last_part
from efface.snapshots.format.content import ContentFile

PARALLEL_SLICES = 8
MARKERS = uses.MARKERS
CONTENT = "content-"  # starts the name of the folder that holds an archive's content

_TRIED = "probes/written"
_MARKER = b"efface-marker-1\n"

T = TypeVar("T")
R = TypeVar("R")


class Offload(Protocol):
    """Runs work that would hold up the event loop."""

    def __call__(self, work: Callable[[], T], /) -> Awaitable[T]: ...


@dataclass(frozen=True)
class Site:
    """Where a cluster's archive is, and what does not change about it."""

    content: ObjectStore
    bundle: ObjectStore
    cluster: str
    credentials: Credentials
    operator_key: bytes  # public
    plain: bool
    offload: Offload
    inherits_plain: bool = False

    @property
    def holds_plain(self) -> bool:
        """`plain` says how files are written now. A restore can turn `encrypt` on, and keeps the earlier files."""
        return self.plain or self.inherits_plain

    @property
    def stores(self) -> tuple[ObjectStore, ObjectStore]:
        return self.bundle, self.content

    async def search(self, file: ContentFile, work: Callable[[], T]) -> T:
        """Runs work on a file's index."""
        return work() if file.is_small else await self.offload(work)

    async def head(self) -> tuple[Head | None, str | None]:
        """The bundle's head and its tag, if there is one."""
        if (stored := await self.bundle.get(HEAD)) is None:
            return None, None
        return self.own_head(stored.data), stored.tag

    def own_head(self, data: bytes) -> Head:
        head = Head.decode(data, self.bundle.place)
        if head.cluster != self.cluster:
            raise ArchiveError(f"{self.bundle.place} is the recovery bundle of another cluster")
        return head

    async def require_no_history(self, folder: str = CONTENT) -> None:
        """An old head or recovery manifest holds erased keys, and an old plain file erased text.

        Old sealed files need those.
        """
        for name in HEAD, recovery_records.FOLDER:
            await self.bundle.require_no_history(name)
        if self.holds_plain:
            await self.content.require_no_history(folder)

    async def require_no_expiry(self) -> None:
        """Before the places are given anything. Later the nodes only warn, since erasures and snapshots must go on."""
        for store in self.stores:
            await store.require_no_expiry()

    async def delete_content(self, names: list[str]) -> None:
        """A sealed file that a late write brings back opens with no key."""
        await (self.content.bury if self.holds_plain else self.content.delete)(names)

    def new_marker(self, move: str = "") -> str:
        return f"{MARKERS}/{self.cluster}-{move or secrets.token_hex(8)}"

    def is_own_marker(self, name: str) -> bool:
        return name.startswith(f"{MARKERS}/{self.cluster}-")

    async def leave_marker(self, marker: str, only: ObjectStore | None = None) -> None:
        """Whoever finds it in both places has the archive's own storage before it, and no empty mount point."""
        for store in self.stores if only is None else [only]:
            if await store.get(marker) is None:
                if is_archives := self.is_own_marker(marker):
                    with contextlib.suppress(Conflict):
                        await store.swap(ANCHOR, b"efface-anchor-1\n", None)
                await store.swap(marker, await _marker_of(store) if is_archives else _MARKER, None)

    async def replace_marker(self, marker: str, store: ObjectStore) -> None:
        """Of one that was lost. It does not say that this is the storage in which the first was left."""
        await store.swap(marker, _MARKER, None)

    async def has_marker(self, marker: str) -> bool:
        return all(await for_each(self.stores, lambda store: store.get(marker)))

    async def require_marker(self, marker: str) -> None:
        if not await self.has_marker(marker):
            raise ArchiveError(f"{self.content.place} or {self.bundle.place} is no longer the same storage")

    async def has_tail_in_force(self, config: NodeConfig, state: ClusterState) -> bool:
        """False once a restore or a move has taken the bundle."""
        tail, known = await Bundle.of(config, self.bundle).read(), state.bundle
        return bool(tail and not tail.moved_to and (tail.origin, tail.generation) == (known.origin, known.generation))

    async def try_write(self, marker: str) -> None:
        """Fails or hangs if a place takes no writes. One that is only full, or has another writer, does.

        The bytes are new, since a bucket takes a refused write for done if it finds them there.
        """
        for store in self.stores:
            if await store.get(marker):
                last = await store.get(_TRIED)
                with contextlib.suppress(Full, TakenOver):
                    await store.swap(_TRIED, secrets.token_bytes(16), last.tag if last else None)

    async def is_disowned(self, marker: str) -> bool:
        return any([await store.get(_disowning(marker)) for store in self.stores])


async def _marker_of(store: ObjectStore) -> bytes:
    """It describes the storage by what no copy keeps."""
    anchor, inodes = await store.times(ANCHOR), (await store.identity()).inodes
    traits = " ".join(map(str, (anchor.modified_ns, anchor.made_ns, anchor.place_made_ns, *inodes)))
    return _MARKER + hashlib.sha256(traits.encode()).hexdigest().encode()


async def is_home_of(store: ObjectStore, marker: str) -> bool:
    """Whether the marker was left in this very storage. Those of earlier releases do not say."""
    stored = await store.get(marker)
    return bool(stored and await store.get(ANCHOR) and stored.data == await _marker_of(store))


async def disown(store: ObjectStore, marker: str) -> bool:
    """Tells every restore that the cluster goes on without this marker's bundle. False if the marker is missing."""
    if (is_there := bool(await store.get(marker))) and not await store.get(_disowning(marker)):
        await store.swap(_disowning(marker), b"efface-abandoned-1\n", None)
    return is_there


def _disowning(marker: str) -> str:
    return f"abandoned/{last_part(marker)}"


class Sites:
    """Follows the cluster's settings."""

    def __init__(self, follower: StateFollower, open_store: Callable[[str], ObjectStore]) -> None:
        self._env, self._state, self._open_store = follower.env, follower.state, cache(open_store)

    def at(self, others: Mapping[str, str] | None = None) -> Site:
        """The places that are in force, or with `others` in the stead of some, by the setting's name."""
        config, settings = self._env.config, self._env.settings
        if others:
            settings = shared.in_force(config, {name: getattr(settings, name) for name in PLACE_KEYS} | dict(others))
        return Site(
            self._open_store(settings.snapshot_dir),
            self._open_store(settings.bundle_path),
            config.cluster_id,
            Credentials.of(config),
            config.recovery_public_key,
            not settings.encrypt,
            self._env.disk.run,
            self._state.snapshots.inherits_plain,
        )

    async def require_signed_head(self) -> None:
        """The archive's receipts hold only for the head that was logged with them, and for later ones."""
        place, known = self._env.settings.bundle_path, self._state.snapshots.version
        if self._state.snapshots.marker:
            stored = await self._open_store(place).get(HEAD)  # the snapshots' place need not open on this node
            if stored is None or Head.decode(stored.data, place).version < known:
                raise ArchiveError(f"the head in {place} is lost, or an old copy")


async def for_each(things: Iterable[T], work: Callable[[T], Awaitable[R]]) -> list[R]:
    """Works on a few at a time. After a failure it lets those finish, so that no write is left in flight."""
    waiting, failures, results = iter(things), list[Exception](), list[R]()

    async def lane() -> None:
        try:
            for thing in waiting:
                results.append(await work(thing))
                if failures:
                    break
        except Exception as error:
            failures.append(error)

    await asyncio.gather(*(lane() for _ in range(PARALLEL_SLICES)))
    if failures:
        raise failures[0]
    return results
