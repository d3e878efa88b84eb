"""Counts a round's erasures by the call that every release has, so that one benchmark can judge them all."""

from contextlib import closing, suppress
from pathlib import Path
from urllib.parse import urlencode

import msgspec

from efface.api.schemas import Erasures
from efface.base.errors import Unavailable
from efface.client.access import find_nodes
from efface.client.transport import AsyncioTransport

PATIENCE_S = 5.0


async def count_erasures(client_toml: Path, **wanted: str) -> int:
    """By the first node that answers."""
    path = f"/v1/erasures?{urlencode({**wanted, 'limit': 1})}"
    with closing(AsyncioTransport()) as transport:
        for node in find_nodes(client_toml, None, None, None):
            with suppress(OSError):
                if (response := await transport.exchange(node, node.request(b"GET", path), PATIENCE_S)).status == 200:
                    return msgspec.json.decode(response.body, type=Erasures).total
    raise Unavailable("no node has listed the erasures")
