"""Keys that every node holds in memory, and that no node's folder keeps.

`efface init` or an earlier release has written such a key into the nodes' folders. Those nodes deal it, and overwrite
it once every keeper has a share. From then on a node gathers it at each start. Any running node deals it again if
shares are lost, and `recovery.key` gives it back if none has it.
"""

import asyncio
from collections.abc import Callable
from functools import partial

from efface.base.config.audit_key import is_audit_key
from efface.base.config.settings import SECRETS_FILE, ConfigError
from efface.base.environment import Environment
from efface.base.errors import Unavailable
from efface.base.net.rpc import Address, Call
from efface.base.tasks import attempt, insist, now_s
from efface.cluster.bundling.calls import Keep
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.model import AUDIT_KEY
from efface.cluster.keys.keeper import SYNC_S
from efface.cluster.keys.vault import TURN_S, Vault

RETRY_S = 0.1
PATIENCE_S = 10.0  # before a missing key is reported
OVERWRITE_AGAIN_S = 60.0


class GetAuditKey(Call[bytes]):
    own_node_only = True


class GetSealedAuditKey(Call[bytes]):
    """The reply is empty if this node has the key."""

    own_node_only = True


class TakeCommonKey(Call[bool]):
    """From the operator, while too few shares are up. The reply is false if it is no such key."""

    own_node_only = True

    key: bytes


async def fetch_audit_key(env: Environment) -> None:
    """For the stores and the serving processes."""
    if env.digests.is_locked:
        coordinator = Address(env.node, "coordinator")
        env.digests.unlock(await insist(lambda: env.net.call(coordinator, GetAuditKey(), 5.0), 0.05))


class CommonKey:
    def __init__(
        self, follower: StateFollower, vault: Vault, name: str, label: str, is_key: Callable[[bytes], bool]
    ) -> None:
        self._follower, self._env, self._state, self._vault = follower, follower.env, follower.state, vault
        self.name, self._label, self._is_key = name, label, is_key
        self.key = b""

    def take(self, key: bytes) -> bool:
        if is_right := bool(key) and self._is_key(key):
            self.key = key
            self._vault.hold(self.name, key)
            self._env.notices.clear(f"lacks_{self.name}")
        return is_right

    def require(self) -> bytes:
        if not self.key:
            raise Unavailable(f"{self._env.node} has yet to get {self._label} from the other nodes")
        return self.key

    async def gather(self) -> None:
        began_s = now_s()
        while not (self.key or self.take(await attempt(self._vault.open(self.name)) or b"")):
            if now_s() > began_s + PATIENCE_S:
                self._env.notices.problem(
                    f"lacks_{self.name}",
                    f"it lacks {self._label}, since too few nodes give their shares. Start them, or run"
                    " `efface cluster unlock` if their shares are lost",
                )
            await asyncio.sleep(RETRY_S)

    async def deal(self) -> None:
        """Makes the first dealing. The nodes take turns, or each would give up the dealing of another."""
        state, me = self._state, self._env.node
        if self.name in state.dealings:
            return
        ahead = [name for name in state.members if name < me]
        turn_s = TURN_S * (len(ahead) - len(await self._vault.silent(ahead)))
        await attempt(self._follower.changed.until(lambda: self.name in state.dealings, turn_s, "it is not dealt"))
        await self._vault.adopt(self.name, self.key)

    async def leave_folder(self, overwrite: Callable[[], None]) -> None:
        """Overwrites the key in this node's folder, once any majority of the nodes can give it back."""
        env = self._env
        await insist(self._require_kept, 1.0)
        while True:
            try:
                await env.disk.run(overwrite)
            except (OSError, ConfigError) as error:
                env.notices.warning(
                    f"keeps_{self.name}",
                    f"its folder still holds {self._label}: {error}. Let the node write to {SECRETS_FILE}",
                )
                await asyncio.sleep(OVERWRITE_AGAIN_S)
            else:
                env.notices.clear(f"keeps_{self.name}")
                return

    async def _require_kept(self) -> None:
        follower, state = self._follower, self._state
        await follower.wait_until(self._is_shared_out)
        position = state.position
        # No power cut, and no new control store, may take the dealing out of the log.
        await self._env.net.call(Address(self._env.node, "log"), Keep(position), SYNC_S)
        await follower.published(position)
        if await self._vault.open(self.name) != self.key:
            raise Unavailable(f"the shares do not give {self._label} of this node's folder")

    def _is_shared_out(self) -> bool:
        """A lone keeper's share is the key itself, so its folder would gain nothing."""
        state = self._state
        has_shares = any(dealing.threshold > 1 for dealing in state.living(self.name))
        return has_shares and state.is_settled(self.name, state.shareholders)


class CommonKeys:
    """Those of one coordinator."""

    def __init__(self, follower: StateFollower, vault: Vault, seal_audit_key: Callable[[], None]) -> None:
        self._env = env = follower.env
        self._audit = CommonKey(follower, vault, AUDIT_KEY, "the audit key", partial(is_audit_key, env.config))
        self._seal_audit_key = seal_audit_key
        self._audit.take(env.config.audit_key)
        env.net.handle(GetAuditKey, lambda _: self._audit.require())
        env.net.handle(GetSealedAuditKey, lambda _: b"" if self._audit.key else env.config.sealed.audit_key)
        env.net.handle(TakeCommonKey, lambda call: self._audit.take(call.key))

    async def keep_audit_key(self) -> None:
        env, audit = self._env, self._audit
        if not env.settings.encrypt:
            return
        await audit.gather()
        env.digests.unlock(audit.key)
        await insist(audit.deal)
        if env.config.audit_key:
            await audit.leave_folder(self._seal_audit_key)
