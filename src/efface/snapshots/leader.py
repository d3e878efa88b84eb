"""Opens the archive on the control node that is elected to lead the snapshots, and passes the role on if it fails.

All progress is in the log or in the bundle's head; after any failure, here or on another node, the archive is simply
opened again.
"""

import asyncio
import hashlib
import logging
from collections.abc import Callable, Coroutine
from typing import Any, NoReturn

from efface.base.ages import Age
from efface.base.duties import keep_up
from efface.base.errors import Unavailable
from efface.base.net.rpc import Address, caller
from efface.base.single_flight import SingleFlight
from efface.base.tasks import attempt, every, now_s, together
from efface.bundle.envelopes import public_key_of
from efface.bundle.stores.objects import ArchiveError, Full, ObjectStore, TakenOver, Unfit, fetch
from efface.bundle.succession import require_unclaimed
from efface.bundle.tail import Bundle
from efface.bundle.uses import InUse, require_no_mirror
from efface.bundle.write_backups import secret_from
from efface.cluster.control import calls as control_calls
from efface.cluster.control import commands as c
from efface.cluster.control import write_backups
from efface.cluster.control.follower import StateFollower
from efface.cluster.keys.vault import Vault
from efface.erasure.ledger import Ledger
from efface.proof.receipt import Signer
from efface.shard.recovery.access import GetWriteBackupKey, GetWriteBackupSecrets
from efface.snapshots.archive import Archive
from efface.snapshots.bundle import HEAD
from efface.snapshots.election import Election, NotShared
from efface.snapshots.heartbeats import HEARTBEAT_S
from efface.snapshots.leadership import Leadership
from efface.snapshots.lost_markers import mend_marker
from efface.snapshots.move.abandoned_places import Disowning
from efface.snapshots.move.late_recovery_segments import LateRecoverySegments
from efface.snapshots.move.moving import ArchiveMover
from efface.snapshots.restore import seed
from efface.snapshots.restore.older_bundle import adopt_earlier_copy, drop_earlier_head
from efface.snapshots.shedding import Shedding
from efface.snapshots.sites import MARKERS, Site, Sites
from efface.snapshots.status import Outlook
from efface.snapshots.take import schedule
from efface.snapshots.take.taking import GIVE_UP_S, fail_snapshot
from efface.snapshots.unlocking import Unlocking
from efface.snapshots.worker import SnapshotWorker

log = logging.getLogger(__name__)

IDLE_S = 0.5
RETRY_S = 1.0
REPORT_S = 30.0
FAILING_S = 3.0  # of errors from the stores, before the role passes on
SILENT_S = 9.0  # the same, with no sign of progress
SILENT_MAX_S = 72.0  # as far as that grows in slow stores
SEARCH_S = 10.0  # between two looks for an abandoned archive
LOST_KEY = (
    "the nodes have lost their shares of the snapshots' key. Restore the cluster from the snapshots, or run"
    " `efface snapshot move --abandon`, after which erasures go on and new snapshots get a new key"
)


class SnapshotLeader:
    def __init__(
        self,
        follower: StateFollower,
        ledger: Ledger,
        vault: Vault,
        signer: Signer,
        open_store: Callable[[str], ObjectStore],
    ) -> None:
        self._follower, self._env, self._state, self._vault = follower, follower.env, follower.state, vault
        self._snapshots, self._sites = follower.state.snapshots, Sites(follower, open_store)
        self._ledger, self._signer, self._election = ledger, signer, Election(follower, self._sites)
        self._outlook, self._mover = (
            Outlook(follower, self._election),
            ArchiveMover(follower, self._sites, self._election, self._is_key_lost),
        )
        self._disowning, self._late_recovery_segments = (
            Disowning(follower, self._sites),
            LateRecoverySegments(follower, self._sites),
        )
        self._shedding = Shedding(follower, self._sites, self._secret)
        SnapshotWorker(follower, ledger, self._sites, self._election)
        Unlocking(follower, self._sites, vault)
        self._founded_ms, self._since_scheduled = 0, Age()
        self._leadership: Leadership | None = None
        self._progress_s, self._patience_s = now_s(), SILENT_S
        self._failed: tuple[str, object] = "", None  # why its own use of the stores fails, and in which situation
        self._failing_s = 0.0
        self._first_failed: tuple[object, float] = None, 0.0  # at which work, and when; it outlasts a turn as leader
        self._reported_s = self._searched_s = float("-inf")
        self._fetching = SingleFlight[str, bytes]()  # every shard's primary may ask for the key at once
        self._env.net.handle(GetWriteBackupKey, self._write_backup_key)
        self._env.net.handle(GetWriteBackupSecrets, self._write_backup_secrets)

    async def run(self) -> None:
        await together(
            every(IDLE_S, self._elect),
            every(IDLE_S, self._judge_itself),
            every(IDLE_S, self._report),
            every(RETRY_S, self._election.probe),
            every(RETRY_S, self._stand_by, self._follower.changed),
            keep_up(self._env, snapshots=self._lead),  # with no progress, it gives the role up
            keep_up(self._env, disowning=lambda: every(SEARCH_S, self._disown)),
            keep_up(self._env, late_sheets=lambda: every(SEARCH_S, self._delete_late_recovery_segments)),
            keep_up(self._env, shedding=lambda: every(RETRY_S, self._shedding.look)),
        )

    @property
    def _has_duties(self) -> bool:
        return bool(self._snapshots.marker or self._snapshots.taking or self._snapshots.moving)

    async def _elect(self) -> None:
        env, snapshots, election = self._env, self._snapshots, self._election
        if not self._founded_ms:
            first = await env.net.call(Address(env.node, "log"), control_calls.Follow(0, 0), 10.0)
            self._founded_ms = c.decode(first[0]).at_ms
        self._outlook.update(self._founded_ms)
        since_s = self._since_scheduled.seconds(snapshots.last_scheduled_ms or self._founded_ms, env.wall_ms())
        due = schedule.due(snapshots, env.settings, since_s, env.wall_ms(), self._founded_ms)
        is_stale = schedule.keeps_markers(snapshots, env.settings, env.wall_ms())
        if not due and (is_stale or write_backups.need_snapshot(self._state)):
            due = schedule.interim(snapshots, env.wall_ms())
        looks_out = snapshots.abandoned or snapshots.bundle_abandonments or self._late_recovery_segments.watched
        if env.node not in self._state.usable_voters or not (due or self._has_duties or looks_out):
            election.leads = False
            return
        led = election.leads
        await election.hold()
        if election.leads and due:
            try:
                await self._follower.propose(*due)
            except Unavailable:
                election.lapse()
        elif election.leads != led:
            self._follower.changed.notify()

    async def _disown(self) -> None:
        if self._election.leads:
            await self._disowning.look()

    async def _delete_late_recovery_segments(self) -> None:
        if self._election.leads:
            await self._late_recovery_segments.look()

    # Its own health

    @property
    def _failure(self) -> str:
        return self._failed[0] if self._failed[0] and self._failed[1] == self._mover.situation() else ""

    async def _judge_itself(self) -> None:
        election, leadership, now = self._election, self._leadership, now_s()
        is_silent = now > self._progress_s + self._patience_s
        if not (election.leads and self._has_duties):
            if is_silent:
                self._allow_twice(self._patience_s)
            self._failed, self._progress_s = ("", None), now
        elif election.unseen:
            self._progress_s = now
        elif is_silent or (self._failure and now > self._failing_s + FAILING_S) or (leadership and leadership.is_stuck):
            election.lapse()
        if trouble := self._trouble():
            self._env.notices.problem("snapshots", f"the snapshots are in trouble: {trouble}")
        else:
            self._env.notices.clear("snapshots")

    def _allow_twice(self, silence_s: float) -> None:
        """The stores may only be slow, and every new leader would then begin anew and fail as this one did."""
        self._patience_s = min(max(SILENT_S, 2 * silence_s), SILENT_MAX_S)

    def _trouble(self) -> str:
        if not self._failure and now_s() > self._progress_s + self._patience_s:
            return "their leader makes no progress"
        return self._failure or (self._leadership.trouble if self._leadership else "")

    def _note(self, failure: Unavailable) -> None:
        if isinstance(failure, Full):
            self._shedding.is_due = True
        if isinstance(failure, ArchiveError) and not isinstance(failure, TakenOver):
            self._failing_s = self._failing_s if self._failure else now_s()
            self._failed = str(failure), self._mover.situation()
            if self._first_failed[0] != self._work:
                self._first_failed = self._work, now_s()

    @property
    def _work(self) -> object:
        return self._snapshots.taking, self._snapshots.rebuilding, self._snapshots.moving, self._mover.situation()

    async def _report(self) -> None:
        """Puts the reason where every node can show it to whoever waits. Changing reasons do not flood the log."""
        snapshots, trouble, leadership = self._snapshots, self._trouble(), self._leadership
        if not self._election.leads or not (trouble or leadership or not snapshots.marker):
            return
        known = snapshots.trouble
        if trouble != known and (not trouble or not known or now_s() > self._reported_s + REPORT_S):
            if trouble and leadership:
                await leadership.archive.require_current()
            self._reported_s = now_s()
            await self._follower.propose(c.ArchiveTrouble(trouble))
        if self._failure and self._first_failed[0] == self._work and now_s() > self._first_failed[1] + GIVE_UP_S:
            await self._give_up(self._failure)

    async def _give_up(self, reason: str) -> None:
        """Whoever waits for one of these learns the cause. Erasures can only wait."""
        snapshots = self._snapshots
        if (snapshot := snapshots.taking) and not snapshots.is_frozen:
            await fail_snapshot(self._follower, snapshot, reason)
        if operation := snapshots.rebuilding:
            await self._follower.propose(c.EndRebuild(operation, reason))
        if (name := snapshots.moving) and (stage := snapshots.moves[name].stage) in ("copying", "frozen"):
            await self._follower.propose(c.AdvanceArchiveMove(name, stage, reason))

    # Leading

    async def _lead(self) -> NoReturn:
        while True:
            position = self._state.position
            try:
                if self._election.leads:
                    await together(self._step(), self._until_outdated())
            except _Ended:
                pass
            except Unavailable as failure:
                self._note(failure)
                await asyncio.sleep(RETRY_S)
            if position == self._state.position:
                await self._follower.changed.wait(IDLE_S)

    async def _until_outdated(self) -> NoReturn:
        began = self._mover.situation(), self._election.unseen
        while self._election.leads and (self._mover.situation(), self._election.unseen) == began:
            await self._follower.changed.wait(IDLE_S)
        raise _Ended

    async def _step(self) -> NoReturn:
        snapshots = self._snapshots
        move = snapshots.moves[snapshots.moving] if snapshots.moving else None
        if move and (move.abandon or move.stage == "switching" or not snapshots.marker):
            await together(self._beat(None), self._mover.run(None))
        elif not snapshots.marker:
            await self._register()
        elif self._election.unseen:
            await self._miss()
        else:
            await self._keep(await self._open())
        raise _Ended

    async def _keep(self, archive: Archive) -> None:
        work: list[Coroutine[Any, Any, object]] = [self._beat(archive), self._mover.run(archive)]
        if not self._snapshots.is_frozen:
            self._leadership = Leadership(
                self._follower, self._ledger, self._signer, archive, self._election, self._shedding
            )
            work.append(self._leadership.run())
        try:
            await together(*work)
        except ArchiveError:
            await archive.require_current()
            raise
        finally:
            self._leadership, self._shedding.closed_at = None, archive.close()

    async def _beat(self, archive: Archive | None) -> NoReturn:
        """Shows that this node can reach the log and write to both places."""
        while True:
            try:
                await self._follower.propose()
                if archive:
                    await archive.beat(self._snapshots.marker)
                self._allow_twice(now_s() - self._progress_s)
                self._failed, self._first_failed, self._progress_s = ("", None), (None, 0.0), now_s()
            except TakenOver:
                raise
            except Unavailable as failure:
                self._note(failure)
            await asyncio.sleep(RETRY_S if self._failure else HEARTBEAT_S)

    async def _miss(self) -> None:
        """Deleting every snapshot is the operator's word that an archive which no node finds is destroyed."""
        snapshots = self._snapshots
        if await attempt(adopt_earlier_copy(self._sites.at(), self._env.config, self._state)):
            log.error("the recovery bundle is a copy from before the cluster was restored")
            return
        if await attempt(mend_marker(self._sites.at(), self._env.config, self._state)):
            log.error("a bucket had lost the snapshots' marker, which has been written again")
            return
        if self._election.lost and not snapshots.kept and self._failure and now_s() > self._failing_s + FAILING_S:
            log.error("the snapshot archive is abandoned, and certificates will say so")
            await self._follower.propose(c.AbandonArchive(snapshots.marker, snapshots.taken, self._env.wall_ms()))
            return
        raise ArchiveError(
            f"no control node finds the snapshots and the recovery bundle: {self._election.blindness}. Bring them back,"
            " or if they are destroyed, delete every snapshot or run `efface snapshot move --abandon`"
        )

    async def _register(self) -> None:
        """The archive becomes a custodian before its first item, and only if it can be purged from any majority."""
        snapshots = self._snapshots
        if not snapshots.taking and now_s() < self._searched_s + SEARCH_S:
            return
        self._searched_s = now_s()
        try:
            site = self._sites.at()
            found = [marker for marker in list(snapshots.abandoned) if await site.has_marker(marker)]
            if not (found or snapshots.taking):
                return
            await require_unclaimed(site.content, snapshots.own_markers)
            if any(not site.is_own_marker(name) for name in await site.content.names(MARKERS)):
                raise NotShared(f"{site.content.place} holds another cluster's backups; see `efface snapshot move`")
            await require_no_mirror(Bundle.of(self._env.config, site.content))
            await self._require_mounted(site)
            await site.require_no_expiry()
            await self._election.prove_shared(marker := site.new_marker())
            name = snapshots.secret
            if snapshots.taking and await self._is_key_lost():
                await self._follower.propose(c.RekeyArchive(name))
                name = snapshots.secret
            await drop_earlier_head(site, self._env.config, self._state, secret := await self._secret())
            archive = await Archive.claim(site, secret, None, snapshots.archive, anew=True)
            await archive.begin(self._state.position)
            await self._follower.propose()  # after the takeover, so no earlier leader can register and write unseen
            if not snapshots.marker:
                await archive.empty(range(len(self._state.shards)))  # no erasure has reached what it still holds
                await self._require_mounted(site)
                await site.require_marker(marker)
                await self._follower.propose(c.OpenArchive(marker, await self._disowning.unmark_copies(found), name))
                await self._election.hold()
        except ArchiveError as failure:
            if not isinstance(failure, NotShared | Unfit | InUse) or not snapshots.taking:
                raise
            await fail_snapshot(self._follower, snapshots.taking, str(failure))

    async def _require_mounted(self, site: Site) -> None:
        """All nodes may see the same empty mount point, so only the tail shows that this is the bundle."""
        if self._state.bundle.shared and not await site.has_tail_in_force(self._env.config, self._state):
            raise ArchiveError(f"the recovery bundle is missing from {site.bundle.place}")

    async def _open(self) -> Archive:
        snapshots, site, secret = self._snapshots, self._sites.at(), await self._secret()
        await self._follower.propose()
        marker, known = snapshots.marker, snapshots.version  # before the head is read, which can only be newer
        if snapshots.restoring:
            inherited = seed.read_secret(self._env.config.folder)
            archive = await Archive.claim(site, secret, inherited, None, despite_history=True)
            await site.leave_marker(marker)
        elif marker and await site.has_marker(marker):
            archive = await Archive.claim(site, secret, None, snapshots.archive, despite_history=bool(snapshots.moving))
        else:
            raise ArchiveError(f"{site.content.place} or {site.bundle.place} is empty, or not the same storage")
        if archive.catalog.version < known or not archive.catalog.turn:
            await asyncio.sleep(RETRY_S)  # every snapshot is at stake, so one read must not decide
            await site.require_marker(marker)
            await archive.require_same_head()
            await site.require_marker(marker)
            log.error("the head of the recovery bundle is lost or an old copy, so the snapshots will be taken anew")
            await self._follower.propose(c.ArchiveOutdated(snapshots.taken, len(self._state.shards)))
        await archive.begin(max(self._state.position, known[0] + 1))
        await self._election.require_agreement(await archive.beat(marker))
        # Only a state from after the takeover knows of every snapshot that earlier writers have put into the archive.
        await self._follower.propose(archive.committed())
        await self._election.forget_other_markers()
        return archive

    async def _stand_by(self) -> None:
        """Any majority of the voters has one that did."""
        await self._vault.stand_by(self._snapshots.secret if self._env.node in self._state.usable_voters else None)

    async def _is_key_lost(self) -> bool:
        try:
            await self._secret()
        except ArchiveError:
            return True
        return False

    async def _secret_for(self, call: GetWriteBackupKey | GetWriteBackupSecrets) -> bytes:
        await self._follower.reach(call.position)
        if call.name != self._snapshots.secret:
            raise Unavailable("the snapshots have a new key")
        return await self._secret()

    async def _write_backup_key(self, call: GetWriteBackupKey) -> bytes:
        return public_key_of(secret_from(await self._secret_for(call)))

    async def _write_backup_secrets(self, call: GetWriteBackupSecrets) -> list[bytes]:
        """They open no snapshot."""
        if node := caller.get():
            state = self._state
            await self._follower.propose()  # a log that lags may show a primary that has since been removed
            is_primary = call.shard in state.losses.reloading and state.shards[call.shard].primary == node
            if not (is_primary and state.usable(node)):
                raise Unavailable(f"{node} has no use for that key")
        secret, former = await self._secret_for(call), []
        if call.with_former:
            site = self._sites.at()
            former = site.own_head((await fetch(site.bundle, HEAD)).data).catalog(secret).write_backup_secrets
        return [secret_from(secret), *former]

    async def _secret(self) -> bytes:
        return await self._fetching.run(name := self._snapshots.secret, lambda: self._fetch_secret(name))

    async def _fetch_secret(self, name: str) -> bytes:
        config = self._env.config
        if config.settings.encrypt:
            try:
                secret = await self._vault.key(name)
            except Unavailable:
                if await self._vault.is_beyond_recall(name):
                    await self._log_write_backup_key(name, b"")
                    raise ArchiveError(LOST_KEY) from None
                raise
            await self._log_write_backup_key(name, public_key_of(secret_from(secret)))
            return secret
        return hashlib.blake2b(name.encode(), key=config.cluster_secret, digest_size=32).digest()

    async def _log_write_backup_key(self, name: str, public: bytes) -> None:
        """Also in a cluster that makes no write backups yet, since it may grow."""
        known = self._snapshots.write_backup_key
        if not known and known != public:
            await self._follower.propose(c.WriteBackupKey(name, public))


class _Ended(Exception):
    """A step has ended, or what it began for has changed."""
