"""Watches a node's running etcd member: whether it is stuck, and whether the right node leads."""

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
STEADY_LOOKS = 20


class Vigil:
    def __init__(
        self, config: NodeConfig, notices: Notices, pid: Callable[[], int | None], voters: Callable[[], list[str]]
    ) -> None:
        self._me, self._voters = config.me.name, voters
        self._notices, self._pid, self._url = notices, pid, client_url(config.me)
        self._gateway = Gateway(pki.peer_context(config.folder, server=False))
        self._registrar = Registrar(self._gateway)
        self._answered: int | None = None  # a process answers nothing before it has first found a majority
        self._unanswered = self._looks_as_hub = 0

    async def run(self) -> None:
        try:
            await every(LOOK_S, self._look)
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
        unfit = self._notices.unfit + self._notices.slow
        fit = [voter for voter in self._voters() if voter not in unfit]
        follows = bool(status and status.leader and not status.is_leader and not status.is_learner)
        self._looks_as_hub = self._looks_as_hub + 1 if follows and fit[:1] == [self._me] else 0
        if status and status.leader and (unfit or self._looks_as_hub > STEADY_LOOKS):
            await self._move_lead(status, unfit, fit)

    async def _move_lead(self, status: Status, unfit: tuple[str, ...], fit: list[str]) -> None:
        """To the first fit voter. That is the log's hub, whose every append a leader elsewhere costs a round trip.

        Every member tries to relieve an unfit leader: its own warden may be stuck, and the others unable to dial it.
        """
        members = (await self._registrar.glance([self._url])).members
        leader = next((member for member in members if member.id == status.leader and member.client_urls), None)
        heirs = [one for name in fit for one in members if one.name == name and not one.is_learner]
        if leader and heirs and (leader.name in unfit or self._looks_as_hub > STEADY_LOOKS):
            self._looks_as_hub = 0
            await self._registrar.hand_over(leader.client_urls[0], heirs[0].id)
            log.info("%s takes the lead of etcd over from %s", heirs[0].name, leader.name)
