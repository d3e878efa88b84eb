"""The one place where an erasure's status changes. It is a deterministic function of the control log.

    blocked -> purging -> verifying -> complete

An erasure completes at the first entry after which every holder of every shard of its tenant has signed for it. The
holders are read from the same log, so none can be added between the check and the completion. In a tenant that
has outside stores, it is then held until their custodians have confirmed (outside.py).

Where the nodes share a recovery bundle, each step is decided at its entry and shown only once the log says that the
bundle holds that entry. A restored cluster therefore repeats every step that anybody has seen, leaf for leaf.
None is shown while an older bundle, which may hold erased keys, has yet to be purged again.

A person may have lost her last record to another erasure, and nothing of her is left. So her erasure says that it found
nothing only if witnesses have vouched, for every earlier one in her tenant, that it took no shared record (census.py).
A redaction leaves its record, and so casts doubt only on the people whom it drops.
"""

from bisect import bisect_right
from collections.abc import Container, Iterable, Iterator
from itertools import chain, starmap
from operator import add
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from efface.base.digests import unpack
from efface.cluster.control import commands as c
from efface.cluster.control import ranges
from efface.cluster.control.local_log import Tombstones
from efface.cluster.control.model import owner_of
from efface.cluster.control.purge_tasks import purge_task_of
from efface.cluster.control.redactions import Redactions
from efface.cluster.control.snapshots import CUSTODIAN
from efface.cluster.control.state import ClusterState
from efface.cluster.control.upgrade import awaited_keys, exposed_nodes
from efface.erasure.ledger_store import STATES, Batch, LedgerStore, Proven, Step, advance
from efface.erasure.outside import EVERYTHING, OutsideLedger
from efface.proof.completion import Custodian
from efface.proof.custody import Asked, PurgeTask
from efface.proof.documents import LOST_CLUSTER, RESTORE
from efface.proof.receipt import Receipt

_EVERYTHING = c.TARGET_KINDS.index("everything")
_SUBJECT = c.TARGET_KINDS.index("subject")
_REDACTION = c.TARGET_KINDS.index("redaction")
_NO_SHARD = -1  # which no receipt is for


class Departure(Struct):
    """A custodian that stopped being one, and that the erasures then open must still list."""

    through: int
    custodian: Custodian


class Revoking(Struct):
    secret: str
    position: int
    at_ms: int
    shards: list[int]
    keepers: tuple[str, ...]
    dealt_at: int = 0


class Ranges(Struct, array_like=True):
    """A tenant's, as they were at the entries of its batches from this one on."""

    batch: int
    starts: tuple[int, ...]
    owners: tuple[int, ...]


class Tally(Struct):
    """What the ledger must remember of the erasures that are not complete."""

    open: dict[bytes, list[Batch]] = {}  # by tenant, oldest first
    counts: dict[bytes, dict[tuple[str, int], list[int]]] = {}  # by erasure, custodian and shard, until it is proven
    removed: dict[bytes, list[int]] = {}
    records: dict[bytes, dict[int, int]] = {}  # by erasure and shard: the most that any one replica has found
    receipts: dict[str, dict[int, Receipt]] = {}  # the latest, by custodian and shard
    revoking: dict[str, Revoking] = {}
    departures: list[Departure] = []
    proven: list[Proven] = []
    stages: dict[Literal["purging", "verifying"], int] = {}
    abandoned: list[Custodian] = []  # what they held may be anybody's, so every later certificate lists them
    steps: list[tuple[int, Step]] = []  # those that wait for the recovery bundle, each with its position
    ranges: dict[bytes, list[Ranges]] = {}  # by tenant with open erasures, oldest first
    has_witnesses: bool = False  # from the first entry of format 3 on (census.py)
    bystanders: dict[bytes, None] = {}  # erasures that must not say that they found nothing
    bereft: dict[bytes, None] = {}  # tenants that may have lost records, and nobody can tell whose
    are_all_bereft: bool = False  # also those yet to come: a loss may have taken a whole tenant, whose name looks new
    shared: dict[bytes, int] = {}  # by tenant: the position of the first erasure that may have taken a shared record
    undercounted: dict[bytes, None] = {}  # while erasures are held: those that have taken more than was counted


def _note_undercounted(batches: Iterable[Batch], erasures: Container[bytes]) -> None:
    for batch in batches:
        if its := set(filter(erasures.__contains__, unpack(batch.digests))):
            batch.undercounted = tuple(sorted(its.union(batch.undercounted)))


def _is_unvouched(batch: Batch) -> bool:
    return bool(batch.uncounted) and _REDACTION not in batch.kinds


class Ledger:
    """Every node that has applied the same entries has the same ledger, down to the leaves of its Merkle log.

    - An erasure's status only moves forward, and a repeat of it changes nothing.
    - It completes only when each custodian of each of its tenant's shards has a receipt at or past its position, or
      has stopped being a custodian in a way that its certificate lists.
    - A receipt counts only for the disk and the boot that were verified: one that may have lost items loses it.
    - A custodian's `purge_task` comes from here, with the struck records added, and from nowhere else.
    """

    def __init__(self, state: ClusterState, tally: Tally, book: LedgerStore) -> None:
        self.state, self.tally, self.book = state, tally, book

        self.outside = OutsideLedger(state, book.db)

    @property
    def unshown(self) -> int:
        """The position of the oldest change of status that waits for the recovery bundle, or 0."""
        tally = self.tally
        return min([at for at, _ in tally.steps[:1]] + [proven.position for proven in tally.proven[:1]], default=0)

    @property
    def awaits_archive(self) -> bool:
        return bool(self.state.snapshots.marker and self._doubted())

    def _doubted(self) -> list[Proven]:
        """Those whose keys may be back in the archive, though it has signed for them."""
        unpurged = set(self.state.snapshots.unpurged)
        return [one for one in self.tally.proven if unpurged.intersection(one.shards)] if unpurged else []

    @property
    def proven_through(self) -> int:
        """A position up to which every erasure has all its receipts."""
        return min((batches[0].position - 1 for batches in self.tally.open.values()), default=self.state.position)

    def signed_through(self, custodian: str, shard: int) -> int:
        receipt = self.tally.receipts.get(custodian, {}).get(shard)
        return receipt.position if receipt else 0

    def purge_task(self, logged: Tombstones, shard: int, position: int, batches: Iterable[Batch]) -> PurgeTask:
        """`batches` are all of the shard's open ones through the position that the custodian has not signed for."""
        parts: dict[bytes, list[bytes]] = {}
        asked: dict[bytes, list[Asked]] = {}
        for batch in batches:
            parts.setdefault(batch.tenant, []).append(batch.digests)
            asked.setdefault(batch.tenant, []).append(
                Asked(batch.position, len(batch.kinds), self._owned(shard, batch))
            )
        purge_task = purge_task_of(
            self.state, logged, shard, position, {tenant: b"".join(some) for tenant, some in parts.items()}
        )
        return replace(purge_task, asked=asked)

    def _owned(self, shard: int, batch: Batch) -> ranges.Edges:
        """At the batch's entry. An earlier release's checkpoint does not say, and then it is the present ranges."""
        known = self.tally.ranges.get(batch.tenant, [])
        at = bisect_right(known, batch.id, key=lambda each: each.batch)
        then = known[at - 1] if at else self.state.tenants[batch.tenant]
        return ranges.edges_of(shard, then.starts, then.owners)

    def doubted_after(self, tenant: bytes) -> int | None:
        """The position after which an erasure of a person cannot say that it found nothing, as far as is known now."""
        unvouched = [batch.position for batch in self.tally.open.get(tenant, ()) if _is_unvouched(batch)]
        shared = [self.tally.shared[tenant]] if tenant in self.tally.shared else []
        return min(shared + unvouched, default=None)

    def custodians_of(self, tenant: bytes) -> Iterator[tuple[str, int]]:
        """Each custodian that must sign for the tenant's erasures, with the shard that it must sign for."""
        for shard in self.state.tenants[tenant].shards:
            for holder in self.state.shards[shard].holders:
                yield holder, shard
            if self.state.snapshots.marker:
                yield CUSTODIAN, shard

    def apply(self, entry: c.Entry, command: c.Command) -> None:
        """The cluster state has already applied the command."""
        if entry.format > 2 and not self.tally.has_witnesses:
            self._begin_exact_counts()
        if isinstance(command, c.Erase) and command.by == c.BY_PROBE:
            return
        if self.state.admissions.is_forged(command):
            return
        tally = self.tally
        self.book.audit.record(entry, command, self.state)
        if entry.format > 2:
            self._note_loss(entry, command)
        if entry.format > 4 and isinstance(command, c.Restarted) and self.outside.holds_any:
            self._release(entry, self.outside.follow(entry, *self.state.outside.changes))  # a drill drops them all
        match command:
            case c.Erase():
                if isinstance(command, c.Redact):
                    self.outside.note_redaction(entry, command)
                if batch := self.book.add(entry, command):
                    self._open(entry, batch)
                    self._complete(entry, [command.tenant])
                return
            case c.Progress():
                self._progress(entry, command)
                return
            case c.Counted():
                self._counted(command)
                return
            case c.LogReached():
                if command.records and self.state.outside.covers(command.tenant):
                    self.outside.gather(command.tenant, command.records)
                    if command.tenant not in tally.open:
                        self.outside.offer(entry, command.tenant)
                return
            case c.Attested():
                self._release(entry, self.outside.attest(entry, command))
                return
            case c.SetCustodian():
                self._release(entry, self.outside.follow(entry, command.name))
                return
            case c.Receipted():
                self._receipted(command)
            case c.Release() if command.receipt.custodian not in self.state.shards[command.shard].holders:
                receipt = command.receipt
                listed = Custodian(receipt.custodian, receipt.kind, "verified", [command.shard], [receipt], None, [])
                tally.departures.append(Departure(receipt.position, listed))
            case c.Restarted() if command.old_disk:
                tally.receipts.pop(command.node, None)  # they were for another disk
            case c.Suspect():
                tally.receipts.get(command.node, {}).pop(command.shard, None)
            case c.MergePartial() | c.GiveUp(copies=[_, *_]) if not self.state.shards[command.shard].trusted:
                for receipts in tally.receipts.values():  # a former primary may bring a subject that none of them had
                    receipts.pop(command.shard, None)
            case c.Revoke(abandons=True):
                if self.state.nodes[command.node].revoked_at == entry.position:
                    self._abandon(command.node, entry.at_ms)
            case c.AbandonShares() if command.keeper in self.state.abandoned_keepers:
                self._abandon(command.keeper, entry.at_ms)
                self._swept()
            case c.Revoke() | c.RevokeReplicas():
                self._revoked(entry, command.node)
            case c.Swept() | c.Lapsed():
                self._swept()
            case c.ShareBundle() if (
                not self.state.bundle.shared and not self.state.snapshots.marker
            ):  # an earlier release's
                self.show(entry.position)
                return
            case c.Bundled():
                self.show(0 if self.awaits_archive else command.position)
                return
            case c.CloseArchive() if not self.state.snapshots.marker:
                receipt = command.receipt
                listed = Custodian(CUSTODIAN, receipt.kind, "verified", receipt.shards, [receipt], None, [])
                tally.departures.append(Departure(receipt.position, listed))
            case c.ArchiveOutdated() if entry.format > 2:
                tally.receipts.pop(CUSTODIAN, None)  # they were for another head
            case c.AbandonArchive() | c.MoveArchive() | c.AdvanceArchiveMove():
                pass  # the archive may have stopped being a custodian
            case c.AbandonSwappedDisks():
                pass
            case c.LeasesLapsed():
                pass  # a replaced cluster may have stopped serving
            case c.BundleAdopted(is_on_trust=True) if not any(one.kind == RESTORE for one in tally.abandoned):
                tally.abandoned.append(Custodian(LOST_CLUSTER, RESTORE, "abandoned", [], [], entry.at_ms, []))
            case c.Restored():
                if entry.format > 1:
                    lost = [name for name, node in self.state.nodes.items() if node.revoked_at == entry.position]
                    tally.abandoned += [
                        Custodian(name, "node", "abandoned", [], [], entry.at_ms, [])
                        for name in [*tally.revoking, *lost]
                    ]
                if command.is_on_trust:
                    tally.abandoned.append(Custodian(LOST_CLUSTER, RESTORE, "abandoned", [], [], entry.at_ms, []))
                tally.receipts = {CUSTODIAN: tally.receipts.get(CUSTODIAN, {})}
                tally.revoking.clear()
                self.show(entry.position)
            case _:
                return
        self._complete(entry, list(tally.open))
        if tally.departures:
            proven = self.proven_through
            tally.departures = [departure for departure in tally.departures if departure.through > proven]

    def _begin_exact_counts(self) -> None:
        """No replica was a witness of the erasures that an earlier release has left open, or has vouched for any.

        Nor did that release note which tenants a loss touched, or whether it came from a start on the operator's word.
        """
        self.tally.has_witnesses = True
        self.tally.are_all_bereft = bool(self.state.losses.latest_at)
        self.tally.shared = dict.fromkeys(self.book.tenants(), 0)
        for tenant, batches in self.tally.open.items():
            for batch in batches if self.state.tenants[tenant].shards else ():
                batch.uncounted = (_NO_SHARD,)

    def _note_loss(self, entry: c.Entry, command: c.Command) -> None:
        state, tally, losses = self.state, self.tally, self.state.losses
        match command:
            case c.Restarted(trusted=True):
                tally.are_all_bereft = True
            case c.Salvage():
                self._bereave({command.shard})
            case c.GiveUp() if losses.reloaded_at.get(command.shard) == entry.position:
                self._bereave({command.shard})
            case c.Revoke() | c.RevokeReplicas() if losses.latest_at and (node := state.nodes.get(command.node)):
                if entry.position in (node.revoked_at, node.shed_at):  # with the writes that a disk in doubt may lack
                    unmerged = {number for number, shard in enumerate(state.shards) if command.node in shard.unmerged}
                    for tenant in self._bereave(unmerged.difference(node.kept)):
                        for batch in tally.open.get(tenant, ()):
                            tally.bystanders |= dict.fromkeys(unpack(batch.digests))

    def is_bereft(self, tenant: bytes) -> bool:
        """A restore may lack a whole tenant too, under whichever release it ran."""
        tally = self.tally
        was_restored = tally.has_witnesses and self.state.snapshots.restored_at
        return tally.are_all_bereft or tenant in tally.bereft or bool(was_restored)

    def _bereave(self, shards: set[int]) -> list[bytes]:
        tenants = [key for key, tenant in self.state.tenants.items() if not shards.isdisjoint(tenant.shards)]
        self.tally.bereft |= dict.fromkeys(tenants)
        return tenants

    def _open(self, entry: c.Entry, batch: Batch) -> None:
        tenant, known = self.state.tenants[batch.tenant], self.tally.ranges.setdefault(batch.tenant, [])
        self.tally.open.setdefault(batch.tenant, []).append(batch)
        if not known or (known[-1].starts, known[-1].owners) != (tenant.starts, tenant.owners):
            known.append(Ranges(batch.id, tenant.starts, tenant.owners))
        if _EVERYTHING in batch.kinds:  # its slices go at once, so earlier erasures may never learn what they reached
            self.outside.gather(batch.tenant, EVERYTHING)
        if self.is_bereft(batch.tenant):
            self.tally.bystanders |= dict.fromkeys(unpack(batch.digests))
        elif tenant.redacted_at:
            dropped = Redactions(self.book.db).dropped(list(unpack(batch.digests)), entry.position)
            self.tally.bystanders |= dict.fromkeys(sorted(dropped))
        if entry.format > 2 and tenant.shards:  # earlier releases' leaves must keep their hashes
            if _EVERYTHING in batch.kinds:  # its slices go, perhaps unread
                for earlier in self.tally.open[batch.tenant]:
                    self._doubt_people(earlier)
            is_beyond_telling = tenant.gone and _EVERYTHING not in batch.kinds
            batch.uncounted = (_NO_SHARD,) if is_beyond_telling else tuple(dict.fromkeys(tenant.owners))

    def _doubt_people(self, batch: Batch) -> None:
        targets = zip(unpack(batch.digests), batch.kinds, strict=True)
        self.tally.bystanders |= {digest: None for digest, kind in targets if kind == _SUBJECT}

    def _note_shared(self, tenant: bytes, position: int) -> None:
        self.tally.shared[tenant] = min(position, self.tally.shared.get(tenant, position))

    def _close(self, batch: Batch) -> None:
        """Every earlier one of its tenant is closed, so no witness is still to speak."""
        if _is_unvouched(batch):
            self._note_shared(batch.tenant, batch.position)
        if batch.position > self.tally.shared.get(batch.tenant, batch.position):
            self._doubt_people(batch)

    def _progress(self, entry: c.Entry, command: c.Progress) -> None:
        if command.position > self.tally.stages.get(command.stage, 0):
            self.tally.stages[command.stage] = command.position
            begun = [b for batches in self.tally.open.values() for b in batches if b.position <= command.position]
            self.tally.steps.append((entry.position, advance(begun, STATES.index(command.stage), entry.at_ms)))
            if not self.state.bundle.shared:
                self.book.show(self.tally.steps.pop()[1])

    def _receipted(self, command: c.Receipted) -> None:
        receipt = command.receipt
        node = self.state.nodes.get(receipt.custodian)
        if node and (node.incarnation != receipt.incarnation or node.revoked_at or node.boot != command.boot):
            return
        if node and node.stray_key:  # it cannot speak for its earlier disk
            return
        if receipt.custodian == CUSTODIAN and self.state.snapshots.is_word_void:
            return
        shards = [shard for shard in receipt.shards if self.signed_through(receipt.custodian, shard) < receipt.position]
        if shards:
            self.tally.receipts.setdefault(receipt.custodian, {}).update(dict.fromkeys(shards, receipt))
            for erasure, copies in command.removed.items():
                self._add_copies(erasure, copies)
            for erasure, by_shard in zip(command.removed, command.records, strict=False):
                for shard, count in by_shard.items():
                    self._raise_records(erasure, shard, count)

    def _counted(self, command: c.Counted) -> None:
        holder, (after, through) = (command.custodian, command.shard), command.exact
        for erasure, counts in command.counts.items():
            known = self.tally.counts.setdefault(erasure, {})
            known[holder] = list(map(max, counts, known[holder])) if holder in known else counts
        for tenant, position in command.shared.items():
            self._note_shared(tenant, position)
        if undercounted := dict.fromkeys(command.undercounted):
            _note_undercounted(chain(*self.tally.open.values()), undercounted)
            if self.outside.holds_any:
                self.tally.undercounted |= undercounted
        own, batches = command.shard, chain.from_iterable(self.tally.open.values()) if after < through else ()
        for batch in [batch for batch in batches if own in batch.uncounted and after < batch.position <= through]:
            batch.uncounted = tuple(shard for shard in batch.uncounted if shard != own)

    def _sum_up(self, proven: Proven) -> None:
        """Copies count only where their custodian has signed. Counts that come later change no certificate."""
        signed = {(one.name, shard) for one in proven.custodians if one.outcome == "verified" for shard in one.shards}
        for erasure in (each for batch in proven.batches for each in unpack(batch.digests)):
            for holder, (records, *copies) in self.tally.counts.pop(erasure, {}).items():
                self._raise_records(erasure, holder[1], records)
                self._add_copies(erasure, copies if holder in signed else [0] * len(copies))

    def _add_copies(self, erasure: bytes, copies: list[int]) -> None:
        earlier = self.tally.removed.get(erasure)
        self.tally.removed[erasure] = list(map(add, earlier, copies)) if earlier else copies

    def _raise_records(self, erasure: bytes, shard: int, count: int) -> None:
        if count:
            most = self.tally.records.setdefault(erasure, {})
            most[shard] = max(count, most.get(shard, 0))

    def has_counted_records(self, erasure: bytes) -> bool:
        """Of an erasure that is not complete."""
        counts = self.tally.counts.get(erasure, {}).values()
        return bool(self.tally.records.get(erasure)) or any(records for records, *_ in counts)

    def _revoked(self, entry: c.Entry, name: str) -> None:
        node = self.state.nodes.get(name)
        if node and entry.position in (node.revoked_at, node.shed_at):
            # With no dealing it never had a key, and so never a byte.
            for old in self.state.obsolete:
                if owner_of(old.secret) == owner_of(node.secret) and old.since == entry.position:
                    held = (number for number, shard in enumerate(self.state.shards) if name in shard.holders)
                    shards = [number for number in held if number not in node.kept]
                    self.tally.revoking[name] = Revoking(
                        old.secret, old.since, entry.at_ms, shards, old.dealing.keepers, old.dealing.position
                    )

    def _abandon(self, name: str, at_ms: int) -> None:
        if all(one.name != name for one in self.tally.abandoned):
            self.tally.abandoned.append(Custodian(name, "node", "abandoned", [], [], at_ms, []))
            self.tally.receipts.pop(name, None)

    def _swept(self) -> None:
        state, tally = self.state, self.tally
        for name, revoking in list(tally.revoking.items()):
            if state.is_destroyed(revoking.secret) and not state.nodes[name].has_lease:
                keepers = [keeper for keeper in revoking.keepers if state.swept.get(keeper, 0) >= revoking.position]
                keepers = [k for k in keepers if not state.has_stray_share(k, revoking.dealt_at)] or keepers
                if name in state.abandoned_keepers or (state.abandoned_keepers and not keepers):
                    self._abandon(name, revoking.at_ms)
                else:
                    listed = Custodian(name, "node", "revoked", revoking.shards, [], revoking.at_ms, keepers)
                    tally.departures.append(Departure(state.position, listed))
                tally.receipts.pop(name, None)
                del tally.revoking[name]

    def _complete(self, entry: c.Entry, tenants: Iterable[bytes]) -> None:
        tally = self.tally
        groups: dict[tuple[tuple[int, ...], int, bytes], list[Batch]] = {}
        signed: dict[tuple[int, ...], int] = {}  # by a tenant's shards, which most tenants share with others
        for tenant in () if awaited_keys(self.state) else tenants:
            if (shards := self.state.tenants[tenant].shards) not in signed:
                signed[shards] = min(starmap(self.signed_through, self.custodians_of(tenant)), default=entry.position)
            batches, through = tally.open[tenant], signed[shards]
            while batches and batches[0].position <= through and not self.state.leases.holds_up(batches[0].position):
                self._close(batches[0])
                departed = sum(departure.through >= batches[0].position for departure in tally.departures)
                held_for = tenant if self.outside.concerns(tenant) else b""
                groups.setdefault((shards, departed, held_for), []).append(batches.pop(0))
            if not batches:
                del tally.open[tenant]
                tally.ranges.pop(tenant, None)
        released = list[Proven]()
        for (shards, _, held_for), batches in groups.items():
            self._sum_up(proven := Proven(entry.position, entry.at_ms, batches, list(shards), self._listed(batches[0])))
            if held_for:
                released += self.outside.hold(entry, proven)
            else:
                tally.proven.append(proven)
        self._release(entry, released)

    def _release(self, entry: c.Entry, released: list[Proven]) -> None:
        """These erasures have their outside stores' receipts too."""
        self.tally.proven += released
        for proven in () if self.state.snapshots.marker else self._doubted():
            unlisted = [one for one in self._abandoned_archive(proven.shards) if one not in proven.custodians]
            proven.custodians = proven.custodians + unlisted
        for proven in released if self.tally.undercounted else ():
            _note_undercounted(proven.batches, self.tally.undercounted)
        for tenant in {proven.batches[0].tenant: None for proven in released}:
            still_open = self.tally.open.get(tenant)
            self.outside.forget_receipts(tenant, still_open[0].position if still_open else entry.position)
        self.show(0 if self.state.snapshots.marker or self.state.bundle.shared else entry.position)

    def show(self, through: int) -> None:
        """What was proven by this position can no longer be taken back, and joins the log of completions."""
        tally = self.tally
        while tally.steps and tally.steps[0][0] <= through:
            self.book.show(tally.steps.pop(0)[1])
        while tally.proven and tally.proven[0].position <= through:
            proven = tally.proven.pop(0)
            self.book.complete(
                proven.batches,
                proven.at_ms,
                proven.shards,
                proven.custodians,
                tally.removed,
                tally.records,
                tally.bystanders,
                self.state.tenants,
            )
        if not tally.open and not tally.proven and not self.outside.holds_any:
            tally.counts.clear()
            tally.removed.clear()
            tally.records.clear()
            tally.bystanders.clear()
            tally.undercounted.clear()

    def _abandoned_archive(self, shards: Iterable[int]) -> list[Custodian]:
        lost_ms = self.state.snapshots.abandoned.values()
        return [Custodian(CUSTODIAN, "snapshots", "abandoned", list(shards), [], max(lost_ms), [])] if lost_ms else []

    def _listed(self, batch: Batch) -> list[Custodian]:
        shards = self.state.tenants[batch.tenant].shards
        listed: dict[str, Custodian] = {}
        for name, shard in self.custodians_of(batch.tenant):
            receipt = self.tally.receipts[name][shard]
            custodian = listed.setdefault(name, Custodian(name, receipt.kind, "verified", [], [], None, []))
            custodian.shards.append(shard)
            if receipt not in custodian.receipts:
                custodian.receipts.append(receipt)
        departed = [d.custodian for d in self.tally.departures if d.through >= batch.position]
        departed += self._abandoned_archive(shards)
        # Even for a tenant with no shards here: a lost cluster may have taken its first writes in its last moments.
        abandoned = [replace(one, shards=list(shards)) for one in self.tally.abandoned]
        swapped, since_ms = exposed_nodes(self.state), self.state.upgrade.began_ms
        abandoned += [Custodian(name, "node", "abandoned", list(shards), [], since_ms, []) for name in swapped]
        return [*listed.values(), *(gone for gone in departed if set(gone.shards) & set(shards)), *abandoned]
