"""A control node's shares of the cluster's secrets. They live in files, since etcd keeps deleted values."""

import hashlib

import msgspec
from msgspec import Struct

from efface.base.errors import Unavailable
from efface.base.net.rpc import Call
from efface.base.tasks import every
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower

FORMAT = 1
FOLDER = "keys"


class Share(Struct, array_like=True, frozen=True):
    format: int
    secret: str
    replaces: int  # the position of the dealing before its own
    index: int
    value: bytes

    @property
    def hash(self) -> bytes:
        return hashlib.sha256(msgspec.msgpack.encode(self)).digest()


class KeepShare(Call[None]):
    position: int
    share: Share


class GetShare(Call[Share]):
    hash: bytes


class MissingShares(Call[list[bytes]]):
    hashes: list[bytes]


class Keeper:
    def __init__(self, mirror: StateFollower) -> None:
        self._mirror, self._env, self._state = mirror, mirror.env, mirror.state
        self._shares: dict[bytes, Share] = {}  # less their values, which are read from the disk each time
        net = self._env.net
        net.handle(KeepShare, self._keep)
        net.handle(GetShare, self._give)
        net.handle(MissingShares, lambda call: [wanted for wanted in call.hashes if not self._read(wanted.hex())])
        for name in self._env.disk.listdir(FOLDER):
            if share := self._read(name):
                self._remember(share)
            else:
                self._env.disk.shred_file(f"{FOLDER}/{name}")

    async def run(self) -> None:
        await every(0.25, self._sweep)

    def _remember(self, share: Share) -> None:
        self._shares[share.hash] = msgspec.structs.replace(share, value=b"")

    def _read(self, name: str) -> Share | None:
        """A file is named by its hash, so a torn or corrupt one is simply missing."""
        raw = self._env.disk.read_file(f"{FOLDER}/{name}")
        if raw is None or hashlib.sha256(raw).hexdigest() != name:
            return None
        share = msgspec.msgpack.decode(raw, type=Share)
        if share.format != FORMAT:
            raise ValueError(f"a key share has format {share.format}, and this version reads only {FORMAT}")
        return share

    def _is_obsolete(self, share_hash: bytes, share: Share) -> bool:
        """A share whose dealing may yet be committed is kept."""
        dealing = self._state.dealings.get(share.secret)
        if dealing is None:
            return False
        return not dealing.keepers or (dealing.position > share.replaces and share_hash not in dealing.share_hashes)

    async def _keep(self, call: KeepShare) -> None:
        await self._mirror.reach(call.position)
        share = call.share
        if self._is_obsolete(share.hash, share):
            raise Unavailable("the secret has been dealt again or destroyed meanwhile")
        self._remember(share)
        self._env.disk.write_file(f"{FOLDER}/{share.hash.hex()}", msgspec.msgpack.encode(share))

    def _give(self, call: GetShare) -> Share:
        share = self._read(call.hash.hex())
        if share is None or self._is_obsolete(call.hash, share):
            raise Unavailable(f"{self._env.node} does not hold that share")
        return share

    async def _sweep(self) -> None:
        state, me = self._state, self._env.node
        for share_hash, share in list(self._shares.items()):
            if self._is_obsolete(share_hash, share):
                self._env.disk.shred_file(f"{FOLDER}/{share_hash.hex()}")
                del self._shares[share_hash]
        if any(me in old.dealing.keepers and state.swept.get(me, 0) < old.since for old in state.obsolete):
            await self._mirror.propose(c.Swept(me, state.position))
