"""Which control node leads the snapshots: of those that answer and see the archive, one that has not just failed at it.

Two may both think so for a while. That costs time and no safety, because opening the archive shuts the other out.
"""

import asyncio
import secrets
from collections.abc import Mapping, Sequence

from efface.base.config.places import nesting
from efface.base.errors import Unavailable
from efface.base.net.rpc import Address
from efface.base.tasks import attempt_all, now_s
from efface.bundle.stores.objects import ArchiveError
from efface.cluster.control.bundle import sharers
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.model import majority
from efface.snapshots import calls, heartbeats
from efface.snapshots.bundle import HEAD
from efface.snapshots.sites import MARKERS, Site, Sites

ASK_S = 2.0
LOOK_S = 1.8
PROBE_S = 5.0
TRUST_SIGHT_S = 10.0
LAPSE_S = 30.0  # for so long after it has failed as the leader, a node lets others go first


class Election:
    def __init__(self, follower: StateFollower, sites: Sites) -> None:
        self._follower = follower
        self._env, self._state, self._sites = follower.env, follower.state, sites
        self._seen, self._seen_s = ("", "", ""), 0.0
        self._lapsed_s = float("-inf")
        self._is_doubted = False
        self.leads = False
        self.unseen = False  # none of those that answer sees the archive
        self.lost = False  # and all answer
        self.blindness = ""  # why this node does not see it
        self.unwritable = ""  # why this node cannot write to it
        self._env.net.handle(calls.SeesArchive, self._sight)

    @property
    def has_lapsed(self) -> bool:
        return now_s() < self._lapsed_s + LAPSE_S

    def lapse(self) -> None:
        """Passes the role on, unless no other node is fitter."""
        self._lapsed_s = now_s()

    def doubt(self) -> None:
        """Has the next probe try a write."""
        self._is_doubted = True

    async def hold(self) -> None:
        marker = self._state.snapshots.marker
        answers = await self._ask(calls.SeesArchive(marker))
        answering = {name: sight for name, sight in answers.items() if sight}
        seeing = [name for name, sight in answering.items() if sight.sees]
        self.unseen = bool(marker) and not seeing
        self.lost = self.unseen and len(answering) == len(answers)
        ranks = {name: (sight.unwritable, sight.has_lapsed, not sight.leads) for name, sight in answering.items()}
        best = min(seeing or answering, key=ranks.__getitem__, default=None)
        self.leads = len(answering) >= majority(len(self._state.control)) and best == self._env.node

    async def probe(self) -> None:
        """Tries a write while there is a reason to doubt that this node can."""
        snapshots, site = self._state.snapshots, self._sites.at()
        problem, name = "", f"{heartbeats.name_of(site.cluster)}-{self._env.node}"
        is_doubted, self._is_doubted = self._is_doubted, False
        if snapshots.marker and (is_doubted or self.has_lapsed or self.unwritable or snapshots.trouble):
            for store in site.stores:
                try:
                    async with asyncio.timeout(PROBE_S):
                        if await store.get(snapshots.marker):  # an empty mount point is to stay empty
                            last = await store.get(name)
                            await store.swap(name, secrets.token_bytes(16), last.tag if last else None)
                except (ArchiveError, TimeoutError) as failure:
                    problem = str(failure) or f"{store.place} does not answer"
        self.unwritable = problem

    async def prove_shared(self, marker: str, places: Mapping[str, str] | None = None) -> None:
        """Leaves a marker that so many control nodes see that every majority has one of them."""
        site = self._sites.at(places)
        if refusal := await site.offload(lambda: nesting(site.content.place, site.bundle.place)):
            raise NotShared(refusal)
        await site.leave_marker(marker)
        answers = await self._ask(calls.SeesArchive(marker, dict(places or {})), sharers(self._state))
        blind = {name: sight.blindness for name, sight in answers.items() if sight and not sight.sees}
        if not blind and sum(map(bool, answers.values())) >= majority(len(self._state.control)):
            return
        for store in site.stores:
            await store.delete([marker])
        if not blind:
            raise Unavailable("too few control nodes answer")
        raise NotShared(
            f"{', '.join(blind)} cannot see what {self._env.node} wrote to snapshot_dir ({site.content.place}) and"
            f" bundle_path ({site.bundle.place}): {min(blind.values())}. Every control node must share both"
        )

    async def require_agreement(self, latest: heartbeats.LeaderHeartbeat) -> None:
        """A copy of the places has the marker too. Of nodes that have different copies before them, most are right."""
        answers = await self._ask(calls.SeesArchive(self._state.snapshots.marker, heartbeat=latest))
        others = [name for name, sight in answers.items() if sight and sight.sees and not sight.has_heartbeat]
        if len(others) > sum(bool(sight and sight.has_heartbeat) for sight in answers.values()):
            raise ArchiveError(f"{', '.join(others)} have other storage at the snapshots' places than {self._env.node}")

    async def is_seen(self, writes: bool = False) -> bool:
        """Whether any control node finds the archive now, and `writes` to it. The first answers may be from memory."""
        for wait_s in 0, TRUST_SIGHT_S:
            await asyncio.sleep(wait_s)
            answers = await self._ask(calls.SeesArchive(self._state.snapshots.marker, writes=writes))
            if not any(sight and sight.sees for sight in answers.values()):
                return False
        return True

    async def forget_other_markers(self) -> None:
        site, snapshots = self._sites.at(), self._state.snapshots
        for store in site.stores:
            ours = set(filter(site.is_own_marker, await store.names(MARKERS)))
            if ours - {snapshots.marker, *snapshots.abandoned}:
                await self._follower.propose()  # this node may have been paused, and the marker in force be another
            if snapshots.marker:
                await store.delete(sorted(ours - {snapshots.marker, *snapshots.abandoned}))

    async def _ask(self, call: calls.SeesArchive, nodes: Sequence[str] = ()) -> dict[str, calls.Sight | None]:
        keepers = nodes or self._state.usable_voters
        answers = await attempt_all(
            self._env.net.call(Address(keeper, "coordinator"), call, ASK_S) for keeper in keepers
        )
        return dict(zip(keepers, answers, strict=True))

    async def _sight(self, call: calls.SeesArchive) -> calls.Sight:
        problem, has_heartbeat = "", False
        try:
            async with asyncio.timeout(LOOK_S):
                if call.marker:
                    await self._look(site := self._sites.at(call.places), call.marker)
                    has_heartbeat = bool(call.heartbeat and await heartbeats.is_in(site, call.heartbeat))
                    if call.writes:
                        await site.try_write(call.marker)
        except (ArchiveError, TimeoutError) as failure:
            problem = str(failure) or "the snapshots' places do not answer"
        if call.marker == self._state.snapshots.marker and not call.writes:
            self.blindness = problem
        return calls.Sight(problem, has_heartbeat, self.leads, self.has_lapsed, bool(self.unwritable))

    async def _look(self, site: Site, marker: str) -> None:
        seen = marker, site.content.place, site.bundle.place
        if seen == self._seen and now_s() < self._seen_s + TRUST_SIGHT_S:
            return
        if self._state.snapshots.restoring:  # `efface restore` writes nothing, so the first leader leaves the marker
            found = bool(await site.bundle.get(HEAD) and await site.content.names(MARKERS))
        else:
            found = await site.has_marker(marker)
        if not found:
            raise ArchiveError(f"{site.content.place} or {site.bundle.place} is empty, or not the same storage")
        self._seen, self._seen_s = seen, now_s()


class NotShared(ArchiveError):
    """No other leader would do better."""
