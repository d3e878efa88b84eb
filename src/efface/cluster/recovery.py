"""Makes a new control store when a majority of the voters is gone, and a majority of all nodes is not.

The voters may only be cut off, and run on (models/restart.py). So the node that is asked:

1. has a majority of all nodes *secede*: they take no more entries, and vouch for nobody;
2. claims the recovery bundle, and waits until the old side's last look at it, or their last word, has run out;
3. takes the longest of their logs and the bundle's, which has all that the old side ever acknowledged;
4. ends it with the entry that begins a new era, and founds a control store as its only voter.

The others then start again in that era, and the controller adds voters as usual. Nobody is revoked here.
A node secedes only for a higher era than it has before, so of two attempts at once at most the later succeeds.

Where a majority of all nodes can outlive the voters, the nodes ask themselves. So they do if etcd loses half of its
voters in the midst of a change. A secession cannot be taken back, so they also begin again after any attempt that has
stopped half-way.
"""

import asyncio
import logging
from collections.abc import Callable, Sequence
from typing import NoReturn

from msgspec import Struct

from efface.base.environment import Environment
from efface.base.errors import Unavailable
from efface.base.net.rpc import Address, Call
from efface.base.tasks import attempt, attempt_all, every, now_s, together
from efface.bundle import succession
from efface.bundle.backups import require_original
from efface.bundle.recovery_log import runs
from efface.bundle.recovery_log.mirrors import gates_of
from efface.bundle.recovery_log.reading import control_runs
from efface.bundle.stores.objects import ObjectStore
from efface.bundle.tail import Bundle, Tail
from efface.cluster.control import commands as c
from efface.cluster.control.calls import Follow
from efface.cluster.control.log import Log
from efface.cluster.control.model import majority
from efface.cluster.control.rescue import rescued
from efface.cluster.control.state import ClusterState
from efface.cluster.control.store import ControlStore
from efface.cluster.etcd.calls import ControlSet, EnterEra, FoundEra, InterimVoters, Recall
from efface.cluster.etcd.roster import peer_url

log = logging.getLogger(__name__)

SECEDED = "control/seceded"  # the number of the era that this node has left its own for, until it is in it
NODE_S = 2.0
APPEND_S = 3.0
BUNDLE_S = 3.0
OUTSET_S = APPEND_S + BUNDLE_S + NODE_S + 2
INVITE_S = 1.0
LOOK_S = 5.0
UNAIDED_S = 20.0  # for which a node must be stuck before it begins by itself. It doubles with each failed attempt
TURN_S = 4 * LOOK_S + 2 * OUTSET_S  # that it leaves to each node before it
NOTICE = "recovering"
WAITING = "it waits for a new control store. If that lasts, run `efface cluster recover` again"
MAKING = "it is making a new control store"
FAILED = "the recovery failed, and must be run again"


class Stance(Struct, array_like=True):
    seceded_for: int
    era: int  # of its log's last entry
    position: int
    counts: bool  # false if its disk is old or empty, and so may have forgotten what it promised
    is_stuck: bool = False
    is_at_work: bool = False  # on a recovery


class Secede(Call[Stance]):
    era: int  # 0 only asks


class TryAppend(Call[bool]):
    """Whether the control store works for this node."""


class Outset(Struct, array_like=True):
    """How an attempt begins, or why it does not."""

    refusal: tuple[str, str] | None  # its code and text
    present: list[str]
    missing: list[str]
    has_bundle: bool


class Recover(Call[Outset]):
    """Answered once a majority has seceded. The rest takes longer, and ends with a restart of the node."""

    own_node_only = True


def _note_secession(env: Environment, era: int) -> None:
    """Twice, so that damage shows. Earlier releases wrote it once."""
    env.disk.write_file(SECEDED, b"%d\n%d" % (era, era))


def _recall_secession(env: Environment) -> int:
    if (note := env.disk.read_file(SECEDED)) is not None:
        era, *others = set(note.split(b"\n"))
        if others or not era.isdigit():  # damaged, but it still shows that the node has left its era
            _note_secession(env, env.era.number + 1)
            return env.era.number + 1
        if int(era) > env.era.number:
            return int(era)
        env.disk.remove(SECEDED)
    return env.era.number


class Recovery:
    def __init__(
        self,
        env: Environment,
        own: Log,
        store: ControlStore,
        disk_is_current: bool,
        open_store: Callable[[str], ObjectStore],
    ) -> None:
        self._env, self._log, self._state, self._open_store = env, own, own.state, open_store
        self._store, self._disk_is_current = store, disk_is_current
        self._seceded_for = _recall_secession(env)
        self._attempts: asyncio.Queue[tuple[int, dict[str, Stance]]] = asyncio.Queue()
        self._stuck_since_s: float | None = None
        self._is_at_work = False
        self._stand_still()
        env.net.handle(Secede, self._secede)
        env.net.handle(TryAppend, self._try_append)
        env.net.handle(Recover, self._begin)

    async def run(self) -> None:
        inviting = every(INVITE_S, self._spread_era), every(LOOK_S, self._pass_era_on)
        await together(self._finish_attempts(), *inviting, every(LOOK_S, self._look))

    def _stand_still(self) -> None:
        if self._seceded_for > self._env.era.number:
            self._log.has_seceded = True
            self._env.notices.problem(NOTICE, WAITING)

    def _secede(self, call: Secede) -> Stance:
        if call.era:
            if call.era <= self._seceded_for:
                raise Unavailable("another recovery is under way")
            _note_secession(self._env, call.era)
            self._seceded_for, self._stuck_since_s = call.era, now_s()
            self._stand_still()
        counts = self._disk_is_current or self._log.booted
        plight = self._stuck_since_s is not None, self._is_at_work
        return Stance(self._seceded_for, self._state.era.number, self._log.tip.position, counts, *plight)

    async def _ask(self, names: Sequence[str], era: int) -> dict[str, Stance]:
        answers = await attempt_all(self._env.net.call(Address(name, "log"), Secede(era), NODE_S) for name in names)
        return {name: stance for name, stance in zip(names, answers, strict=True) if stance and stance.counts}

    def _shortfall(self, stances: dict[str, Stance], state: ClusterState | None = None) -> str:
        members = (state or self._state).members
        if (count := len(stances.keys() & set(members))) >= majority(len(members)):
            return ""
        missing = ", ".join(name for name in members if name not in stances)
        return (
            f"only {count} of the {len(members)} nodes answer {self._env.node} with their data. Start some of {missing}"
        )

    async def _is_stuck(self) -> bool:
        state = self._state
        if not state.bundle.shared:
            return False
        if self._is_half_way or await self._has_lost_half():
            return True
        return state.outnumbers_voters and len(await self._ask(state.control, 0)) < majority(len(state.control))

    async def _has_lost_half(self) -> bool:
        """Of etcd's voters, as they change one at a time. The other half then cannot be going on either."""
        urls = await attempt(self._env.net.call(Address(self._env.node, "supervisor"), InterimVoters(), NODE_S)) or []
        voters = [name for name, node in self._state.nodes.items() if peer_url(node.member) in urls]
        return bool(urls) and 2 * len(await self._ask(voters, 0)) == len(urls)

    @property
    def _is_half_way(self) -> bool:
        """Whether this node has left its era, and has yet to start in another."""
        env, state = self._env, self._state
        is_new = state.era.number < env.era.number or env.node in state.awaited
        return self._seceded_for > env.era.number or (is_new and not self._log.booted)

    async def _look(self) -> None:
        """After a start the voters may only be the last to come up. A node then waits as long as a recovery costs."""
        env, asked_s = self._env, now_s()
        self._stuck_since_s = (self._stuck_since_s or asked_s) if await self._is_stuck() else None
        wait_s = UNAIDED_S * 2 ** max(0, self._seceded_for - self._state.era.number)
        if not (self._log.booted or self._is_half_way):
            wait_s = max(wait_s, env.settings.bundle_lease_s)
        if self._stuck_since_s is None or (late_s := now_s() - self._stuck_since_s - wait_s) < 0:
            return
        stances = await self._ask(self._state.members, 0)
        stuck = {name: stance for name, stance in stances.items() if stance.is_stuck}
        if any(stance.is_at_work for stance in stances.values()):
            self._stuck_since_s = now_s()
        elif env.node in stuck and late_s >= TURN_S * list(stuck).index(env.node):
            has_seceded = self._seceded_for > env.era.number
            if has_seceded or not (self._shortfall(stuck) or await self._any_can_append()):
                await self._begin(Recover())

    async def _begin(self, _: Recover) -> Outset:
        state, me = self._state, self._env.node
        stances, appended, can_found = await asyncio.gather(
            self._ask(state.members, 0), self._any_can_append(), self._can_found()
        )
        if me not in stances:
            raise Unavailable(f"{me} has lost its data, so another node must be asked")
        unfinished = any(stance.seceded_for > self._env.era.number for stance in stances.values())
        voters_up = len(stances.keys() & set(state.control)) >= majority(len(state.control))
        refusal = ("too_few_nodes", shortfall) if (shortfall := self._shortfall(stances)) else None
        if not refusal and not unfinished and appended and voters_up:
            refusal = "store_works", "the control store works, so there is nothing to recover"
        if not refusal:
            if not can_found:
                raise Unavailable(f"{me} cannot reach the etcd in etcd_endpoints, where a new control store would be")
            if state.bundle.shared:
                await self._mirrors((await self._bundle(stances))[0])
            era = 1 + max(stance.seceded_for for stance in stances.values())
            stances = await self._ask(list(stances), era)
            if self._shortfall(stances) or me not in stances:
                raise Unavailable("too few nodes agreed, as when another recovery is under way")
            self._attempts.put_nowait((era, stances))
            self._env.notices.problem(NOTICE, MAKING)
        missing = [name for name in state.members if name not in stances]
        return Outset(refusal, list(stances), missing, state.bundle.shared)

    async def _any_can_append(self) -> bool:
        asked = (Address(name, "log") for name in dict.fromkeys([self._env.node, *self._state.control]))
        return any(await attempt_all(self._env.net.call(to, TryAppend(), APPEND_S + 1) for to in asked))

    async def _can_found(self) -> bool:
        is_outside = self._env.config.settings.etcd_endpoints
        return not is_outside or await attempt(self._store.read(self._log.tip.position)) is not None

    async def _try_append(self, _: TryAppend) -> bool:
        try:
            async with asyncio.timeout(APPEND_S):
                return bool(await attempt(self._log.propose([], here=True)))
        except TimeoutError:
            return False

    async def _bundle(self, stances: dict[str, Stance]) -> tuple[Bundle, list[bytes]]:
        """Also returns the entries of any recovery that none of these nodes has heard of."""
        place = self._env.settings.bundle_path
        try:
            async with asyncio.timeout(BUNDLE_S):
                first = Bundle.of(self._env.config, self._open_store(place))
                bundle, tail = await succession.follow_moves(first, self._open_store, only_reads=True)
        except TimeoutError:
            raise Unavailable(f"the recovery bundle at {place} does not answer") from None
        if tail is None or tail.origin != self._state.bundle.origin:
            raise Unavailable(f"the recovery bundle is missing from {bundle.store.place}")
        await require_original(bundle, self._log.tip.position)  # the claim would make a backup look original
        bundle = (await succession.follow_moves(bundle, self._open_store))[0]
        tail = await bundle.require()
        state, entries = self._state, list[bytes]()
        if tail.generation > state.bundle.generation and tail.recovers is not None:
            state, entries = await self._read_on(bundle, await runs.whole_tail(bundle))
        succession.require_recoverable(bundle, tail, state.bundle.generation)
        if shortfall := self._shortfall(stances, state):  # the others may have gone on without these nodes
            raise Unavailable(shortfall)
        return bundle, entries

    async def _mirrors(self, bundle: Bundle, claimed: int = 0) -> list[Bundle]:
        """Enough of them that the old side can write nothing unseen. With `claimed`, only those of that generation."""
        state = self._state
        if not claimed:  # the voters may have added one since
            state = (await self._read_on(bundle, await runs.whole_tail(bundle)))[0]
        known = state.bundle.mirrors
        found = await gates_of(
            (bundle.at(self._open_store(place)) for place in sorted({*known.read.values()})), BUNDLE_S
        )
        mirrors = [mirror for mirror, gate in found.items() if gate.mirror in known.read and gate.generation >= claimed]
        if not known.suffice_for_control_log(found[mirror].mirror for mirror in mirrors):
            raise Unavailable(
                f"a mirror of the recovery bundle does not answer ({', '.join(sorted({*known.read.values()}))})"
            )
        return mirrors

    async def _read_on(self, bundle: Bundle, tail: Tail) -> tuple[ClusterState, list[bytes]]:
        """The entries that continue our log as far as a restore, and a copy of the state after them."""
        state, link, entries = ClusterState.decode(self._state.encode()), self._log.tip.link, list[bytes]()
        async for page in bundle.pages(tail, state.position):
            for raw in page:
                entry = c.decode(raw)
                if entry.previous != link or any(isinstance(command, c.Restored) for command in entry.commands):
                    return state, entries
                state.position, link = entry.position, c.link_of(raw)
                for command in entry.commands:
                    state.apply(command)
                entries.append(raw)
        return state, entries

    async def _finish_attempts(self) -> NoReturn:
        while True:
            era, stances = await self._attempts.get()
            self._is_at_work = True
            try:
                await self._finish(era, stances)
            except Unavailable as failure:
                self._env.notices.problem(NOTICE, f"{FAILED}: {failure}")
            self._is_at_work = False

    async def _finish(self, era: int, stances: dict[str, Stance]) -> None:
        env, own, state = self._env, self._log, self._state
        if state.bundle.shared:
            own.extend((await self._bundle(stances))[1])
        longest = max(stances, key=lambda name: (stances[name].era, stances[name].position))
        while (state.era.number, own.tip.position) < (stances[longest].era, stances[longest].position):
            if not own.extend(await env.net.call(Address(longest, "log"), Follow(own.tip.position, 0), NODE_S)):
                raise Unavailable(f"the log of {longest} does not continue that of {env.node}")
        commands: list[c.Command] = [c.Recovered(era, env.node)]
        if state.bundle.shared:
            bundle, _ = await self._bundle(stances)
            tail = await succession.claim(bundle, recovers=state.bundle.generation, mirrors=await self._mirrors(bundle))
            async for page in bundle.pages(tail, own.tip.position):
                own.extend(page)
            if own.local_log.link(tail.position) != tail.link:
                raise Unavailable("the recovery bundle and the nodes hold different logs")
            await self._mirrors(bundle, claimed=tail.generation)  # the longer log may name others
            strays = await runs.strays(bundle, tail, runs.counting(tail, (await control_runs([bundle])).runs))
            forked = (c.decode(raw) for raw in strays if own.local_log.link(c.decode(raw).position) != c.link_of(raw))
            commands += [command for entry in rescued(forked) for command in entry.commands]
            commands.append(c.ClaimBundle(tail.origin, tail.generation))
        else:
            await asyncio.sleep(succession.LOOK_LASTS_S)  # so that the operator's call is answered before the restart
        if shortfall := self._shortfall(stances):  # by the members that the longer log names
            raise Unavailable(shortfall)
        if self._seceded_for == era:
            log.warning("founding a new control store after entry %d", own.tip.position)
            own.extend([own.next_entry(commands)])
            await self._spread_era()

    async def _spread_era(self) -> None:
        env, state = self._env, self._state
        control = ControlSet([state.nodes[name].member for name in state.control], state.position, state.era)
        # Any node may read the entry of a past recovery: in the bundle, or in the log from before a restore.
        if env.era.number < state.era.number == self._seceded_for and state.control == (env.node,):
            await self._log.keep(state.position)
            await env.net.call(Address(env.node, "supervisor"), FoundEra(control), NODE_S)
        elif state.era == env.era and env.node in state.control and self._log.booted:
            await self._invite(control)

    async def _pass_era_on(self) -> None:
        """Its voters may be lost before all have heard, and nodes of two eras cannot make a majority together."""
        env, state = self._env, self._state
        if env.era.number and (state.era != env.era or state.awaited):
            await self._invite((await env.net.call(Address(env.node, "supervisor"), Recall(env.node), NODE_S)).control)

    async def _invite(self, control: ControlSet) -> None:
        env, state = self._env, self._state
        names = state.awaited if state.era == env.era else state.nodes
        awaited = [name for name in names if state.nodes[name].state != "removed"]
        await attempt_all(env.net.call(Address(name, "supervisor"), EnterEra(control), NODE_S) for name in awaited)
