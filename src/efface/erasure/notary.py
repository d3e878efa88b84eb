"""Has a second node sign the head of the log of completions, so that no node can certify an erasure alone.

Every node derives that log for itself, and the head commits to all that a certificate says. So any other member can
sign, whoever held the data and however long ago, and one signature serves every certificate until the log grows.
"""

import asyncio
from collections.abc import Callable

from efface.base.errors import Unavailable
from efface.base.net.rpc import Address, Call
from efface.base.tasks import attempt
from efface.cluster.control import signers
from efface.cluster.control.follower import StateFollower
from efface.proof import certificate
from efface.proof.documents import SignedHead
from efface.proof.merkle import MerkleLog
from efface.proof.receipt import Signer

ASK_S = 3.0
HEDGE_S = 0.1  # before more nodes are asked


class Cosign(Call[SignedHead]):
    position: int
    size: int


class Notary:
    def __init__(self, follower: StateFollower, log: MerkleLog, signer: Signer, is_away: Callable[[str], bool]) -> None:
        self._follower, self._env, self._state = follower, follower.env, follower.state
        self._log, self._signer, self._is_away = log, signer, is_away
        self._latest: SignedHead | None = None
        self._env.net.handle(Cosign, self._cosign)

    async def _cosign(self, call: Cosign) -> SignedHead:
        await self._follower.reach(call.position)
        if call.size > self._log.size:
            raise Unavailable("this node's log of completions is shorter")
        return certificate.head_at(call.size, self._log, self._signer)

    async def cosigned(self) -> list[SignedHead]:
        """The log's present head as another node signs it. Empty in a cluster that needs no second signature."""
        if signers.signatures(self._state) < 2 and not self._unfit():
            return []
        size = self._log.size
        if not self._latest or not self._agrees(self._latest, size):
            self._latest = await self._first_to_sign(size)
        return [self._latest]

    def _unfit(self) -> set[str]:
        """Those whose signature would not be enough beside this node's. Keys that all nodes held name no signer."""
        return signers.unfit_beside(self._state, self._env.node) if self._state.admissions.authority else set()

    def _agrees(self, head: SignedHead, size: int) -> bool:
        admission = self._state.admissions.members.get(str(head.node))
        is_endorsed = admission is not None and head.endorsement == admission.endorsement.hex()
        is_same = head.size == size and head.root == self._log.root(size).hex()
        return is_endorsed and is_same and head.node not in self._unfit()

    async def _first_to_sign(self, size: int) -> SignedHead:
        passed_over = {self._env.node, *self._unfit()}
        others = [name for name in self._state.admissions.members if name not in passed_over]
        last = self._latest and self._latest.node
        others.sort(key=lambda name: (self._is_away(name), name != last))
        call, count = Cosign(self._state.position, size), 1
        asked: list[asyncio.Future[SignedHead | None]] = []
        try:
            while others or asked:
                for name in others[:count]:
                    asked.append(asyncio.ensure_future(attempt(self._ask(name, call))))
                others, count = others[count:], 2 * count
                await asyncio.wait(asked, timeout=HEDGE_S if others else None, return_when=asyncio.FIRST_COMPLETED)
                for done in [one for one in asked if one.done()]:
                    asked.remove(done)
                    if (head := done.result()) and self._agrees(head, size):
                        return head
        finally:
            for pending in asked:
                pending.cancel()
        raise Unavailable("a certificate needs the signatures of two nodes, and no other node that stays gives one now")

    async def _ask(self, node: str, call: Cosign) -> SignedHead:
        return await self._env.net.call(Address(node, "coordinator"), call, ASK_S)
