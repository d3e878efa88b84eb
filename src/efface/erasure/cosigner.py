"""Has a second node sign the head of the log of completions, so that no node can certify an erasure alone.

Every node derives that log for itself, and the head commits to all that a certificate says. So any other member can
sign, whoever held the data and however long ago, and one signature serves every certificate until the log grows.
The list of a case's erasures is signed in the same way.
"""

import asyncio
import hashlib
from collections import defaultdict
from collections.abc import Callable
from typing import TypeVar

from msgspec import UNSET

from efface.base.admission import Limit
from efface.base.errors import Unavailable
from efface.base.net.rpc import Address, Call
from efface.base.tasks import attempt, now_s, paced
from efface.cluster.control import signers
from efface.cluster.control.follower import StateFollower
from efface.erasure.ledger import Ledger
from efface.proof import certificate
from efface.proof.documents import RESTORE, CaseList, Signed, SignedHead, SignedList, rfc3339
from efface.proof.receipt import Signer

ASK_S = 3.0
HEDGE_S = 0.1  # before more nodes are asked
IDS_A_STEP = 2048

S = TypeVar("S", bound=Signed)


class Cosign(Call[SignedHead]):
    position: int
    size: int


class CosignList(Call[SignedList]):
    limit_of_line = Limit("lists of cases", places=4, patience_s=ASK_S / 2)

    position: int
    reference: str
    tenant: bytes | None
    at_ms: int


class Cosigner:
    def __init__(self, follower: StateFollower, ledger: Ledger, signer: Signer, is_away: Callable[[str], bool]) -> None:
        self._follower, self._env, self._state = follower, follower.env, follower.state
        self._ledger, self._log, self._signer, self._is_away = ledger, ledger.book.merkle, signer, is_away
        self._latest: SignedHead | None = None
        self._env.net.handle(Cosign, self._cosign)
        self._env.net.handle(CosignList, self._sign_list)

    async def _cosign(self, call: Cosign) -> SignedHead:
        await self._follower.reach(call.position)
        if call.size > self._log.size:
            raise Unavailable("this node's log of completions is shorter")
        return certificate.head_at(call.size, self._log, self._signer)

    async def cosigned(self) -> list[SignedHead]:
        """The log's present head as another node signs it. Empty in a cluster that needs no second signature."""
        if self._signs_alone():
            return []
        size = self._log.size

        def agrees(head: SignedHead) -> bool:
            return head.size == size and head.root == self._log.root(size).hex()

        if not (self._latest and self._counts(self._latest) and agrees(self._latest)):
            self._latest = await self._first_to_sign(Cosign(self._state.position, size), agrees)
        return [self._latest]

    async def case_lists(self, reference: str, tenant: bytes | None) -> list[SignedList]:
        """As this node signs it, and another if that is needed."""
        began_s = now_s()
        own = await self._sign_list(call := CosignList(self._state.position, reference, tenant, self._env.wall_ms()))
        if self._signs_alone():
            return [own]
        work_s = now_s() - began_s
        return [own, await self._first_to_sign(call, lambda other: other.case == own.case, 2 * work_s)]

    async def _sign_list(self, call: CosignList) -> SignedList:
        await self._follower.reach(call.position)
        by_start, digest = defaultdict[int, set[bytes]](set), hashlib.sha256()  # so that no step sorts them all
        async for some in paced(self._ledger.book.in_case(call.reference, call.tenant), IDS_A_STEP):
            for erasure in some:
                by_start[erasure[0]].add(erasure)
        async for some in paced((one for start in sorted(by_start) for one in sorted(by_start[start])), IDS_A_STEP):
            digest.update(b"".join(some).hex().encode())
        case = CaseList(
            reference=call.reference,
            one_tenant=call.tenant is not None,
            count=sum(map(len, by_start.values())),
            erasures=digest.hexdigest(),
            at=rfc3339(call.at_ms),
            restored_on_trust=any(one.kind == RESTORE for one in self._ledger.tally.abandoned) or UNSET,
        )
        return self._signer.sign(SignedList, format="efface-list-1", case=case)

    def _signs_alone(self) -> bool:
        return signers.signatures(self._state) < 2 and not self._unfit()

    def _unfit(self) -> set[str]:
        """Those whose signature would not be enough beside this node's. Keys that all nodes held name no signer."""
        return signers.unfit_beside(self._state, self._env.node) if self._state.admissions.authority else set()

    def _counts(self, signed: Signed) -> bool:
        admission = self._state.admissions.members.get(str(signed.node))
        is_endorsed = admission is not None and signed.endorsement == admission.for_certificates.endorsement.hex()
        return is_endorsed and signed.node not in self._unfit()

    async def _first_to_sign(self, call: Call[S], agrees: Callable[[S], bool], work_s: float = 0.0) -> S:
        """The time for the work itself must not pass for a node's silence."""
        passed_over = {self._env.node, *self._unfit()}
        others = [name for name in self._state.admissions.members if name not in passed_over]
        last = self._latest and self._latest.node
        others.sort(key=lambda name: (self._is_away(name), name != last))
        asked, count = list[asyncio.Future[S | None]](), 1
        try:
            while others or asked:
                for name in others[:count]:
                    asked.append(asyncio.ensure_future(attempt(self._ask(name, call, work_s))))
                others, count = others[count:], 2 * count
                wait_s = HEDGE_S + work_s if others else None
                await asyncio.wait(asked, timeout=wait_s, return_when=asyncio.FIRST_COMPLETED)
                for done in [one for one in asked if one.done()]:
                    asked.remove(done)
                    if (signed := done.result()) and self._counts(signed) and agrees(signed):
                        return signed
        finally:
            for pending in asked:
                pending.cancel()
        raise Unavailable("a certificate needs the signatures of two nodes, and no other node that stays gives one now")

    async def _ask(self, node: str, call: Call[S], work_s: float) -> S:
        return await self._env.net.call(Address(node, "coordinator"), call, ASK_S + work_s)
