"""A client's request as bytes, through a serving process's real router and exchange. Only the socket is left out."""

import asyncio
from typing import Any
from urllib.parse import quote, urlencode

import msgspec

from efface.api.routes import JSON, ROUTES
from efface.api.schemas import Failure
from efface.api.service import Service
from efface.base.errors import Internal, Overloaded, Refused, Unavailable
from efface.server.http.capacity import Capacity
from efface.server.http.exchange import Exchange, ServerState
from efface.server.http.router import Router

_ROUTES = {route.name: route for route in ROUTES}
_ROUTER = Router({})
_FAILURES = {429: Overloaded, 500: Internal, 503: Unavailable}


class Gateway:
    def __init__(self, service: Service) -> None:
        self._state = ServerState(service, _ROUTER, Capacity())

    async def ask(self, name: str, token: bytes, tenant: str, id: str, request: Any) -> Any:
        route, answered = _ROUTES[name], asyncio.get_running_loop().create_future()
        url = route.path.format(tenant=quote(tenant, safe=""), id=quote(id, safe=""))
        if route.query and request is not None:
            given = {name: value for name, value in msgspec.to_builtins(request).items() if value is not None}
            url += "?" + urlencode({name: str(v).lower() if isinstance(v, bool) else v for name, v in given.items()})
        body = msgspec.json.encode(request) if route.body and request is not None else b""
        match = _ROUTER.find(route.method.encode(), url.encode())
        exchange = Exchange(self._state, match, token, lambda: answered.set_result(None), body)
        self._state.now_s = asyncio.get_running_loop().time()
        exchange.start()
        await answered
        self._state.reply_bytes -= exchange.reply_bytes  # as the connection does once it has sent them
        response = exchange.response
        assert response is not None
        if response.status == 200:
            return (
                msgspec.json.decode(response.body, type=route.reply) if route.media is JSON else response.body.decode()
            )
        problem = msgspec.json.decode(response.body, type=Failure).error
        if response.status in _FAILURES:
            raise _FAILURES[response.status](problem.message)
        raise Refused(response.status, problem.code, problem.message)
