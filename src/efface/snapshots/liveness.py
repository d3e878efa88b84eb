"""Looks for any sign that a cluster which is to be restored still lives. It changes nothing."""

import asyncio
import contextlib
import ssl

from efface.base.config.settings import Member
from efface.base.tasks import now_s
from efface.bundle import succession
from efface.bundle.stores.objects import ObjectStore
from efface.bundle.tail import TAIL
from efface.snapshots import pulse
from efface.snapshots.bundle import HEAD
from efface.snapshots.remains import Remains

ANSWER_S = 3.0
LOOK_S = 0.5


async def sign_of_life(remains: Remains) -> str:
    """Empty if there is none."""
    members = [node.member for node in remains.state.nodes.values() if node.state != "removed"]
    for member, is_up in zip(members, await asyncio.gather(*map(_answers, members)), strict=True):
        if is_up:
            return f"its node {member.name} answers at {member.host}:{member.port}"
    return next((f"it is writing to {store.place}" for store in await writers(remains)), "")


async def writers(remains: Remains) -> list[ObjectStore]:
    """The places that are being written. One may be a copy, while the other is the living cluster's own."""
    site = remains.site
    watched = [(site.bundle, TAIL), (site.bundle, HEAD), (site.content, succession.POSITION)]
    watched += [(store, pulse.name_of(site.cluster)) for store in site.stores]
    first, end_s = [await store.get(name) for store, name in watched], now_s() + succession.WATCH_S
    while True:
        await asyncio.sleep(LOOK_S)
        changed = [store for (store, name), was in zip(watched, first, strict=True) if await store.get(name) != was]
        if site.bundle in changed or now_s() > end_s:
            return list(dict.fromkeys(changed))


async def _answers(member: Member) -> bool:
    """It sends nothing secret, so it need not know who answers, and the lost cluster's authority may be lost too."""
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE

    async def ask(context: ssl.SSLContext | None) -> bool:
        with contextlib.suppress(OSError, EOFError):
            async with asyncio.timeout(ANSWER_S):
                reader, writer = await asyncio.open_connection(member.host, member.port, ssl=context)
                try:
                    writer.write(b"GET /healthz HTTP/1.1\r\nHost: efface\r\n\r\n")
                    return await reader.readexactly(5) == b"HTTP/"
                finally:
                    writer.transport.abort()
        return False

    return any(await asyncio.gather(ask(None), ask(tls)))
