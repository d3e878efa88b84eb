"""Keeps the archive in step with the control log, on the control node that is elected to.

One task makes every change, in turn, so a purge never meets a half-written snapshot. All progress is in the log or in
the bundle's head; after any failure, here or on another node, the archive is simply opened again.
"""

import asyncio
import hashlib
import logging
from collections.abc import Callable
from functools import cache
from typing import NoReturn

from efface.config.layout import Credentials
from efface.control import calls as control_calls
from efface.control import commands as c
from efface.control.mirror import Mirror
from efface.erasure.ledger import Ledger
from efface.errors import Unavailable
from efface.keys.vault import Vault
from efface.net.rpc import Address
from efface.proof.receipt import Signer
from efface.snapshots import schedule, seed
from efface.snapshots.archive import Archive, Site
from efface.snapshots.custody import ArchiveCustodian
from efface.snapshots.election import Election
from efface.snapshots.loading import STUCK_S, Loader
from efface.snapshots.objects import ArchiveError, ObjectStore
from efface.snapshots.taking import Taking
from efface.tasks import attempt, every, now_s, together

log = logging.getLogger(__name__)

IDLE_S = 0.5
RETRY_S = 1.0
GIVE_UP_S = 10.0  # of errors from the stores, after which a snapshot or a rebuild fails
REPORT_S = 30.0


class Archivist:
    def __init__(
        self, mirror: Mirror, ledger: Ledger, vault: Vault, signer: Signer, open_store: Callable[[str], ObjectStore]
    ) -> None:
        self._mirror, self._env, self._state, self._vault = mirror, mirror.env, mirror.state, vault
        self._snapshots, self._open_store = mirror.state.snapshots, open_store
        self._site = cache(self._make_site)
        self._election, self._custodian = Election(mirror, self._site), ArchiveCustodian(mirror, ledger, signer)
        self._archive: Archive | None = None
        self._retained: list[int] | None = None
        self._taking: Taking | None = None
        self._founded_ms = 0
        self._troubled_s: float | None = None
        self._reported_s = -REPORT_S

    async def run(self) -> None:
        await together(every(IDLE_S, self._elect), self._keep(), self._load())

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
        age_ms = self._env.wall_ms() - ready_ms[-1] if ready_ms else 0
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

    # Changing the archive

    async def _keep(self) -> NoReturn:
        while True:
            position = self._state.position
            try:
                await self._step()
            except Unavailable as failure:
                self._archive = None
                if isinstance(failure, ArchiveError):
                    await attempt(self._report(str(failure)))
                await asyncio.sleep(RETRY_S)
            if self._taking or position != self._state.position:
                await asyncio.sleep(0.02)
            else:
                await self._mirror.changed.wait(IDLE_S)

    async def _step(self) -> None:
        snapshots = self._snapshots
        if not self._election.leads or not (snapshots.marker or snapshots.taking):
            self._archive = self._taking = self._troubled_s = None
            return
        if not snapshots.marker:
            await self._register()
            return
        if self._election.lost and snapshots.kept:
            raise ArchiveError(
                "no control node finds the snapshots and the recovery bundle; bring them back, or if they are"
                " destroyed, delete every snapshot"
            )
        archive = self._archive or await self._open(create=not snapshots.kept)
        if self._retained != (kept := snapshots.kept):
            await archive.retain(kept)
            await archive.commit()
            self._retained = kept
        self._archive = archive
        if not snapshots.kept and not kept:
            await self._custodian.close(archive)
            self._archive = None
            return
        await self._custodian.settle(archive)
        await self._custodian.keep_bundle_current(archive)
        await self._take(archive)
        self._troubled_s = None
        if not snapshots.restoring:
            await self._publish(self._custodian.damage)

    async def _register(self) -> None:
        """The archive becomes a custodian before its first item, and only if it can be purged from any majority."""
        snapshot = self._snapshots.taking or ""
        try:
            marker = await self._election.prove_shared()
            await self._open(create=True)
        except ArchiveError as failure:
            await self._fail_snapshot(snapshot, str(failure))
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
        self._retained = None
        return archive

    async def _take(self, archive: Archive) -> None:
        snapshot = None if self._snapshots.restoring else self._snapshots.taking
        if snapshot is None:
            self._taking = None
            return
        if self._taking is None or self._taking.snapshot != snapshot:
            self._taking = Taking(self._mirror, snapshot)
        taking = self._taking
        await taking.step(archive)
        if taking.done:
            await self._custodian.copy_log(archive)
            archive.catalog.ready = sorted({*archive.catalog.ready, taking.number})
            await archive.commit()
            await self._mirror.propose(c.EndSnapshot(snapshot, ""))
        elif now_s() > taking.progress_s + STUCK_S:
            await self._fail_snapshot(snapshot, taking.obstacle)

    async def _fail_snapshot(self, snapshot: str, reason: str) -> None:
        log.error("a snapshot failed: %s", reason)
        self._env.metrics["efface_snapshots_failed_total"] += 1
        await self._mirror.propose(c.EndSnapshot(snapshot, reason))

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
                await self._fail_snapshot(snapshot, trouble)
            if operation := self._snapshots.rebuilding:
                await self._mirror.propose(c.EndRebuild(operation, trouble))

    # Reading it back

    async def _load(self) -> NoReturn:
        while True:
            await self._mirror.wait_until(lambda: self._snapshots.restoring or self._snapshots.rebuilding)
            operation, restoring = self._snapshots.rebuilding, self._snapshots.restoring
            if archive := self._archive:
                number = self._snapshots.by_id[
                    self._snapshots.rebuilds[operation].snapshot if operation else restoring
                ].number
                async with asyncio.TaskGroup() as group:
                    loading = group.create_task(attempt(self._load_from(archive, number, operation)))
                    while not loading.done() and self._archive is archive and self._snapshots.rebuilding == operation:
                        await asyncio.wait([loading], timeout=IDLE_S)
                    loading.cancel()
            await asyncio.sleep(0.1)

    async def _load_from(self, archive: Archive, number: int, operation: str | None) -> None:
        loader = Loader(self._mirror, self._custodian, archive, number)
        try:
            await (loader.rebuild(operation) if operation else loader.restore())
        except ArchiveError as failure:
            await asyncio.sleep(2 * RETRY_S)  # if another node has taken the archive over, this is cancelled meanwhile
            if operation:
                await self._mirror.propose(c.EndRebuild(operation, str(failure)))
            else:
                await self._publish(str(failure))
