"""Who is away, sick or slow. Every node reports to the control nodes, and hears back what each of them sees."""

import asyncio
import math
import zlib
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping

import msgspec
from msgspec import Struct

from efface.base.net.rpc import Address, Call
from efface.base.notices import MEMORY_FULL, SICK, Checkup, Knock, Notice
from efface.base.room import too_many_short
from efface.base.tasks import attempt_all, every, together
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.model import majority
from efface.cluster.control.state import ClusterState
from efface.placement.checkup import DISK_FULL, STARTING, Checkups
from efface.placement.full_disk import FullDisk
from efface.placement.slowness import verdict

HEARTBEAT_S = 0.5
AWAY_S = 3.0
UNFIT_S = 6.0  # a busy node may be away for a moment, which is not worth a failover
RELAPSE_S = 10.0  # a shorter break, as between two boots of a crash loop, does not start a sickness anew
KNOCK_S = 2.0
STILL_SLOW_S = 10.0  # without a word from a slow node, as when its link is down again
NODES_AT_FULL_PACE = 125
ETCD_MEMBERS = "etcd_members"  # a sound node has this problem while it waits for a slow or a lost one
MUTE = Notice("mute", "it is up, but its coordinator process is stuck or cannot dial out", True)
UNHEARD = Notice("unheard", "it has yet to report", True)


def slowdown(state: ClusterState) -> int:
    """A large cluster's nodes call the control nodes less often, which keeps the work of each about constant."""
    return 1 + (state.size - 1) // NODES_AT_FULL_PACE if state.size else 1


class Bulletin(Struct, array_like=True):
    """The notices of all the nodes that one control node hears from."""

    checksum: int = 0
    notices: dict[str, tuple[Notice, ...]] = {}


def _bulletin(notices: dict[str, tuple[Notice, ...]]) -> Bulletin:
    return Bulletin(zlib.crc32(msgspec.msgpack.encode(notices)), notices)


class View(Struct, array_like=True):
    away_s: dict[str, float]
    bulletin: Bulletin | None  # none if the caller has it already
    balanced_at: int


class Heartbeat(Call[View]):
    node: str
    notices: tuple[Notice, ...] = ()
    bulletin: int = 0  # the checksum of the last one from this control node

    def may_come_from(self, node: str) -> bool:
        return node == self.node


class Health:
    """Absence is counted in this process's own beats, so that its pause or its clock blames nobody."""

    def __init__(self, follower: StateFollower) -> None:
        self._follower, self._env, self._state = follower, follower.env, follower.state
        self._unheard_s: dict[str, float] = {}
        self._silent_s: dict[str, float] = {}  # those unheard for long enough to count as away
        self._rejoined_s: dict[str, float] = {}  # how long ago, while too recently for a new absence to count
        self._ticks = 0
        self._regained_s = math.inf  # how long ago this voter last found most voters silent
        full_disk = FullDisk(follower.env, follower.state, self._roomy)
        self.checkups = Checkups(follower.env, follower.state, self._news, full_disk, self._tell_of_slowness)
        self._slow: dict[str, Notice] = {}
        self._telling: asyncio.Task[object] | None = None
        self._mute: list[str] = []
        self._sick_s: dict[str, float] = {}
        self._ailments: dict[str, tuple[float, int]] = {}  # how long each has been sick, and the tick when it last was
        self._said: dict[str, set[Notice]] = {}  # by or of each node, as of the last beat
        self._notices: dict[str, tuple[Notice, ...]] = {}  # as each node last told this one
        self._bulletin = _bulletin({follower.env.node: (STARTING,)})
        self._bulletins: dict[str, Bulletin] = {}  # from the control nodes that answered the last beat
        self.away_s: dict[str, float] = {}  # by a majority of the control nodes, or sick by their own word
        self.in_touch = False
        self.balanced_at = 0  # the last position at which a leader found nothing to move
        self._env.net.handle(Heartbeat, self._heard)
        follower.on_command.append(self._on_command)

    async def run(self) -> None:
        counting, beating = every(HEARTBEAT_S, self._count), every(HEARTBEAT_S, self._beat)
        await together(counting, beating, every(KNOCK_S, self._knock), self.checkups.run())

    def notices(self, *, problems: bool) -> list[str]:
        """All nodes' problems, or their warnings, each once and after the names of the nodes that have it."""
        nodes, nobodys = defaultdict[str, set[str]](set), set[str]()
        for node, some in self._all_said().items():
            for notice in some:
                if notice.is_problem == problems and notice.name != ETCD_MEMBERS:
                    nodes[notice.text].add(node)
                elif notice.is_problem == problems and self.in_touch and not self._slow:
                    nobodys.add(notice.text)
        return sorted(f"{', '.join(sorted(names))}: {text}" for text, names in nodes.items()) + sorted(nobodys)

    def saying(self, name: str) -> list[str]:
        return [node for node, some in self._all_said().items() if any(notice.name == name for notice in some)]

    def memory_problems(self) -> list[str]:
        short = {node for node, some in self._all_said().items() if MEMORY_FULL in some}
        return [
            f"shard {number} takes no writes, since the memory of {', '.join(names)} is nearly full"
            for number, shard in enumerate(self._state.shards)
            if too_many_short(len(names := sorted(short.intersection(shard.members))), len(shard.members))
        ]

    def _all_said(self) -> Mapping[str, Collection[Notice]]:
        slow = {node: {*self._said.get(node, ()), notice} for node, notice in self._slow.items()}
        return self._said | slow | {self._env.node: set(self.checkups.notices)}

    def gauges(self) -> dict[str, float]:
        """Every node names the slow ones, whose own metrics may be out of reach."""
        slow = {f'efface_node_slow{{node="{node}",reason="{why.name}"}}': 1.0 for node, why in self._slow.items()}
        return self.checkups.gauges() | slow

    def _news(self) -> Checkup:
        return Checkup(self.unfit, self.slow)

    @property
    def slow(self) -> tuple[str, ...]:
        """The nodes that nothing should wait for. They are not away, so they are never revoked for it."""
        return tuple(self._slow) if len(self._slow) < majority(self._state.size) else ()

    @property
    def unfit(self) -> tuple[str, ...]:
        """The nodes that should hold no role. A node that is out of touch cannot tell."""
        found = (node for node, s in self.away_s.items() if node in self._sick_s or s >= UNFIT_S)
        return tuple(found) if self.in_touch else ()

    def is_sick(self, node: str) -> bool:
        return any(notice.name in (SICK, MUTE.name) for notice in self._said.get(node, ()))

    @property
    def sick_s(self) -> Mapping[str, float]:
        """How long each node has been sick by its own word."""
        return self._sick_s

    def logged_sick_s(self, node: str) -> float:
        known = self._state.nodes.get(node)
        return self._state.absences.waited_s(node, "sick", (known.incarnation,)) if known else 0

    def _roomy(self) -> list[str]:
        state = self._state
        well = [node for node in state.members if state.usable(node) and node not in (self._env.node, *self.away_s)]
        return [node for node in well if self.in_touch and DISK_FULL not in self._said.get(node, ())]

    def is_away(self, node: str) -> bool:
        return node in self.away_s

    @property
    def silent(self) -> list[str]:
        """Those that are away, and not by their own word."""
        return [node for node in self.away_s if node not in self._sick_s] if self.in_touch else []

    def limit_s(self, node: str) -> float:
        """`evict_after_s`, as the node may know it."""
        return self._state.absences.limit_s(node, self._env.settings.evict_after_s)

    def is_long_gone(self, node: str) -> bool:
        return self._is_away_for(node, self.limit_s(node))

    def has_dropped_key(self, node: str) -> bool:
        """A sick one may have renewed its lease, and so has until it is long gone to say so itself."""
        if node not in self._state.nodes or self.is_sick(node):
            return self.is_long_gone(node)
        lease_s = self._state.absences.lease_s(self._state.nodes[node], self._env.settings.evict_after_s)
        return self._is_away_for(node, lease_s)

    def _is_away_for(self, node: str, limit_s: float) -> bool:
        # If all were cut off, it may only be the last to come back, and its last beat may have yet to time out.
        if self.in_touch and self._regained_s < AWAY_S + 2 * HEARTBEAT_S:
            return False
        logged_s = self._state.absences.mark(node).away_s
        return node in self.away_s and max(self.away_s[node], logged_s) >= limit_s

    def is_lost(self, node: str) -> bool:
        """Nobody waits for the return of a node that is being removed."""
        is_leaving = node in self._state.nodes and self._state.nodes[node].leaving
        return self.is_long_gone(node) or (is_leaving and node in self.away_s)

    @property
    def leader(self) -> str | None:
        present = (name for name in self._state.usable_voters if name not in self.away_s)
        return min(present, key=self.slow.__contains__, default=None) if self.in_touch else None

    @property
    def leads(self) -> bool:
        """Whether this node should do the cluster's chores. Two nodes may think so at once, which does no harm."""
        return self.leader == self._env.node

    def _on_command(self, _: c.Entry, command: c.Command) -> None:
        if isinstance(command, c.Rejoin):  # or the absence that it was revoked for would revoke it again
            self._heard(Heartbeat(command.node))
            self._rejoined_s[command.node] = 0
            self.away_s.pop(command.node, None)
            self._sick_s.pop(command.node, None)
            self._ailments.pop(command.node, None)

    def _heard(self, call: Heartbeat) -> View:
        self._unheard_s[call.node] = 0
        self._silent_s.pop(call.node, None)
        if call.notices != self._notices.get(call.node):
            self._notices[call.node] = call.notices
            self._find_slow()
        news = None if call.bulletin == self._bulletin.checksum else self._bulletin
        return View(self._silent_s, news, self.balanced_at)

    async def _count(self) -> None:
        state, limit_s = self._state, AWAY_S * slowdown(self._state)
        nodes = state.nodes.items() if self._controls else ()
        watched = [name for name, node in nodes if node.state != "removed" or node.has_lease]
        self._unheard_s = {node: self._unheard_s.get(node, 0) + HEARTBEAT_S for node in watched}
        self._silent_s = {node: s for node, s in self._unheard_s.items() if s >= limit_s}
        is_cut_off = watched and len(set(state.control) - self._silent_s.keys()) < majority(len(state.control))
        self._regained_s = 0 if is_cut_off else self._regained_s + HEARTBEAT_S
        self._rejoined_s = {node: s + HEARTBEAT_S for node, s in self._rejoined_s.items() if s + HEARTBEAT_S < limit_s}
        notices = {node: some for node in watched if (some := self._notices_of(node))}
        if self._follower.booted and notices != self._bulletin.notices:
            self._bulletin = _bulletin(notices)

    def _notices_of(self, node: str) -> tuple[Notice, ...]:
        """Silence vouches for nothing: after a power cut, no node is taken to be well before it has said so."""
        if node in self._silent_s:
            if self._silent_s[node] < STILL_SLOW_S and (slow := _slow_among(self._notices.get(node, ()))):
                return slow
            return (MUTE,) if node in self._mute else ()
        is_expected = self._state.nodes[node].started and self._state.usable(node)
        return self._notices.get(node, (UNHEARD,) if is_expected else ())

    async def _knock(self) -> None:
        silent = [node for node in self._silent_s if self._state.usable(node) and self._state.nodes[node].started]
        answers = await attempt_all(self._env.net.call(Address(node, "log"), Knock(), KNOCK_S) for node in silent)
        self._mute = [node for node, answer in zip(silent, answers, strict=True) if answer]

    @property
    def _controls(self) -> bool:
        return self._env.node in self._state.control

    async def _beat(self) -> None:
        self._ticks += 1
        if self.in_touch and not self._controls and self._ticks % slowdown(self._state):
            return
        env, control, own = self._env, self._state.control, self.checkups.notices
        known = {node: self._bulletins.get(node, Bulletin()) for node in control}
        answers = await attempt_all(
            env.net.call(Address(node, "coordinator"), Heartbeat(env.node, own, known[node].checksum), 2 * HEARTBEAT_S)
            for node in control
        )
        views, needed = [view for view in answers if view], majority(len(control))
        self.in_touch = len(views) >= needed
        self._bulletins = {node: v.bulletin or known[node] for node, v in zip(control, answers, strict=True) if v}
        self.balanced_at = max([self.balanced_at, *(view.balanced_at for view in views)])
        if self.in_touch:
            # A view may be older than a rejoining: it waited for a slower one, or its node has yet to apply that.
            nodes = sorted({node for view in views for node in view.away_s} - self._rejoined_s.keys())
            agreed = {node: sorted(view.away_s.get(node, 0) for view in views)[-needed] for node in nodes}
            self.away_s = {node: s for node, s in agreed.items() if s}
        else:
            self.away_s = {node: AWAY_S for node, view in zip(control, answers, strict=True) if not view}
        self._read_bulletins()

    def _read_bulletins(self) -> None:
        """What one control node says of a node that it does not hear may be its own fault, so more must agree."""
        counts = Counter(
            (node, notice) for one in self._bulletins.values() for node, some in one.notices.items() for notice in some
        )
        self._said = {}
        for (node, notice), count in counts.items():
            if notice not in (MUTE, UNHEARD) or count >= majority(len(self._bulletins)):
                self._said.setdefault(node, set()).add(notice)
        self._said[self._env.node] = set(self.checkups.notices)
        sick = [node for node, some in sorted(self._said.items()) if any(notice.name == SICK for notice in some)]
        if len(sick) >= majority(self._state.size) or not self.in_touch:
            sick = []  # what ails most nodes, such as overload, is not mended by moving anything
        beat_s = HEARTBEAT_S * (1 if self._controls else slowdown(self._state))
        self._sick_s = {
            node: max(self._ailments.get(node, (0.0, 0))[0] + beat_s, self.logged_sick_s(node)) for node in sick
        }
        kept = {node: one for node, one in self._ailments.items() if (self._ticks - one[1]) * HEARTBEAT_S < RELAPSE_S}
        self._ailments = kept | {node: (sick_s, self._ticks) for node, sick_s in self._sick_s.items()}
        self.away_s = self._sick_s | self.away_s
        self._find_slow()

    def _find_slow(self) -> None:
        """A control node goes by what it has heard itself too, since clients wait for a slow node until it is known."""
        heard = ((node, self._notices_of(node)) for node in self._unheard_s if node in self._state.nodes)
        slow = {node: notice for node, some in (*self._said.items(), *heard) for notice in _slow_among(some)}
        slow.pop(self._env.node, None)
        if own := self.checkups.slowness.notice:
            slow[self._env.node] = own
        if slow != self._slow:
            self._slow = dict(sorted(slow.items()))
            self.checkups.has_news.notify()

    def _tell_of_slowness(self) -> None:
        """It does not wait for the next beat."""
        env, beat = self._env, Heartbeat(self._env.node, self.checkups.notices)
        calls = [env.net.call(Address(node, "coordinator"), beat, KNOCK_S) for node in self._state.control]
        self._telling = asyncio.create_task(attempt_all(calls))
        self._find_slow()


def _slow_among(notices: Collection[Notice]) -> tuple[Notice, ...]:
    return tuple(filter(notices.__contains__, verdict.NOTICES))
