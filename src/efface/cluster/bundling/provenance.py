"""Once in each start, a node makes sure that its bundle is no backup that was put back (bundle/backups.py).

Until then it neither serves nor writes the tail, which would make a copy look like the original. A node that has run
on does rewrite it, and so lets the others start.
"""

import asyncio
import contextlib
from collections.abc import Callable
from typing import NoReturn

from efface.base.environment import Environment, Reboot
from efface.base.errors import Unavailable
from efface.base.tasks import Signal, insist
from efface.bundle import backups
from efface.bundle.originals import is_in_place, tail_if_copied
from efface.bundle.recovery_log.runs import whole_tail
from efface.bundle.stores.objects import ObjectStore
from efface.bundle.succession import follow_moves
from efface.bundle.tail import Bundle, Tail
from efface.cluster.bundling.site import Contradicted, Site
from efface.cluster.control import commands as c
from efface.cluster.control.log import Log

FIND_S, EXAMINE_S, ORIGINAL_S = 3.0, 60.0, 10.0
COPIED = "bundle_copied"

OpenStore = Callable[[str], ObjectStore]


class Provenance:
    def __init__(self, env: Environment, log: Log, site: Site) -> None:
        self._env, self._log, self._state, self._site = env, log, log.state, site
        self._is_known = False
        self._adopted: c.BundleAdopted | None = None
        self._seen = Signal()
        self._adoption_at_start: str | None = None  # in the log; None until then
        self._has_seen = False

    def take_word_of_peers(self) -> None:
        """Nodes that have run on have let this one serve, so its log is as current as theirs."""
        self._is_known = True

    async def require_known(self) -> None:
        if self._is_known:
            return
        async with self._site.within(FIND_S):
            bundle, tail = await self._site.find(only_reads=True)
        if tail is None:
            return
        try:
            async with self._site.within(EXAMINE_S):
                await backups.require_original(bundle, self._log.tip.position)
        except backups.PutBack as refusal:
            raise Contradicted(str(refusal)) from None
        self._is_known = True

    def see(self, tail: Tail) -> None:
        has_started_blind, self._has_seen = not self._has_seen and self._adoption_at_start is not None, True
        if has_started_blind and tail.is_unlogged_backup(self._adoption_at_start or ""):
            raise Reboot("the node has started on a backup, and must log that with its start")
        if tail.adoption not in ("", self._state.bundle.adoption):
            self._adopted = c.BundleAdopted(tail.adoption, tail.is_unlogged_backup(self._state.bundle.adoption))
            self._seen.notify()
            self._env.notices.warning(
                COPIED,
                f"started on a copy of the recovery bundle. If the cluster ran on after that copy was made, keep the"
                f" nodes of the original stopped, and {backups.REDO}",
            )

    async def run(self) -> NoReturn:
        """The bundle may come into sight only after the node has started."""
        while True:
            await (self._log.grown if self._adopted else self._seen).wait(60)
            if self._site.booted:
                await self.log_adoption()

    async def log_adoption(self) -> None:
        """That of a backup goes with the node's start, unless the node has run on since before it was put back."""
        if is_start := self._adoption_at_start is None:
            self._adoption_at_start = self._state.bundle.adoption
        if command := self._adopted:
            if is_start and command.is_on_trust:
                self._log.trusted_copy = command
            elif command.adoption != self._state.bundle.adoption:
                await self._log.reach(await insist(lambda: self._log.propose([command])))
            self._adopted = None


async def accept_move(bundle: Bundle, open_store: OpenStore) -> bool:
    """Takes the operator's word that a copy at another path is the latest. False if it is the original."""
    if not (copy := await tail_if_copied(bundle, 0)):
        return False
    if await is_in_place(bundle, copy):
        raise backups.PutBack(bundle)
    if copy.home and await _original_has_erasure(bundle, open_store, copy, (await whole_tail(bundle)).position):
        raise backups.PutBack(bundle, f"is a copy that lacks erasures of the original in {copy.home.place}")
    return await backups.adopt(bundle, copy, is_trusted=False)


async def _original_has_erasure(bundle: Bundle, open_store: OpenStore, copy: Tail, after: int) -> bool:
    """False if the original cannot be read."""
    assert copy.home
    with contextlib.suppress(Unavailable, TimeoutError):
        async with asyncio.timeout(ORIGINAL_S):
            original, tail = await follow_moves(bundle.at(open_store(copy.home.place)), open_store, only_reads=True)
            if tail and tail.origin == copy.origin:
                async for page in original.pages(tail if tail.is_incoming else await whole_tail(original), after):
                    if any(isinstance(one, c.Erase) for raw in page for one in c.decode(raw).commands):
                        return True
    return False
