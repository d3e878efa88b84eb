"""The archive as a custodian: purge, commit, verify, sign.

It follows the nodes. Once a replica has signed for an erasure, that replica knows every record that the erasure
reached, by any subject, and the nodes' batching is the archive's too.
"""

from collections import Counter
from collections.abc import Iterable

from msgspec.structs import replace

from efface.base.errors import Unavailable
from efface.base.items import Head, Kind
from efface.base.tasks import attempt_all, now_s
from efface.bundle.stores.objects import ArchiveError
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.snapshots import CUSTODIAN
from efface.erasure.custodian import ERASURES_A_RECEIPT
from efface.erasure.driver import report, sign
from efface.erasure.ledger import Ledger
from efface.erasure.ledger_store import Batch
from efface.proof.custody import Debt, Leftovers, verdict
from efface.proof.receipt import Receipt, Signer
from efface.shard.calls import REMOVED
from efface.snapshots import calls, verify
from efface.snapshots.dispatch import Dispatcher

PURGED_S = 20.0
RECKON_S = 0.1  # at least, between two looks through all open erasures


class ArchiveCustodian:
    def __init__(self, mirror: StateFollower, ledger: Ledger, signer: Signer, errands: Dispatcher) -> None:
        self._mirror, self._env, self._state = mirror, mirror.env, mirror.state
        self._ledger, self._signer, self._dispatcher, self._archive = ledger, signer, errands, errands.archive
        self._reckoned_s = float("-inf")

    def debts(self, shards: Iterable[int]) -> dict[int, Debt]:
        """For those of the shards that have a replica which has signed further than the archive."""
        ledger, spans = self._ledger, dict[int, tuple[int, int]]()
        if not ledger.tally.open or now_s() < self._reckoned_s + RECKON_S:
            return {}
        for shard in shards:
            through = max((ledger.signed_through(n, shard) for n in self._state.shards[shard].trusted), default=0)
            if (signed := ledger.signed_through(CUSTODIAN, shard)) < through:
                spans[shard] = signed, through
        owed, counts, self._reckoned_s = dict[int, list[Batch]](), Counter[int](), now_s()
        batches = [batch for some in ledger.tally.open.values() for batch in some] if spans else []
        for batch in sorted(batches, key=lambda batch: batch.position):
            for shard in self._state.tenants[batch.tenant].shards:
                if shard in spans and spans[shard][0] < batch.position <= spans[shard][1]:
                    taken = owed.setdefault(shard, [])
                    if counts[shard] < ERASURES_A_RECEIPT or batch.position == taken[-1].position:
                        counts[shard] += len(batch.kinds)
                        taken.append(batch)
        return {shard: ledger.debt(shard, taken[-1].position, taken) for shard, taken in owed.items()}

    async def settle(self, debt: Debt) -> None:
        """The caller holds the shard's turn."""
        removed, found = dict[bytes, int](), 0
        if debt.shard in self._archive.catalog.manifests or self._archive.site.plain:
            removed, found = await self._purge(debt)
        counts = {
            erasure: [count if kind == "snapshot_items" else 0 for kind in REMOVED]
            for erasure, count in removed.items()
        }
        await self._mirror.propose(c.Receipted(self._receipt([debt], found), self._env.boot, counts))

    async def _purge(self, debt: Debt) -> tuple[dict[bytes, int], int]:
        errands, archive, shard = self._dispatcher, self._archive, debt.shard
        tombstones = {tenant: debt.tombstones(tenant) for tenant in debt.erasures}
        elsewhere = {
            tenant: await self._erased_elsewhere(debt, tenant, tombstones[tenant])
            for tenant in tombstones
            if self._state.snapshots.predates_move(tenant) and not self._state.tenants[tenant].gone
        }
        await errands.await_writers(shard)
        witness = self._witness(shard, debt.position)
        purged = await errands.send(shard, witness, calls.PurgeSlices, tombstones, elsewhere)
        await archive.apply(shard, purged.change)
        if purged.damage:
            raise ArchiveError(purged.damage)
        manifest = await verify.committed(archive.site, archive.secret, shard)
        found = await errands.send_to(purged.clerk, shard, witness, manifest, calls.VerifySlices, purged.turn)
        return purged.removed, found

    def _witness(self, shard: int, through: int) -> str:
        """One of the replicas that have signed. Taking them in turn spreads the work, and passes a dead one by."""
        signed = [n for n in self._state.shards[shard].trusted if self._ledger.signed_through(n, shard) >= through]
        if not signed:
            raise Unavailable(f"shard {shard} has yet to sign")
        return signed[(shard + int(now_s())) % len(signed)]

    async def close(self, position: int, taken: int) -> None:
        """Gives up custody. No snapshot was left at this position, and the archive has been swept since."""
        content = self._archive.site.content
        if await content.names(self._archive.catalog.archive):
            raise ArchiveError(f"{content.place} still holds files of deleted snapshots")
        debts = [Debt(shard, position, whole=True) for shard in range(len(self._state.shards))]
        await self._mirror.propose(c.CloseArchive(self._receipt(debts, 0), taken))

    async def _erased_elsewhere(self, debt: Debt, tenant: bytes, tombstones: bytes) -> list[Head]:
        """A record that has moved since the snapshot may have gained the erased subject on its new shard."""
        known, ledger = self._state.tenants[tenant], self._ledger
        owed = (batch.position for batch in ledger.tally.open.get(tenant, ()) if batch.position <= debt.position)
        through = max(owed, default=0)
        flipped_at = known.flipped_at

        async def ask(shard: int) -> list[Head]:
            call = calls.ListErased(shard, self._state.position, tenant, tombstones)
            return await self._env.net.call(self._env.store_of(self._witness(shard, through), shard), call, PURGED_S)

        answers = await attempt_all(map(ask, known.shards))
        await self._mirror.propose()  # to learn of any move that came between the answers
        if None in answers or known.flipped_at != flipped_at:
            raise Unavailable("not all of the tenant's shards have said which records were erased")
        # Numbers mean nothing outside their own shard.
        return [replace(head, number=0) for heads in answers for head in heads or () if head.kind is Kind.RECORD]

    def _receipt(self, debts: list[Debt], found: int) -> Receipt:
        clean = []
        for debt in debts:
            if isinstance(result := verdict(debt, {"snapshot": found}), Leftovers):
                report(self._env, debt.shard, result)
                raise ArchiveError("verification found erased items in the snapshots")
            clean.append(result)
        return sign(self._mirror, self._signer, CUSTODIAN, clean)
