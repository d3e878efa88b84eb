"""An outside etcd has other writers, a removed node among them. So each entry lies there with a member's signature.

The signature is no part of the entry. What a node cannot check, it gets from its peers (journal/signed-entries.md).
"""

from collections.abc import Callable

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from efface.base.config.authority import is_signature
from efface.base.environment import Environment
from efface.base.errors import Unavailable
from efface.cluster.control import commands as c
from efface.cluster.control.state import ClusterState
from efface.cluster.control.store import ControlStore, Tip

SIGNED_SINCE = 5  # the format of the first entries that were stored so
NOTICE = "unsigned_entry"
_MARK = b"\xc1"  # no MessagePack begins with it
_KEY_END, _SIGNATURE_END = 33, 97


def split(value: bytes) -> tuple[bytes, bytes, bytes]:
    """The signer's key, the signature and the entry. An earlier release stored only the last."""
    if not value.startswith(_MARK):
        return b"", b"", value
    return value[len(_MARK) : _KEY_END], value[_KEY_END:_SIGNATURE_END], value[_SIGNATURE_END:]


class SignedStore(ControlStore):
    def __init__(
        self, env: Environment, store: ControlStore, state: ClusterState, is_log_old: Callable[[], bool]
    ) -> None:
        """`is_log_old` says that this node's own log has yet to begin signing, or admits no keys to check against."""
        self._env, self._store, self._state, self._is_log_old = env, store, state, is_log_old
        self._key = Ed25519PrivateKey.from_private_bytes(env.config.node_signing_key)
        self._public_key = self._key.public_key().public_bytes_raw()

    async def append(self, after: Tip, entry: bytes, link: bytes, *, is_first: bool = False) -> Tip:
        signature = self._key.sign(self._message(after.position + 1, entry))
        return await self._store.append(after, _MARK + self._public_key + signature + entry, link, is_first=is_first)

    async def read(self, after: int) -> list[tuple[int, bytes]]:
        return self._believed(after, await self._store.read(after))

    async def wait(self, after: int, timeout_s: float) -> list[tuple[int, bytes]]:
        return self._believed(after, await self._store.wait(after, timeout_s))

    async def leave_nonce(self, name: str, nonce: bytes) -> None:
        await self._store.leave_nonce(name, nonce)

    async def find_nonce(self, name: str) -> bytes:
        return await self._store.find_nonce(name)

    async def trim(self, through: int) -> None:
        await self._store.trim(through)

    def _message(self, position: int, entry: bytes) -> bytes:
        config = self._env.config
        where = f"efface-entry-1 {config.cluster_id} {config.founding} {self._env.era.number} {position} "
        return where.encode() + c.link_of(entry)

    def _believed(self, after: int, page: list[tuple[int, bytes]]) -> list[tuple[int, bytes]]:
        """As far as members have signed. Raises Unavailable if that leaves nothing."""
        believed, notices = list[tuple[int, bytes]](), self._env.notices
        for position, value in page:
            key, signature, entry = split(value)
            is_signed = self._is_members(key) and is_signature(key, signature, self._message(position, entry))
            if is_signed or self._is_log_old():
                believed.append((position, entry))
            elif believed:
                break
            else:
                if position == after + 1:
                    notices.problem(
                        NOTICE,
                        f"no member that it knows has signed entry {position} in etcd, so the control log stops there."
                        " Shut every other writer out of that etcd, then run `efface cluster recover`",
                    )
                raise Unavailable("etcd holds an entry that no member has signed")
        notices.clear(NOTICE)
        return believed

    def _is_members(self, key: bytes) -> bool:
        """A removed node with no vote counts as withdrawn, since even a fresh log may lack the last few seconds."""
        allow_list, state = self._env.net.allow_list, self._state
        keys = allow_list.keys or {name: founder.public_key for name, founder in self._env.config.admissions.items()}
        signers = [name for name in keys.keys() - allow_list.withdrawn if key == keys[name]]
        return key == self._public_key or not all(map(state.has_left, signers))
