"""A process holds a data key, or what it opens, only while it would learn of the node's revocation.

A certificate says that a revoked node's copies cannot be read once it has been silent for two minutes, or for
`evict_after_s` if that is less. So a node that is out of touch for nearly that long ends its processes, and its key and
index go with their memory. They start again without either, and get the key back unless it has been destroyed.

A node that is out of touch goes by the value that it heard last, so a lower one holds for it only once it has said so.
"""

import asyncio
from collections.abc import Callable
from functools import partial
from typing import NoReturn

from efface.base.environment import Reboot
from efface.base.errors import Unavailable
from efface.base.net.rpc import Address
from efface.base.tasks import attempt, insist, now_s
from efface.cluster.control import commands as c
from efface.cluster.control.absences import KEY_LEASE_S
from efface.cluster.control.calls import Follow
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.model import majority

SHARE_OF_LEASE = 0.9
RENEWALS = 20  # in one lease, at least
LONGEST_PAUSE_S = 5.0
VOTER_S = 2.0


async def hold(follower: StateFollower, is_heard: Callable[[], bool] | None = None) -> NoReturn:
    """Raises Reboot when the key must go.

    The coordinator speaks for its node, and gives `is_heard`: whether the voters hear this node's heartbeats.
    """
    env, absences = follower.env, follower.state.absences
    node = follower.state.nodes[env.node]
    incarnation, renewed_s = node.incarnation, now_s()

    async def report(seen: int) -> None:
        if is_heard and not is_heard():
            raise Unavailable("the voters do not hear this node")
        if is_heard and absences.awaits(env.node, seen):
            await follower.propose(c.Present(env.node, seen))

    async def renew(seen: int) -> float:
        began_s = now_s()
        await follower.reach(await _head(follower))
        await report(seen)
        return began_s

    def is_lowered(seen: int) -> bool:
        return absences.lowered_at > seen

    while not node.revoked_at and node.incarnation == incarnation:
        lease_s, seen = SHARE_OF_LEASE * min(env.settings.evict_after_s, KEY_LEASE_S), follower.state.position
        pause_s = min(lease_s / RENEWALS, LONGEST_PAUSE_S)
        await attempt(follower.changed.until(partial(is_lowered, seen), pause_s, "it is time to renew"))
        if env.settings.encrypt:  # or else no node that holds anything is ever revoked
            try:
                async with asyncio.timeout_at(renewed_s + lease_s):
                    renewed_s = await insist(partial(renew, seen), pause_s / 2)
            except TimeoutError:
                raise Reboot("this node has been out of touch for so long that it may be revoked") from None
        else:
            await attempt(report(seen))
    raise Reboot("this node has been revoked")


async def _head(follower: StateFollower) -> int:
    """The furthest that any of some majority of the voters has come in the log."""
    voters, known, pages = follower.state.control, follower.state.position, []
    asked = [attempt(follower.env.net.call(Address(name, "log"), Follow(known, 0), VOTER_S)) for name in voters]
    for answer in asyncio.as_completed(asked):
        if (page := await answer) is not None:
            pages.append(page)
            if len(pages) == majority(len(voters)):
                return known + max(map(len, pages))
    raise Unavailable("a majority of the voters cannot be reached")
