"""Finds out whether the nodes share a bundle. No setting can say: one path may be one folder, or one on each machine.

So a node begins an empty bundle, and asks the other control nodes whether they find it. Until they do, the cluster
serves only the operator. From then on a bundle that is missing is a fault, and a new node that lacks it stays out.
"""

import asyncio
from typing import NoReturn

from efface.base.config.places import DOES_NOT_JOIN
from efface.base.config.voters import MOST_VOTERS
from efface.base.environment import Environment
from efface.base.errors import Unavailable
from efface.base.net.rpc import Address
from efface.base.tasks import attempt, attempt_all, insist, now_s, to_tick_s
from efface.bundle import founding, recovery_records
from efface.bundle.stores.objects import ArchiveError, Conflict
from efface.bundle.tail import Bundle, Tail, new_origin
from efface.bundle.uses import require_no_mirror
from efface.cluster.bundling import calls
from efface.cluster.bundling.site import Site
from efface.cluster.control import commands as c
from efface.cluster.control.bundle import sharers
from efface.cluster.control.log import Log
from efface.cluster.control.model import majority
from efface.cluster.control.placement import REPLICAS
from efface.cluster.control.write_backups import kept_waiting

ASK_S = 2.0
TURN_S = 1.0  # each control node leaves it to those before it for this long
LOOK_S = 10.0
UNSHARED, KEPT_OUT = "bundle_unshared", "kept_out"
NO_TENANTS = "it serves no tenant"
SHARE = "Give the cluster places that every machine sees, with `efface snapshot move`"


class Sharing:
    def __init__(self, env: Environment, log: Log, site: Site) -> None:
        self._env, self._log, self._state, self._site = env, log, log.state, site
        self.trouble = ""
        self._added_by = 0  # a position of the log that has this node
        env.net.handle(calls.SeesBundle, self._sees)

    async def run(self) -> NoReturn:
        state, me, since_s = self._state, self._env.node, now_s()
        while True:
            await (asyncio.sleep(to_tick_s(TURN_S)) if state.bundle.shared else self._log.grown.wait(0.1))
            if state.bundle.shared:
                self.trouble = ""
                self._env.notices.clear(UNSHARED)
            if me not in state.usable_voters or not self._site.booted or state.bundle.shared:
                since_s = now_s()
            elif now_s() >= since_s + TURN_S * state.usable_voters.index(me):
                await attempt(self._try_to_share())
                await asyncio.sleep(TURN_S * bool(self.trouble))
                since_s = now_s()

    async def join(self) -> None:
        """Returns once this node may log its start. Before a new node's first, no data or vote has passed to it."""
        env = self._env
        if self._has_joined or any(member.name == env.node for member in env.config.founders):
            return
        await insist(self._catch_up)  # what follows must not go by an old part of the log
        while not (await attempt(self._may_join()) and await attempt(self._is_known_at_home())):
            await asyncio.sleep(TURN_S)
        env.notices.clear(KEPT_OUT)

    @property
    def _has_joined(self) -> bool:
        return (node := self._state.nodes.get(self._env.node)) is not None and node.started

    async def _catch_up(self) -> None:
        await self._log.reach(await self._log.propose([]))

    async def _may_join(self) -> bool:
        env, state, known = self._env, self._state, self._state.bundle
        if (node := state.nodes.get(env.node)) is None:
            return False
        if env.node in kept_waiting(state):
            return False
        if node.started or (state.size >= MOST_VOTERS and node.replaces not in state.control):  # it gets no vote
            return True
        unseen, reason = "the recovery bundle", "the nodes share none"
        if known.shared:
            try:
                async with self._site.within(LOOK_S):
                    sees_bundle = await self._sees(calls.SeesBundle(known.origin))
                reason = f"it is missing from {env.settings.bundle_path}"
                if sees_bundle:
                    unseen, reason = "the snapshots", f"they are missing from {env.settings.snapshot_dir}"
                    if await self._sees_snapshots():
                        return True
            except Unavailable as failure:
                reason = str(failure)
        env.notices.problem(KEPT_OUT, f"{DOES_NOT_JOIN} {unseen} ({reason}). {SHARE}")
        return False

    async def _is_known_at_home(self) -> bool:
        """No node of three can be removed before a fourth has started. So the home alone can rule that out."""
        if not self._state.bundle.mirrors.read or self._state.size > REPLICAS or self._has_joined:
            return True
        self._added_by = self._added_by or self._state.position
        async with self._site.within(LOOK_S):
            tail = (await self._site.find())[1]
        return tail is not None and tail.position >= self._added_by

    async def _sees_snapshots(self) -> bool:
        """Every erasure waits for a control node that does. A restored cluster has yet to leave its marker."""
        snapshots, place = self._state.snapshots, self._env.settings.snapshot_dir
        if not snapshots.marker or snapshots.restoring:
            return True
        async with self._site.within(LOOK_S, place):
            return await self._site.open_store(place).get(snapshots.marker) is not None

    async def _try_to_share(self) -> None:
        env, state = self._env, self._state
        decided_at, marker = state.bundle.decided_at, state.snapshots.marker
        try:
            async with self._site.within(LOOK_S):
                bundle, tail = await self._begin(marker)
        except Conflict:
            return
        except ArchiveError as failure:
            self.trouble = str(failure)
            env.notices.problem(
                UNSHARED, f"{NO_TENANTS}, since it cannot begin the recovery bundle: {failure}. {SHARE}"
            )
            return
        seen, blind = await self._ask(asked := list(sharers(state)), tail.origin)
        # The only voter of a control store that has just been recovered must not take its own folder for shared.
        enough = max(majority(max(len(state.control), len(asked))), min(state.size, 2))
        if marker or (not blind and len(seen) >= enough):  # snapshots have shown it already
            commands: list[c.Command] = [c.ShareBundle(decided_at, tail.origin, seen)]
            if state.snapshots.kept and not state.snapshots.taking and env.settings.snapshot_interval_s:
                # Subjects that were added until now, as by an earlier release, are in no log and perhaps no snapshot.
                commands.append(c.TakeSnapshot(f"auto-{state.snapshots.taken + 1}", env.wall_ms(), None))
            await self._log.propose(commands)
        elif blind:
            self.trouble = f"the nodes share none ({', '.join(blind)} cannot see {bundle.store.place}). {SHARE}"
            env.notices.problem(UNSHARED, f"{NO_TENANTS} without a recovery bundle, and {self.trouble}")

    async def _begin(self, marker: str) -> tuple[Bundle, Tail]:
        bundle, tail = await self._site.find()
        if tail is None and marker and not await bundle.store.get(marker):  # a mount point with nothing mounted
            raise ArchiveError(f"the snapshots' keys are missing from {bundle.store.place}")
        if tail is None and (head := await bundle.store.get("head")) and bundle.cluster.encode() not in head.data:
            raise ArchiveError(f"{bundle.store.place} is the recovery bundle of another cluster")  # in an older format
        if tail and not self._state.bundle.decided_at and not marker and not await self._site.contains(bundle, tail):
            raise ArchiveError(f"{bundle.store.place} shows that this cluster has been founded before")
        if tail is None:
            await require_no_mirror(bundle)
            await bundle.store.require_no_history(recovery_records.FOLDER)
            await founding.use_up(self._env.config, bundle.store)
        return bundle, tail or await bundle.swap(Tail(new_origin(), self._state.bundle.generation))

    async def _ask(self, nodes: list[str], origin: str) -> tuple[tuple[str, ...], list[str]]:
        """Those that see it, and those that surely do not."""
        asked = (self._env.net.call(Address(node, "log"), calls.SeesBundle(origin), ASK_S) for node in nodes)
        answers = dict(zip(nodes, await attempt_all(asked), strict=True))
        return tuple(node for node in nodes if answers[node]), [node for node in nodes if answers[node] is False]

    async def _sees(self, call: calls.SeesBundle) -> bool:
        tail = (await self._site.find())[1]
        return tail is not None and tail.origin == call.origin
