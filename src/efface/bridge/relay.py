"""Files a tool's requests in the cluster, follows them, and calls the tool back. Every step may be repeated."""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from typing import NoReturn, Protocol
from weakref import WeakValueDictionary

import aiohttp
from yarl import URL

from efface.api.requests import RequestStatus
from efface.base.errors import Refused, Unavailable
from efface.base.tasks import together
from efface.bridge.cases import Callback, Case, Cases, Problem, Status
from efface.client import Ambiguous, AsyncClient

CONFIRMABLE: tuple[Problem, ...] = ("unmatched", "near", "unknown_tenants")
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.25, 300.0
MOST_TRIES = 1000  # of a last callback, which takes over three days
STEPS_AT_ONCE = 32
CALLBACK_S = 10.0

log = logging.getLogger(__name__)


class Tool(Protocol):
    def allows(self, url: str) -> bool: ...

    def message(self, case: Case, callback: Callback) -> tuple[dict[str, str], bytes] | None:
        """The headers and body that tell its status, unless the tool has no word for that."""


class Relay:
    def __init__(self, client: AsyncClient, cases: Cases, tenants: Sequence[str]) -> None:
        """With no `tenants`, it looks in all that the client's token reaches."""
        self.client, self.cases, self.tenants = client, cases, tenants
        self._locks = WeakValueDictionary[str, asyncio.Lock]()

    async def submit(self, new: Case, subjects: list[str], *, accepts_pending: bool = True) -> Case:
        """Only this call knows who she is. If it fails, the tool has no acknowledgement, and sends her again.

        Without `accepts_pending`, the tool is to be refused if nothing was filed, and then awaits no callback.
        """
        async with self._turn(new.id):
            case = self.cases.get(new.id) or new
            if case.type != new.type:
                raise Refused(409, "request_differs", "a request with this id has another type")
            if case.is_filed or not case.is_final:
                await self._file(case, subjects)
            case.callbacks, case.tries = new.callbacks if accepts_pending or case.status != "pending" else [], 0
            if case.problem == "undelivered":
                case.problem = None
            self._save(case)
            return case

    async def cancel(self, case_id: str) -> Case:
        async with self._turn(case_id):
            case = self.find(case_id)
            if case.status == "pending":
                self._judge(case, await self._status(case))
            if case.status not in ("pending", "cancelled"):
                raise Refused(400, "not_pending", "only a pending request can be cancelled")
            self._set(case, "cancelled", None)
            self._save(case)
            return case

    def find(self, case_id: str) -> Case:
        if (case := self.cases.get(case_id)) is None:
            raise Refused(404, "unknown_request", "there is no such request")
        return case

    async def run(self, tool: Tool) -> NoReturn:
        self.cases.hurry()
        timeout = aiohttp.ClientTimeout(CALLBACK_S)
        async with aiohttp.ClientSession(timeout=timeout, cookie_jar=aiohttp.DummyCookieJar()) as session:
            while True:
                due = self.cases.due(time.time(), STEPS_AT_ONCE)
                await together(*(self._step(case.id, tool, session) for case in due))
                await asyncio.sleep(FIRST_PAUSE_S)

    @asynccontextmanager
    async def _turn(self, case_id: str) -> AsyncIterator[None]:
        async with self._locks.setdefault(case_id, asyncio.Lock()):
            yield

    async def _file(self, case: Case, subjects: list[str]) -> None:
        """A logged request never matches again. So none is logged while nobody matches, and it can be sent anew."""
        status = await self._status(case)
        try:
            if status or (await self.client.match_request(subjects, tenants=self.tenants or "*")).matches:
                status = await self._create(case, subjects, *case.request_ids)
                case.is_filed = True
            else:
                self._set(case, "pending", "unmatched")
        except Ambiguous:
            self._set(case, "pending", "ambiguous")
        except Refused as refusal:
            is_officers = not case.is_filed and self.cases.get(case.id) is not None
            if not (refusal.code == "request_differs" and is_officers):
                raise
        if not case.is_final:
            self._judge(case, status)

    async def _create(self, case: Case, subjects: list[str], request_id: str, *others: str) -> RequestStatus:
        try:
            status = await self.client.create_request(request_id, case.type, subjects, tenants=self.tenants or "*")
        except Refused as refusal:
            if refusal.code != "bad_reference" or not others:
                raise
            return await self._create(case, subjects, *others)
        case.filed_as = request_id
        return status

    async def _status(self, case: Case) -> RequestStatus | None:
        for request_id in case.request_ids:
            try:
                status = await self.client.get_request(request_id)
            except Refused as refusal:
                if refusal.code != "unknown_request":
                    raise
            else:
                case.filed_as = request_id
                return status
        return None

    def _judge(self, case: Case, found: RequestStatus | None) -> None:
        """The only way to `completed`."""
        if found and found.type != case.type:
            self._set(case, "pending", "wrong_type")
        elif found is None or found.state == "unmatched":
            if found or case.problem == "unmatched":
                self._complete_unless(case, ["unmatched"], "pending")
        elif found.state == "held" or found.held:
            self._set(case, "in_progress", "held")
        elif found.state != "complete":
            self._set(case, "in_progress", None)
        else:
            case.records = found.records
            doubts: dict[Problem, int] = {"near": found.near, "unknown_tenants": found.unknown_tenants}
            self._complete_unless(case, [doubt for doubt, count in doubts.items() if count], "in_progress")

    def _complete_unless(self, case: Case, doubts: list[Problem], meanwhile: Status) -> None:
        doubt = next((each for each in doubts if not self.cases.is_confirmed(case, each)), None)
        self._set(case, meanwhile if doubt else "completed", doubt)

    def _set(self, case: Case, status: Status, problem: Problem | None) -> None:
        if (case.status, case.problem) != (status, problem):
            case.status, case.problem, case.tries = status, problem, 0
            log.log(logging.WARNING if problem else logging.INFO, "%s: %s", case.id, problem or status)

    def _save(self, case: Case) -> None:
        pause_s = min(FIRST_PAUSE_S * 1.5 ** min(case.tries, 64), LONGEST_PAUSE_S)
        self.cases.put(case, time.time() + pause_s if case.callbacks or not case.is_final else None)

    async def _step(self, case_id: str, tool: Tool, session: aiohttp.ClientSession) -> None:
        async with self._turn(case_id):
            case = self.find(case_id)
            if not case.is_final:
                try:
                    self._judge(case, await self._status(case))
                except (Refused, Unavailable) as error:
                    log.warning("%s: the cluster gave no status: %s", case.id, error)
                if case.tries == 0:
                    self._save(case)  # the tool may ask for the status as soon as it is called
            await together(*(_call(case, callback, tool, session) for callback in case.callbacks))
            case.tries += 1
            if case.is_final:
                case.callbacks = [each for each in case.callbacks if each.delivered != case.status]
                if case.callbacks and case.tries >= MOST_TRIES:
                    case.callbacks = []
                    self._set(case, case.status, "undelivered")
            self._save(case)


async def _call(case: Case, callback: Callback, tool: Tool, session: aiohttp.ClientSession) -> None:
    if callback.delivered == case.status:
        return
    if not tool.allows(callback.url):
        log.warning("%s: a callback's address is no longer allowed", case.id)
    elif message := tool.message(case, callback):
        headers, url = message[0] | {"Content-Type": "application/json"}, URL(callback.url, encoded=True)
        try:
            async with session.post(url, data=message[1], headers=headers, allow_redirects=False) as reply:
                if 200 <= reply.status < 300:
                    callback.delivered = case.status
                else:
                    log.warning("%s: %s answered a callback with %d", case.id, url.host, reply.status)
        except (aiohttp.ClientError, OSError) as error:
            log.warning("%s: a callback to %s failed: %s", case.id, url.host, type(error).__name__)
    else:
        callback.delivered = case.status
