"""Keys that every node holds in memory, and that no node's folder keeps.

`efface init` or an earlier release has written such a key into the nodes' folders. Those nodes deal it, and overwrite
it once every keeper has a share. From then on a node gathers it at each start. Any running node deals it again if
shares are lost, and `recovery.key` gives it back if none has it.
"""

import asyncio
from collections.abc import Callable
from functools import partial
from typing import NoReturn, Protocol

from efface.base.config.audit_key import is_audit_key
from efface.base.config.authority import is_certificate_secret
from efface.base.config.kubernetes import workload_of
from efface.base.config.secrets_file import AUDIT_KEY_LABEL, CERTIFICATE_SECRET_LABEL, STILL_HOLDS
from efface.base.config.settings import SECRETS_FILE, Admission, ConfigError
from efface.base.environment import Environment
from efface.base.errors import Unavailable
from efface.base.net.rpc import Address, Call
from efface.base.tasks import TaskGroup, attempt, insist, now_s, together
from efface.cluster.bundling.calls import Keep
from efface.cluster.control.admissions import Admissions
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.model import AUDIT_KEY, certificate_secret_of
from efface.cluster.keys.keeper import SYNC_S
from efface.cluster.keys.vault import TURN_S, Vault

RETRY_S = 0.1
PATIENCE_S = 10.0  # before a missing key is reported, or one is dealt without a node that has never started
OVERWRITE_AGAIN_S = 60.0


class GetAuditKey(Call[bytes]):
    own_node_only = True


class GetSealedCommonKeys(Call[tuple[bytes, bytes]]):
    """The audit key and the operator's signing key. Each is empty unless this node lacks what it gives."""

    own_node_only = True


class TakeCommonKey(Call[bool]):
    """From the operator, while too few shares are up. The reply is false if it is no such key."""

    own_node_only = True

    key: bytes


class DealCertificateSecret(Call[None]):
    """Before the log goes over to a new signing key. The caller has checked the secret."""

    own_node_only = True

    operator_key: bytes
    secret: bytes


class Folder(Protocol):
    """The node's secrets.toml."""

    def seal_audit_key(self) -> None: ...

    def drop_certificate_secret(self) -> None: ...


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
            self.clear_notices()
        return is_right

    def clear_notices(self) -> None:
        self._env.notices.clear(self.name)

    def require(self) -> bytes:
        if not self.key:
            raise Unavailable(f"{self._env.node} has yet to get {self._label} from the other nodes")
        return self.key

    async def gather(self) -> None:
        began_s = now_s()
        while not (self.key or self.take(await attempt(self._vault.open(self.name)) or b"")):
            if now_s() > began_s + PATIENCE_S:
                self._env.notices.problem(
                    self.name,
                    f"it lacks {self._label}, since too few nodes give their shares. Start them, or run"
                    " `efface cluster unlock` if their shares are lost",
                )
            await asyncio.sleep(RETRY_S)

    async def deal(self) -> None:
        """Makes the first dealing. The nodes take turns, or each would give up the dealing of another."""
        state, me = self._state, self._env.node
        if self.name in state.dealings:
            return
        # Voters that are starting get into the log only while it is quiet, and the key can wait for them.
        await attempt(self._follower.changed.until(self._have_all_started, PATIENCE_S, "a node has yet to start"))
        turn_s = TURN_S * sum(name < me for name in state.members)
        await attempt(self._follower.changed.until(lambda: self.name in state.dealings, turn_s, "it is not dealt"))
        await self._vault.adopt(self.name, self.key)

    def _have_all_started(self) -> bool:
        return all(self._state.nodes[name].boot for name in self._state.members)

    async def overwrite(self, in_folder: Callable[[], None]) -> None:
        env = self._env
        while True:
            try:
                await env.disk.run(in_folder)
            except (OSError, ConfigError) as error:
                cure = f"Let the node write to {SECRETS_FILE}"
                if workload_of(env.config.me):
                    cure = "Run `efface cluster write-manifests`, and apply the Secrets"
                env.notices.warning(self.name, f"{STILL_HOLDS} {self._label}: {error}. {cure}")
                await asyncio.sleep(OVERWRITE_AGAIN_S)
            else:
                self.clear_notices()
                return

    async def require_kept(self) -> None:
        """Waits until any majority of the nodes can give the key back."""
        follower, state = self._follower, self._state
        await follower.wait_until(self._is_shared_out)
        position = state.position
        # No power cut, and no new control store, may take the dealing out of the log.
        await self._env.net.call(Address(self._env.node, "log"), Keep(position), SYNC_S)
        await follower.published(position)
        # Only the voters test the shares, since a test by each node would cost a large cluster as much as its start.
        # If it fails, their folders keep the key.
        if self._env.node in state.control and await self._vault.open(self.name) != self.key:
            raise Unavailable(f"the shares do not give {self._label} of this node's folder")

    def _is_shared_out(self) -> bool:
        """A lone keeper's share is the key itself, so its folder would gain nothing."""
        state = self._state
        has_shares = any(dealing.threshold > 1 for dealing in state.living(self.name))
        return has_shares and state.is_settled(self.name, state.shareholders)


class CommonKeys:
    """Those of one coordinator: the audit key, and the certificate secret of the operator's present key."""

    def __init__(self, follower: StateFollower, vault: Vault, folder: Folder) -> None:
        self._follower, self._env, self._vault, self._folder = follower, (env := follower.env), vault, folder
        self._audit = CommonKey(follower, vault, AUDIT_KEY, AUDIT_KEY_LABEL, partial(is_audit_key, env.config))
        self._audit.take(env.config.audit_key)
        self._secrets: dict[bytes, CommonKey] = {}  # by the operator's key
        env.net.handle(GetAuditKey, lambda _: self._audit.require())
        env.net.handle(GetSealedCommonKeys, self._sealed)
        env.net.handle(TakeCommonKey, lambda call: self._audit.take(call.key) or self._secret.take(call.key))
        env.net.handle(DealCertificateSecret, self._deal_next)

    def certificate_secret(self) -> bytes:
        secret = self._secret
        if not secret.key:  # with encrypt=false nothing else takes it from the folder
            secret.take(self._env.config.certificate_secret)
        return secret.require()

    @property
    def _admissions(self) -> Admissions:
        return self._follower.state.admissions

    @property
    def _own_admission(self) -> Admission | None:
        """If it has a key for certificates."""
        admission = self._admissions.by_node.get(self._env.node)
        return admission if admission and admission.certificate_key else None

    @property
    def _secret(self) -> CommonKey:
        if (operator_key := self._admissions.operator_key) not in self._secrets:
            name = certificate_secret_of(operator_key)
            self._secrets[operator_key] = CommonKey(
                self._follower, self._vault, name, CERTIFICATE_SECRET_LABEL, self._is_secret
            )
        return self._secrets[operator_key]

    def _is_secret(self, key: bytes) -> bool:
        return (admission := self._own_admission) is not None and is_certificate_secret(
            self._env.config, admission, key
        )

    def _sealed(self, _: GetSealedCommonKeys) -> tuple[bytes, bytes]:
        authority = self._admissions.authority if self._own_admission and not self._secret.key else None
        return b"" if self._audit.key else self._env.config.sealed.audit_key, authority.sealed_key if authority else b""

    async def _deal_next(self, call: DealCertificateSecret) -> None:
        await self._vault.adopt(name := certificate_secret_of(call.operator_key), call.secret)
        if await self._vault.open(name) != call.secret:
            raise Unavailable("the keepers have another certificate secret for this signing key")
        self._vault.hold(name, call.secret)

    async def run(self) -> None:
        if self._env.settings.encrypt:
            await together(self._keep_audit_key(), self._keep_secrets())

    async def _keep_audit_key(self) -> None:
        env, audit = self._env, self._audit
        await audit.gather()
        env.digests.unlock(audit.key)
        await insist(audit.deal)
        if env.config.audit_key:
            await insist(audit.require_kept, 1.0)
            await audit.overwrite(self._folder.seal_audit_key)

    async def _keep_secrets(self) -> NoReturn:
        while True:
            await self._follower.wait_until(lambda: self._own_admission)
            secret = self._secret
            async with TaskGroup() as group:
                keeping = group.start(self._keep_secret(secret))
                await self._follower.wait_until(partial(self._is_replaced, secret))
                keeping.cancel()
            secret.clear_notices()

    def _is_replaced(self, secret: CommonKey) -> bool:
        return secret is not self._secret

    async def _keep_secret(self, secret: CommonKey) -> None:
        """The folder's secret is of no use if the operator has changed the signing key since it was written."""
        is_in_folder = secret.take(in_folder := self._env.config.certificate_secret)
        await secret.gather()
        await insist(secret.deal)
        if is_in_folder:
            await insist(secret.require_kept, 1.0)
        if in_folder:
            await secret.overwrite(self._folder.drop_certificate_secret)
