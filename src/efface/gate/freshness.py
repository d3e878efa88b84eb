"""All that comes before a read: a look for a restore's claim, the freshness round, and the verdict of the lease.

The round (rounds.py) finds this cluster's erasures. The lease (cluster/bundling/leasing.py) says that no other cluster
has any, and the look (claim_checks.py) stands in for a clock that may have stood still.
"""

from functools import partial

from msgspec.structs import replace

from efface.base.errors import Overloaded
from efface.base.read_index import ReadIndex
from efface.base.tasks import now_s
from efface.bundle.claims import ClaimReader
from efface.cluster.control.follower import StateFollower
from efface.gate.claim_checks import ClaimChecks
from efface.gate.recent import RecentValues
from efface.gate.rounds import Callback, Rounds

WAITING = 4096
WAITING_URGENT = 4096


class Freshness:
    def __init__(self, follower: StateFollower, claims: ClaimReader) -> None:
        self._env, self._state = follower.env, follower.state
        self.rounds, self.recent = Rounds(follower), RecentValues(follower.env)
        self.claim_checks = ClaimChecks(follower, claims, self.recent, self._looked)
        self.succeeded_s: float | None = None

    def when_fresh(self, callback: Callback, urgent: bool = False, needs_look: bool = True) -> None:
        """Calls back, after a round that begins after this call: with its read index, or None if it failed.

        Erasures are urgent. They need no look, since they write to the bundle anyway.
        """
        rounds, claim_checks = self.rounds, self.claim_checks
        if rounds.urgent >= WAITING_URGENT if urgent else rounds.waiting + len(claim_checks) >= WAITING:
            raise Overloaded("too many requests wait for a freshness round")
        judged = partial(self._judge, callback)
        if not urgent and self._state.bundle.shared and not claim_checks.peek() and needs_look:
            claim_checks.hold(judged)
        else:
            rounds.begin(judged, urgent)

    def _looked(self, callbacks: list[Callback]) -> None:
        for callback in callbacks:
            self.rounds.begin(callback)

    def _judge(self, callback: Callback, at: ReadIndex | None) -> None:
        counters, uptime_s = self._env.counters, self._env.uptime_s()
        if not self._state.bundle.shared:
            # Nothing outside can show that the disks are current, but a new cluster has nothing to give away.
            may_be_replaced = bool(self._state.tenants)
        elif uptime_s < counters.look_ends_s():
            may_be_replaced = uptime_s >= counters.lease_ends_s() or self.claim_checks.saw_claim
        else:  # not even the operator is served
            self._env.metrics["efface_freshness_failures_total"] += at is not None
            at = None
        if at:
            self.succeeded_s = now_s()
        callback(replace(at, may_be_replaced=True) if at and may_be_replaced else at)
