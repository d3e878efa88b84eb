"""Takes the snapshots' key from an operator while too few of its shares are up. `recovery.key` opens it."""

from efface.base.errors import Refused
from efface.base.net.rpc import Call
from efface.bundle.stores.objects import fetch
from efface.cluster.control.follower import StateFollower
from efface.cluster.keys.vault import Vault
from efface.snapshots.bundle import HEAD, Head
from efface.snapshots.sites import Sites


class GetSealedKey(Call[bytes]):
    """The reply is empty if the nodes can do without."""

    own_node_only = True

    position: int


class TakeKey(Call[None]):
    own_node_only = True

    position: int
    key: bytes


class Unlocking:
    def __init__(self, follower: StateFollower, sites: Sites, vault: Vault) -> None:
        self._follower, self._state, self._sites, self._vault = follower, follower.state, sites, vault
        follower.env.net.handle(GetSealedKey, self._sealed)
        follower.env.net.handle(TakeKey, self._take)

    async def _sealed(self, call: GetSealedKey) -> bytes:
        await self._follower.reach(call.position)
        snapshots = self._state.snapshots
        is_needed = snapshots.marker and await self._vault.is_short_of_shares(snapshots.secret)
        return (await self._head()).sealed_secret if is_needed else b""

    async def _take(self, call: TakeKey) -> None:
        """An older head, or one that a restored cluster has yet to write, opens with a key of another name."""
        await self._follower.reach(call.position)
        snapshots = self._state.snapshots
        name, version, is_ours = snapshots.secret, snapshots.version, snapshots.marker and not snapshots.restoring
        head = await self._head() if is_ours and any(version) else None
        if not (head and head.version >= version and head.opens_with(call.key)):
            raise Refused(400, "invalid_request", "this is not the present key of the snapshots")
        self._vault.hold(name, call.key)

    async def _head(self) -> Head:
        site = self._sites.at()
        return site.own_head((await fetch(site.bundle, HEAD)).data)
