"""The key to this node's replicas. A node that finds itself revoked wipes them, and starts again as new."""

from functools import partial

from msgspec import Struct

from efface.control import commands as c
from efface.control.environment import Reboot
from efface.control.mirror import Mirror
from efface.errors import Unavailable
from efface.keys import keeper
from efface.keys.vault import Vault
from efface.net.rpc import Call
from efface.tasks import attempt, insist

FOLDER = "shards"


class DataKey(Struct, array_like=True):
    key: bytes | None  # None with encryption off
    folder: str


class GetDataKey(Call[DataKey]):
    """Asked by a node's own processes."""


class DataKeyHolder:
    def __init__(self, mirror: Mirror, vault: Vault) -> None:
        self._mirror, self._env, self._vault = mirror, mirror.env, vault

    async def run(self) -> None:
        """Returns only when the node has been removed, its key is destroyed, and it keeps no share of another."""
        env, mirror, disk = self._env, self._mirror, self._env.disk
        node = mirror.state.nodes[env.node]
        while node.revoked_at:
            await disk.run(lambda: disk.remove_tree(FOLDER))
            if node.leaving:
                await mirror.wait_until(
                    lambda: mirror.state.is_destroyed(node.secret) and not disk.listdir(keeper.FOLDER)
                )
                return
            if mirror.state.is_destroyed(node.secret):
                await attempt(mirror.propose(c.Rejoin(env.node, node.incarnation)))
            else:
                await mirror.changed.wait(60)
        incarnation = node.incarnation
        for name in disk.listdir(FOLDER):
            if name != str(incarnation):  # from an old disk; its key is destroyed
                await disk.run(partial(disk.remove_tree, f"{FOLDER}/{name}"))

        def revoked() -> bool:
            return bool(node.revoked_at) or node.incarnation != incarnation

        async def fetch() -> bytes | None:
            if revoked():
                raise Reboot("this node has been revoked")
            try:
                return await self._vault.key(node.secret) if env.settings.encrypt else None
            except Unavailable:
                # Its replicas can never be read again. Once others have every shard, it starts again as new.
                if mirror.state.can_revoke(env.node) and await self._vault.is_beyond_recall(node.secret):
                    await mirror.propose(c.Revoke(env.node, incarnation))
                raise

        key = DataKey(await insist(fetch), f"{FOLDER}/{incarnation}")
        env.net.handle(GetDataKey, lambda _: key)
        await mirror.wait_until(revoked)
        raise Reboot("this node has been revoked")
