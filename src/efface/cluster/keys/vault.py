"""Deals secrets to the keepers and gathers them again. cluster/control/keyring.py has the rules.

A secret is dealt to the keepers that are present, if they are a majority, and again whenever that would reach one more.
When the cluster has grown, a minority may hold enough of an earlier dealing. So the shares of those that are absent are
then carried, and the new dealing takes its place at once.
"""

import asyncio
import os
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from functools import partial
from typing import NamedTuple

from Crypto.Protocol.SecretSharing import Shamir
from msgspec.structs import replace

from efface.base.errors import Unavailable
from efface.base.net.rpc import Address
from efface.base.single_flight import SingleFlight
from efface.base.tasks import attempt, attempt_all, every, now_s
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.keyring import threshold_of
from efface.cluster.control.model import Carried, Dealing, is_common, majority
from efface.cluster.keys.keeper import FORMAT, KEEPER_S, GetShare, KeepShare, MissingShares, Share

KEY_BYTES = 32
LOOK_S = 0.5
TURN_S = 3.0  # how long a dealing is left to the node whose turn it is
LONGEST_TURN_S = 24.0  # the turn doubles with each dealing that is given up, or on a slow log none would end
SHUN_S = 10.0  # how long a keeper that answers, and yet could not keep its share, counts as absent
_BLOCK = 16


def split(secret: bytes, threshold: int, count: int) -> list[bytes]:
    """The values of shares 1 to `count`."""
    blocks = [Shamir.split(threshold, count, secret[at : at + _BLOCK]) for at in range(0, len(secret), _BLOCK)]
    return [b"".join(value for _, value in row) for row in zip(*blocks, strict=True)]


def combine(shares: Sequence[Share], index: int = 0) -> bytes:
    """The secret, or the value of another share. In this field `^` subtracts, and so moves that index to 0."""
    if given := [share.value for share in shares if share.index == index]:
        return given[0]
    return b"".join(
        Shamir.combine([(share.index ^ index, share.value[at : at + _BLOCK]) for share in shares])
        for at in range(0, len(shares[0].value), _BLOCK)
    )


class _Turn(NamedTuple):
    """Of the node that has opened the dealing at this position."""

    position: int
    length_s: float
    ends_s: float


class Vault:
    def __init__(self, follower: StateFollower, leads: Callable[[], bool]) -> None:
        self._follower, self._env, self._state, self._leads = follower, follower.env, follower.state, leads
        self._own: dict[str, bytes] = {}  # in use by this node, which can deal them again even if shares are lost
        self._spare: dict[str, bytes] = {}  # held only until every keeper has a share
        self._shunned_until_s: dict[str, float] = {}
        self._opened: dict[str, int] = {}  # the position of this node's latest dealing of each secret
        self._due_s: dict[tuple[str, int], float] = {}  # since when each has needed a dealing to follow that position
        self._turns: dict[str, _Turn] = {}  # by secret, while it has an open dealing
        self._opening, self._adopting = SingleFlight[str, bytes](), SingleFlight[str, None]()

    async def run(self) -> None:
        await every(LOOK_S, self._mend)

    async def key(self, name: str) -> bytes:
        """The key of this name, made if there is none. It is returned only once a dealing of it is living."""
        return self._own.get(name) or await self._opening.run(name, partial(self._make_or_open, name))

    async def _make_or_open(self, name: str) -> bytes:
        if name not in self._state.dealings:
            await self.adopt(name, os.urandom(KEY_BYTES))
        self._own[name] = key = await self.open(name)
        return key

    def hold(self, name: str, key: bytes) -> None:
        """The caller has checked that this is the key of that name. It is dealt again if that reaches more keepers."""
        self._own[name] = key

    async def stand_by(self, name: str | None) -> None:
        """Holds this key, and no other, while some keeper lacks a share of it.

        The loss of a minority may then leave too few shares. A node that holds the key deals it to the rest.
        """
        state = self._state
        if not name or not state.living(name) or state.is_settled(name, state.shareholders):
            self._spare = {}
        elif name not in self._spare:
            self._spare = {name: await self.open(name)}

    async def adopt(self, name: str, key: bytes) -> None:
        """Deals this key under the name, unless the name has one already."""
        if name not in self._state.dealings:
            await self._adopting.run(name, partial(self._deal_first, name, key))
        if name not in self._state.dealings:
            raise Unavailable("a key's dealing was given up")

    async def _deal_first(self, name: str, key: bytes) -> None:
        """A dealing undoes the one that is open, so that is given its turn."""
        state = self._state
        while name not in state.dealings:
            if left_s := self._turn_left_s(name):
                await self._follower.changed.wait(left_s, only_if=lambda: name in state.dealings)
                continue
            present = await self._present()
            if name not in state.dealings and not self._turn_left_s(name):
                try:
                    return await self._deal(name, key, present, is_new=True)
                except Unavailable:
                    if name not in state.dealings and not self._turn_left_s(name):
                        raise
        return None

    def _turn_left_s(self, name: str) -> float:
        """For how long another node's open dealing is still left to it."""
        if not (dealing := self._state.open_dealings.get(name)):
            return 0.0
        if not (turn := self._turns.get(name)) or turn.position != dealing.position:
            length_s = min(2 * turn.length_s, LONGEST_TURN_S) if turn else TURN_S
            turn = self._turns[name] = _Turn(dealing.position, length_s, now_s() + length_s)
        return 0.0 if dealing.position == self._opened.get(name) else max(turn.ends_s - now_s(), 0.0)

    async def open(self, name: str) -> bytes:
        """A living secret, from whichever of its dealings has enough keepers up."""
        return combine(await self._gather(self._state.living(name)))

    async def _gather(self, living: Sequence[Dealing]) -> list[Share]:
        asked = [
            asyncio.ensure_future(attempt(self._fetch(dealing, keeper, wanted)))
            for dealing in living
            for keeper, wanted in zip(dealing.keepers, dealing.share_hashes, strict=True)
        ]
        given: dict[Dealing, list[Share]] = {dealing: [] for dealing in living}
        for answer in asyncio.as_completed(asked):
            if found := await answer:
                dealing, share = found
                given[dealing].append(share)
                if len(given[dealing]) == dealing.threshold:
                    return given[dealing]
        raise Unavailable("too few keepers gave their share of a key")

    async def is_beyond_recall(self, name: str) -> bool:
        """Whether so many keepers say that they lack their share that the rest can never give the key back."""
        if not (living := self._state.living(name)):
            return False
        for dealing in living:
            answers = await attempt_all(
                self._env.net.call(Address(keeper, "coordinator"), MissingShares([wanted], dealing.position), KEEPER_S)
                for keeper, wanted in zip(dealing.keepers, dealing.share_hashes, strict=True)
            )
            if sum(not missing for missing in answers) >= dealing.threshold:
                return False
        # Shares are also missing once they have been replaced, and the log would say so.
        await self._follower.propose()
        return self._state.living(name) == living

    async def is_short_of_shares(self, name: str) -> bool:
        """Whether too few keepers of a living secret answer."""
        living = self._state.living(name)
        silent = await self.silent(sorted({keeper for dealing in living for keeper in dealing.keepers}))
        return bool(living) and all(len(self._state.sound_keepers(one) - silent) < one.threshold for one in living)

    async def silent(self, nodes: Iterable[str]) -> set[str]:
        names = list(nodes)
        answers = await attempt_all(
            self._env.net.call(Address(name, "coordinator"), MissingShares([]), KEEPER_S) for name in names
        )
        return {name for name, answer in zip(names, answers, strict=True) if answer is None}

    async def can_deal(self) -> bool:
        return len(await self._present()) >= majority(len(self._state.shareholders))

    async def _present(self) -> tuple[str, ...]:
        asked = [name for name in self._state.shareholders if now_s() >= self._shunned_until_s.get(name, 0)]
        if len(asked) < majority(len(self._state.shareholders)):
            asked = list(self._state.shareholders)
        silent = await self.silent(asked)
        return tuple(name for name in asked if name not in silent)

    async def _fetch(self, dealing: Dealing, keeper: str, wanted: bytes) -> tuple[Dealing, Share] | None:
        share = await self._env.net.call(Address(keeper, "coordinator"), GetShare(wanted), KEEPER_S)
        return (dealing, share) if share.hash == wanted else None

    def _to_carry(self, name: str, present: Collection[str], keepers: Collection[str]) -> dict[str, Dealing]:
        """By absent keeper, its newest dealing. Empty unless the threshold is to rise, and each of them has one."""
        state, living = self._state, self._state.living(name)
        if all(dealing.threshold >= threshold_of(len(keepers)) for dealing in living):
            return {}
        newest = {keeper: dealing for dealing in reversed(living) for keeper in state.sound_keepers(dealing)}
        absent = [keeper for keeper in keepers if keeper not in present]
        return {keeper: newest[keeper] for keeper in absent} if newest.keys() >= set(absent) else {}

    async def _shares_of(self, sources: Mapping[str, Dealing]) -> dict[str, Share]:
        """Each keeper's share of its dealing, worked out from those of others."""
        found = {}
        for keeper, dealing in sources.items():
            others, index = await self._gather([dealing]), dealing.keepers.index(keeper) + 1
            found[keeper] = replace(others[0], index=index, value=combine(others, index))
        return found

    async def _deal(self, name: str, key: bytes, present: tuple[str, ...], *, is_new: bool) -> None:
        state, net = self._state, self._env.net
        keepers, follows = state.shareholders, state.dealt_at(name)
        present = tuple(keeper for keeper in present if keeper in keepers)
        if len(present) < majority(len(keepers)):
            raise Unavailable("a key can be dealt only while a majority of the nodes is up")
        threshold = threshold_of(len(keepers))
        sources = self._to_carry(name, present, keepers)
        earlier = await attempt(self._shares_of(sources)) or {}
        dealt_to = (*present, *earlier)
        values = split(key, threshold, len(dealt_to))
        shares = [Share(FORMAT, name, follows, index, value) for index, value in enumerate(values, 1)]
        hashes, carried = tuple(share.hash for share in shares), list[Carried]()
        for (keeper, old), new in zip(earlier.items(), shares[len(present) :], strict=True):
            salt = os.urandom(_BLOCK)
            carried += (step for step in sources[keeper].carried if step.keeper == keeper)
            carried.append(Carried(keeper, old.hash, follows, new.index, salt, old.mask(new.value, salt)))
        if sources and not earlier and not self._would_reach_more(name, present, keepers):
            return
        await self._follower.propose(c.OpenDealing(name, follows, is_new, dealt_to, threshold, hashes, tuple(carried)))
        if (dealing := state.open_dealings.get(name)) is None or dealing.share_hashes != hashes:
            raise Unavailable("another node is dealing the key, or it has been destroyed")
        self._opened[name] = dealing.position

        async def send(keeper: str, share: Share) -> str:
            await net.call(Address(keeper, "coordinator"), KeepShare(dealing.position, share), KEEPER_S)
            return keeper

        if failed := set(present).difference(await attempt_all(map(send, present, shares))):
            if state.open_dealings.get(name) == dealing:
                self._shunned_until_s |= dict.fromkeys(failed, now_s() + SHUN_S)
            raise Unavailable(f"{', '.join(sorted(failed))} could not keep a key share")
        await self._follower.propose(c.ConfirmDealing(name, dealing.position))

    async def _mend(self) -> None:
        """A node sees to the keys that it uses, and the leader to those that have been left undone."""
        state, now, keepers = self._state, now_s(), self._state.shareholders
        self._turns = {name: turn for name, turn in self._turns.items() if name in state.open_dealings}
        names = state.dealings if self._leads() else self._own | self._spare
        unsettled = [name for name in names if state.living(name) and not state.is_settled(name, keepers)]
        present = await self._present() if unsettled else ()
        due = [(name, state.dealt_at(name)) for name in unsettled if self._would_gain(name, present, keepers)]
        self._due_s = {each: self._due_s.get(each, now) for each in due}
        for (name, follows), since_s in sorted(self._due_s.items(), key=lambda each: is_common(each[0][0])):
            # Every node uses a common key, so the keepers take turns at that, after their other keys.
            ahead = (*present, self._env.node).index(self._env.node) if is_common(name) else 0
            others_deal = name in state.open_dealings and follows != self._opened.get(name)
            is_due = now >= since_s + TURN_S * (1 + ahead) or (name in self._own and not (others_deal or ahead))
            if not self._turn_left_s(name) and is_due:
                key = self._own.get(name) or self._spare.get(name) or await attempt(self.open(name))
                if key and state.dealt_at(name) == follows:
                    await self._deal(name, key, present, is_new=False)

    def _would_gain(self, name: str, present: Collection[str], keepers: Collection[str]) -> bool:
        return self._would_reach_more(name, present, keepers) or bool(self._to_carry(name, present, keepers))

    def _would_reach_more(self, name: str, present: Collection[str], keepers: Collection[str]) -> bool:
        return set(present) == set(keepers) or not any(
            dealing.threshold <= threshold_of(len(keepers)) and self._state.sound_keepers(dealing).issuperset(present)
            for dealing in self._state.living(name)
        )
