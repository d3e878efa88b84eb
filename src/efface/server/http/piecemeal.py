"""Decodes a long batch of records or artifacts a few at a time. In one step, a lawful one could take seconds.

Each part is made into a body of its own, so it meets every check that the whole would.
"""

import asyncio
import re
from functools import cache
from typing import Any

import msgspec
import numpy as np
from msgspec import Raw

from efface.api import limits, schemas
from efface.base.errors import Refused
from efface.base.parts import in_parts
from efface.server.http.outline import list_cutter, values_in
from efface.server.http.router import Match, check_counts

LONG_BYTES = limits.MIB
PART_BYTES = 128 * limits.KIB
_COUNTED_BYTES = 2 * limits.MIB
_BATCHES: dict[object, str] = {schemas.WriteRecords: "records", schemas.WriteArtifacts: "artifacts"}


def is_long_batch(match: Match, body: bytes | bytearray) -> bool:
    return len(body) > LONG_BYTES and match.route.body in _BATCHES


async def decode_batch(match: Match, body: bytes | bytearray) -> Any:
    """As `match.decode`."""
    name, commas, brackets = _BATCHES[match.route.body], 0, 0
    for at in range(0, len(body), _COUNTED_BYTES) if len(body) > limits.BODY_BRACKETS else ():
        more_commas, more_brackets = values_in(body[at : at + _COUNTED_BYTES])
        check_counts(commas := commas + more_commas, brackets := brackets + more_brackets)
        await asyncio.sleep(0)
    if not (spans := _spans(body, name)):
        return match.decode(body)
    request, items = match.decode(body[: spans[0][0]] + body[spans[-1][1] :]), list[object]()
    for part in in_parts(spans, PART_BYTES, lambda span: span[1] - span[0]):
        await asyncio.sleep(0)
        some = bytes(body[part[0][0] : part[-1][1]])
        try:
            items += getattr(match.decode(b'{"%b":[%b]}' % (name.encode(), some)), name)
        except Refused as refusal:
            raise Refused(refusal.status, refusal.code, _renumbered(refusal.message, name, len(items))) from None
    setattr(request, name, items)
    return request


def _spans(body: bytes | bytearray, name: str) -> list[tuple[int, int]]:
    """Where each item lies. None at all if the body is not such a batch, or has too many: the decoder says why."""
    try:
        items: tuple[Raw, ...] = msgspec.structs.astuple(getattr(_cutter(name).decode(body), name))
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return []
    base = _address(body)
    return [] if len(items[-1]) else [(at := _address(item) - base, at + len(item)) for item in items if len(item)]


def _address(part: Any) -> int:
    """A Raw is a view of the body, and does not say where in it."""
    address: int = np.frombuffer(part, np.uint8).__array_interface__["data"][0]
    return address


@cache
def _cutter(name: str) -> msgspec.json.Decoder[Any]:
    return msgspec.json.Decoder(msgspec.defstruct("Batch", [(name, list_cutter(limits.BATCH).type)]))


def _renumbered(message: str, name: str, first: int) -> str:
    return re.sub(rf"(?<=`\$\.{name}\[)\d+", lambda place: str(first + int(place[0])), message)
