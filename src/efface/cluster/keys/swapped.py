"""Under release b758bfc a node kept its key when its disk was swapped, and that key still opens the old disk.

Those entries must replay as they did. So the node finds them itself, and has its key rotated.
"""

import asyncio
from itertools import takewhile

from efface.base.tasks import attempt, paced
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.local_log import DATABASE, LocalLog
from efface.cluster.control.placement import REPLICAS

ENTRIES_A_STEP = 64
RETRY_S = 10.0


async def rotate_key_of_a_swapped_disk(mirror: StateFollower) -> None:
    env, state = mirror.env, mirror.state
    node = state.nodes[env.node]
    swapped = await _last_swapped(LocalLog(env.open_database(DATABASE)), env.node) if env.settings.encrypt else 0
    while node.incarnation == swapped and not (node.is_rotating or node.leaving):
        if state.size >= REPLICAS and not any(state.nodes[name].is_rotating for name in state.members):
            await attempt(mirror.propose(c.RotateKey(env.node, swapped, env.node)))
        await asyncio.sleep(RETRY_S)


async def _last_swapped(log: LocalLog, node: str) -> int:
    """The node's latest incarnation that went on with its key on another disk, or 0."""
    incarnation, swapped = 1, 0
    async for entries in paced(takewhile(lambda entry: entry.format == 1, log.entries(0)), ENTRIES_A_STEP):
        for command in (command for entry in entries for command in entry.commands):
            match command:
                case c.Rejoin() if command.node == node:
                    incarnation = max(incarnation, command.incarnation + 1)
                case c.Restarted(old_disk=True, stray_key=False) if command.node == node:
                    swapped = incarnation
    return swapped
