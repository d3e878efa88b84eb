"""Deals secrets to the keepers and gathers them again.

A dealing is written to every keeper, then committed in the log, and only then are the shares before it deleted. A
crash at any point leaves one whole dealing.
"""

import asyncio
import os
from collections.abc import Callable, Iterable, Sequence

from Crypto.Protocol.SecretSharing import Shamir

from efface.base.errors import Unavailable
from efface.base.net.rpc import Address
from efface.base.tasks import attempt, attempt_all
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.model import Dealing, majority
from efface.cluster.keys.keeper import FORMAT, GetShare, KeepShare, MissingShares, Share

KEY_BYTES = 32
KEEPER_S = 2.0
_BLOCK = 16


def split(secret: bytes, threshold: int, count: int) -> list[bytes]:
    """The values of shares 1 to `count`."""
    blocks = [Shamir.split(threshold, count, secret[at : at + _BLOCK]) for at in range(0, len(secret), _BLOCK)]
    return [b"".join(value for _, value in row) for row in zip(*blocks, strict=True)]


def combine(shares: Sequence[Share]) -> bytes:
    return b"".join(
        Shamir.combine([(share.index, share.value[at : at + _BLOCK]) for share in shares])
        for at in range(0, len(shares[0].value), _BLOCK)
    )


class Vault:
    def __init__(self, mirror: StateFollower, is_lost: Callable[[str], bool]) -> None:
        self._is_lost = is_lost
        self._mirror, self._env, self._state = mirror, mirror.env, mirror.state
        self._own: dict[str, bytes] = {}  # in use by this node, which can deal them again even if shares are lost
        self.incomplete: list[str] = []  # keepers that lacked a share at the last look

    async def key(self, name: str) -> bytes:
        """The key of this name, made if there is none. It is returned only once its dealing is committed."""
        if name not in self._own:
            if name not in self._state.dealings:
                await self._deal(name, os.urandom(KEY_BYTES), replaces=0)
                if name not in self._state.dealings:
                    raise Unavailable("a keeper's disk was replaced while the key was dealt")
            self._own[name] = await self._gather(self._state.dealings[name])
        return self._own[name]

    async def is_beyond_recall(self, name: str) -> bool:
        """Whether so many keepers say that they lack their share that the rest can never give the key back."""
        if (dealing := self._state.dealings.get(name)) is None:
            return False
        answers = await attempt_all(
            self._env.net.call(Address(keeper, "steward"), MissingShares([wanted]), KEEPER_S)
            for keeper, wanted in zip(dealing.keepers, dealing.share_hashes, strict=True)
        )
        # Shares are also missing once they have been replaced, and the log would say so.
        if sum(not missing for missing in answers) < dealing.threshold:
            await self._mirror.propose()
            return self._state.dealings[name] is dealing
        return False

    async def silent(self, nodes: Iterable[str]) -> set[str]:
        names = list(nodes)
        answers = await attempt_all(
            self._env.net.call(Address(name, "steward"), MissingShares([]), KEEPER_S) for name in names
        )
        return {name for name, answer in zip(names, answers, strict=True) if answer is None}

    async def can_deal_afresh(self) -> bool:
        return not await self.silent(self._first_keepers())

    def _first_keepers(self) -> tuple[str, ...]:
        """A lost keeper may be revoked only once this node has copied its shards, for which this node needs a key."""
        present = tuple(keeper for keeper in self._state.keepers if not self._is_lost(keeper))
        return present if len(present) >= majority(len(self._state.control)) else self._state.keepers

    async def adopt(self, name: str, key: bytes) -> None:
        """Deals a key that comes from outside, as in a restore."""
        current = self._state.dealings.get(name)
        await self._deal(name, key, current.position if current else 0)

    async def _gather(self, dealing: Dealing) -> bytes:
        asked = [
            asyncio.ensure_future(attempt(self._env.net.call(Address(keeper, "steward"), GetShare(wanted), KEEPER_S)))
            for keeper, wanted in zip(dealing.keepers, dealing.share_hashes, strict=True)
        ]
        shares: list[Share] = []
        for answer in asyncio.as_completed(asked):
            if (share := await answer) and share.hash in dealing.share_hashes:
                shares.append(share)
                if len(shares) == dealing.threshold:
                    return combine(shares)
        raise Unavailable("too few keepers gave their share of a key")

    async def _deal(self, name: str, key: bytes, replaces: int) -> None:
        state = self._state
        keepers = state.keepers if replaces else self._first_keepers()
        threshold, begun_at = majority(len(state.control)), state.position
        values = split(key, threshold, len(keepers))
        shares = [Share(FORMAT, name, replaces, index, value) for index, value in enumerate(values, 1)]
        # Asking first keeps a keeper's absence from piling up unused shares at the others.
        if await self.silent(keepers):
            raise Unavailable("a key can be dealt only while every keeper is up")
        for keeper, share in zip(keepers, shares, strict=True):
            await self._env.net.call(Address(keeper, "steward"), KeepShare(state.position, share), KEEPER_S)
        hashes = tuple(share.hash for share in shares)
        await self._mirror.propose(c.Deal(name, replaces, keepers, threshold, hashes, begun_at))

    async def mend(self, everyones: bool) -> None:
        """Deals again each key of which a keeper has lost its share or its disk, or whose keepers have changed."""
        state = self._state
        names: Iterable[str] = state.dealings if everyones else self._own
        dealings = {name: state.dealings[name] for name in names if state.dealings[name].keepers}

        async def missing(keeper: str) -> list[bytes]:
            hashes = [d.share_hashes[d.keepers.index(keeper)] for d in dealings.values() if keeper in d.keepers]
            return await self._env.net.call(Address(keeper, "steward"), MissingShares(hashes), KEEPER_S)

        keepers = state.keepers
        answers = await attempt_all(map(missing, keepers))
        lost = {share_hash for answer in answers for share_hash in answer or ()}
        alive = [*dealings.values(), *(old.dealing for old in state.obsolete)]
        stray = {keeper for dealing in alive for keeper in self._stray_keepers(dealing)}
        self.incomplete = [
            keeper
            for keeper, answer in zip(keepers, answers, strict=True)
            if answer or keeper in stray or any(keeper not in dealing.keepers for dealing in dealings.values())
        ]
        for name, dealing in dealings.items():
            due = dealing.keepers != keepers or lost.intersection(dealing.share_hashes) or self._stray_keepers(dealing)
            if due and None not in answers and (key := self._own.get(name) or await attempt(self._gather(dealing))):
                await self._deal(name, key, dealing.position)

    def _stray_keepers(self, dealing: Dealing) -> list[str]:
        return [keeper for keeper in dealing.keepers if self._state.has_stray_share(keeper, dealing.position)]
