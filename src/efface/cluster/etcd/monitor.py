"""Watches a node's running etcd member: whether it is stuck, and whether an unfit or slow node leads."""

import contextlib
import logging
import os
import signal
from collections.abc import Callable

from efface.base.config import pki
from efface.base.config.settings import NodeConfig
from efface.base.notices import SICK, Notices
from efface.base.tasks import attempt, every
from efface.cluster.etcd.gateway import Gateway
from efface.cluster.etcd.roster import Registrar, Status, client_url

log = logging.getLogger(__name__)

LOOK_S = 0.5
STUCK_LOOKS = 4  # each waits a second for its answer
HOPELESS_LOOKS = 80  # longer than a defragmentation may take


class EtcdMonitor:
    def __init__(self, config: NodeConfig, notices: Notices, pid: Callable[[], int | None]) -> None:
        self._notices, self._pid, self._url = notices, pid, client_url(config.me)
        self._gateway = Gateway(pki.peer_context(config.folder, server=False))
        self._registrar = Registrar(self._gateway)
        self._answered: int | None = None  # a process answers nothing before it has first found a majority
        self._unanswered = 0

    async def run(self) -> None:
        try:
            await every(LOOK_S, self._look, self._notices.changed)
        finally:
            await self._gateway.close()

    async def _look(self) -> None:
        pid = self._pid()
        status = await attempt(self._registrar.status(self._url)) if pid else None
        if status:
            self._answered = pid
        self._unanswered = self._unanswered + 1 if pid and pid == self._answered and not status else 0
        if self._unanswered < STUCK_LOOKS:
            self._notices.clear(SICK)
        else:
            self._notices.problem(SICK, "its etcd process is stuck")
        if self._unanswered >= HOPELESS_LOOKS and pid and pid == self._pid():
            log.error("etcd has been stuck for too long, and is killed")
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        if status and status.leader and (self._notices.unfit or self._notices.slow):
            await self._relieve_leader(status)

    async def _relieve_leader(self, status: Status) -> None:
        """Every member tries: the leader's own etcd manager may be stuck, and the others may be unable to dial it."""
        members = sorted((await self._registrar.glance([self._url])).members, key=lambda member: member.name)
        unfit = self._notices.unfit + self._notices.slow
        leader = next((member for member in members if member.id == status.leader), None)
        heirs = [one for one in members if one.name not in unfit and one.client_urls and not one.is_learner]
        if leader and leader.name in unfit and leader.client_urls and heirs:
            await self._registrar.hand_over(leader.client_urls[0], heirs[0].id)
            log.warning("%s is unfit to lead etcd, and %s takes over", leader.name, heirs[0].name)
