"""Bugs to plant in the product, each with the checks that should catch it. They are patched into a forked process."""

from collections.abc import Callable
from typing import Any, NamedTuple
from unittest import mock

from msgspec.structs import replace

from efface.base.read_index import ReadIndex
from efface.cluster.control.state import ClusterState
from efface.cluster.keys.keeper import Keeper
from efface.engine.door import Door
from efface.engine.lineage.graph import LineageGraph
from efface.engine.search import SearchView
from efface.engine.storage.segment import Segment
from efface.erasure import custody
from efface.erasure.queries import StatusQueries
from efface.gate.freshness import Freshness
from efface.server.access import Access
from efface.server.cache import ResultCache
from efface.server.erasing import Erasing
from efface.shard.replica import Replica
from efface.shard.writes.fence import Fence


class Bug(NamedTuple):
    plant: Callable[[], None]
    checks: tuple[str, ...]
    faults: tuple[str, ...] = ()  # the only ones that can show it, if few schedules draw them


def _replace(owner: object, name: str, broken: object) -> None:
    """Raises if the product no longer has that name."""
    mock.patch.object(owner, name, broken).start()


def _stale_gate() -> None:
    when_fresh = Freshness.when_fresh

    def at_once(self: Freshness, callback: Callable[[ReadIndex | None], None], *how: bool, **named: bool) -> None:
        when_fresh(self, callback if self.succeeded_s is None else lambda _: None, *how, **named)
        if self.succeeded_s is not None:
            callback(ReadIndex(0))

    _replace(Freshness, "when_fresh", at_once)


def _ungated_cache() -> None:
    def get(self: ResultCache, view: SearchView, query: bytes) -> bytes | None:
        entry = self._young.get(view.key, {}).get(query)
        return entry.hits if entry and self._now_s() - entry.made_s < 2 else None

    _replace(ResultCache, "get", get)
    _replace(ResultCache, "drop", lambda *_: None)
    _replace(ResultCache, "tenants", lambda *_: [])


def _skipped_door() -> None:
    _replace(Door, "tombstones", lambda *_: set())


def _missed_nested_summary() -> None:
    _replace(LineageGraph, "current", lambda *_: None)


def _acknowledgement_before_fsync() -> None:
    sync = Replica.sync

    async def only_on_the_primary(self: Replica, *arguments: Any) -> None:
        if self.shard.primary == self.env.node:
            await sync(self, *arguments)

    _replace(Replica, "sync", only_on_the_primary)


def _status_that_goes_back() -> None:
    """Each node answers from however much of the log it has."""
    answer = StatusQueries._answer

    def unannounced(self: StatusQueries, kind: Any, read: Any) -> None:
        answer(self, kind, read)
        self._env.net.handle(kind, read)

    _replace(StatusQueries, "_answer", unannounced)
    _replace(Erasing, "_asker", lambda self, grant, tenant=None: (0, None))


def _unshredded_frames() -> None:
    """Verification is blinded too, or it would hold completion up."""

    async def nothing(*_: object) -> None:
        pass

    _replace(Segment, "zero", lambda *_: 0)
    _replace(custody, "first_leftovers", nothing)
    _replace(custody, "find_leftovers", nothing)


def _shares_kept() -> None:
    sweep = Keeper._sweep

    async def only_say_so(self: Keeper) -> None:
        self._secrets.clear()
        await sweep(self)

    _replace(Keeper, "_sweep", only_say_so)


def _key_kept_on_a_new_disk() -> None:
    restarted = ClusterState._restarted
    _replace(ClusterState, "_restarted", lambda self, command: restarted(self, replace(command, stray_key=False)))


def _no_fence() -> None:
    _replace(Fence, "refuses", lambda *_: False)


def _remembered_grants() -> None:
    follow = Access._follow_tokens

    def forget_nothing(self: Access, entry: Any, command: Any) -> None:
        grants = dict(self._grants)
        follow(self, entry, command)
        self._grants = grants

    _replace(Access, "_follow_tokens", forget_nothing)


BUGS = {
    "a revoked token that is remembered": Bug(_remembered_grants, ("token",)),
    "a stale gate": Bug(_stale_gate, ("leak", "door", "status", "lost write")),
    "an ungated cache": Bug(_ungated_cache, ("leak",)),
    "no fence for late writes": Bug(_no_fence, ("late write",)),
    "a skipped door": Bug(_skipped_door, ("door", "leak", "remains", "verification")),
    "a missed nested summary": Bug(_missed_nested_summary, ("leak", "door", "remains")),
    "an acknowledgement before fsync": Bug(_acknowledgement_before_fsync, ("durability",)),
    "a status that goes back": Bug(_status_that_goes_back, ("status",)),
    "frames that are not shredded": Bug(_unshredded_frames, ("remains",)),
    "shares that are not destroyed": Bug(_shares_kept, ("revocation",)),
    "a key that is kept on a new disk": Bug(_key_kept_on_a_new_disk, ("taken out",), ("empty_disk", "old_disk")),
}
