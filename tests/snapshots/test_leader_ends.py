"""A coordinator that must restart cancels its tasks, and waits for each of them to end."""

import asyncio
from unittest.mock import Mock

from efface.snapshots.leader import SnapshotLeader


def test_a_leader_that_is_cancelled_just_as_it_loses_the_role_ends():
    async def main():
        leader, waits = Mock(), []

        async def step():
            try:
                await asyncio.Event().wait()
            finally:
                leading.cancel()

        async def lose_the_role(wait_s):
            assert not waits, "the leader went on after it was cancelled"
            waits.append(wait_s)
            leader._election.leads = False

        leader._step, leader._follower.changed.wait = step, lose_the_role
        leader._until_outdated = lambda: SnapshotLeader._until_outdated(leader)
        leading = asyncio.create_task(SnapshotLeader._lead(leader))
        await asyncio.wait([leading])
        assert leading.cancelled(), leading.exception()

    asyncio.run(main())
