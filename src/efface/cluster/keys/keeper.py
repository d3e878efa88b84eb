"""A node's shares of the cluster's secrets. They live in files, since etcd keeps deleted values."""

import hashlib
from collections.abc import Callable, Iterable

import msgspec
from Crypto.Util.strxor import strxor
from msgspec import Struct

from efface.base.errors import LaterFormat, Unavailable
from efface.base.net.rpc import Address, Call, caller
from efface.base.tasks import every, together
from efface.cluster.bundling.calls import Keep
from efface.cluster.control import commands as c
from efface.cluster.control.callers import RequireAdmitted
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.model import Carried, Obsolete, is_common, owner_of

FORMAT = 1
FOLDER = "keys"
SWEEP_S = 0.25
REREAD_S = 2.0
SYNC_S = 5.0
KEEPER_S = 2.0  # for a call to one


class Share(Struct, array_like=True, frozen=True):
    format: int
    secret: str
    replaces: int  # the position of the dealing before its own
    index: int
    value: bytes

    @property
    def hash(self) -> bytes:
        return hashlib.sha256(msgspec.msgpack.encode(self)).digest()

    def mask(self, value: bytes, salt: bytes) -> bytes:
        """Its own inverse."""
        return strxor(value, hashlib.shake_256(b"efface-carried-share-v1" + salt + self.value).digest(len(value)))

    def carried_on(self, steps: Iterable[Carried]) -> "Share":
        """The latest share that this one unmasks, or itself."""
        share = self
        for step in steps:
            if step.source == share.hash:
                share = Share(FORMAT, self.secret, step.replaces, step.index, share.mask(step.masked, step.salt))
        return share


class KeepShare(Call[None]):
    """Answered once the share is synced. Its dealing was opened at this position."""

    position: int
    share: Share


class GetShare(Call[Share]):
    hash: bytes


class MissingShares(Call[list[bytes]]):
    hashes: list[bytes]
    position: int = 0  # of their dealing


class Keeper:
    def __init__(self, follower: StateFollower, leader: Callable[[], str | None]) -> None:
        self._follower, self._env, self._state = follower, follower.env, follower.state
        self._secrets: dict[bytes, str] = {}  # by the hash of each share, whose value is read from the disk each time
        self._leader, self._swept_at = leader, 0
        net = self._env.net
        net.handle(KeepShare, self._keep)
        net.handle(GetShare, self._give)
        net.handle(MissingShares, self._missing)
        for name in self._env.disk.listdir(FOLDER):
            if share := self._read(name):
                self._secrets[share.hash] = share.secret
            else:
                self._env.disk.shred_file(f"{FOLDER}/{name}")

    async def run(self) -> None:
        """The state must know of this boot, and so of every dealing that the disk has a share of."""
        await together(every(SWEEP_S, self._sweep), every(REREAD_S, self._report_losses))

    def _read(self, name: str) -> Share | None:
        """A file is named by its hash, so a torn or corrupt one is simply missing."""
        raw = self._env.disk.read_file(f"{FOLDER}/{name}")
        if raw is None or hashlib.sha256(raw).hexdigest() != name:
            return None
        share = msgspec.msgpack.decode(raw, type=Share)
        if share.format != FORMAT:
            raise LaterFormat("a key share", share.format)
        return share

    def _is_wanted(self, share_hash: bytes, secret: str) -> bool:
        dealings = (*self._state.living(secret), self._state.open_dealings.get(secret))
        return any(dealing and share_hash in dealing.share_hashes for dealing in dealings)

    def _unswept(self) -> list[Obsolete]:
        state, me = self._state, self._env.node
        return [old for old in state.obsolete if me in old.dealing.keepers and state.swept.get(me, 0) < old.since]

    async def _keep(self, call: KeepShare) -> None:
        await self._follower.reach(call.position)
        share = call.share
        if not self._is_wanted(share.hash, share.secret):
            raise Unavailable("the secret has been dealt again or destroyed meanwhile")
        self._write(share)

    def _write(self, share: Share) -> None:
        self._secrets[share.hash] = share.secret
        self._env.disk.write_file(f"{FOLDER}/{share.hash.hex()}", msgspec.msgpack.encode(share))

    def _take_carried(self) -> None:
        """Writes the shares that were dealt while this node was away, before any is swept or called missing."""
        for share_hash, secret in list(self._secrets.items()):
            for dealing in self._state.living(secret):
                if any(step.source == share_hash for step in dealing.carried) and (old := self._read(share_hash.hex())):
                    share = old.carried_on(dealing.carried)
                    if not self._read(share.hash.hex()):
                        self._write(share)

    async def _missing(self, call: MissingShares) -> list[bytes]:
        if call.hashes:
            await self._follower.reach(call.position)
            self._take_carried()
        return [wanted for wanted in call.hashes if not self._read(wanted.hex())]

    async def _give(self, call: GetShare) -> Share:
        if not self._follower.booted:
            raise Unavailable(f"{self._env.node} is starting")
        if node := caller.get():
            await self._env.net.call(Address(self._env.node, "log"), RequireAdmitted(node), KEEPER_S)
        share = self._read(call.hash.hex())
        if share is None or (share.secret in self._state.dealings and not self._state.living(share.secret)):
            raise Unavailable(f"{self._env.node} does not hold that share")
        if node and not is_common(share.secret) and not self._has_use_for(node, share.secret):
            raise Unavailable(f"{node} has no use for that key")
        return share

    def _has_use_for(self, node: str, secret: str) -> bool:
        """Voters use the snapshots' key. The leader deals another node's key again, or sets aside its replicas' keys.

        Nodes may differ on who leads, so any voter will do while the log itself shows that such work may be due.
        """
        state = self._state
        owner = next((name for name, one in state.nodes.items() if owner_of(one.secret) == owner_of(secret)), None)
        if node == owner or node not in state.usable_voters:
            return node == owner
        is_unsettled = secret in state.dealings and not state.is_settled(secret, state.shareholders)
        return owner is None or node == self._leader() or is_unsettled or owner in state.absences.marks

    async def _sweep(self) -> None:
        env, position = self._env, self._state.position
        if position == self._swept_at:
            return
        self._take_carried()
        unwanted = [
            share_hash for share_hash, secret in self._secrets.items() if not self._is_wanted(share_hash, secret)
        ]
        if unwanted:
            # The control store may have to be made again from the nodes' logs, which must then say why they went.
            await env.net.call(Address(env.node, "log"), Keep(position), SYNC_S)
        for share_hash in unwanted:
            env.disk.shred_file(f"{FOLDER}/{share_hash.hex()}")
            del self._secrets[share_hash]
        if any(old.since <= position for old in self._unswept()):
            await self._follower.propose(c.Swept(env.node, position))
        self._swept_at = position

    async def _report_losses(self) -> None:
        state, me = self._state, self._env.node
        self._take_carried()
        mine = [
            dealing.share_hashes[dealing.keepers.index(me)]
            for secret in state.dealings
            for dealing in state.living(secret)
            if me in state.sound_keepers(dealing)
        ]
        if not all(self._read(share_hash.hex()) for share_hash in mine):
            # Past every dealing so far, and short of the next.
            await self._follower.propose(c.SharesLost(me, state.position + 1))
