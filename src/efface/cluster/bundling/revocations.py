"""Lets a node with no majority find out from the recovery bundle which tokens are revoked, and who has left or joined.

No revocation is acknowledged before the bundle has it. So a look that begins after a request has arrived is as good
as a freshness round for judging that request's token, unless the snapshots' place shows that the log went on elsewhere.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable
from copy import copy
from functools import cache
from itertools import chain, starmap

from efface.base.config.settings import Member
from efface.base.environment import Environment
from efface.base.errors import Unavailable
from efface.base.net.rpc import Call
from efface.base.tasks import Signal, attempt, attempt_all, paced
from efface.bundle.recovery_log import gate
from efface.bundle.recovery_log.reading import control_names, control_runs, read
from efface.bundle.recovery_log.runs import whole_tail
from efface.bundle.recovery_log.segments import Run, last_in
from efface.bundle.stores.objects import ArchiveError, ObjectStore
from efface.bundle.succession import ABANDONMENT, LOOK_LASTS_S, POSITION, follow_moves
from efface.bundle.tail import Bundle
from efface.cluster.control import commands as c
from efface.cluster.control.log import Log
from efface.cluster.control.mirrors import Mirrors
from efface.cluster.control.placement import REPLICAS

PATIENCE_S = 3.0
SHORT_LOOK_S = 0.3  # for another node's call, which must not fail for a bundle that hangs
NOTES_S, NOTES_AT_ONCE = 1.0, 8
LOOK_S = 60.0
CANNOT_TELL = (
    "this node reaches neither a majority of the control nodes nor the recovery bundle with the mirrors that it"
    " needs, so it cannot tell whether the token has been revoked. Ask another node, or read this one's log"
)


class IsRevoked(Call[bool]):
    own_node_only = True

    token_id: str


class MayBeAbandoned(Call[bool]):
    """Whether the last look could read no note in the snapshots' place, and so took the bundle's word alone."""

    own_node_only = True


class AllMembers(Call[list[Member]]):
    """Present and former ones, with those that only the bundle knows."""

    own_node_only = True


class Revocations:
    def __init__(self, env: Environment, log: Log, open_store: Callable[[str], ObjectStore]) -> None:
        self._env, self._log, self._open_store = env, log, cache(open_store)
        self._revoked: set[str] = set()  # by entries that this node's log lacked
        self._withdrawn: set[str] = set()
        self._joined: dict[str, Member] = {}
        self._mirror_changes: list[tuple[int, bytes, c.SetMirrors]] = []  # each with its entry's position and link
        self._read: tuple[str, int] = ("", 0)  # a bundle's origin, and how far it has been read
        self._asked = self._answered = 0  # counts of questions
        self._is_known, self._known_at_s = False, -math.inf
        self._home_read_at_s = -math.inf  # as `_known_at_s`, whatever the mirrors did
        self._has_note = False
        self._changed = Signal()
        env.net.handle(IsRevoked, self._answer)
        env.net.handle(MayBeAbandoned, lambda _: log.state.bundle.shared and not self._has_note)
        env.net.handle(AllMembers, self._all_members)

    async def run(self) -> None:
        """One look serves all who asked before it began. It goes on after they have given up, in case it is long."""
        while True:
            if (asked := self._asked) == self._answered:
                await self._changed.wait(60)
                continue
            began_s = self._env.uptime_s()
            self._is_known, self._answered = bool(await attempt(self._look(began_s))), asked
            if self._is_known:
                self._known_at_s = self._home_read_at_s = began_s
            self._changed.notify()

    async def _await_look(self, timeout_s: float) -> None:
        self._asked = question = self._asked + 1
        self._changed.notify()
        await self._changed.until(lambda: self._answered >= question, timeout_s, CANNOT_TELL)

    async def withdraws(self, node: str) -> bool | None:
        """None if the bundle has not been read of late. A look that is too slow for this call serves the next."""
        await attempt(self._await_look(SHORT_LOOK_S))
        if node in self._withdrawn:
            return True
        read_at_s = self._home_read_at_s if self._has_none_to_spare() else self._known_at_s
        return False if self._env.uptime_s() < read_at_s + LOOK_LASTS_S else None

    def _has_none_to_spare(self) -> bool:
        """Then no node can have been removed, since a fourth starts only once the home knows of it (sharing.py)."""
        nodes = self._log.state.nodes
        present = [node for name, node in nodes.items() if name not in self._log.state.admissions.withdrawn]
        has_grown = len(present) > REPLICAS or self._joined.keys() - nodes.keys()
        return not (has_grown or any(node.leaving for node in present))

    async def _answer(self, call: IsRevoked) -> bool:
        await self._await_look(PATIENCE_S)
        if call.token_id in self._revoked or self._log.state.is_removed(call.token_id):
            return True
        if not self._is_known:
            raise Unavailable(CANNOT_TELL)
        return False

    async def _all_members(self, _: AllMembers) -> list[Member]:
        await self._await_look(PATIENCE_S)
        if not self._is_known:
            raise Unavailable(CANNOT_TELL)
        return [*(node.member for node in self._log.state.nodes.values()), *self._joined.values()]

    async def _look(self, began_s: float) -> bool:
        known, noted = self._log.state.bundle, await self._noted_position()
        self._has_note = bool(noted)
        try:
            async with asyncio.timeout(LOOK_S):
                first = Bundle.of(self._env.config, self._open_store(self._env.settings.bundle_path))
                bundle, tail = await follow_moves(first, self._open_store, only_reads=True)
                may_have_missed_sharing = not known.shared and self._log.state.position > 0  # as after a power cut
                if tail is None or tail.is_incoming or (tail.origin != known.origin and not may_have_missed_sharing):
                    return not known.shared
                seen = tail.position
                while True:  # the tail names a mirror before anything is written to it
                    found = await self._runs_in_mirrors(bundle, mirrors := self._mirrors(), seen)
                    tail = await whole_tail(bundle, chain.from_iterable(found.values()), known.generation)
                    after = max(known.holds, self._read[1] if self._read[0] == tail.origin else 0)
                    async for page in bundle.pages(tail, after):
                        self._note(page)
                        self._read = tail.origin, (after := after + len(page))
                    if self._mirrors() == mirrors:
                        break
                noted = max(noted, seen)  # the mirrors were read only from there
        except (ArchiveError, TimeoutError):
            return not known.shared
        self._home_read_at_s = began_s if tail.position >= noted else self._home_read_at_s
        return tail.position >= noted and mirrors.suffice(found)

    def _mirrors(self) -> Mirrors:
        """With the changes that this node has missed. One that seems void may follow a claim or a fork."""
        mirrors = copy(self._log.state.bundle.mirrors)
        for position, link, change in self._mirror_changes:
            if self._log.local_log.link(position) != link or position > self._log.state.position:
                mirrors.apply(change, position)
                if mirrors.changed_at != position:
                    mirrors.read, mirrors.is_settled, mirrors.write_sets = mirrors.read | change.read, False, []
        return mirrors

    async def _runs_in_mirrors(self, bundle: Bundle, mirrors: Mirrors, after: int) -> dict[str, list[Run]]:
        """Those of each mirror that answers, by its mark."""

        async def runs_in(mark: str, place: str) -> list[Run] | None:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(NOTES_S):
                    found = await control_runs([mirror := bundle.at(self._open_store(place))], after)
                    seen = (await gate.read(mirror)).gate
                    # This node has the entry of the new mark, and so all that the old one acknowledged before.
                    is_read = seen and (seen.mirror == mark or mirrors.has_joined_again(mark, seen.mirror))
                    return found.runs if is_read else None
            return None

        answers = await attempt_all(starmap(runs_in, mirrors.read.items()))
        return {mark: runs for mark, runs in zip(mirrors.read, answers, strict=True) if runs is not None}

    async def _noted_position(self) -> int:
        """How far the snapshots' place says that the log has come. The status must not need that place."""
        env, origin, position = self._env, self._log.state.bundle.origin, 0
        with contextlib.suppress(ArchiveError, TimeoutError):
            async with asyncio.timeout(NOTES_S):
                beside = Bundle.of(env.config, self._open_store(env.settings.snapshot_dir))
                for name in POSITION, ABANDONMENT:
                    if (note := await beside.read(name)) and note.origin == origin:
                        position = max(position, note.position)
                latest_first = sorted(await control_names(beside.store, position), key=last_in, reverse=True)
                async for names in paced(latest_first, NOTES_AT_ONCE):
                    async for _, opened in read(beside, [name for name in names if last_in(name) > position]):
                        runs = (run for run in opened.records if isinstance(run, Run) and run.origin == origin)
                        position = max([position, *(run.after for run in runs)])
        return position

    def _note(self, page: list[bytes]) -> None:
        """An entry that this node has applied is left to its state, which may have refused the revocation."""
        for raw in page:
            entry = c.decode(raw)
            self._withdrawn |= {command.node for command in entry.commands if isinstance(command, c.Withdraw)}
            self._joined |= {each.member.name: each.member for each in entry.commands if isinstance(each, c.AddNode)}
            revoked = {command.id for command in entry.commands if isinstance(command, c.RemoveToken)}
            if revoked and self._log.local_log.link(entry.position) != c.link_of(raw):
                self._revoked |= revoked
            for change in (each for each in entry.commands if isinstance(each, c.SetMirrors)):
                self._mirror_changes.append((entry.position, c.link_of(raw), change))
