"""Finds out whether the nodes share a bundle. No setting can say: one path may be one folder, or one on each machine.

So a node begins an empty bundle, and asks the other control nodes whether they find it. From then on a bundle that is
missing is a fault, and never a reason to go on without. Only a new node that has never seen it is one, and on several
machines only if the operator has said so (`require_bundle`). Else the cluster takes no data, or the node stays out.
"""

import asyncio
import os
from typing import NoReturn

from efface.base.config.places import DOES_NOT_JOIN
from efface.base.config.settings import Settings
from efface.base.config.voters import MOST_VOTERS
from efface.base.environment import Environment
from efface.base.errors import Unavailable
from efface.base.net.rpc import Address
from efface.base.tasks import attempt, attempt_all, insist, now_s
from efface.bundle.stores.objects import ArchiveError, Conflict, own_names
from efface.bundle.tail import PARTS, Bundle, Tail, new_origin
from efface.cluster.bundling import calls
from efface.cluster.bundling.site import Site
from efface.cluster.control import commands as c
from efface.cluster.control.bundle import sharers
from efface.cluster.control.log import Log
from efface.cluster.control.model import majority

ASK_S = 2.0
TURN_S = 1.0  # each control node leaves it to those before it for this long
AGAIN_S = 10.0
UNSHARED, KEPT_OUT = "bundle_unshared", "kept_out"
SHARE = "Give the cluster places that every machine sees, with `efface snapshot move`"
OR_DO_WITHOUT = f"{SHARE}, or do without backups and the bundle's checks: `efface settings require_bundle=false`"


class Sharing:
    def __init__(self, env: Environment, log: Log, site: Site) -> None:
        self._env, self._log, self._state, self._site = env, log, log.state, site
        self.trouble = ""
        env.net.handle(calls.SeesBundle, self._sees)

    async def run(self) -> NoReturn:
        state, me, since_s = self._state, self._env.node, now_s()
        while True:
            urgent = state.needs_bundle and not state.bundle.shared
            await (self._log.grown.wait(0.1) if urgent else asyncio.sleep(TURN_S))
            unseen = [node for node in sharers(state) if node not in state.bundle.seen_by]
            if state.bundle.shared:
                self.trouble = ""
                self._env.notices.clear(UNSHARED)
            if me not in state.usable_voters or not self._site.booted or not unseen:
                since_s = now_s()
            elif now_s() >= since_s + TURN_S * state.usable_voters.index(me) + AGAIN_S * (not urgent):
                await attempt(self._welcome(unseen) if state.bundle.shared else self._try_to_share())
                await asyncio.sleep(TURN_S * bool(self.trouble))
                since_s = now_s()

    async def join(self) -> None:
        """Returns once this node may log its start. Before a new node's first, no data or vote has passed to it."""
        env = self._env
        if self._has_joined or any(member.name == env.node for member in env.config.founders):
            return
        await insist(lambda: self._decide([]))  # what follows must not go by an old part of the log
        while not await attempt(self._may_join()):
            await asyncio.sleep(TURN_S)
        env.notices.clear(KEPT_OUT)

    @property
    def _has_joined(self) -> bool:
        return (node := self._state.nodes.get(self._env.node)) is not None and node.started

    async def _decide(self, commands: list[c.Command]) -> None:
        await self._log.reach(await self._log.propose(commands))

    async def _may_join(self) -> bool:
        env, state, known = self._env, self._state, self._state.bundle
        if (node := state.nodes.get(env.node)) is None:
            return False
        if node.started or (state.size >= MOST_VOTERS and node.replaces not in state.control):  # it gets no vote
            return True
        unseen, reason = "the recovery bundle", "the nodes share none"
        if known.shared:
            try:
                async with self._site.within(AGAIN_S):
                    sees_bundle = await self._sees(calls.SeesBundle(known.origin))
                reason = f"it is missing from {env.settings.bundle_path}"
                if sees_bundle:
                    unseen, reason = "the snapshots", f"they are missing from {env.settings.snapshot_dir}"
                    if await self._sees_snapshots():
                        return True
            except Unavailable as failure:
                reason = str(failure)
        if state.snapshots.marker or self._must_share():
            cure = SHARE if state.snapshots.marker else OR_DO_WITHOUT
            env.notices.problem(KEPT_OUT, f"{DOES_NOT_JOIN} {unseen} ({reason}). {cure}")
            return False
        if known.shared and state.size == 1:  # the only node that sees it may be about to leave
            await self._decide([c.ShareBundle(known.decided_at, "", ())])
            return False
        return True

    async def _sees_snapshots(self) -> bool:
        """Every erasure waits for a control node that does. A restored cluster has yet to leave its marker."""
        snapshots, place = self._state.snapshots, self._env.settings.snapshot_dir
        if not snapshots.marker or snapshots.restoring:
            return True
        async with self._site.within(AGAIN_S, place):
            return await self._site.open_store(place).get(snapshots.marker) is not None

    def _must_share(self) -> bool:
        nodes, me = self._state.nodes, self._env.node
        machines = {nodes[name].member.machine for name in (*self._state.members, me)}
        return self._env.settings.require_bundle and len(machines) > 1

    async def _try_to_share(self) -> None:
        env, state = self._env, self._state
        decided_at, marker = state.bundle.decided_at, state.snapshots.marker
        try:
            async with self._site.within(AGAIN_S):
                bundle, tail = await self._begin(marker)
        except Conflict:
            return
        except ArchiveError as failure:
            self.trouble = str(failure)
            if not marker and self._may_be_local():
                await self._do_without(decided_at, self.trouble)
            else:
                env.notices.problem(UNSHARED, f"cannot begin the recovery bundle: {failure}")
            return
        seen, blind = await self._ask(asked := list(sharers(state)), tail.origin)
        enough = majority(max(len(state.control), len(asked)))
        if marker or (not blind and len(seen) >= enough):  # snapshots have shown it already
            commands: list[c.Command] = [c.ShareBundle(decided_at, tail.origin, seen)]
            if state.snapshots.kept and not state.snapshots.taking and env.settings.snapshot_interval_s:
                # Subjects that were added until now, as by an earlier release, are in no log and perhaps no snapshot.
                commands.append(c.TakeSnapshot(f"auto-{state.snapshots.taken + 1}", env.wall_ms(), None))
            await self._log.propose(commands)
        elif blind:
            await self._do_without(decided_at, f"{', '.join(blind)} cannot see what it wrote to {bundle.store.place}")
            await self._empty(bundle, tail)

    async def _begin(self, marker: str) -> tuple[Bundle, Tail]:
        bundle, tail = await self._site.find()
        if tail is None and marker and not await bundle.store.get(marker):  # a mount point with nothing mounted
            raise ArchiveError(f"the snapshots' keys are missing from {bundle.store.place}")
        if tail is None and (head := await bundle.store.get("head")) and bundle.cluster.encode() not in head.data:
            raise ArchiveError(f"{bundle.store.place} is the recovery bundle of another cluster")  # in an older format
        if tail and not self._state.bundle.decided_at and not marker and not await self._site.contains(bundle, tail):
            raise ArchiveError(f"{bundle.store.place} shows that this cluster has been founded before")
        return bundle, tail or await bundle.swap(Tail(new_origin(), self._state.bundle.generation))

    def _may_be_local(self) -> bool:
        """On separate machines, nobody has asked for a bundle unless its place was given."""
        config = self._env.config
        default = os.path.normpath(config.folder / Settings().bundle_path)
        return not config.me.is_loopback and self._env.settings.bundle_path == default

    async def _do_without(self, decided_at: int, reason: str) -> None:
        if not decided_at and self._must_share():
            self.trouble = f"the nodes share none ({reason}). {OR_DO_WITHOUT}"
            self._env.notices.problem(UNSHARED, f"it takes no data without a recovery bundle, and {self.trouble}")
            return
        self._env.notices.warning(
            UNSHARED,
            f"the nodes share no recovery bundle ({reason}), so nothing outside them can tell that their disks are"
            " old, and a power cut of all needs more than a bare majority back",
        )
        if self._state.bundle.shared or not decided_at:
            await self._log.propose([c.ShareBundle(decided_at, "", ())])

    async def _empty(self, bundle: Bundle, tail: Tail) -> None:
        """A copy that nobody keeps up to date must not vouch for any disk."""
        if tail.position and await self._site.contains(bundle, tail) and not self._state.needs_bundle:
            names = await own_names(bundle.store, PARTS)
            await bundle.swap(Tail(new_origin(), tail.generation, tag=tail.tag))
            await bundle.store.delete(names)

    async def _welcome(self, unseen: list[str]) -> None:
        known = self._state.bundle
        decided_at, origin, seen_by = known.decided_at, known.origin, known.seen_by
        seen, blind = await self._ask(list(dict.fromkeys([self._env.node, *unseen])), origin)
        if self._env.node not in seen:
            return
        if blind and not self._state.snapshots.marker and not self._must_share():
            await self._do_without(decided_at, f"{', '.join(blind)} cannot see it")
        elif set(seen) - set(seen_by):
            await self._log.propose([c.ShareBundle(decided_at, origin, tuple(dict.fromkeys(seen_by + seen)))])

    async def _ask(self, nodes: list[str], origin: str) -> tuple[tuple[str, ...], list[str]]:
        """Those that see it, and those that surely do not."""
        asked = (self._env.net.call(Address(node, "log"), calls.SeesBundle(origin), ASK_S) for node in nodes)
        answers = dict(zip(nodes, await attempt_all(asked), strict=True))
        return tuple(node for node in nodes if answers[node]), [node for node in nodes if answers[node] is False]

    async def _sees(self, call: calls.SeesBundle) -> bool:
        tail = (await self._site.find())[1]
        return tail is not None and tail.origin == call.origin
