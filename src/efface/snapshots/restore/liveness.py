"""Looks for any sign that a cluster which is to be restored still lives. It changes nothing."""

import asyncio
import contextlib
import ssl
from itertools import compress

import msgspec

from efface.api.schemas import Liveness
from efface.base.config.settings import Member
from efface.base.tasks import now_s
from efface.bundle import succession
from efface.bundle.stores.objects import ObjectStore
from efface.bundle.tail import TAIL
from efface.snapshots import heartbeats
from efface.snapshots.bundle import HEAD
from efface.snapshots.restore.remains import Remains

ANSWER_S = 3.0
LOOK_S = 0.5
REPLY_BYTES = 4096


async def sign_of_life(remains: Remains) -> str:
    """Empty if there is none."""
    members = _members(remains)
    for member, is_up in zip(members, await asyncio.gather(*map(_answers, members)), strict=True):
        if is_up:
            return f"its node {member.name} answers at {member.host}:{member.port}"
    return next((f"it is writing to {store.place}" for store in await writers(remains)), "")


async def writers(remains: Remains) -> list[ObjectStore]:
    """The places that are being written. One may be a copy, while the other is the living cluster's own."""
    site = remains.site
    watched = [(site.bundle, TAIL), (site.bundle, HEAD), (site.content, succession.POSITION)]
    watched += [(store, heartbeats.name_of(site.cluster)) for store in site.stores]
    first, end_s = [await store.get(name) for store, name in watched], now_s() + succession.WATCH_S
    while True:
        await asyncio.sleep(LOOK_S)
        changed = [store for (store, name), was in zip(watched, first, strict=True) if await store.get(name) != was]
        if site.bundle in changed or now_s() > end_s:
            return list(dict.fromkeys(changed))


async def reader_of_original(remains: Remains) -> str:
    """A node that sees the cluster's bundle being written while the given one stands still, if any answers."""

    async def beats(member: Member) -> int:
        with contextlib.suppress(msgspec.DecodeError):
            shown = msgspec.json.decode((await _health(member)).partition(b"\r\n\r\n")[2], type=Liveness)
            return shown.beats if shown.bundle == remains.state.bundle.origin else 0
        return 0

    async def sees_writes(member: Member) -> bool:
        first, end_s = await _answers(member) and await beats(member), now_s() + succession.WATCH_S
        while first and now_s() < end_s:
            await asyncio.sleep(LOOK_S)
            if await beats(member) > first + 1:  # one may be a write that the given bundle has too
                return True
        return False

    members, tail = _members(remains), await remains.site.bundle.get(TAIL)
    readers = compress(members, await asyncio.gather(*map(sees_writes, members)))
    return next((member.name for member in readers), "") if await remains.site.bundle.get(TAIL) == tail else ""


def _members(remains: Remains) -> list[Member]:
    return [node.member for node in remains.state.nodes.values() if node.state != "removed"]


async def _answers(member: Member) -> bool:
    return bool(await _health(member))


async def _health(member: Member) -> bytes:
    """The start of its reply to /healthz, if it gives one.

    It sends nothing secret, so it need not know who answers, and the lost cluster's authority may be lost too.
    """
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE

    async def ask(context: ssl.SSLContext | None) -> bytes:
        with contextlib.suppress(OSError, EOFError):
            async with asyncio.timeout(ANSWER_S):
                reader, writer = await asyncio.open_connection(member.host, member.port, ssl=context)
                try:
                    writer.write(b"GET /healthz HTTP/1.1\r\nHost: efface\r\n\r\n")
                    if (start := await reader.readexactly(5)) == b"HTTP/":
                        return start + await reader.read(REPLY_BYTES)
                finally:
                    writer.transport.abort()
        return b""

    return max(await asyncio.gather(ask(None), ask(tls)))
