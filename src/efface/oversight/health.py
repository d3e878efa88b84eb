"""Who is away. Every node reports to the control nodes, and hears back what each of them sees."""

from msgspec import Struct

from efface.control.mirror import Mirror
from efface.control.model import majority
from efface.net.rpc import Address, Call
from efface.tasks import attempt_all, every, together

BEAT_S = 0.5
AWAY_S = 3.0


class View(Struct, array_like=True):
    away_s: dict[str, float]
    problems: list[str]


class Heartbeat(Call[View]):
    node: str


class Health:
    """Absence is counted in this process's own beats, so that its pause or its clock blames nobody."""

    def __init__(self, mirror: Mirror) -> None:
        self._env, self._state = mirror.env, mirror.state
        self._unheard_s: dict[str, float] = {}
        self.own_problems: list[str] = []
        self.problems: list[str] = []  # of the control nodes
        self.away_s: dict[str, float] = {}  # by a majority of the control nodes
        self.in_touch = False
        self._env.net.handle(Heartbeat, self._heard)

    async def run(self) -> None:
        await together(every(BEAT_S, self._count), every(BEAT_S, self._beat))

    def is_away(self, node: str) -> bool:
        return node in self.away_s

    @property
    def leads(self) -> bool:
        """Whether this node should do the cluster's chores. Two nodes may think so at once, which does no harm."""
        return self.in_touch and self._env.node == next((n for n in self._state.keepers if n not in self.away_s), None)

    def _heard(self, call: Heartbeat) -> View:
        self._unheard_s[call.node] = 0
        return View({node: s for node, s in self._unheard_s.items() if s >= AWAY_S}, self.own_problems)

    async def _count(self) -> None:
        controls = self._env.node in self._state.control
        self._unheard_s = (
            {node: self._unheard_s.get(node, 0) + BEAT_S for node in self._state.nodes} if controls else {}
        )

    async def _beat(self) -> None:
        control, beat = self._state.control, Heartbeat(self._env.node)
        answers = await attempt_all(self._env.net.call(Address(node, "steward"), beat, 2 * BEAT_S) for node in control)
        views, needed = [view for view in answers if view], majority(len(control))
        self.in_touch = len(views) >= needed
        self.problems = sorted({problem for view in views for problem in view.problems})
        if self.in_touch:
            nodes = sorted({node for view in views for node in view.away_s})
            agreed = {node: sorted(view.away_s.get(node, 0) for view in views)[-needed] for node in nodes}
            self.away_s = {node: s for node, s in agreed.items() if s}
        else:
            self.away_s = {node: AWAY_S for node, view in zip(control, answers, strict=True) if not view}
