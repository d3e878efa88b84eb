"""Opens the archive on the control node that is elected to keep it, and reports its troubles.

All progress is in the log or in the bundle's head; after any failure, here or on another node, the archive is simply
opened again.
"""

import asyncio
import hashlib
import logging
from collections.abc import Callable
from functools import cache
from typing import NoReturn

from efface.base.config.layout import Credentials
from efface.base.errors import Unavailable
from efface.base.net.rpc import Address
from efface.base.tasks import attempt, every, now_s, together
from efface.bundle.stores.objects import ArchiveError, ObjectStore, TakenOver
from efface.cluster.control import calls as control_calls
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.cluster.keys.vault import Vault
from efface.erasure.ledger import Ledger
from efface.proof.receipt import Signer
from efface.snapshots import schedule, seed
from efface.snapshots.archive import Archive, Site
from efface.snapshots.election import Election
from efface.snapshots.leadership import Leadership
from efface.snapshots.taking import GIVE_UP_S, fail_snapshot
from efface.snapshots.worker import SnapshotWorker

log = logging.getLogger(__name__)

IDLE_S = 0.5
RETRY_S = 1.0
REPORT_S = 30.0


class SnapshotLeader:
    def __init__(
        self,
        mirror: StateFollower,
        ledger: Ledger,
        vault: Vault,
        signer: Signer,
        open_store: Callable[[str], ObjectStore],
    ) -> None:
        self._mirror, self._env, self._state, self._vault = mirror, mirror.env, mirror.state, vault
        self._snapshots, self._open_store = mirror.state.snapshots, open_store
        self._site = cache(self._make_site)
        self._ledger, self._signer, self._election = ledger, signer, Election(mirror, self._site)
        SnapshotWorker(mirror, self._site)
        self._founded_ms = 0
        self._troubled_s: float | None = None
        self._reported_s = -REPORT_S

    async def run(self) -> None:
        await together(every(IDLE_S, self._elect), self._keep())

    def _make_site(self) -> Site:
        config, settings = self._env.config, self._env.settings
        return Site(
            self._open_store(settings.snapshot_dir),
            self._open_store(settings.bundle_path),
            config.cluster_id,
            Credentials(config.cluster_secret, config.audit_key, config.cluster_signing_key),
            config.recovery_public_key,
            not settings.encrypt,
            self._env.disk.run,
        )

    async def _elect(self) -> None:
        if not self._founded_ms:
            first = await self._env.net.call(Address(self._env.node, "log"), control_calls.Follow(0, 0), 10.0)
            self._founded_ms = c.decode(first[0]).at_ms
        ready_ms = [snapshot.at_ms for snapshot in self._snapshots.by_id.values() if snapshot.state == "ready"]
        unsaved_ms = self._founded_ms if self._env.settings.snapshot_interval_s else self._env.wall_ms()
        age_ms = self._env.wall_ms() - (ready_ms[-1] if ready_ms else unsaved_ms)
        self._env.metrics["efface_snapshot_age_seconds"] = age_ms / 1000
        due = schedule.due(self._snapshots, self._env.settings, self._founded_ms, self._env.wall_ms())
        if self._env.node not in self._state.keepers or not (due or self._snapshots.marker or self._snapshots.taking):
            self._election.leads = False
            return
        led = self._election.leads
        await self._election.hold()
        if self._election.leads and due:
            await self._mirror.propose(*due)
        elif self._election.leads and not led:
            self._mirror.changed.notify()

    async def _keep(self) -> NoReturn:
        while True:
            position = self._state.position
            try:
                await self._step()
            except Unavailable as failure:
                if isinstance(failure, ArchiveError) and not isinstance(failure, TakenOver):
                    await attempt(self._report(str(failure)))
                await asyncio.sleep(RETRY_S)
            if position == self._state.position:
                await self._mirror.changed.wait(IDLE_S)

    async def _step(self) -> None:
        snapshots = self._snapshots
        if not self._election.leads or not (snapshots.marker or snapshots.taking):
            self._troubled_s = None
        elif not snapshots.marker:
            await self._register()
        else:
            self._require_found()
            marker, archive = snapshots.marker, await self._open(create=not snapshots.kept)
            keeping = Leadership(self._mirror, self._ledger, self._signer, archive)
            try:
                await together(keeping.run(), self._watch(archive, keeping, marker))
            except ArchiveError:
                await archive.require_current()
                raise

    def _require_found(self) -> None:
        if self._election.lost and self._snapshots.kept:
            raise ArchiveError(
                "no control node finds the snapshots and the recovery bundle; bring them back, or if they are"
                " destroyed, delete every snapshot"
            )

    async def _watch(self, archive: Archive, keeping: Leadership, marker: str) -> NoReturn:
        while self._election.leads and self._snapshots.marker == marker:
            self._require_found()
            if trouble := keeping.trouble:
                await archive.require_current()
            if keeping.is_working:
                self._troubled_s = None
                await attempt(self._publish(trouble))
            await self._mirror.changed.wait(IDLE_S)
        raise Unavailable("the archive is closed, or another node is to keep it")

    async def _register(self) -> None:
        """The archive becomes a custodian before its first item, and only if it can be purged from any majority."""
        snapshot = self._snapshots.taking or ""
        try:
            marker = await self._election.prove_shared()
            await self._open(create=True)
        except TakenOver:
            raise
        except ArchiveError as failure:
            await fail_snapshot(self._mirror, snapshot, str(failure))
            return
        await self._mirror.propose(c.OpenArchive(marker))
        await self._election.hold()

    async def _open(self, create: bool) -> Archive:
        name, config = f"archive/{self._snapshots.restored_at}", self._env.config
        if config.settings.encrypt:
            secret = await self._vault.key(name)
        else:
            secret = hashlib.blake2b(name.encode(), key=config.cluster_secret, digest_size=32).digest()
        inherited = seed.read_secret(config.folder) if self._snapshots.restoring else None
        archive = await Archive.open(self._site(), secret, inherited, create=create)
        # Only a state from after the takeover knows of every snapshot that earlier writers have put into the archive.
        await self._mirror.propose()
        await self._election.forget_other_markers()
        return archive

    async def _publish(self, trouble: str) -> None:
        """Puts the reason where every node can show it to whoever waits. Changing reasons do not flood the log."""
        known = self._snapshots.trouble
        if trouble != known and (not trouble or not known or now_s() > self._reported_s + REPORT_S):
            self._reported_s = now_s()
            if trouble:
                log.error("the snapshot archive is in trouble: %s", trouble)
            await self._mirror.propose(c.ArchiveTrouble(trouble))

    async def _report(self, trouble: str) -> None:
        now = now_s()
        self._troubled_s = now if self._troubled_s is None else self._troubled_s
        await self._publish(trouble)
        if now > self._troubled_s + GIVE_UP_S:
            if snapshot := self._snapshots.taking:
                await fail_snapshot(self._mirror, snapshot, trouble)
            if operation := self._snapshots.rebuilding:
                await self._mirror.propose(c.EndRebuild(operation, trouble))
