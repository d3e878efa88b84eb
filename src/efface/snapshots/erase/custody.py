"""The archive as a custodian. Its verifier takes its targets from the ledger and the replicas, and none from the purge.

It follows the nodes. Once a replica has signed for an erasure, the log has every record that the erasure reached in
that shard, by any subject, and the nodes' batching is the archive's too.
"""

from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import islice

from msgspec.structs import replace

from efface.base.digests import unpack
from efface.base.errors import Unavailable
from efface.base.tasks import attempt, now_s, paced, together
from efface.bundle.stores.objects import ArchiveError
from efface.cluster.control import commands as c
from efface.cluster.control import local_log
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.purge_tasks import purge_task_of
from efface.cluster.control.snapshots import CUSTODIAN
from efface.cluster.control.state import ClusterState
from efface.erasure.custodian import ERASURES_A_RECEIPT
from efface.erasure.driver import log_counts, purge_and_verify, sign
from efface.erasure.ledger import Ledger
from efface.erasure.ledger_store import Batch
from efface.proof.custody import Clean, Leftovers, PurgeTask, verdict
from efface.proof.receipt import Signer
from efface.shard.calls import REMOVED
from efface.snapshots import calls, heartbeats
from efface.snapshots.dispatch import Dispatcher, Waiting
from efface.snapshots.erase import verify

ASK_S = 10.0
ERASURES_AGAIN = 5000  # in one step
PART_BYTES = 4 << 20
TENANTS_A_CALL = 256
RECKON_S = 0.1  # at least, between two looks through all open erasures

Targets = dict[bytes, calls.Targets | None]


class AwaitsRepair(Waiting):
    """A damaged file cannot be purged, and is kept until a new snapshot does without it."""


class ArchiveCustodian:
    def __init__(self, follower: StateFollower, ledger: Ledger, signer: Signer, dispatcher: Dispatcher) -> None:
        self._follower, self._env, self._state = follower, follower.env, follower.state
        self._ledger, self._signer, self._dispatcher, self._archive = ledger, signer, dispatcher, dispatcher.archive
        self._logged = local_log.Tombstones(self._env.open_database(local_log.DATABASE))
        self._reckoned_s = float("-inf")
        self._unrepeated = dict.fromkeys(range(len(self._state.shards)), ledger.book.size)  # erasures, by shard
        self._upgrading: set[int] = set()  # the shards that it has begun to purge again since the upgrade's pass
        self._relapses: dict[int, int] = {}  # by shard: the one since which it has been purging again
        self._damaged: set[int] = set()  # the shards in which that could not be verified

    def purge_tasks(self, shards: Iterable[int], is_urgent: bool) -> dict[int, PurgeTask]:
        """For those of the shards that have a replica which has signed further than the archive."""
        ledger, spans = self._ledger, dict[int, tuple[int, int]]()
        if not ledger.tally.open or (not is_urgent and now_s() < self._reckoned_s + RECKON_S):
            return {}
        for shard in shards:
            through = max((ledger.signed_through(n, shard) for n in self._state.shards[shard].trusted), default=0)
            if (signed := ledger.signed_through(CUSTODIAN, shard)) < through:
                spans[shard] = signed, through
        owed, counts, self._reckoned_s = dict[int, list[Batch]](), Counter[int](), now_s()
        batches = [
            batch
            for tenant, some in (ledger.tally.open.items() if spans else ())
            if not spans.keys().isdisjoint(self._state.tenants[tenant].shards)
            for batch in some
        ]
        for batch in sorted(batches, key=lambda batch: batch.position):
            for shard in self._state.tenants[batch.tenant].shards:
                if shard in spans and spans[shard][0] < batch.position <= spans[shard][1]:
                    taken = owed.setdefault(shard, [])
                    if counts[shard] < ERASURES_A_RECEIPT or batch.position == taken[-1].position:
                        counts[shard] += len(batch.kinds)
                        taken.append(batch)
        return {
            shard: ledger.purge_task(self._logged, shard, taken[-1].position, taken) for shard, taken in owed.items()
        }

    async def settle(self, purge_task: PurgeTask) -> None:
        """The caller holds the shard's turn. A restore must know of every erasure that has taken a row."""
        await self._await_bundle(purge_task.position)
        receipt = sign(self._follower, self._signer, CUSTODIAN, [await purge_and_verify(self._env, self, purge_task)])
        await self._follower.propose(self._archive.committed(), c.Receipted(receipt, self._env.boot))

    async def _await_bundle(self, position: int) -> None:
        try:
            await self._follower.bundled(position)
        except Unavailable as failure:
            raise Waiting(str(failure)) from failure

    def has_relapsed(self, shard: int) -> bool:
        """Whether it may have keys of erasures that it is no longer asked for: from an old head, or an old release."""
        snapshots = self._state.snapshots
        is_outdated = bool(self._unrepeated.get(shard) and snapshots.has_outdated)
        is_outdated |= shard in snapshots.unpurged and not (shard in self._damaged and snapshots.has_outdated)
        return (is_outdated or self._follows_upgrade(shard)) and not snapshots.restoring

    def _follows_upgrade(self, shard: int) -> bool:
        """Once the pass has ended, the replicas and the log know all records that earlier erasures have missed."""
        return not self._state.upgrade.is_running and shard in self._state.upgrade.unpurged_shards

    async def purge_again(self, shard: int) -> None:
        """One step, the newest erasures first. The caller holds the shard's turn. The open ones are owed again."""
        snapshots = self._state.snapshots
        if self._relapses.get(shard) != snapshots.relapses or (shard in self._damaged and not snapshots.has_outdated):
            self._relapses[shard], self._unrepeated[shard] = snapshots.relapses, self._ledger.book.size
            self._damaged.discard(shard)
        if self._follows_upgrade(shard) and shard not in self._upgrading:
            self._upgrading.add(shard)
            self._unrepeated[shard] = self._ledger.book.size
        through, tenants, erased = self._unrepeated[shard], self._state.tenants, dict[bytes, list[bytes]]()
        after = max(through - ERASURES_AGAIN, 0)
        signed = self._ledger.signed_through(CUSTODIAN, shard)
        owed = {batch.id for some in self._ledger.tally.open.values() for batch in some if batch.position > signed}
        for batch, tenant, digest in self._ledger.book.between(after, through):
            if batch not in owed and tenant in tenants and shard in tenants[tenant].shards:
                erased.setdefault(tenant, []).append(digest)
        if erased:
            packed = {tenant: b"".join(some) for tenant, some in erased.items()}
            await self._repeat(purge_task_of(self._state, self._logged, shard, 0, packed))
        self._unrepeated[shard] = after
        if not after and shard in snapshots.unpurged and shard not in self._damaged:
            await self._follower.propose(self._archive.committed(), c.ArchivePurgedAgain(shard, self._relapses[shard]))
        if not after and shard in self._upgrading and self._follows_upgrade(shard):
            await self._follower.propose(self._archive.committed(), c.SnapshotsUpgraded(shard))

    async def _repeat(self, purge_task: PurgeTask) -> None:
        """After an old head, damage does not stop the other slices' purge. A new snapshot will replace the rest."""
        snapshots = self._state.snapshots
        baseline = await self.verify_from(purge_task) if purge_task.shard in snapshots.unpurged else None
        try:
            await self._purge(purge_task)
            if baseline is not None and not isinstance(await attempt(self.verify(purge_task, baseline)), Clean):
                raise AwaitsRepair("the purge of an older bundle could not be verified")
        except AwaitsRepair:
            if not snapshots.has_outdated:
                raise
            self._damaged.add(purge_task.shard)

    async def close(self, position: int, taken: int) -> None:
        """Gives up custody. No snapshot was left at this position."""
        shards, emptied = range(len(self._state.shards)), EmptiedArchive(self._state, self._dispatcher, taken)
        done = [await purge_and_verify(self._env, emptied, PurgeTask(shard, position, whole=True)) for shard in shards]
        receipt = sign(self._follower, self._signer, CUSTODIAN, done)
        await self._follower.propose(c.CloseArchive(receipt, taken))

    async def verify_from(self, purge_task: PurgeTask) -> Targets:
        """An item that is gone only after this, by some later erasure, is none of this purge task's."""
        return await self._targets(purge_task)

    async def purge(self, purge_task: PurgeTask) -> None:
        if counts := {
            erasure: [0, *(n * (kind == "snapshot_items") for kind in REMOVED)]
            for erasure, n in (await self._purge(purge_task)).items()
        }:
            await log_counts(self._follower, CUSTODIAN, purge_task.shard, counts)

    async def _purge(self, purge_task: PurgeTask) -> Counter[bytes]:
        removed = Counter[bytes]()
        if not self._may_hold(purge_task.shard):
            return removed
        await self._dispatcher.await_writers(purge_task.shard)
        for part in _parts(await self._targets(purge_task)):
            replica = self._signed_replica(purge_task.shard, purge_task.position)
            purged = await self._dispatcher.send(purge_task.shard, replica, calls.PurgeSlices, part)
            await self._archive.apply(purge_task.shard, purged.change)
            if purged.obstacle:
                raise AwaitsRepair(purged.obstacle)
            removed.update(purged.removed)
        return removed

    async def verify(self, purge_task: PurgeTask, baseline: Targets) -> Clean | Leftovers:
        site, shard = self._archive.site, purge_task.shard
        manifest = await verify.committed(site, self._archive.secret, shard, self._archive.catalog.turn)
        if manifest is None and not site.holds_plain:  # whatever files there are have no keys
            await site.require_no_history()
            return verdict(purge_task, {})
        if site.holds_plain:  # so that the worker shows that it looks at the files themselves, and at no recent copy
            await self._archive.beat(self._state.snapshots.marker)
        found = 0
        for part in _parts(await self._still_gone(purge_task, baseline)):
            replica = self._signed_replica(shard, purge_task.position)
            found += (await self._dispatcher.send_with(manifest, shard, replica, calls.VerifySlices, part)).leftovers
        return verdict(purge_task, {"snapshot": found})

    async def _still_gone(self, purge_task: PurgeTask, baseline: Targets) -> Targets:
        """The purge rightly leaves an id that has been posted again since the verifier's first look, even briefly."""
        kept, tenants = dict(baseline), self._state.tenants
        asked = {
            t: marked for t, marked in baseline.items() if marked and marked.gone_artifacts and not tenants[t].gone
        }
        for tenant, seqnos in (await self._gone_artifacts(purge_task, asked)).items():
            keys = {key for key, seqno in seqnos.items() if seqno <= asked[tenant].gone_through}
            gone = b"".join(filter(keys.__contains__, unpack(asked[tenant].gone_artifacts)))
            kept[tenant] = replace(asked[tenant], gone_artifacts=gone)
        return kept

    def _may_hold(self, shard: int) -> bool:
        return shard in self._archive.catalog.manifests or self._archive.site.holds_plain

    async def _targets(self, purge_task: PurgeTask) -> Targets:
        """The signers are noted before the log is read, so that it has all that their purges took."""
        signed = {tenant: self._other_shards(purge_task, tenant) for tenant in purge_task.erasures}
        reached = await self._reached(purge_task) if self._may_hold(purge_task.shard) else {}
        living = dict.fromkeys(tenant for tenant in purge_task.erasures if not self._state.tenants[tenant].gone)
        artifacts = await self._gone_artifacts(purge_task, living) if self._may_hold(purge_task.shard) else {}

        def of(tenant: bytes) -> calls.Targets:
            gone, keys = artifacts.get(tenant, {}), b"".join(reached.get(tenant, ()))
            through = max(gone.values(), default=0)
            return calls.Targets(purge_task.tombstones(tenant), b"".join(gone), keys, signed[tenant], through)

        return {tenant: of(tenant) if tenant in living else None for tenant in purge_task.erasures}

    async def _reached(self, purge_task: PurgeTask) -> dict[bytes, list[bytes]]:
        """By tenant, packed keys that were logged as reached since its first erasure in the purge task.

        What only later erasures have reached is left to their own purge, which counts it for their certificates.
        """
        since = {
            t: min((asked.position for asked in purge_task.asked.get(t, ())), default=0) for t in purge_task.erasures
        }
        positions, keys = self._logged.reaching(since, self._state.position), dict[bytes, list[bytes]]()
        async for [position] in paced(positions, 1):
            for command in self._logged.entry(position).commands:
                if isinstance(command, c.LogReached) and position >= since.get(command.tenant, position + 1):
                    is_first_shard = purge_task.shard == self._state.tenants[command.tenant].shards[0]
                    if command.after < purge_task.position or command.is_rescued or not purge_task.asked:
                        found = command.records + command.remote_records * is_first_shard
                        keys.setdefault(command.tenant, []).append(found)
        await self._await_bundle(max(positions, default=0))  # or a restore would lack both the row and its erasure
        return keys

    async def _gone_artifacts(self, purge_task: PurgeTask, tenants: Iterable[bytes]) -> dict[bytes, dict[bytes, int]]:
        """By tenant, with their seqnos."""
        if not (buckets := dict.fromkeys(tenants, 0)):
            return {}
        replica = self._env.store_of(self._signed_replica(purge_task.shard, purge_task.position), purge_task.shard)
        gone = {tenant: dict[bytes, int]() for tenant in buckets}
        while some := dict(islice(buckets.items(), TENANTS_A_CALL)):
            call = calls.ListGoneArtifacts(purge_task.shard, self._state.position, some)
            for tenant, page in (await self._env.net.call(replica, call, ASK_S)).items():
                gone[tenant].update(zip(unpack(page.keys), page.seqnos, strict=True))
                buckets[tenant] = page.next_bucket
                if not page.next_bucket:
                    del buckets[tenant]
        return gone

    def _signed_replica(self, shard: int, through: int) -> str:
        if not (node := self._one_that_signed(shard, through)):
            raise Waiting(f"shard {shard} has yet to sign")
        return node

    def _one_that_signed(self, shard: int, through: int) -> str | None:
        """Taking them in turn spreads the work, and passes a dead one by."""
        signed = [n for n in self._state.shards[shard].trusted if self._ledger.signed_through(n, shard) >= through]
        return signed[(shard + int(now_s())) % len(signed)] if signed else None

    def _other_shards(self, purge_task: PurgeTask, tenant: bytes) -> dict[int, str]:
        """A replica of each that has signed for the tenant's part of the purge task."""
        owed = (
            batch.position for batch in self._ledger.tally.open.get(tenant, ()) if batch.position <= purge_task.position
        )
        through, others = max(owed, default=0), set(self._state.tenants[tenant].shards) - {purge_task.shard}
        return {shard: node for shard in others if (node := self._one_that_signed(shard, through))}


def _parts(targets: Targets) -> Iterator[Targets]:
    """Each fits a call. A receipt bounds the tombstones, and nothing the items that they have taken."""
    part, size = Targets(), 0
    for tenant, whole in targets.items():
        if whole is None:
            part[tenant] = None
            continue
        for at in range(0, max(len(whole.gone_artifacts), len(whole.reached), 1), PART_BYTES):
            if size >= PART_BYTES:
                yield part
                part, size = {}, 0
            gone, reached = whole.gone_artifacts[at : at + PART_BYTES], whole.reached[at : at + PART_BYTES]
            part[tenant] = calls.Targets(b"" if at else whole.tombstones, gone, reached, whole.signed)
            size += len(gone) + len(reached)
    yield part


class EmptiedArchive:
    """The archive once its last snapshot is deleted. One sweep serves for all shards."""

    def __init__(self, state: ClusterState, dispatcher: Dispatcher, taken: int) -> None:
        self._state, self._dispatcher, self._archive, self._taken = state, dispatcher, dispatcher.archive, taken
        self._is_swept = False

    async def verify_from(self, purge_task: PurgeTask) -> None:
        """Nothing may be left, whenever it came."""

    async def purge(self, purge_task: PurgeTask) -> None:
        if not self._is_swept:
            await together(*map(self._dispatcher.await_writers, shards := range(len(self._state.shards))))
            await self._archive.sweep(shards)
            self._is_swept = True

    async def verify(self, purge_task: PurgeTask, baseline: None) -> Clean | Leftovers:
        found = await verify.anything(self._archive.site, self._archive.secret)
        if not await heartbeats.is_in(self._archive.site, self._archive.heartbeat):
            raise ArchiveError(f"{self._archive.site.content.place} is empty, or no longer the same storage")
        if self._state.snapshots.taken != self._taken:
            raise Waiting("another snapshot has been begun")
        return verdict(purge_task, {"snapshot": found})
