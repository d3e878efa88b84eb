"""The key to this node's replicas. A node that finds itself revoked wipes them, and starts again as new.

A node that comes back with an empty or an old disk revokes itself, since its key also opens the disk that it had. If
the cluster cannot spare it yet, it serves under that key meanwhile and signs nothing. A node whose key the operator
wants rotated revokes itself too, once its replicas are elsewhere.
"""

import asyncio
from collections.abc import Callable, Collection
from functools import partial

from efface.base.environment import Reboot
from efface.base.errors import Unavailable
from efface.base.net.rpc import Call
from efface.base.tasks import attempt, insist, together
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.placement import REPLICAS
from efface.cluster.keys import keeper, lease
from efface.cluster.keys.replica_keys import FOLDER, DataKey, remove_replicas
from efface.cluster.keys.vault import Vault

RETRY_S = 0.1
LOOK_AGAIN_S = 0.5


class GetDataKey(Call[DataKey]):
    """Asked by a node's own processes."""

    own_node_only = True


class DataKeyHolder:
    def __init__(self, follower: StateFollower, vault: Vault) -> None:
        self._follower, self._env, self._vault = follower, follower.env, vault
        self._node = follower.state.nodes[self._env.node]

    async def run(self, is_heard: Callable[[], bool]) -> None:
        """Returns only when the node has been removed, its key is destroyed, and it keeps no share of another."""
        follower, node, disk = self._follower, self._node, self._env.disk
        key = None
        while key is None:
            if node.stray_key:
                await attempt(self._give_up_key())
            if node.revoked_at:
                # Voters that are cut off may log a revocation which a new control store then lacks.
                await insist(partial(follower.published, node.revoked_at))
                await asyncio.gather(self._end_lease(), disk.run(partial(remove_replicas, disk, FOLDER)))
                if node.leaving:
                    await follower.wait_until(
                        lambda: follower.state.is_destroyed(node.secret) and not disk.listdir(keeper.FOLDER)
                    )
                    return
                await self._rejoin()
            elif node.shed_at:  # until then it must take no byte that its next key would seal
                await follower.changed.wait(1.0)
            elif (key := await attempt(self._fetch())) is None:
                await asyncio.sleep(RETRY_S)
        self._env.net.handle(GetDataKey, lambda _: key)
        await together(self._use_key(node.incarnation), lease.hold(follower, is_heard))

    async def _use_key(self, incarnation: int) -> None:
        follower, node = self._follower, self._node
        while not node.revoked_at and node.incarnation == incarnation:
            if node.stray_key or node.is_rotating:
                await asyncio.sleep(LOOK_AGAIN_S)
                await attempt(self._give_up_key())
            else:
                await follower.changed.wait(1.0)
        raise Reboot("this node has been revoked")

    async def _end_lease(self) -> None:
        """No process of this boot has had the key. Unless the log has that, erasures wait for the end of its lease."""
        while self._node.has_lease:
            if not await attempt(self._follower.propose(c.Lapsed(self._env.node))):
                await asyncio.sleep(RETRY_S)

    async def _rejoin(self) -> None:
        if self._follower.state.is_destroyed(self._node.secret):
            await attempt(self._follower.propose(c.Rejoin(self._env.node, self._node.incarnation)))
        else:
            await self._follower.changed.wait(60)

    async def _fetch(self) -> DataKey:
        """Raises Reboot if the node was revoked meanwhile, since the key is then in this process's memory."""
        env, node, disk = self._env, self._node, self._env.disk
        incarnation, secret, kept = node.incarnation, node.secret, dict(node.kept)
        for path in self._unreadable():
            await disk.run(partial(remove_replicas, disk, path))
        try:
            keys = {shard: (await self._vault.open(node.secret_of(shard)), of) for shard, of in kept.items()}
            key = await self._vault.key(secret) if env.settings.encrypt else None
        except Unavailable:
            # Its replicas can never be read again. Once others have every shard, it starts again as new.
            if self._follower.state.can_revoke(env.node) and await self._vault.is_beyond_recall(secret):
                await self._follower.propose(c.Revoke(env.node, incarnation))
            raise
        if node.revoked_at or node.incarnation != incarnation:
            raise Reboot("this node has been revoked")
        return DataKey(key, incarnation, node.derives_keys, keys)

    def _unreadable(self) -> list[str]:
        """The folders of earlier incarnations, whose keys are destroyed, except for the replicas that were kept."""
        node, disk, paths = self._node, self._env.disk, list[str]()
        for name in disk.listdir(FOLDER):
            if kept := {str(shard) for shard, incarnation in node.kept.items() if str(incarnation) == name}:
                paths += [f"{FOLDER}/{name}/{shard}" for shard in disk.listdir(f"{FOLDER}/{name}") if shard not in kept]
            elif name != str(node.incarnation):
                paths.append(f"{FOLDER}/{name}")
        return paths

    async def _give_up_key(self) -> None:
        """Only while the replicas that remain answer, and a new key could be dealt at once."""
        state, node, me = self._follower.state, self._node, self._env.node
        if not state.can_revoke(me) or (node.leaving and me in state.control):
            return
        others = sorted({name for shard in state.shards if me in shard.holders for name in shard.trusted})
        absent, can_deal = await asyncio.gather(self._vault.silent(others), self._vault.can_deal())
        if can_deal and state.can_revoke(me, absent) and (node.stray_key or self._may_rotate(absent)):
            await self._follower.propose(c.Revoke(me, node.incarnation))

    def _may_rotate(self, absent: Collection[str]) -> bool:
        """A rotation is in no hurry, so it waits until the other nodes have as many copies as they can hold."""
        state, me = self._follower.state, self._env.node
        return self._node.is_rotating and all(
            sum(name != me and name not in absent for name in shard.trusted) >= min(REPLICAS, state.size - 1)
            for shard in state.shards
            if me in shard.holders
        )
