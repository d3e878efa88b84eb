"""What the custodians of outside stores owe, as the ledger tells a serving process."""

from msgspec import Struct

from efface.base.net.rpc import Call
from efface.cluster.control.follower import StateFollower
from efface.erasure.ledger import Ledger
from efface.erasure.outside import Task
from efface.gate.witness import Announcer

KEYS_A_REPLY = 20_000


class Owed(Struct):
    tasks: list[Task]
    more: bool
    sweep_at: int  # 0 if it owes none, or must not begin it yet
    lost_at: int
    position: int


class GetWork(Call[Owed]):
    position: int
    custodian: str
    most: int
    skip: int
    done: bool


class CountOwed(Call[dict[bytes, tuple[int, int, int]]]):
    """By tenant: the custodian's tasks, the erasures that have yet to get past it, and the rows that it is stuck on."""

    position: int
    custodian: str


class OutsideQueries:
    def __init__(self, follower: StateFollower, ledger: Ledger) -> None:
        self._follower, self._state, self._ledger = follower, follower.state, ledger
        self._announcer = Announcer(follower.env, follower.state)
        follower.env.net.handle(GetWork, self._work)
        follower.env.net.handle(CountOwed, self._count)

    async def _work(self, call: GetWork) -> Owed:
        """A purger deletes rows for good, so no restore may take its work back. And every gate must know of it."""
        await self._follower.reach(call.position)
        tasks, more = self._ledger.outside.tasks(call.custodian, call.most, KEYS_A_REPLY, call.skip, call.done)
        owed = Owed(tasks, more, self._sweep_at(call.custodian), self._state.losses.latest_at, self._state.position)
        if newest := max([owed.sweep_at, *(task.position for task in tasks)]):
            await self._announcer.announce(newest)
            await self._follower.bundled(newest)
        return owed

    def _sweep_at(self, name: str) -> int:
        """A sweep does not begin while a replaced cluster may still give out keys, for rows that it would then miss.

        Nor while a disk may yet bring back lost records, which the sweep's empty ones would outrank.
        To a purger, a read that only requests wait for is a sweep too.
        """
        state, custodian = self._state, self._state.outside.custodians.get(name)
        read = state.outside.reads.get(name)
        asked_at = (custodian.sweep_at or (read.begun_for if read else 0)) if custodian else 0
        if not asked_at or state.leases.holds_up(asked_at + 1):
            return 0
        is_merging = any(node in each.holders and state.usable(node) for each in state.shards for node in each.unmerged)
        return 0 if is_merging and state.losses.latest_at else asked_at

    async def _count(self, call: CountOwed) -> dict[bytes, tuple[int, int, int]]:
        await self._follower.reach(call.position)
        outside, custodian = self._ledger.outside, self._state.outside.custodians.get(call.custodian)
        tasks, erasures = outside.count_tasks(call.custodian), outside.held()
        for tenant, batches in self._ledger.tally.open.items():
            erasures[tenant] = erasures.get(tenant, 0) + sum(len(batch.kinds) for batch in batches)
        tenants = filter(custodian.covers, tasks | erasures) if custodian else ()
        stuck = outside.stuck(call.custodian)
        return {tenant: (tasks.get(tenant, 0), erasures.get(tenant, 0), stuck.get(tenant, 0)) for tenant in tenants}
