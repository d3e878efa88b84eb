"""The CPU that the HTTP server spends on a search, with the search itself left out. Needs wrk on PATH.

Each server runs pinned to one core and does the same work: checks the token, waits for a stand-in freshness round that
all waiting requests share, decodes the query, normalises its vector, and sends 2 KB of finished JSON.

    python experiments/http_server.py [--rounds 5] [--dim 64] [--core 0] [efface aiohttp floor]
"""

import argparse
import asyncio
import multiprocessing
import os
import re
import statistics
import subprocess
import tempfile
from collections.abc import Callable
from multiprocessing.connection import Connection
from pathlib import Path

import msgspec
import numpy as np
import uvloop
from aiohttp import web

from efface.api import schemas
from efface.server import vectors
from efface.server.http import server as http

HITS = [schemas.Hit("chunk", 0.87654, "word " * 24, record=f"record-{n}", chunk=n) for n in range(10)]
REPLY = msgspec.json.encode(schemas.Hits(HITS, partial=False, cached=False))
TOKEN = b"x" * 43


class SearchOnly:
    def __init__(self) -> None:
        self._waiting: list[Callable[[bool], None]] = []
        self._grants = {TOKEN: schemas.Grant("t1", "read", None)}

    def when_fresh(self, callback, urgent):
        if not self._waiting:
            asyncio.get_running_loop().call_soon(self._end_round)
        self._waiting.append(callback)

    def _end_round(self):
        waiting, self._waiting = self._waiting, []
        for callback in waiting:
            callback(True)

    def grant(self, token):
        return self._grants.get(token)

    def search_many(self, searches, at, answer):
        answer(searches, [self.search(each.tenant, each.request, at) for each in searches])
        return []

    def search(self, tenant, request, at):
        vectors.unit(request.vector)
        return REPLY


async def start_efface():
    return (await http.serve(SearchOnly(), "127.0.0.1", 0, None)).port


async def start_aiohttp():
    service, decoder = SearchOnly(), msgspec.json.Decoder(schemas.Search)

    async def search(request):
        body, fresh = await request.read(), asyncio.get_running_loop().create_future()
        service.when_fresh(fresh.set_result, False)
        await fresh
        if not service.grant(request.headers["Authorization"][7:].encode()):
            raise web.HTTPUnauthorized
        reply = service.search(request.match_info["tenant"], decoder.decode(body), fresh.result())
        return web.Response(body=reply, content_type="application/json")

    app = web.Application()
    app.router.add_post("/v1/tenants/{tenant}/search", search)
    runner = web.AppRunner(app, access_log=None)
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    return runner.addresses[0][1]


async def start_floor():
    """Parses nothing and answers every read: what the event loop and the kernel cost alone."""
    response = b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(REPLY), REPLY)

    class Floor(asyncio.Protocol):
        def connection_made(self, transport):
            self.write = transport.write

        def data_received(self, data):
            self.write(response)

    return (await asyncio.get_running_loop().create_server(Floor, "127.0.0.1", 0)).sockets[0].getsockname()[1]


SERVERS = {"efface": start_efface, "aiohttp": start_aiohttp, "floor": start_floor}


def run_server(name: str, core: int, pipe: Connection) -> None:
    async def main():
        pipe.send(await SERVERS[name]())
        await asyncio.Event().wait()

    os.sched_setaffinity(0, {core})
    uvloop.run(main())


def cpu_s(pid: int) -> float:
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9


def measure(name: str, core: int, script: Path) -> float:
    """Microseconds of the server's CPU for each request."""
    ours, theirs = multiprocessing.Pipe()
    server = multiprocessing.Process(target=run_server, args=(name, core, theirs))
    server.start()
    try:
        url = f"http://127.0.0.1:{ours.recv()}/v1/tenants/acme/search"
        before = cpu_s(server.pid)
        report = subprocess.check_output(["wrk", "-t2", "-c64", "-d2s", "-s", script, url], text=True)
        if "Non-2xx" in report:
            raise SystemExit(report)
        return (cpu_s(server.pid) - before) * 1e6 / int(re.search(r"(\d+) requests in", report)[1])
    finally:
        server.kill()
        server.join()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("servers", nargs="*", default=list(SERVERS))
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--dim", type=int, default=64)
    parser.add_argument("--core", type=int, default=0)
    options = parser.parse_args()
    vector = vectors.unit(np.random.default_rng(1).normal(size=options.dim).tolist())
    body = msgspec.json.encode(schemas.Search(vector=vector)).decode()
    costs: dict[str, list[float]] = {name: [] for name in options.servers}
    with tempfile.TemporaryDirectory() as folder:
        script = Path(folder, "search.lua")
        script.write_text(
            f"wrk.method = 'POST'\nwrk.body = '{body}'\nwrk.headers['Content-Type'] = 'application/json'\n"
            f"wrk.headers['Authorization'] = 'Bearer {TOKEN.decode()}'\n"
        )
        for _ in range(options.rounds):
            for name, runs in costs.items():
                runs.append(measure(name, options.core, script))
    for name, runs in costs.items():
        print(f"{name:8} {statistics.median(runs):5.1f} us a request ({min(runs):.1f} to {max(runs):.1f})")


if __name__ == "__main__":
    main()
