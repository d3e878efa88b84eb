"""The coordinator's look at its own node: what its processes have to tell, and whether it is sick.

A sick node half works: a process is stuck, it cannot be dialled, or it gets no more of the log. Heartbeats would not
show that, so it says so in them, and the others then treat it as if it were away.
"""

from collections.abc import Callable, Iterable

from efface.base.environment import Environment
from efface.base.net.rpc import Address
from efface.base.notices import SICK, Checkup, Notice
from efface.base.probation import Probation
from efface.base.room import room_on
from efface.base.tasks import Signal, attempt, every, now_s, to_tick_s, together
from efface.cluster.control.state import ClusterState
from efface.placement.callback import STUCK_TICKS, TICK_S, CallBacks, next_peers
from efface.placement.full_disk import FullDisk
from efface.placement.slowness.verdict import Slowness

CHECKUP_S = 1.0
ANSWER_S = 30.0
SETTLED_S = 10.0  # a process that has lived this long is in no crash loop
DISK_FULL = Notice("disk_full", "its disk is nearly full, which stops writes", True)
MUST_STAY = Notice("must_stay", "its disk is nearly full, and a replica of it fits on no other node", False)
STARTING = Notice("starting", "it is starting", True)


class Checkups:
    def __init__(
        self,
        env: Environment,
        state: ClusterState,
        news: Callable[[], Checkup],
        full_disk: FullDisk,
        on_slowness: Callable[[], None],
    ) -> None:
        """`news` gives what the processes are to be told. `on_slowness` is called when this node's verdict changes."""
        self._env, self._state, self._news, self._full_disk = env, state, news, full_disk
        self.has_news = Signal()
        processes = [Address(env.node, "supervisor"), *env.processes]
        self._told = {process: [STARTING] for process in processes}
        self._unanswered = dict.fromkeys(processes, 0)  # ticks; counting them keeps our own pause from blaming it
        self._call_backs = CallBacks(env, state, lambda: news().unfit)
        self.slowness = Slowness(env, lambda: next_peers(state, env.node, news().unfit + news().slow), on_slowness)
        self._probation = Probation()
        self._sickness = ""
        self._room, self._began_s = room_on(env.disk), now_s()

    async def run(self) -> None:
        asking = (self._keep_asking(process) for process in self._told)
        parts = self._call_backs, self._full_disk, self.slowness
        await together(*asking, every(TICK_S, self._judge), *(part.run() for part in parts))

    @property
    def notices(self) -> tuple[Notice, ...]:
        """One of each name, however many processes have posted it."""
        found = {notice.name: notice for told in self._told.values() for notice in told if notice.name != SICK}
        if (node := self._state.nodes.get(self._env.node)) is None or node.boot != self._env.boot:
            found[STARTING.name] = STARTING  # its state may be of any age
        # A revocation ends a boot too. So a node that is well again must say so before it is revoked once more.
        settled_s = self._began_s + min(SETTLED_S, self._env.settings.evict_after_s / 2)
        if self._env.keeps_ending and now_s() < settled_s:  # from the first heartbeat, which may be the last
            found[SICK] = Notice(SICK, f"its {self._env.keeps_ending} process keeps ending; its log says why", True)
        elif self._probation.is_running:
            found[SICK] = Notice(SICK, self._sickness, True)
        if slow := self.slowness.notice:
            found[slow.name] = slow
        if self._room.spare_bytes <= 0:
            found[DISK_FULL.name] = DISK_FULL
        if self._full_disk.must_stay:
            found[MUST_STAY.name] = MUST_STAY
        if closed := self._closed_shards():
            found["loading"] = Notice("loading", f"it is loading (shards {', '.join(map(str, closed))})", True)
        return tuple(sorted(found.values()))

    def gauges(self) -> dict[str, float]:
        return self.slowness.gauges() | {
            f'{"efface_problems" if notice.is_problem else "efface_warnings"}{{name="{notice.name}"}}': 1.0
            for notice in self.notices
        }

    def _closed_shards(self) -> list[int]:
        """Those for which the log counts on this node, and which cannot answer here."""
        me, counters = self._env.node, self._env.counters
        return [n for n, shard in enumerate(self._state.shards) if me in shard.trusted and not counters.serving(n) & 1]

    async def _keep_asking(self, process: Address) -> None:
        while True:
            self._unanswered[process] = self._unanswered[process] or 1
            told = await attempt(self._env.net.call(process, news := self._news(), ANSWER_S))
            if told is not None:
                self._told[process], self._unanswered[process] = told, 0
            is_unsettled = any(notice.is_problem for notice in self._told[process])
            if told is None or news == self._news():
                await self.has_news.wait(to_tick_s(CHECKUP_S / 4 if is_unsettled else CHECKUP_S))

    async def _judge(self) -> None:
        self._unanswered = {process: ticks and ticks + 1 for process, ticks in self._unanswered.items()}
        self._room = room_on(self._env.disk)
        if sickness := self._diagnose():
            self._sickness = sickness
            self._probation.lapse()
        elif self._probation.is_running:
            self._probation.note(is_well=True)
            self._sickness = "it keeps falling sick, and must stay well for a while"

    def _diagnose(self) -> str:
        if stuck := [process for process, ticks in self._unanswered.items() if ticks > STUCK_TICKS]:
            self._call_backs.unreached = []  # it explains that too
            return f"its {_names(stuck)} process is stuck"
        if posted := [notice.text for told in self._told.values() for notice in told if notice.name == SICK]:
            return posted[0]
        if self._room.is_exhausted or self._full_disk.should_leave:
            return "its disk is full"
        if unreached := self._call_backs.unreached:
            return f"other nodes cannot dial it (its ports for {_names(unreached)})"
        return "it gets no more of the control log" if self._call_backs.is_lagging else ""


def _names(processes: Iterable[Address]) -> str:
    return ", ".join(
        dict.fromkeys("etcd manager" if process.role == "supervisor" else process.role for process in processes)
    )
