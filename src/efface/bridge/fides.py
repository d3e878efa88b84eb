"""Answers the connector in examples/fides. Its callback can only say "done", so a failure is the call's own reply."""

import re
import time
from typing import Annotated

import msgspec
from aiohttp import web

from efface.api.requests import RequestType
from efface.base.errors import Refused
from efface.bridge.cases import Callback, Case
from efface.bridge.relay import Relay
from efface.bridge.serving import body_of, checked_url, send_data

CALLBACK_PATH = "/api/v1/request-task/callback"
_TOKEN = re.compile(r"[!-~]{1,4096}")


class _Request(msgspec.Struct, forbid_unknown_fields=True):
    privacy_request_id: Annotated[str, msgspec.Meta(pattern=r"\A[A-Za-z0-9_-]{1,64}\Z")]
    email: str | None = None
    phone_number: str | None = None


class Fides:
    public_paths: tuple[str, ...] = ()

    def __init__(self, relay: Relay, fides_url: str) -> None:
        self._relay, self._callback_url = relay, checked_url(fides_url).rstrip("/") + CALLBACK_PATH

    def routes(self) -> list[web.RouteDef]:
        return [web.get("/test", self._test), web.post("/access", self._access), web.post("/erasure", self._erasure)]

    def allows(self, url: str) -> bool:
        return url == self._callback_url

    def message(self, case: Case, callback: Callback) -> tuple[dict[str, str], bytes] | None:
        if case.status != "completed":
            return None
        return {"Authorization": f"Bearer {callback.token}"}, msgspec.json.encode({"rows_masked": case.records})

    def refusal(self, refused: Refused) -> web.Response:
        return web.json_response({"error": {"code": refused.code, "message": refused.message}}, status=refused.status)

    async def _test(self, _request: web.Request) -> web.Response:
        await self._relay.client.match_request(["test@bridge.invalid"], tenants=self._relay.tenants or "*")
        return web.json_response({})

    async def _access(self, request: web.Request) -> web.StreamResponse:
        case = await self._submit(request, "access", [])
        if case.status != "completed":
            raise _needs_officer(case)
        return await send_data(request, self._relay, case)

    async def _erasure(self, request: web.Request) -> web.Response:
        if request.headers.get("reply-to") != CALLBACK_PATH:
            raise Refused(400, "bad_callback", f"the header `reply-to` must be {CALLBACK_PATH}")
        if not _TOKEN.fullmatch(token := request.headers.get("reply-to-token", "")):
            raise Refused(400, "bad_callback", "the header `reply-to-token` is missing, or is no token")
        case = await self._submit(request, "erasure", [Callback(self._callback_url, token)])
        if case.status == "pending":
            raise _needs_officer(case)
        return web.json_response({"id": case.id}, status=202)

    async def _submit(self, request: web.Request, kind: RequestType, callbacks: list[Callback]) -> Case:
        body = await body_of(request, _Request)
        if not (subjects := [each for each in (body.email, body.phone_number) if each]):
            raise Refused(400, "bad_request", "give `email` or `phone_number`")
        tool_id = body.privacy_request_id
        new = Case(f"{tool_id}-{kind}", tool_id, kind, time.time(), callbacks)
        return await self._relay.submit(new, subjects, accepts_pending=False)


def _needs_officer(case: Case) -> Refused:
    return Refused(409, case.problem or case.status, f"{case.id} needs an officer; see `efface bridge list`")
